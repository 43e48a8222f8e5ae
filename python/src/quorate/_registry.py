"""Grants the leases of one client, and assigns its locks to them."""

from __future__ import annotations

import dataclasses
from collections.abc import Callable
from typing import TypeVar

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._binding import bind_lease
from ._cluster import Cluster
from ._connection import Connection
from ._contender import Contender, ContenderServices
from ._context import Context, Flag, read_clock
from ._key_watcher import KeyWatcher
from ._link import LEASE_SERVICE, Link, Metadata
from ._lock_lease import LockLease
from ._outcome import get_failure
from ._ownership import RELEASE_TIMEOUT, Ownership
from ._renewer import Renewer
from ._watch import wait_for_event
from .errors import (
    ClosedError,
    ClusterChangedError,
    LeaseEndedError,
    LeaseUnconfirmedError,
    LockLostError,
    QuorateError,
)
from .transactions import decode_key, encode_prefix

# How long the error of an acquisition waits for the deletion of its key, which continues afterwards.
_MAX_WITHDRAWAL_WAIT = 1.0

_Contender = TypeVar("_Contender", bound=Contender)
#: It takes the transferred contenders and the send time of the last renewal before their listing.
AdoptionFactory = Callable[[list[coordination.Contender], float, LockLease, ContenderServices], _Contender]


@dataclasses.dataclass(frozen=True)
class _ClusterServices:
    connection: Connection
    renewer: Renewer
    contender_services: ContenderServices


def _should_queue_again(contender: Contender, error: BaseException) -> bool:
    """Return whether error concerns only this attempt, so that the caller would have to repeat the call."""
    if isinstance(error, LeaseUnconfirmedError | ClusterChangedError):
        return True
    if contender.is_suspended and isinstance(error, LeaseEndedError | LockLostError):
        return True
    if contender.queues_again_after_loss and isinstance(error, LockLostError):
        return True
    if contender.token:
        return contender.state == coordination.CONTENDER_STATE_BROKEN
    return isinstance(error, LeaseEndedError) or get_failure(error).reason == coordination.Failure.REASON_KEY_EXISTS


async def _wait_for_grant(context: Context, contender: Contender) -> None:
    try:
        await contender.wait_for_grant(context)
    except BaseException:
        # The caller has started no work, so the lock is released at once.
        contender.request_release(ClosedError("the lock was not acquired"))
        await contender.wait_for_release(read_clock(), _MAX_WITHDRAWAL_WAIT)
        raise


