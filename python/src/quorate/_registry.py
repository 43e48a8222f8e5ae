"""Grants the leases of one client, and assigns its locks to them."""

from __future__ import annotations

import dataclasses
from typing import TypeVar

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._cluster import Cluster
from ._connection import Connection
from ._contender import Contender
from ._context import Context, Flag, read_clock
from ._key_watcher import KeyWatcher
from ._lease import Lease
from ._link import LEASE_SERVICE, Link, Metadata
from ._lock_lease import LockLease
from ._outcome import get_failure
from ._ownership import Ownership
from ._renewer import Renewer
from .errors import (
    ClosedError,
    ClusterChangedError,
    LeaseEndedError,
    LeaseUnconfirmedError,
    LockLostError,
    QuorateError,
)

# How long the error of an acquisition waits for the deletion of its key, which continues afterwards.
_MAX_WITHDRAWAL_WAIT = 1.0

_Lease = TypeVar("_Lease", bound=Lease)


@dataclasses.dataclass(frozen=True)
class _ClusterServices:
    connection: Connection
    renewer: Renewer
    key_watcher: KeyWatcher


def _should_queue_again(contender: Contender, error: BaseException) -> bool:
    """Return whether error concerns only this attempt, so that the caller would have to repeat the call."""
    if isinstance(error, LeaseUnconfirmedError | ClusterChangedError):
        return True
    if contender.is_suspended and isinstance(error, LeaseEndedError | LockLostError):
        return True
    if contender.token:
        return contender.state == coordination.CONTENDER_STATE_BROKEN
    return isinstance(error, LeaseEndedError) or get_failure(error).reason == coordination.Failure.REASON_KEY_EXISTS


class Registry:
    def __init__(self, connection: Connection, client_context: Context, ttl: int) -> None:
        self._connection = connection
        self._ttl = ttl
        # It ends at the start of close, while the client's context still carries the releases.
        self._open_context = Context(client_context)
        self._services: dict[Context, _ClusterServices] = {}
        # All that are not released yet.
        self._ownerships: set[Ownership] = set()
        self._shared_leases: dict[LockLease, None] = {}
        self._pending_grant: Flag | None = None

    async def grant_lease(
        self, context: Context, lease_type: type[_Lease], connection: Connection | None = None
    ) -> _Lease:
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
        lease = lease_type(services.connection, cluster.context, response, send_time)
        services.renewer.add_lease(lease)
        self._track_ownership(lease)
        return lease

    def _get_services(self, cluster: Cluster) -> _ClusterServices:
        if cluster.context not in self._services:
            connection = self._connection.bind_cluster(cluster)
            key_watcher = KeyWatcher(connection, cluster.context)
            self._services[cluster.context] = _ClusterServices(connection, Renewer(connection, cluster), key_watcher)
        return self._services[cluster.context]

    def _track_ownership(self, ownership: Ownership) -> None:
        self._ownerships.add(ownership)
        ownership.released.callbacks.add(lambda: self._ownerships.discard(ownership))

    async def acquire_lock(self, context: Context, name: bytes, value: bytes, only_if_free: bool) -> Contender:
        """Return a granted contender. Queue again if one outlasts its deadline or the cluster."""
        while True:
            self._open_context.raise_if_ended()
            lease = await self._choose_lease(context, name)
            services = self._services[lease.cluster_context]
            request = coordination.AcquireRequest(
                name=name, value=value, only_if_free=only_if_free, checks_loss_revision=True
            )
            is_login_skipped = self._connection.is_login_skipped()
            contender = self._start_contender(lease, request, services)
            try:
                await contender.wait_for_grant(context)
                return contender
            except BaseException as error:
                # The caller has started no work, so the lock is released at once.
                contender.request_release(ClosedError("the lock was not acquired"))
                await contender.wait_for_release(read_clock(), _MAX_WITHDRAWAL_WAIT)
                if is_login_skipped and isinstance(error, LockLostError):
                    # Once auth is enabled, the cluster deletes a waiter without a user. A read makes the client log in.
                    await self._connection.list_contenders(context, name, limit=1)
                    if not self._connection.is_login_skipped():
                        continue
                if not _should_queue_again(contender, error):
                    raise

    def _start_contender(
        self, lease: LockLease, request: coordination.AcquireRequest, services: _ClusterServices
    ) -> Contender:
        contender = Contender(
            lease,
            request,
            services.key_watcher,
            lambda context: self.grant_lease(context, LockLease, services.connection),
        )
        services.renewer.add_ownership(contender)
        self._track_ownership(contender)
        return contender

    def _find_lease(self, name: bytes) -> LockLease | None:
        return next((lease for lease in list(self._shared_leases) if lease.can_take(name)), None)

    async def _choose_lease(self, context: Context, name: bytes) -> LockLease:
        """Return a lease that can take name. Concurrent first acquisitions wait for one grant, and share its lease."""
        context.raise_if_ended()
        if self._pending_grant and not self._find_lease(name):
            await context.wait_for_flag(self._pending_grant)
        if lease := self._find_lease(name):
            return lease
        grant_ended = Flag()
        self._pending_grant = grant_ended
        try:
            granted = await self.grant_lease(context, LockLease)
        finally:
            grant_ended.set()
        self._shared_leases[granted] = None
        granted.context.add_callback(lambda _: self._shared_leases.pop(granted))
        return granted

    async def close(self, cause: QuorateError) -> None:
        """Release all locks and leases, and refuse further ones."""
        start_time = read_clock()
        self._open_context.cancel(cause)
        ownerships = list(self._ownerships)
        for ownership in ownerships:
            ownership.request_release(cause)
        for ownership in ownerships:
            await ownership.wait_for_release(start_time)
