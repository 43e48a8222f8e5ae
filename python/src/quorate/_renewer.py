"""Renews leases on a connection of their own, so that no large read or write of the client delays them."""

from __future__ import annotations

import asyncio
import contextlib
import math

from . import _coordination_pb2 as coordination
from ._cluster import Cluster
from ._connection import MAX_RETRY_DELAY, MIN_RETRY_DELAY, Connection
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
_HEDGE_FRACTION = 0.05
# The minimum interval between links that replace a broken one, for any number of leases.
_REOPENING_FRACTION = 0.01
# The pause after a rejection, such as a denied permission.
_REJECTION_FRACTION = 0.1
# The limit of leases that are being renewed. More would wait in this process, and so look like a slow server.
_MAX_RENEWAL_COUNT = 256


class _RenewalLink:
    """A link that carries only renewals."""

    def __init__(self, link: Link) -> None:
        self.link = link
        self.open_time = read_clock()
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
        # The link for new attempts. An earlier one stays open until its attempts have ended.
        self._preferred: _RenewalLink | None = None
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
        """Send attempts until a server answers one, or the lease ends. Return the answer if it is a rejection."""
        hedge_delay = _HEDGE_FRACTION * lease.ttl
        retry_delay = MIN_RETRY_DELAY
        # The links with an unanswered attempt, and the first answer: None or a rejection.
        busy_links: set[_RenewalLink] = set()
        answers: list[RequestError | None] = []
        has_result = Flag()

        async def run_attempt(context: Context, renewal_link: _RenewalLink) -> None:
            error = await self._send_renewal(context, renewal_link, lease)
            if not answers and (error is None or (is_definite(error) and not renewal_link.link.is_broken)):
                answers.append(error)
                self._prefer_link(renewal_link)
            busy_links.discard(renewal_link)
            renewal_link.attempt_count -= 1
            self._close_if_unused(renewal_link)
            has_result.set()

        with Context(lease.context) as context:
            suspect = None
            while not answers and not context.has_ended():
                if (reopening_delay := self._get_reopening_delay(lease)) > 0:
                    await context.sleep_unless_ended(reopening_delay)
                    continue
                renewal_link = self._choose_link(suspect, hedge_delay)
                if renewal_link not in busy_links:
                    busy_links.add(renewal_link)
                    renewal_link.attempt_count += 1
                    context.start_task(run_attempt(context, renewal_link))
                has_result.clear()
                if await context.wait_for_flag(has_result, timeout=hedge_delay) and not answers:
                    await context.sleep_unless_ended(jitter.uniform(retry_delay / 2, retry_delay))
                    retry_delay = min(2 * retry_delay, MAX_RETRY_DELAY, hedge_delay)
                suspect = renewal_link
        return next(iter(answers), None)

    async def _send_renewal(self, context: Context, renewal_link: _RenewalLink, lease: Lease) -> RequestError | None:
        async def send_attempt(link: Link, metadata: Metadata) -> None:
            send_time = read_clock()
            # A renewal is a log entry, so only a rolled-back cluster answers it with a lower revision.
            min_revision = 0 if link.identity else link.cluster.highest_revision
            request = coordination.RenewRequest(lease=lease.id)
            response = await link.call_method(
                context, COORDINATION_SERVICE + "Renew", request, coordination.RenewResponse, metadata
            )
            if response.header.revision < min_revision:
                raise build_refusal(f"the renewal has revision {response.header.revision}, expected {min_revision}")
            lease.record_renewal(response, send_time)

        try:
            await self._connection.send_with_token(context, renewal_link.link, send_attempt)
        except RequestError as error:
            return error
        return None

    def _get_reopening_delay(self, lease: Lease) -> float:
        if not self._preferred or not self._preferred.link.is_broken:
            return 0
        return self._preferred.open_time + min(_REOPENING_FRACTION * lease.ttl, MAX_RETRY_DELAY) - read_clock()

    def _choose_link(self, suspect: _RenewalLink | None, hedge_delay: float) -> _RenewalLink:
        """Return the link for an attempt. suspect is that of the previous attempt, which is late or has failed."""
        selector = self._connection.selector
        previous = self._preferred
        if previous and not previous.link.is_broken:
            # However many leases are late, one link is opened for each hedge_delay.
            is_new = read_clock() - previous.open_time < hedge_delay
            if previous is not suspect or is_new:
                return previous
        address = selector.current.address
        if previous:
            selector.request_search()
            addresses = selector.members.list_addresses()
            self._address_index = (self._address_index + 1) % len(addresses)
            if addresses[self._address_index] == previous.link.address:
                self._address_index = (self._address_index + 1) % len(addresses)
            if addresses[self._address_index] != previous.link.address:
                address = addresses[self._address_index]
        renewal_link = _RenewalLink(selector.open_link(address, self._cluster))
        self._prefer_link(renewal_link)
        return renewal_link

    def _prefer_link(self, renewal_link: _RenewalLink | None) -> None:
        previous = self._preferred
        self._preferred = renewal_link
        if previous:
            self._close_if_unused(previous)

    def _close_if_unused(self, renewal_link: _RenewalLink) -> None:
        if renewal_link is not self._preferred and not renewal_link.attempt_count:
            renewal_link.link.close()
