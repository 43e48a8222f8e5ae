"""Grants and revokes the leases of one client."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable

from . import _etcd_pb2 as pb
from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, read_clock, start_thread
from ._key_watcher import KeyWatcher
from ._link import Cluster, Link, Metadata
from ._renewer import LEASE_SERVICE, Lease, Renewer
from .errors import ClosedError, QuorateError

# It bounds the wait for a revocation, which continues until the Client is closed.
_RELEASE_TIMEOUT = 5.0


class Grant:
    """A lease from its grant to its revocation."""

    def __init__(self, lease: Lease, connection: Connection, cluster: Cluster, key_watcher: KeyWatcher) -> None:
        self.lease, self.connection, self.cluster, self.key_watcher = lease, connection, cluster, key_watcher
        # It ends when no work depends on the lease any more. The end of the lease's context only tells the work to stop.
        self._release_context = Context(cluster.context)
        self._revoked = threading.Event()
        #: It deletes what the revocation has left, and may raise a QuorateError.
        self.delete_remaining_keys: Callable[[], None] = lambda: None

    def release_lease(self, cause: QuorateError) -> None:
        """End the lease's context, and start the revocation at once."""
        self.lease.context.cancel(cause)
        self._release_context.cancel(cause)

    def wait_for_revocation(self, start_time: float, timeout: float = _RELEASE_TIMEOUT) -> None:
        """Wait until timeout has passed since start_time, or less long if the lease can expire before."""
        now = read_clock()
        self._revoked.wait(min(start_time + timeout - now, max(self.lease.get_time_until(1), start_time + MAX_RETRY_DELAY - now)))

    def revoke_lease(self, unregister: Callable[[Grant], None]) -> None:
        """Revoke the lease, whose context has ended, once its work must have stopped."""
        with self._release_context:
            self._release_context.sleep_unless_ended(self.lease.get_time_until(1))
        # After an error, the lease has ended or expires by itself.
        with contextlib.suppress(QuorateError):
            request = pb.LeaseRequest(lease_id=self.lease.id)
            self.connection.send_request(self.cluster.context, LEASE_SERVICE + "LeaseRevoke", request, pb.HeaderResponse)
        with contextlib.suppress(QuorateError):
            self.delete_remaining_keys()
        unregister(self)
        self._revoked.set()


class Registry:
    def __init__(self, connection: Connection, ttl: int, request_timeout: float) -> None:
        self._connection, self._ttl, self.request_timeout = connection, ttl, request_timeout
        self._mutex = threading.Lock()
        self._grants: set[Grant] = set()
        self._is_closed = False
        self._services: dict[Cluster, tuple[Renewer, KeyWatcher]] = {}

    def grant_lease(self, context: Context) -> Grant:
        def send_grant(link: Link, metadata: Metadata) -> tuple[pb.LeaseResponse, float, Cluster]:
            send_time, request, delays = read_clock(), pb.GrantRequest(ttl=self._ttl), self._connection.selector.generate_delays()
            response = link.call_method(context, LEASE_SERVICE + "LeaseGrant", request, pb.LeaseResponse, metadata, delays)
            return response, send_time, link.cluster

        # The lease of an unanswered attempt has no keys, and expires. So does one that arrives after close.
        response, send_time, cluster = self._connection.retry_attempts(context, send_grant)
        connection = self._connection.bind_cluster(cluster)
        with self._mutex:
            if self._is_closed:
                raise ClosedError("the client is closed")
            if cluster not in self._services:
                self._services[cluster] = Renewer(connection, cluster.context), KeyWatcher(connection, cluster.context)
            renewer, key_watcher = self._services[cluster]
            grant = Grant(Lease(response, send_time, cluster.context), connection, cluster, key_watcher)
            self._grants.add(grant)
        grant.lease.context.add_callback(lambda _: start_thread(lambda: grant.revoke_lease(self._remove_grant)))
        renewer.add_lease(grant.lease)
        return grant

    def _remove_grant(self, grant: Grant) -> None:
        with self._mutex:
            self._grants.discard(grant)

    def close(self, cause: ClosedError) -> None:
        """Release all leases, and refuse further ones."""
        start_time = read_clock()
        with self._mutex:
            self._is_closed, grants = True, list(self._grants)
        for grant in grants:
            grant.release_lease(cause)
        for grant in grants:
            grant.wait_for_revocation(start_time)
