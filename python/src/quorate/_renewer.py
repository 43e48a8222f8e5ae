"""Renews many leases on one stream. With threads for each lease, the renewals of a few hundred would starve for the GIL."""

from __future__ import annotations

import contextlib
import functools
import math
import threading
from collections.abc import Callable, Iterator

from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context, read_clock, start_thread
from ._link import Link, Metadata
from ._outcome import TOKEN_MESSAGES, is_definite, is_transient
from .errors import LeaseEndedError, LeaseUnconfirmedError, QuorateError, RequestError

LEASE_SERVICE = "/etcdserverpb.Lease/"
_RENEWAL_METHOD = LEASE_SERVICE + "LeaseKeepAlive"
# The limit of concurrent renewals of isolated leases.
_MAX_CALL_COUNT = 1000

# The schedule, as fractions of the TTL since the last acknowledged grant or renewal was sent.
_RENEW_FRACTION = 0.2
# The rest of the TTL is for the session's work to stop.
_STOP_FRACTION = 0.7
# The period of the checks for both. They poll, because timers ignore host suspension.
_POLL_FRACTION = 0.02
# The pause after the rejection of an isolated lease.
_RETRY_FRACTION = 0.1

# It never exists, and is the first that each stream renews. Quorate and etcd answer in order and
# with TTL 0, and etcd's grpc-proxy with TTL -1. A load balancer can give each stream another server.
_PROBE_LEASE_ID = 0
# etcd and Quorate's proxy answer it only after earlier writes, which blocks the stream.
# After _BYPASS_FRACTION of its TTL, a lease is therefore also renewed by unary calls, _MAX_BYPASS_COUNT at a time.
# Those need no probe, because grpc-proxy ends every half-closed stream with an error.
_BYPASS_FRACTION = 0.05
_MAX_BYPASS_COUNT = 64
# grpc-proxy answers a renewal after up to a third of the TTL plus 0.5 s, and the remaining TTL is rounded down to seconds.
# Up to _MAX_POLLED_TTL, that sum exceeds _STOP_FRACTION, so the remaining TTL is also read after every _TTL_POLL_FRACTION.
# With a longer TTL, that starts at _LATE_FRACTION: behind a second grpc-proxy, a response can be a further period old.
_LATE_FRACTION = 0.5
_MAX_POLLED_TTL = 3
_TTL_POLL_FRACTION = 0.05


class Lease:
    """A granted lease, and the context of the work that depends on it."""

    def __init__(self, grant: pb.LeaseResponse, send_time: float, cluster_context: Context) -> None:
        self.id: int = grant.lease_id
        self.ttl: int = grant.ttl
        #: When the last acknowledged grant or renewal was sent.
        self.send_time = send_time
        self.context = Context(cluster_context)

    def get_time_until(self, ttl_fraction: float) -> float:
        return self.send_time + ttl_fraction * self.ttl - read_clock()

    def check_deadline(self) -> bool:
        """End the context if no renewal was acknowledged in time. Return whether the work may continue."""
        if self.get_time_until(_STOP_FRACTION) <= 0:
            self.context.cancel(LeaseUnconfirmedError("no lease renewal was acknowledged in time"))
        return self.context.get_cause() is None

    def record_renewal(self, response: pb.LeaseResponse, send_time: float) -> None:
        if self.check_deadline() and response.ttl > 0:
            self.send_time = max(self.send_time, send_time)
        else:
            self.context.cancel(LeaseEndedError("the lease expired or was revoked"))


def _read_remaining_ttl(link: Link, metadata: Metadata, lease: Lease, report_end: Callable[[], object]) -> None:
    """Start a call that grpc-proxy forwards. Its response to a renewal can be the delayed one of an earlier renewal."""
    send_time = read_clock()

    def handle_response(response: pb.LeaseResponse | None) -> None:
        if response is not None and response.ttl > 0:
            lease.record_renewal(response, send_time - max(lease.ttl - response.ttl, 0))
        report_end()

    link.start_lease_call(LEASE_SERVICE + "LeaseTimeToLive", lease.id, metadata, lease.ttl, handle_response)


