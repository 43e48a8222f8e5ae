"""Renews leases on a connection of their own, so that no large read or write of the client delays them."""

from __future__ import annotations

import asyncio
import contextlib
import math

from . import _coordination_pb2 as coordination
from ._cluster import Cluster
from ._connection import MAX_RETRY_DELAY, MIN_RETRY_DELAY, Connection
from ._connection_budget import ConnectionBudget
from ._context import Context, Flag, jitter, read_clock
from ._lease import Lease
from ._link import COORDINATION_SERVICE, Link, Metadata
from ._outcome import build_refusal, is_definite
from ._ownership import STOP_FRACTION, Ownership
from .errors import RequestError

# The schedule, as fractions of the TTL.
RENEW_FRACTION = 0.2
# The period of the checks for renewals and deadlines. They poll, because timers ignore host suspension.
_POLL_FRACTION = 0.02
# After this time without an answer, the renewal is also sent on another connection.
_HEDGE_FRACTION = 0.1
# The pause after a rejection, such as a denied permission.
_REJECTION_FRACTION = 0.1
# The limit of leases that are being renewed. More would wait in this process, and so look like a slow server.
_MAX_RENEWAL_COUNT = 256


class _RenewalLink:
    """A link that carries only renewals."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self.attempt_count = 0
        link.use_context.start_task(self._verify_server())

    async def _verify_server(self) -> None:
        """Renewals do not wait for this, because a proxy answers it only after its earlier writes."""
        with contextlib.suppress(RequestError):
            await self.link.verify_server(self.link.use_context)


class Renewer:
    """Renews the leases of one cluster, and ends or suspends each lease or lock whose deadline passes.

    Each renewal is a unary call, so a rejection affects only its lease.
    """

    def __init__(self, connection: Connection, cluster: Cluster) -> None:
        self._connection = connection
        self._cluster = cluster
        self._ownerships: set[Ownership] = set()
        self._has_ownership = Flag()
        # The leases for which no renewal is in progress.
        self._idle_leases: set[Lease] = set()
        self._renewal_slots = asyncio.Semaphore(_MAX_RENEWAL_COUNT)
        self._poll_interval = math.inf
        self._address_index = -1
        # The link for first attempts, which otherwise use the main connection. Other links stay open until their
        # attempts have ended.
        self._preferred: _RenewalLink | None = None
        self._alternative: _RenewalLink | None = None
        # The selector's probes wait behind a proxy's writes, and would use up a shared budget.
        self._budget = ConnectionBudget()
        self._opening_mutex = asyncio.Lock()
        self._opening_time = -math.inf
        # The latency of the latest successful attempt.
        self._latency = 0.0
        cluster.context.add_callback(lambda _: self._prefer_link(None))
        cluster.context.start_task(self._monitor_deadlines())

    def add_ownership(self, ownership: Ownership) -> None:
        """End ownership at its deadline."""
        self._ownerships.add(ownership)
        self._poll_interval = min(self._poll_interval, _POLL_FRACTION * ownership.ttl)
        self._has_ownership.set()
        ownership.context.add_callback(lambda _: self._ownerships.discard(ownership))

    def add_lease(self, lease: Lease) -> None:
        self.add_ownership(lease)
        self._idle_leases.add(lease)
        lease.context.add_callback(lambda _: self._idle_leases.discard(lease))

    async def _monitor_deadlines(self) -> None:
        context = self._cluster.context
        while await context.wait_for_flag(self._has_ownership) and not context.has_ended():
            delay = self._poll_interval
            for ownership in list(self._ownerships):
                if ownership.check_deadline() and not ownership.is_suspended:
                    delay = min(delay, ownership.get_time_until(STOP_FRACTION))
            due_leases = [lease for lease in self._idle_leases if lease.get_time_until_renewal(RENEW_FRACTION) <= delay]
            for lease in sorted(due_leases, key=lambda lease: lease.send_time):
                self._idle_leases.discard(lease)
                context.start_task(self._renew_lease(lease))
            if not self._ownerships:
                self._has_ownership.clear()
                self._prefer_link(None)
            await context.sleep_unless_ended(delay)

    async def _renew_lease(self, lease: Lease) -> None:
        lease.prepare_renewal()
        async with self._renewal_slots:
            rejection = await self._hedge_attempts(lease)
        if rejection:
            lease.report_rejection(rejection)
        if await lease.context.sleep_unless_ended(_REJECTION_FRACTION * lease.ttl if rejection else 0):
            self._idle_leases.add(lease)

    async def _hedge_attempts(self, lease: Lease) -> RequestError | None:
        """Add attempts until a server answers one, or the lease ends. Return the answer if it is a rejection.

        They use the preferred link, then the main connection, and then links to other endpoints.
        """
        hedge_delay = _HEDGE_FRACTION * lease.ttl
        # None stands for the main connection.
        attempted_links: set[_RenewalLink | None] = set()
        # The first answer: None or a rejection.
        answers: list[RequestError | None] = []

        def start_attempts(renewal_link: _RenewalLink | None) -> None:
            if renewal_link not in attempted_links and not context.has_ended():
                attempted_links.add(renewal_link)
                if renewal_link:
                    renewal_link.attempt_count += 1
                context.start_task(run_attempts(renewal_link))

        async def run_attempts(renewal_link: _RenewalLink | None) -> None:
            is_answered, rejection = await self._renew_on_link(context, renewal_link, lease)
            if not is_answered:
                start_attempts(None)
            elif not answers:
                answers.append(rejection)
                has_answer.set()
                if renewal_link or self._preferred in attempted_links:
                    self._prefer_link(renewal_link)
            if renewal_link:
                renewal_link.attempt_count -= 1
                self._close_if_unused(renewal_link)

        has_answer = Flag()
        with Context(lease.context) as context:
            await self._open_preferred_link(hedge_delay)
            start_attempts(self._preferred)
            # After a slow answer the first hedge waits longer, because a saturated cluster would only get slower.
            delay = hedge_delay + min(2 * self._latency, 1.5 * hedge_delay)
            while not await context.wait_for_flag(has_answer, timeout=delay) and not context.has_ended():
                delay = hedge_delay
                self._connection.selector.request_search()
                start_attempts(self._choose_alternative(hedge_delay) if None in attempted_links else None)
        return next(iter(answers), None)

    async def _renew_on_link(
        self, context: Context, renewal_link: _RenewalLink | None, lease: Lease
    ) -> tuple[bool, RequestError | None]:
        """Return whether a server has answered, and its rejection. Without renewal_link, follow the main connection."""
        selector = self._connection.selector
        retry_delay = MIN_RETRY_DELAY
        while not context.has_ended() and not (renewal_link and renewal_link.link.is_broken):
            link = renewal_link.link if renewal_link else selector.current
            with Context(context, link.use_context) as link_context:
                if not link.is_broken:
                    error = await self._send_renewal(link_context, link, lease)
                    if error is None or (is_definite(error) and not link.is_broken):
                        return True, error
                if not renewal_link and not link_context.has_ended():
                    selector.request_search()
                await link_context.sleep_unless_ended(jitter.uniform(retry_delay / 2, retry_delay))
            retry_delay = min(2 * retry_delay, MAX_RETRY_DELAY, _HEDGE_FRACTION * lease.ttl)
        return False, None

    async def _send_renewal(self, context: Context, link: Link, lease: Lease) -> RequestError | None:
        async def send_attempt(link: Link, metadata: Metadata) -> None:
            send_time = read_clock()
            # A renewal is a log entry, so only a rolled-back cluster answers it with a lower revision.
            is_verified = link.identity and link is not self._connection.selector.current
            min_revision = 0 if is_verified else link.cluster.highest_revision
            request = coordination.RenewRequest(lease=lease.id)
            response = await link.call_method(
                context, COORDINATION_SERVICE + "Renew", request, coordination.RenewResponse, metadata
            )
            if response.header.revision < min_revision:
                raise build_refusal(f"the renewal has revision {response.header.revision}, expected {min_revision}")
            self._latency = read_clock() - send_time
            lease.record_renewal(response, send_time)

        try:
            await self._connection.send_with_token(context, link, send_attempt)
        except RequestError as error:
            return error
        return None

    async def _open_preferred_link(self, hedge_delay: float) -> None:
        """Open a link to the endpoint of the main connection if there is none, unless that server is slow."""
        selector = self._connection.selector
        if self._preferred and self._preferred.link.is_broken:
            self._prefer_link(None)
        async with self._opening_mutex:
            if self._preferred or read_clock() < self._opening_time + hedge_delay:
                return
            self._opening_time = read_clock()
            if await selector.check_spare_capacity() and not self._preferred and self._ownerships:
                self._prefer_link(_RenewalLink(selector.open_link(selector.current.address, self._cluster)))

    def _choose_alternative(self, hedge_delay: float) -> _RenewalLink | None:
        """Open a link to the next endpoint if the budget allows it. Otherwise return one that other leases use."""
        selector = self._connection.selector
        if self._budget.try_acquire(hedge_delay):
            late_address = (self._preferred.link if self._preferred else selector.current).address
            addresses = selector.members.list_addresses()
            self._address_index = (self._address_index + 1) % len(addresses)
            if addresses[self._address_index] == late_address:
                self._address_index = (self._address_index + 1) % len(addresses)
            address = addresses[self._address_index]
            self._alternative = _RenewalLink(selector.open_link(address, self._cluster))
        return self._alternative if self._alternative and not self._alternative.link.is_broken else self._preferred

    def _prefer_link(self, renewal_link: _RenewalLink | None) -> None:
        previous = self._preferred
        self._preferred = renewal_link
        if previous:
            self._close_if_unused(previous)

    def _close_if_unused(self, renewal_link: _RenewalLink) -> None:
        if renewal_link is not self._preferred and not renewal_link.attempt_count:
            renewal_link.link.close()
