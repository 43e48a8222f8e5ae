"""Chooses the link that carries the requests. client/failover.go has the same algorithm, and the reasons for the constants."""

from __future__ import annotations

import collections
import functools
import math
import random
import threading
from collections.abc import Callable, Iterator
from concurrent import futures

from ._context import Context, read_clock, start_thread
from ._link import Cluster, Link
from ._outcome import is_overload, may_be_executed
from .errors import ClusterChangedError, RequestError

_MIN_SEARCH_DELAY = 0.03
_MAX_SEARCH_DELAY = 0.25
_LATENCY_FACTOR = 4
_SEARCH_DELAY_LIFETIME = 5.0
_LATENCY_MARGIN = 0.01
_WINNING_ROUND_COUNT = 3
_PROBE_TIMEOUT = 2.0
_CONNECT_TIMEOUT = 5.0
_SILENCE_TIMEOUT = 0.5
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
        self._spare_addresses = random.SystemRandom().sample(addresses, len(addresses)) * copy_count
        self._spares: dict[int, Link] = {}
        self._next_index = 0
        self._latency, self._comparison_time = 0.0, 0.0
        self._search_requested = threading.Event()
        self.last_failure = "no endpoint has answered"
        self.current = open_link(addresses[0])
        self.current.cluster, self.current.is_broken = Cluster(context), True
        context.add_callback(lambda _: self.request_search())
        start_thread(self._run_searches)

    def request_search(self) -> None:
        self._search_requested.set()

    def get_search_delay(self) -> float:
        if read_clock() > self._comparison_time + _SEARCH_DELAY_LIFETIME:
            return _MIN_SEARCH_DELAY
        return min(max(_LATENCY_FACTOR * self._latency, _MIN_SEARCH_DELAY), _MAX_SEARCH_DELAY)

    def generate_delays(self) -> Iterator[float]:
        """Yield the times for which a request waits, and request a search after each."""
        while True:
            yield self.get_search_delay()
            self.request_search()

    def _run_searches(self) -> None:
        while self._search_requested.wait() and not self._context.get_cause():
            self._search_requested.clear()
            if (self.current.is_broken or len(self._spare_addresses) > 1) and (best := self._find_better_link()):
                self._move_to_link(best)
            if not self._context.sleep_unless_ended(_MIN_SEARCH_DELAY):
                break
        for link in [self.current, *self._spares.values()]:
            link.close()

    def _find_better_link(self) -> Link | None:
        """Return a link of another cluster only if the client's own has not answered, and the other has a majority of the spares."""
        cluster, deadline = self.current.cluster, read_clock() + _PROBE_TIMEOUT
        current_probe = self.current.start_probe(_PROBE_TIMEOUT)
        futures.wait([current_probe], self.get_search_delay())
        if _has_answer(current_probe):
            return None
        pending: dict[_Probe, Link] = {}
        spare_counts: collections.Counter[int] = collections.Counter()
        best, remaining_count = None, len(self._spare_addresses)
        while (pending or remaining_count) and read_clock() < deadline:
            if remaining_count:
                remaining_count -= 1
                pending.update([self._probe_next_spare()])
            for probe in futures.wait(pending, _MAX_SEARCH_DELAY, futures.FIRST_COMPLETED).done:
                link = pending.pop(probe)
                if error := probe.result():
                    self.last_failure = error.message
                elif cluster.accept_id(cluster_id := link.cluster_id or 0):
                    has_current_failed = current_probe.done() and not _has_answer(current_probe)
                    return link if has_current_failed or self._is_faster(link) else None
                else:
                    self.last_failure = cluster.describe_mismatch(link.address, cluster_id)
                    spare_counts[cluster_id] += 1
                    best = link if spare_counts[cluster_id] > len(self._spare_addresses) // 2 else best
        return None if _has_answer(current_probe) else best

    def _probe_next_spare(self) -> tuple[_Probe, Link]:
        index, self._next_index = self._next_index, (self._next_index + 1) % len(self._spare_addresses)
        link = self._spares.get(index)
        if link and link.is_broken:
            start_thread(link.close)
        if not link or link.is_broken:
            link = self._spares[index] = self._open_link(self._spare_addresses[index])
        probe = link.start_probe(_CONNECT_TIMEOUT if link.cluster_id is None else _PROBE_TIMEOUT)
        probe.add_done_callback(functools.partial(self._discard_failed_spare, link))
        return probe, link

    def _discard_failed_spare(self, link: Link, probe: _Probe) -> None:
        if not _has_answer(probe) and link is not self.current:
            link.is_broken = True

    def _is_faster(self, candidate: Link) -> bool:
        for _ in range(_WINNING_ROUND_COUNT):
            start_time = read_clock()
            current_probe, probe = self.current.start_probe(_PROBE_TIMEOUT), candidate.start_probe(_PROBE_TIMEOUT)
            if probe.result():
                return False
            self._latency, self._comparison_time = read_clock() - start_time, start_time
            futures.wait([current_probe], self._latency + _LATENCY_MARGIN)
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
            error = link.start_probe(_SILENCE_TIMEOUT).result()
            if (error and may_be_executed(error)) or not self._context.sleep_unless_ended(_MAX_SEARCH_DELAY):
                break
        link.close()
