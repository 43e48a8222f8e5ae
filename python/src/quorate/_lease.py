"""A lease from its grant to its revocation."""

from __future__ import annotations

import contextlib

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context
from ._link import LEASE_SERVICE
from ._ownership import Ownership
from .errors import LeaseEndedError, QuorateError

#: The part of a lease's extension that counts. The rest covers a slow local clock.
_USED_EXTENSION_FRACTION = 0.9


class Lease(Ownership):
    """The lease of a session. A Renewer renews it until its context ends."""

    def __init__(
        self, connection: Connection, cluster_context: Context, grant: pb.LeaseResponse, send_time: float
    ) -> None:
        super().__init__(connection, cluster_context, grant.ttl, send_time)
        self.id: int = grant.lease_id
        #: The seconds that the last renewal has promised beyond the TTL, because the cluster is overloaded.
        self._extension = 0
        cluster_context.start_task(self._revoke_after_work())

    def prepare_renewal(self) -> None:
        """Run before each renewal, which is sent only if the context has not ended."""

    def record_renewal(self, response: coordination.RenewResponse, send_time: float) -> None:
        if response.ttl_seconds > 0:
            self._extension = max(response.ttl_seconds - self.ttl, 0)
            self.record_confirmation(response.loss_revision, send_time + _USED_EXTENSION_FRACTION * self._extension)
        else:
            self.report_end()

    def record_confirmation(self, loss_revision: int, send_time: float) -> None:
        """Count a successful renewal. send_time includes its extension."""
        self.extend_deadline(send_time)

    def get_time_until_renewal(self, renew_fraction: float) -> float:
        """Return the seconds until renew_fraction of the TTL and its extension has passed since the last renewal."""
        return self.get_time_until(renew_fraction) - (_USED_EXTENSION_FRACTION - renew_fraction) * self._extension

    def report_end(self) -> None:
        self.report_loss(LeaseEndedError("the lease expired or was revoked"))

    async def confirm_ownership(self, context: Context) -> None:
        request = pb.LeaseRequest(lease_id=self.id)
        with Context(context, self.context) as read_context:
            method = LEASE_SERVICE + "LeaseTimeToLive"
            response = await self.connection.send_small_request(read_context, method, request, pb.LeaseResponse)
        if response.ttl < 0:
            self.report_end()
            self.context.raise_if_ended()

    async def get_own_lease_id(self, context: Context) -> int:
        return self.id

    async def _revoke_after_work(self) -> None:
        await self.wait_until_work_stops()
        # After an error, the lease has ended or expires by itself.
        with contextlib.suppress(QuorateError):
            request = pb.LeaseRequest(lease_id=self.id)
            method = LEASE_SERVICE + "LeaseRevoke"
            await self.connection.send_small_request(self.cluster_context, method, request, pb.HeaderResponse)
        self.released.set()
