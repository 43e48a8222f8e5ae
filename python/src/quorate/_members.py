"""Learns the replicas that join the cluster while the client runs. client/members.go explains the rules."""

from __future__ import annotations

from collections.abc import Sequence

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

    async def follow_members(self, link: Link) -> None:
        """Return when the client leaves link, or its server turns out to have no members for it."""
        # Only a replica accepts numbered writes.
        should_retry = bool(link.identity and link.identity.accepts_write_numbers)
        while should_retry and not link.is_broken:
            should_retry = await link.receive_members(
                lambda response: self._record_members(link.address, response.members)
            ) and await link.use_context.sleep_unless_ended(_RETRY_INTERVAL * jitter.uniform(1, 2))

    def _record_members(self, source_address: str, members: Sequence[pb.Member]) -> bool:
        """Return False if source_address is no member's address."""
        addresses = {(member.id, member.is_learner): member.client_address for member in members}
        if source_address not in addresses.values():
            # The replica may not have published its address yet.
            return "" in addresses.values()
        initial = self._initial_addresses = self._initial_addresses or addresses
        initial.update({role: address for role, address in addresses.items() if initial.get(role) == ""})
        changed = {address for role, address in addresses.items() if address and address != initial.get(role)}
        self.joined_addresses = changed.difference(self._endpoints)
        self.departed_addresses = set(initial.values()).intersection(self._endpoints).difference(addresses.values())
        return True