class Registry:
    def __init__(
        self, connection: Connection, client_context: Context, ttl: int, bound_process: coordination.Process | None
    ) -> None:
        self._connection = connection
        self._ttl = ttl
        self._bound_process = bound_process
        # It ends at the start of close, while the client's context still carries the releases.
        self._open_context = Context(client_context)
        self._services: dict[Context, _ClusterServices] = {}
        # All that are not released yet.
        self._ownerships: set[Ownership] = set()
        self._shared_leases: dict[LockLease, None] = {}
        self._pending_grant: Flag | None = None

    async def grant_lease(
        self, context: Context, connection: Connection | None = None, is_session: bool = False
    ) -> LockLease:
        async def send_grant(link: Link, metadata: Metadata) -> tuple[pb.LeaseResponse, float, Cluster]:
            send_time = read_clock()
            request = pb.GrantRequest(ttl=self._ttl)
            method = LEASE_SERVICE + "LeaseGrant"
            response = await self._connection.call_until_failover(
                context, link, method, request, pb.LeaseResponse, metadata
            )
            return response, send_time, link.cluster

        # The lease of an unanswered attempt has no keys, and expires. So does one that arrives after close.
        response, send_time, cluster = await (connection or self._connection).retry_attempts(context, send_grant)
        self._open_context.raise_if_ended()
        services = self._get_services(cluster)
        lease = LockLease(services.connection, cluster.context, response, send_time)
        lease.is_session = is_session
        services.renewer.add_lease(lease)
        self._track_ownership(lease)
        if self._bound_process:
            await bind_lease(context, lease, self._bound_process)
            self._open_context.raise_if_ended()
        return lease

    def _get_services(self, cluster: Cluster) -> _ClusterServices:
        if cluster.context not in self._services:
            connection = self._connection.bind_cluster(cluster)
            renewer = Renewer(connection, cluster)

            def register_contender(contender: Contender) -> None:
                renewer.add_ownership(contender)
                self._track_ownership(contender)

            contender_services = ContenderServices(
                KeyWatcher(connection, cluster.context),
                lambda context: self.grant_lease(context, connection),
                register_contender,
            )
            self._services[cluster.context] = _ClusterServices(connection, renewer, contender_services)
        return self._services[cluster.context]

    def _track_ownership(self, ownership: Ownership) -> None:
        self._ownerships.add(ownership)
        ownership.released.callbacks.add(lambda: self._ownerships.discard(ownership))

    async def acquire_contender(
        self,
        context: Context,
        reserved_names: list[bytes],
        create_contender: Callable[[LockLease, ContenderServices], _Contender],
        contender: _Contender | None = None,
    ) -> _Contender:
        """Return a granted contender, starting with the given one. Queue again if one outlasts its lease."""
        while True:
            if not contender:
                self._open_context.raise_if_ended()
                lease = await self._choose_lease(context, reserved_names)
                contender = create_contender(lease, self._services[lease.cluster_context].contender_services)
                contender.start_lifecycle()
            is_login_skipped = self._connection.is_login_skipped()
            try:
                await _wait_for_grant(context, contender)
                return contender
            except QuorateError as error:
                has_logged_in = False
                if is_login_skipped and isinstance(error, LockLostError):
                    # Once auth is enabled, the cluster deletes a waiter without a user. A read makes the client log in.
                    await self._connection.list_contenders(context, contender.name, limit=1)
                    has_logged_in = not self._connection.is_login_skipped()
                if not has_logged_in and not _should_queue_again(contender, error):
                    raise
            contender = None

    async def adopt_contender(
        self, context: Context, lease: LockLease, name: bytes, create_contender: AdoptionFactory[_Contender]
    ) -> _Contender:
        """Wait until a contender for name has been transferred to lease, and return it when it is granted."""
        with Context(context, lease.context) as wait_context:
            while True:
                send_time = lease.send_time
                listed, revision = await lease.connection.list_contenders(wait_context, lease_id=lease.id)
                wait_context.raise_if_ended()
                if name in lease.reserved_names:
                    raise ValueError(f"the session has already adopted {decode_key(name)!r}")
                if first := next((stored for stored in listed if stored.name == name), None):
                    break
                key_range = encode_prefix(decode_key(name) + "/")
                await wait_for_event(
                    lease.connection, wait_context, key_range, revision, lambda stored: stored.lease_id == lease.id
                )
        others = [stored for stored in listed if stored.token == first.token and stored.name != name]
        members = [first, *(stored for stored in others if stored.form != coordination.CONTENDER_FORM_ANY_WAITER)]
        contender = create_contender(
            members, send_time, lease, self._services[lease.cluster_context].contender_services
        )
        contender.start_lifecycle()
        await _wait_for_grant(context, contender)
        return contender

    def _find_lease(self, names: list[bytes]) -> LockLease | None:
        return next((lease for lease in list(self._shared_leases) if lease.can_take(names)), None)

    async def _choose_lease(self, context: Context, names: list[bytes]) -> LockLease:
        """Return a lease that can take names. Concurrent first acquisitions wait for one grant, and share its lease."""
        context.raise_if_ended()
        if self._pending_grant and not self._find_lease(names):
            await context.wait_for_flag(self._pending_grant)
        if lease := self._find_lease(names):
            return lease
        grant_ended = Flag()
        self._pending_grant = grant_ended
        try:
            granted = await self.grant_lease(context)
        finally:
            grant_ended.set()
        self._shared_leases[granted] = None
        granted.context.add_callback(lambda _: self._shared_leases.pop(granted))
        return granted

    async def close(self, cause: QuorateError) -> None:
        """Release all locks and leases, and refuse further ones."""
        start_time = read_clock()
        self._open_context.cancel(cause)
        for ownership in list(self._ownerships):
            ownership.is_shut_down |= bool(ownership.blocks) and not ownership.context.has_ended()
        for ownership in list(self._ownerships):
            ownership.context.cancel(cause)
        # A revocation counts as an attempt, and would pass the item from one closing worker to the next.
        is_in_time = True
        while is_in_time and (workers := [other for other in self._ownerships if other.needs_explicit_release()]):
            for worker in workers:
                worker.request_release(cause)
            for worker in workers:
                is_in_time &= await worker.wait_for_release(start_time, RELEASE_TIMEOUT / 2)
        ownerships = list(self._ownerships)
        for ownership in ownerships:
            ownership.request_release(cause)
        for ownership in ownerships:
            await ownership.wait_for_release(start_time)
