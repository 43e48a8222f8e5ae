"""Chooses the link that carries the requests. client/failover.go has the same algorithm, and the reasons for the constants."""

from __future__ import annotations

import collections
import functools
import math
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent import futures

from ._context import Context, jitter, read_clock, start_thread
from ._link import Cluster, Link
from ._outcome import is_overload, may_be_executed
from .errors import ClusterChangedError, RequestError

_MIN_SEARCH_DELAY = 0.03
_SPARE_INTERVAL = 0.5
_MAX_SEARCH_DELAY = 2.0
_SEARCH_DELAY_HALF_LIFE = 2.0
_LATENCY_MARGIN = 0.01
_WINNING_ROUND_COUNT = 3
_PROBE_TIMEOUT = 5.0
_SILENCE_TIMEOUT = 0.5
_MAX_WARM_UP_DELAY = 10.0
_ROTATION_INTERVAL = 20.0
_MIN_SPARE_COUNT = 4

_Probe = futures.Future[RequestError | None]


def _has_answer(probe: _Probe) -> bool:
    """Return whether the server has answered. The clients of an overloaded one would only overload the next."""
    return probe.done() and ((error := probe.result()) is None or is_overload(error))


class Selector:
    """A late or failed request starts a search, which moves to a link that is clearly faster."""

    def __init__(self, context: Context, addresses: list[str], open_link: Callable[[str], Link]) -> None:
        self._context = context
        self._open_link = open_link
        # A Unix socket has one server, but any other endpoint may be a load balancer.
        copy_count = 1 if any(address.startswith("unix:") for address in addresses) else math.ceil(_MIN_SPARE_COUNT / len(addresses))
        self._spare_addresses = jitter.sample(addresses, len(addresses)) * copy_count
        self._spares: dict[int, Link] = {}
        self._first_index, self._rotation_time = 0, read_clock() + _ROTATION_INTERVAL
        self._raised_delay, self._raise_time = 0.0, 0.0
        self._search_requested = threading.Event()
        self.last_failure = "no endpoint has answered"
        self.current = open_link(addresses[0])
        self.current.cluster, self.current.is_broken = Cluster(context), True
        context.add_callback(lambda _: self.request_search())
        start_thread(self._run_searches)

    def request_search(self) -> None:
        self._search_requested.set()

    def get_request_delay(self) -> float:
        """Return the time after which a request is late."""
        return min(self._get_search_delay(), _SPARE_INTERVAL)

    def _get_search_delay(self) -> float:
        return max(self._raised_delay * math.pow(0.5, (read_clock() - self._raise_time) / _SEARCH_DELAY_HALF_LIFE), _MIN_SEARCH_DELAY)

    def _wait_for_probes(self, probes: Iterable[_Probe], min_delay: float) -> set[_Probe]:
        """Return the first probes to end, or none if all are late."""
        delay = max(self._get_search_delay(), min_delay)
        if not (ended := futures.wait(probes, delay, futures.FIRST_COMPLETED).done):
            self._raised_delay, self._raise_time = min(max(2 * delay, _SPARE_INTERVAL), _MAX_SEARCH_DELAY), read_clock()
        return ended

    def generate_delays(self) -> Iterator[float]:
        """Yield the times for which a request waits, and request a search after each."""
        while True:
            yield self.get_request_delay()
            self.request_search()

    def _run_searches(self) -> None:
        warm_up_time = read_clock() + jitter.uniform(0, _MAX_WARM_UP_DELAY)
        has_alternative = len(self._spare_addresses) > 1
        while not self._context.get_cause():
            if read_clock() >= warm_up_time:
                warm_up_time = read_clock() + jitter.uniform(0, _MAX_WARM_UP_DELAY)
                if has_alternative and not self._has_warm_spare() and not self.current.is_broken:
                    self._probe_spare(self._first_index)
            if self._search_requested.wait(warm_up_time - read_clock()) and not self._context.get_cause():
                self._search_requested.clear()
                if (self.current.is_broken or has_alternative) and (best := self._find_better_link()):
                    self._move_to_link(best)
                self._context.sleep_unless_ended(_MIN_SEARCH_DELAY)
        for link in [self.current, *self._spares.values()]:
            link.close()

    def _has_warm_spare(self) -> bool:
        return self._first_index in self._spares and not self._spares[self._first_index].is_broken

    def _find_better_link(self) -> Link | None:
        """Return a link of another cluster only if the client's own has not answered, and the other has a majority of the spares."""
        cluster, current_probe = self.current.cluster, self.current.start_probe(_PROBE_TIMEOUT)
        self._wait_for_probes([current_probe], 0 if self._has_warm_spare() else _SPARE_INTERVAL)
        if _has_answer(current_probe):
            return None
        pending: dict[_Probe, int] = {}
        spare_counts: collections.Counter[int] = collections.Counter()
        best, remaining_count = None, len(self._spare_addresses)
        while pending or remaining_count:
            if remaining_count:
                index = (self._first_index - remaining_count) % len(self._spare_addresses)
                pending[self._probe_spare(index)], remaining_count = index, remaining_count - 1
            ended = self._wait_for_probes(pending, _SPARE_INTERVAL)
            has_current_failed = current_probe.done() and not _has_answer(current_probe)
            if not ended and (not remaining_count or _has_answer(current_probe)):
                break
            for probe in ended:
                link = self._spares[index := pending.pop(probe)]
                if error := probe.result():
                    self.last_failure = error.message
                    if is_overload(error) and not has_current_failed:
                        return None
                elif cluster.accept_id(cluster_id := link.cluster_id or 0):
                    # The next search starts with the spare that has answered, and so needs no handshake.
                    self._first_index, should_move = index, has_current_failed or self._is_faster(link)
                    if should_move or read_clock() > self._rotation_time:
                        self._first_index = (index + 1) % len(self._spare_addresses)
                        self._rotation_time = read_clock() + _ROTATION_INTERVAL
                    return link if should_move else None
                else:
                    self.last_failure = cluster.describe_mismatch(link.address, cluster_id)
                    spare_counts[cluster_id] += 1
                    best = link if spare_counts[cluster_id] > len(self._spare_addresses) // 2 else best
        return None if _has_answer(current_probe) else best

    def _probe_spare(self, index: int) -> _Probe:
        link = self._spares.get(index)
        if link and link.is_broken:
            start_thread(link.close)
        if not link or link.is_broken:
            link = self._spares[index] = self._open_link(self._spare_addresses[index])
        probe = link.start_probe(_PROBE_TIMEOUT)
        probe.add_done_callback(functools.partial(self._discard_failed_spare, link))
        return probe

    def _discard_failed_spare(self, link: Link, probe: _Probe) -> None:
        if not _has_answer(probe) and link is not self.current:
            link.is_broken = True

    def _is_faster(self, candidate: Link) -> bool:
        for _ in range(_WINNING_ROUND_COUNT):
            start_time = read_clock()
            current_probe, probe = self.current.start_probe(_PROBE_TIMEOUT), candidate.start_probe(_PROBE_TIMEOUT)
            if probe.result():
                return False
            futures.wait([current_probe], read_clock() - start_time + _LATENCY_MARGIN)
            if _has_answer(current_probe):
                return False
        return True

    def _move_to_link(self, link: Link) -> None:
        self._spares = {index: spare for index, spare in self._spares.items() if spare is not link}
        previous, link.cluster = self.current, self.current.cluster
        if not link.cluster.accept_id(link.cluster_id or 0):
            # The locks of the former cluster end before any request can reach the new one.
            link.cluster.context.cancel(ClusterChangedError("the endpoints now belong to another cluster"))
            link.cluster = Cluster(self._context)
            link.cluster.accept_id(link.cluster_id or 0)
        self.current, self.last_failure = link, "no endpoint has answered"
        previous.use_context.cancel(RequestError("UNAVAILABLE", "the client has left the endpoint"))
        start_thread(lambda: self._drain_link(previous))

    def _drain_link(self, link: Link) -> None:
        """Let the requests finish unless the server is silent, because a write that is canceled has an unknown outcome."""
        while link.calls:
            error = link.start_probe(max(_SILENCE_TIMEOUT, self._get_search_delay())).result()
            is_silent = error and may_be_executed(error) and not link.restarted_calls
            if is_silent or not self._context.sleep_unless_ended(_SILENCE_TIMEOUT / 2):
                break
        link.close()