class _RenewalStream:
    """The state of one LeaseKeepAlive call."""

    def __init__(self, link: Link, metadata: Metadata) -> None:
        self._link, self._metadata = link, metadata
        #: The lease and the send time of each request, by lease ID.
        self.unanswered: dict[int, tuple[Lease, float]] = {}
        self._probe_ttl: int | None = None
        self._poll_time = 0.0
        self._polled_leases: set[Lease] = set()
        self._bypassing_leases: set[Lease] = set()
        # The last lease has the oldest renewal. _bypass_mutex guards the list, and additions to _bypassing_leases.
        self._bypass_queue: list[Lease] = []
        self._bypass_mutex = threading.Lock()

    def record_response(self, response: pb.LeaseResponse) -> None:
        if response.lease_id == _PROBE_LEASE_ID:
            self._probe_ttl = response.ttl
            return
        if not (request := self.unanswered.get(response.lease_id)):
            raise RequestError("UNAVAILABLE", f"the endpoint renewed lease {response.lease_id:x} without a request")
        lease, send_time = request
        if response.ttl > 0 and self._probe_ttl != 0:
            _read_remaining_ttl(self._link, self._metadata, lease, lambda: self.unanswered.pop(lease.id, None))
        else:
            lease.record_renewal(response, send_time)
            self.unanswered.pop(lease.id, None)

    def bypass_probe(self) -> None:
        if self._probe_ttl is not None:
            return
        due_leases = [
            lease
            for lease, send_time in self.unanswered.copy().values()
            if read_clock() - send_time >= _BYPASS_FRACTION * lease.ttl and lease.get_time_until(_RENEW_FRACTION) <= 0
        ]
        with self._bypass_mutex:
            self._bypass_queue = sorted(due_leases, key=lambda lease: -lease.send_time)
        for _ in range(_MAX_BYPASS_COUNT):
            self._start_unary_renewal()

    def _take_bypass_lease(self) -> Lease | None:
        with self._bypass_mutex:
            while self._bypass_queue and self._probe_ttl is None and len(self._bypassing_leases) < _MAX_BYPASS_COUNT:
                if (lease := self._bypass_queue.pop()) not in self._bypassing_leases and not lease.context.get_cause():
                    self._bypassing_leases.add(lease)
                    return lease
        return None

    def _start_unary_renewal(self) -> None:
        """Renew the most urgent lease of _bypass_queue, if a call is free, and after a success the next one."""
        if not (lease := self._take_bypass_lease()):
            return
        send_time = read_clock()

        def handle_response(response: pb.LeaseResponse | None) -> None:
            self._bypassing_leases.discard(lease)
            # The stream reports the end of the lease.
            if response is not None and response.ttl > 0:
                lease.record_renewal(response, send_time)
                self._start_unary_renewal()

        self._link.start_lease_call(_RENEWAL_METHOD, lease.id, self._metadata, lease.ttl, handle_response)

    def poll_remaining_ttls(self) -> None:
        if not self._probe_ttl or read_clock() < self._poll_time:
            return
        for lease, _ in self.unanswered.copy().values():
            if lease.context.get_cause():
                continue
            self._poll_time = read_clock() + _TTL_POLL_FRACTION * lease.ttl
            if (lease.ttl <= _MAX_POLLED_TTL or lease.get_time_until(_LATE_FRACTION) <= 0) and lease not in self._polled_leases:
                self._polled_leases.add(lease)
                _read_remaining_ttl(self._link, self._metadata, lease, functools.partial(self._polled_leases.discard, lease))


