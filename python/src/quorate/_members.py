"""Learns the replicas that join the cluster while the client runs. client/members.go explains the rules."""

from __future__ import annotations

from collections.abc import Callable, Sequence

from . import _etcd_pb2 as pb
from ._context import jitter
from ._link import Link

_RETRY_INTERVAL = 5.0


class MemberTracker:
    """It listens only to a replica whose endpoint is its advertised address."""

    def __init__(self, endpoints: list[str]) -> None:
        self._endpoints = endpoints
        # The address of each ID and role of the first response. It is empty until the member has published one.
        self._initial_addresses: dict[tuple[int, bool], str] = {}
        #: The addresses of the other current members, except for the endpoints.
        self.joined_addresses: set[str] = set()
        #: The endpoints that were initial members, and are no longer.
        self.departed_addresses: set[str] = set()

    def list_addresses(self) -> list[str]:
        """Return the addresses at which the client expects a server."""
        remaining = [address for address in self._endpoints if address not in self.departed_addresses]
        return [*remaining, *self.joined_addresses] or self._endpoints

    async def follow_members(self, link: Link, request_search: Callable[[], None]) -> None:
        """Return when the client leaves link, or its server turns out to have no members for it.

        Call request_search after the end of a stream, since an idle client has no request that would leave the link.
        """
        # Only a replica accepts numbered writes.
        if not (link.identity and link.identity.accepts_write_numbers):
            return
        min_delay = 0.0
        while link.is_broken or await link.receive_members(
            lambda response: self._record_members(link.address, response.members)
        ):
            if not await link.use_context.sleep_unless_ended(min_delay + jitter.uniform(0, _RETRY_INTERVAL)):
                return
            request_search()
            min_delay = _RETRY_INTERVAL

    def _record_members(self, source_address: str, members: Sequence[pb.Member]) -> bool:
        """Return False if the client dials no member directly."""
        addresses = {(member.id, member.is_learner): member.client_address for member in members}
        if source_address not in addresses.values():
            # The replica may not have published its address yet, or may have been removed.
            return "" in addresses.values() or bool(self._initial_addresses)
        initial = self._initial_addresses = self._initial_addresses or addresses
        initial.update({role: address for role, address in addresses.items() if initial.get(role) == ""})
        changed = {address for role, address in addresses.items() if address and address != initial.get(role)}
        self.joined_addresses = changed.difference(self._endpoints)
        self.departed_addresses = set(initial.values()).intersection(self._endpoints).difference(addresses.values())
        return True
