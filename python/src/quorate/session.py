"""A lease that a background thread renews."""

from __future__ import annotations

import contextlib
import math
import threading
from collections.abc import Callable, Iterator
from typing import TypeVar

from . import _etcd_pb2 as pb
from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, read_clock, start_thread
from ._link import Cluster, Link, Metadata
from .errors import ClosedError, LeaseEndedError, LeaseUnconfirmedError, QuorateError

# The schedule, as fractions of the TTL since the last acknowledged grant or renewal was sent.
_RENEW_FRACTION = 0.2
# The rest of the TTL is for the session's work to stop.
_STOP_FRACTION = 0.7
# Deadline checks poll, because timers ignore host suspension.
_POLL_FRACTION = 0.02
# It bounds the wait of close. The revocation continues until the Client is closed.
_RELEASE_TIMEOUT = 5.0

_LEASE_SERVICE = "/etcdserverpb.Lease/"

_Self = TypeVar("_Self", bound="Session")


class Session:
    """A lease that is renewed until close. It ends 30% of the TTL before the lease can expire, and never becomes valid again."""

    def __init__(self, connection: Connection, context: Context, ttl: int) -> None:
        """Use Client.open_session."""

        def send_grant(link: Link, metadata: Metadata) -> tuple[pb.LeaseResponse, float, Cluster]:
            send_time, request, delays = read_clock(), pb.GrantRequest(ttl=ttl), connection.selector.generate_delays()
            response = link.call_method(context, _LEASE_SERVICE + "LeaseGrant", request, pb.LeaseResponse, metadata, delays)
            return response, send_time, link.cluster

        # The lease of an unanswered attempt has no keys, and expires.
        response, self._send_time, self._cluster = connection.retry_attempts(context, send_grant)
        #: Keys that are written with it end with the session.
        self.lease_id: int = response.lease_id
        self._ttl = response.ttl
        self._connection = connection.bind_cluster(self._cluster)
        self._context = Context(self._cluster.context)
        self._renewer = start_thread(self._maintain_lease)
        start_thread(self._monitor_deadline)

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Close the session. If it had ended by itself, raise the cause, because the block's work was then not protected."""
        cause = None if self.is_valid() else self._context.get_cause()
        self.close()
        if cause and not error_type and not isinstance(cause, ClosedError):
            raise cause

    def close(self) -> None:
        """End the session and revoke its lease. If the cluster is unreachable, return within 5 s: the lease then expires by itself."""
        if not self._connection.is_inherited():
            self._context.cancel(ClosedError("closed by its owner"))
            self._renewer.join(min(_RELEASE_TIMEOUT, max(self.get_remaining_ttl(), MAX_RETRY_DELAY)))

    def is_valid(self) -> bool:
        """Return whether the work that depends on the session may continue. It reads the clock, so it is right after a pause too."""
        if self._get_time_until(_STOP_FRACTION) <= 0:
            self._context.cancel(LeaseUnconfirmedError("no lease renewal was acknowledged in time"))
        return self._context.get_cause() is None

    def raise_if_ended(self) -> None:
        """Raise the SessionEndedError that says why is_valid is False."""
        if not self.is_valid():
            self._context.raise_if_ended()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the session has ended."""
        self._context.sleep_unless_ended(math.inf if timeout is None else timeout)
        return not self.is_valid()

    def add_end_callback(self, callback: Callable[[QuorateError], object]) -> None:
        """Call callback with the cause, in a new thread, when the session ends. After close, the cause is a ClosedError."""
        self._context.add_callback(lambda cause: start_thread(lambda: callback(cause)))

    def get_remaining_ttl(self) -> float:
        """Return the seconds until the lease can expire, counted from when its last acknowledged renewal was sent."""
        return self._get_time_until(1)

    def _get_time_until(self, ttl_fraction: float) -> float:
        return self._send_time + ttl_fraction * self._ttl - read_clock()

    def _monitor_deadline(self) -> None:
        while not self.wait_until_ended(min(_POLL_FRACTION * self._ttl, self._get_time_until(_STOP_FRACTION))):
            pass

    def _maintain_lease(self) -> None:
        while not self.wait_until_ended(max(self._get_time_until(_RENEW_FRACTION), _POLL_FRACTION * self._ttl)):
            # After any error, the loop tries again until the deadline.
            with contextlib.suppress(QuorateError):
                self._connection.retry_attempts(self._context, self._renew_on_stream)
        # After an error, the lease has ended or expires by itself.
        with contextlib.suppress(QuorateError):
            request = pb.LeaseRequest(lease_id=self.lease_id)
            self._connection.send_request(self._cluster.context, _LEASE_SERVICE + "LeaseRevoke", request, pb.HeaderResponse)

    def _renew_on_stream(self, link: Link, metadata: Metadata) -> None:
        """Use one stream. An overloaded server limits the streams of a connection, and a new one would wait behind all other calls."""
        acknowledged, send_time = threading.Event(), 0.0

        def generate_requests() -> Iterator[pb.LeaseRequest]:
            nonlocal send_time
            while context.sleep_unless_ended(self._get_time_until(_RENEW_FRACTION)):
                acknowledged.clear()
                send_time, delays = read_clock(), self._connection.selector.generate_delays()
                yield pb.LeaseRequest(lease_id=self.lease_id)
                while not acknowledged.wait(next(delays)) and not context.get_cause():
                    pass

        with Context(self._context, link.use_context) as context:
            for response in link.open_stream(context, _LEASE_SERVICE + "LeaseKeepAlive", generate_requests(), pb.LeaseResponse, metadata):
                if not self.is_valid() or response.ttl <= 0:
                    self._context.cancel(LeaseEndedError("the lease expired or was revoked"))
                    return
                self._send_time = send_time
                acknowledged.set()