class Renewer:
    """Renews leases of one cluster, and ends those whose renewals are late. Its threads run only while it has leases."""

    def __init__(self, connection: Connection, cluster_context: Context) -> None:
        self._connection, self._cluster_context = connection, cluster_context
        self._mutex = threading.Lock()
        self._leases: set[Lease] = set()
        self._poll_interval = math.inf
        self._is_running = False
        # The earliest time of the next attempt of each.
        self._isolated_leases: dict[Lease, float] = {}
        self._has_worker = False

    def add_lease(self, lease: Lease) -> None:
        with self._mutex:
            self._leases.add(lease)
            self._poll_interval = min(self._poll_interval, _POLL_FRACTION * lease.ttl)
            if not self._is_running:
                start_thread(self._monitor_deadlines)
                self._is_running = True
        lease.context.add_callback(lambda _: self._remove_lease(lease))

    def _remove_lease(self, lease: Lease) -> None:
        with self._mutex:
            self._leases.discard(lease)

    def _list_due_leases(self) -> list[Lease]:
        with self._mutex:
            shared_leases = self._leases.difference(self._isolated_leases)
            return [lease for lease in shared_leases if lease.get_time_until(_RENEW_FRACTION) <= self._poll_interval]

    def _monitor_deadlines(self) -> None:
        with Context(self._cluster_context) as context:
            start_thread(lambda: self._renew_leases(context))
            while True:
                with self._mutex:
                    leases = list(self._leases)
                    self._is_running = bool(leases)
                if not leases:
                    return
                stop_delays = [lease.get_time_until(_STOP_FRACTION) for lease in leases if lease.check_deadline()]
                context.sleep_unless_ended(min([self._poll_interval, *stop_delays]))

    def _renew_leases(self, context: Context) -> None:
        while context.sleep_unless_ended(self._poll_interval):
            # After any error, the loop tries again until the deadlines.
            with contextlib.suppress(QuorateError):
                while self._list_due_leases():
                    self._connection.retry_attempts(context, lambda link, metadata: self._renew_on_stream(context, link, metadata))

    def _isolate_leases(self, leases: list[Lease]) -> None:
        """Renew each lease in a call of its own until that succeeds. A rejection ends the stream of all, and names no lease."""
        with self._mutex:
            self._isolated_leases.update(dict.fromkeys(leases, 0))
            if not self._has_worker:
                start_thread(self._renew_isolated_leases)
                self._has_worker = True

    def _renew_isolated_leases(self) -> None:
        while True:
            with self._mutex:
                attempt_times = self._isolated_leases = {
                    lease: time for lease, time in self._isolated_leases.items() if lease in self._leases
                }
                if not attempt_times:
                    self._has_worker = False
                    return
                now = read_clock()
                # Most are healthy, so they precede those that were rejected alone.
                due_leases = sorted((lease for lease, time in attempt_times.items() if time <= now), key=attempt_times.__getitem__)
            if due_leases:
                self._renew_batch(due_leases[:_MAX_CALL_COUNT])
            else:
                self._cluster_context.sleep_unless_ended(self._poll_interval)

    def _renew_batch(self, leases: list[Lease]) -> None:
        """Renew isolated leases in concurrent calls. Each that is answered returns to the shared stream."""
        unanswered = dict.fromkeys(leases)

        def send_attempt(link: Link, metadata: Metadata) -> None:
            send_time, delays, retried_error = read_clock(), self._connection.selector.generate_delays(), None
            with contextlib.ExitStack() as calls:
                waiters: dict[Lease, Callable[[Iterator[float]], pb.LeaseResponse]] = {}
                for lease in unanswered:
                    context, request = calls.enter_context(Context(lease.context, link.use_context)), pb.LeaseRequest(lease_id=lease.id)
                    waiters[lease] = calls.enter_context(link.start_call(context, _RENEWAL_METHOD, request, pb.LeaseResponse, metadata))
                for lease, wait_for_response in waiters.items():
                    try:
                        response = wait_for_response(delays)
                    except RequestError as error:
                        if error.code in ("CANCELLED", "UNKNOWN") and not link.use_context.get_cause():
                            # grpc-proxy renews only on the shared stream.
                            self._end_isolation(lease)
                        elif lease.check_deadline() and (is_transient(error) or error.message in TOKEN_MESSAGES):
                            retried_error = error
                            continue
                        else:
                            self._postpone_attempt(lease)
                            retried_error = retried_error or error
                    else:
                        lease.record_renewal(response, send_time)
                        self._end_isolation(lease)
                    del unanswered[lease]
            if retried_error:
                # A rejection too can make the connection log in.
                raise retried_error

        with contextlib.suppress(QuorateError):
            self._connection.retry_attempts(self._cluster_context, send_attempt)
        for lease in unanswered:
            self._postpone_attempt(lease)

    def _end_isolation(self, lease: Lease) -> None:
        with self._mutex:
            del self._isolated_leases[lease]

    def _postpone_attempt(self, lease: Lease) -> None:
        with self._mutex:
            self._isolated_leases[lease] = read_clock() + _RETRY_FRACTION * lease.ttl

    def _renew_on_stream(self, parent: Context, link: Link, metadata: Metadata) -> None:
        """Keep the stream open. An overloaded server limits the streams of a connection, and a new one would wait behind all calls."""
        stream = _RenewalStream(link, metadata)
        has_response = False
        try:
            with Context(parent, link.use_context) as context:
                requests = self._generate_requests(context, stream)
                for response in link.open_stream(context, _RENEWAL_METHOD, requests, pb.LeaseResponse, metadata):
                    stream.record_response(response)
                    has_response = has_response or response.lease_id != _PROBE_LEASE_ID
            raise RequestError("UNAVAILABLE", "the endpoint ended the renewal stream")
        except RequestError as error:
            if is_definite(error) and error.message not in TOKEN_MESSAGES:
                # The unsent ones too, or each further rejection would delay them by another poll interval.
                self._isolate_leases(self._list_due_leases())
            # A return restarts the delays between attempts.
            if not has_response or not is_transient(error):
                raise

    def _generate_requests(self, context: Context, stream: _RenewalStream) -> Iterator[pb.LeaseRequest]:
        selector, unanswered = self._connection.selector, stream.unanswered
        yield pb.LeaseRequest(lease_id=_PROBE_LEASE_ID)
        while not context.get_cause():
            for lease in self._list_due_leases():
                if lease.id not in unanswered:
                    unanswered[lease.id] = lease, read_clock()
                    yield pb.LeaseRequest(lease_id=lease.id)
            stream.bypass_probe()
            stream.poll_remaining_ttls()
            delay = selector.get_request_delay()
            context.sleep_unless_ended(min(delay, self._poll_interval) if unanswered else self._poll_interval)
            if any(read_clock() - send_time >= delay for _, send_time in unanswered.copy().values()):
                selector.request_search()
