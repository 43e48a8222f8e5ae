"""Chooses the link that carries the requests. client/failover.go has the same algorithm, and explains the constants."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import math
from collections.abc import Callable, Iterable, Iterator
from typing import Generic

from google.protobuf.message import Message

from ._cluster import Cluster
from ._connection_budget import ConnectionBudget
from ._context import Context, Flag, jitter, read_clock
from ._link import Link, Metadata, Response
from ._members import MemberTracker
from ._outcome import is_overload, may_be_executed
from .errors import ClusterChangedError, QuorateError, RequestError, UnsupportedServerError

_MIN_SEARCH_DELAY = 0.03
_SPARE_INTERVAL = 0.5
_MAX_SEARCH_DELAY = 2.0
_SEARCH_DELAY_HALF_LIFE = 2.0
_LATENCY_MARGIN = 0.01
_WINNING_ROUND_COUNT = 3
_PROBE_TIMEOUT = 5.0
_SILENCE_TIMEOUT = 0.5
_MAX_WARM_UP_DELAY = 10.0
_MAX_UNLOADED_LATENCY = 0.1
_ROTATION_INTERVAL = 20.0
_MIN_SPARE_COUNT = 4


class _Probe:
    """A call of Link.probe_server in the background."""

    def __init__(self, context: Context, link: Link, budget: ConnectionBudget | None = None) -> None:
        """With a budget, the link is a spare, which is replaced after a failed probe if the budget allows it."""
        self.link = link
        self.ended = Flag()
        self.error: RequestError | None = None
        context.start_task(self._run_call(budget))

    async def _run_call(self, budget: ConnectionBudget | None) -> None:
        self.error = await self.link.probe_server(_PROBE_TIMEOUT)
        self.ended.set()
        if budget and not self.has_answer() and not self.link.is_broken and budget.try_acquire(_SPARE_INTERVAL):
            self.link.is_broken = True

    def has_answer(self) -> bool:
        """Return whether the server has answered. The clients of an overloaded one would only overload the next."""
        return self.ended.is_set and (self.error is None or is_overload(self.error))

    def has_failed(self) -> bool:
        return self.ended.is_set and not self.has_answer()


class Selector:
    """A late or failed request starts a search, which moves to a link that is clearly faster."""

    def __init__(self, context: Context, addresses: list[str], open_link: Callable[[str, Cluster], Link]) -> None:
        self._context = context
        self.open_link = open_link
        # A Unix socket has one server, but any other endpoint may be a load balancer.
        has_socket = any(address.startswith("unix:") for address in addresses)
        copy_count = 1 if has_socket else math.ceil(_MIN_SPARE_COUNT / len(addresses))
        self.addresses = jitter.sample(addresses, len(addresses))
        self._spare_addresses = self.addresses * copy_count
        # The further spares are those of joined members, which have no vote on following a restored cluster.
        self._endpoint_spare_count = len(self._spare_addresses)
        self.members = MemberTracker(self.addresses)
        self._spares: dict[int, Link] = {}
        self._unsupported_addresses: set[str] = set()
        self._first_index = 0
        self._rotation_time = read_clock() + _ROTATION_INTERVAL
        self._raised_delay = 0.0
        self._raise_time = 0.0
        self._search_requested = Flag()
        self._capacity_check_time = 0.0
        self.budget = ConnectionBudget()
        self.last_failure = "no endpoint has answered"
        self.current = open_link(addresses[0], Cluster(context))
        self.current.is_broken = True
        context.start_task(self._run_searches())

    def request_search(self) -> None:
        self._search_requested.set()

    def get_request_delay(self) -> float:
        """Return the time after which a request is late."""
        return min(self._get_search_delay(), _SPARE_INTERVAL)

    @contextlib.contextmanager
    def search_while_late(self) -> Iterator[None]:
        """Request a search each time that the block has lasted for another request delay."""
        loop = asyncio.get_running_loop()

        timer: asyncio.TimerHandle

        def report_lateness() -> None:
            nonlocal timer
            self.request_search()
            timer = loop.call_later(self.get_request_delay(), report_lateness)

        timer = loop.call_later(self.get_request_delay(), report_lateness)
        try:
            yield
        finally:
            timer.cancel()

    async def check_spare_capacity(self) -> bool:
        """Return whether the current server is fast enough for a connection that no request needs yet."""
        if self.current.is_broken or read_clock() < self._capacity_check_time:
            return False
        if await self.current.probe_server(_MAX_UNLOADED_LATENCY) is None:
            return True
        self._capacity_check_time = read_clock() + _MAX_WARM_UP_DELAY * jitter.uniform(0.5, 1.5)
        return False

    def _get_search_delay(self) -> float:
        decay = math.pow(0.5, (read_clock() - self._raise_time) / _SEARCH_DELAY_HALF_LIFE)
        return max(self._raised_delay * decay, _MIN_SEARCH_DELAY)

    async def _wait_for_probes(self, probes: Iterable[_Probe], min_delay: float) -> list[_Probe]:
        """Return the first probes to end, or none if all are late."""
        delay = max(self._get_search_delay(), min_delay)
        if not await self._context.wait_for_flag(*(probe.ended for probe in probes), timeout=delay):
            self._raised_delay = min(max(2 * delay, _SPARE_INTERVAL), _MAX_SEARCH_DELAY)
            self._raise_time = read_clock()
        return [probe for probe in probes if probe.ended.is_set]

    async def _run_searches(self) -> None:
        warm_up_time = read_clock() + jitter.uniform(0, _MAX_WARM_UP_DELAY)
        has_alternative = len(self._spare_addresses) > 1
        has_searched = False
        while not self._context.has_ended():
            if read_clock() >= warm_up_time:
                self._update_spares()
                warm_up_time = read_clock() + jitter.uniform(0, _MAX_WARM_UP_DELAY)
                needs_spare = has_alternative and not self._is_warm(self._first_index) and not self.current.is_broken
                # Late requests may need the spare to leave a slow server.
                if needs_spare and (has_searched or await self.check_spare_capacity()):
                    self._probe_spare(self._first_index)
                has_searched = False
            if await self._context.wait_for_flag(self._search_requested, timeout=warm_up_time - read_clock()):
                self._search_requested.clear()
                self._update_spares()
                has_searched = has_searched or not self.current.is_broken
                if self.current.cluster.context.has_ended():
                    self.current.is_broken = True
                if (self.current.is_broken or has_alternative) and (best := await self._find_better_link()):
                    self._move_to_link(best)
                await self._context.sleep_unless_ended(_MIN_SEARCH_DELAY)

    def _is_warm(self, index: int) -> bool:
        return index in self._spares and not self._spares[index].is_broken

    def _update_spares(self) -> None:
        """Give each joined member a spare. Departed endpoints stay, because a restored cluster may use them."""
        joined_addresses = self._spare_addresses[self._endpoint_spare_count :]
        if set(joined_addresses) != self.members.joined_addresses:
            for index in [index for index in self._spares if index >= self._endpoint_spare_count]:
                self._spares.pop(index).close()
            self._spare_addresses[self._endpoint_spare_count :] = self.members.joined_addresses
            self._first_index %= len(self._spare_addresses)
        self._first_index = self._order_spares()[0]

    def _order_spares(self) -> list[int]:
        """Return the indexes of the spares in the order of a search, with those of departed endpoints last."""
        indexes = [*range(self._first_index, len(self._spare_addresses)), *range(self._first_index)]
        return sorted(indexes, key=lambda index: self._spare_addresses[index] in self.members.departed_addresses)

    async def _find_better_link(self) -> Link | None:
        """Return a link of a restored cluster only if the client's own is silent, and most spares have the same one."""
        current_probe = _Probe(self._context, self.current)
        await self._wait_for_probes([current_probe], 0 if self._is_warm(self._first_index) else _SPARE_INTERVAL)
        if current_probe.has_answer():
            return None
        pending: dict[_Probe, int] = {}
        spare_counts: collections.Counter[int] = collections.Counter()
        best = None
        remaining = collections.deque(self._order_spares())
        # It is False from the end of a connection until the next one is opened.
        needs_budget = not self.current.is_broken
        while (pending or remaining) and not self._context.has_ended():
            if (index := self._take_allowed_spare(remaining, needs_budget)) is not None:
                needs_budget = needs_budget or not self._is_warm(index)
                pending[self._probe_spare(index)] = index
            if not pending:
                break
            ended = await self._wait_for_probes(pending, _SPARE_INTERVAL)
            if not ended and (not remaining or current_probe.has_answer()):
                break
            # After a probe that is late or refused on an open connection, the whole cluster may be slow.
            needs_budget = needs_budget and all(probe.error and not probe.link.is_broken for probe in ended)
            for probe in ended:
                index = pending.pop(probe)
                if probe.error:
                    self._record_failure(probe.link, probe.error)
                    if is_overload(probe.error) and not current_probe.has_failed():
                        return None
                elif self._is_own_cluster(probe.link):
                    should_move = current_probe.has_failed() or await self._is_faster(probe.link)
                    self._choose_first_spare(index, should_move)
                    return probe.link if should_move else None
                elif cluster_id := self._get_descendant_id(probe.link):
                    spare_counts[cluster_id] += index < self._endpoint_spare_count
                    if spare_counts[cluster_id] > self._endpoint_spare_count // 2:
                        best = probe.link
        return None if current_probe.has_answer() else best

    def _take_allowed_spare(self, indexes: collections.deque[int], needs_budget: bool) -> int | None:
        """Remove indexes up to the first whose spare is warm or may connect, and return that one."""
        while indexes:
            index = indexes.popleft()
            if self._is_warm(index) or not needs_budget or self.budget.try_acquire(_SPARE_INTERVAL):
                return index
        return None

    def _choose_first_spare(self, answered_index: int, should_move: bool) -> None:
        """Let the next search start with the spare that has answered, which needs no handshake."""
        self._first_index = answered_index
        if should_move or read_clock() > self._rotation_time:
            self._first_index = (answered_index + 1) % len(self._spare_addresses)
            self._rotation_time = read_clock() + _ROTATION_INTERVAL

    def _record_failure(self, link: Link, error: RequestError) -> None:
        self.last_failure = error.message
        if error.code == "UNIMPLEMENTED" and not self.current.cluster.id:
            self._unsupported_addresses.add(link.address)
            if self._unsupported_addresses == set(self.addresses):
                self._context.cancel(UnsupportedServerError(error.message))

    def _is_own_cluster(self, link: Link) -> bool:
        """Return False for a cluster that was once rolled back, even if its revision has since passed the client's."""
        cluster = self.current.cluster
        return (
            bool(link.identity and cluster.accept_id(link.identity.header.cluster_id))
            and not cluster.context.has_ended()
        )

    def _get_descendant_id(self, link: Link) -> int:
        """Return the ID of the link's cluster if that was restored from the client's, and otherwise 0."""
        assert link.identity
        own_id = self.current.cluster.id
        other_id = link.identity.header.cluster_id
        if own_id in link.identity.ancestor_cluster_ids:
            self.last_failure = self.current.cluster.describe_mismatch(link.address, other_id)
            return other_id
        self.last_failure = (
            f"{link.address} belongs to cluster {other_id:x}, which was not restored from this client's cluster "
            f"{own_id:x}; create a new client to use it"
        )
        return 0

    def _probe_spare(self, index: int) -> _Probe:
        link = self._spares.get(index)
        if link and link.is_broken:
            link.close()
        if not link or link.is_broken:
            link = self.open_link(self._spare_addresses[index], self.current.cluster)
            self._spares[index] = link
        return _Probe(self._context, link, self.budget)

    async def _is_faster(self, candidate: Link) -> bool:
        for _ in range(_WINNING_ROUND_COUNT):
            start_time = read_clock()
            current_probe = _Probe(self._context, self.current)
            if await candidate.probe_server(_PROBE_TIMEOUT):
                return False
            await self._context.wait_for_flag(current_probe.ended, timeout=read_clock() - start_time + _LATENCY_MARGIN)
            if current_probe.has_answer():
                return False
        return True

    def _move_to_link(self, link: Link) -> None:
        assert link.identity
        self._spares = {index: spare for index, spare in self._spares.items() if spare is not link}
        previous = self.current
        link.cluster = previous.cluster
        if not link.cluster.accept_id(link.identity.header.cluster_id):
            # The locks of the former cluster end before any request can reach the new one.
            link.cluster.context.cancel(ClusterChangedError("the endpoints now belong to a restored cluster"))
            link.cluster = Cluster(self._context, link.identity.header.cluster_id)
        self.current = link
        self.last_failure = "no endpoint has answered"
        previous.use_context.cancel(RequestError("UNAVAILABLE", "the client has left the endpoint"))
        self._context.start_task(self._drain_link(previous))
        self._context.start_task(self.members.follow_members(link, self.request_search))

    async def _drain_link(self, link: Link) -> None:
        """Let the requests finish unless the server is silent, because a canceled write has an unknown outcome."""
        while link.call_count:
            error = await link.probe_server(max(_SILENCE_TIMEOUT, self._get_search_delay()))
            is_silent = error and may_be_executed(error) and not link.restarted_calls
            if is_silent or not await self._context.sleep_unless_ended(_SILENCE_TIMEOUT / 2):
                break
        link.close()


class RestartableCall(Generic[Response]):
    """The attempts of one call. The first is canceled when the client leaves its link, if it can be repeated."""

    def __init__(
        self, selector: Selector, context: Context, method: str, request: Message, response_type: type[Response]
    ) -> None:
        self._selector = selector
        self._context = context
        self._method = method
        self._request = request
        self._response_type = response_type
        self._is_restarted = False

    async def send_attempt(self, link: Link, metadata: Metadata, can_repeat_on: Callable[[Link], bool]) -> Response:
        with Context(self._context) as context, self._selector.search_while_late():

            def cancel_if_repeatable(cause: QuorateError) -> None:
                if not self._is_restarted and can_repeat_on(self._selector.current):
                    context.cancel(cause)

            link.use_context.add_callback(cancel_if_repeatable)
            if self._is_restarted:
                link.restarted_calls.add(self)
            try:
                return await link.call_method(context, self._method, self._request, self._response_type, metadata)
            except RequestError as error:
                self._is_restarted = error.code == "CANCELLED"
                raise
            finally:
                link.use_context.remove_callback(cancel_if_repeatable)
                link.restarted_calls.discard(self)
