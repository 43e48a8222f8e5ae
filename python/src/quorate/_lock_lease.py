"""A lease that carries locks: its epoch, and the checks that let a renewal extend them."""

from __future__ import annotations

import math
from typing import TYPE_CHECKING

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context, Flag
from ._lease import Lease
from ._link import COORDINATION_SERVICE, Link, Metadata, Response
from ._outcome import build_refusal, get_failure, may_be_executed
from .errors import ClosedError, QuorateError, RequestError

if TYPE_CHECKING:
    from ._contender import Contender

# One page of ListContenders.
_MAX_CONTENDER_COUNT = 1000
#: A contender that reserves this name has the lease to itself. No lock has an empty name.
ALL_NAMES = b""

Command = (
    coordination.AcquireRequest
    | coordination.AcquireAllRequest
    | coordination.AcquireAnyRequest
    | coordination.ClaimRequest
    | coordination.CompleteRequest
    | coordination.ReleaseRequest
    | coordination.ProclaimRequest
    | coordination.TransferRequest
    | coordination.RaiseEpochRequest
)


class LockLease(Lease):
    """It carries at most one contender for each name, and is revoked when it is no longer used."""

    def __init__(
        self, connection: Connection, cluster_context: Context, grant: pb.LeaseResponse, send_time: float
    ) -> None:
        super().__init__(connection, cluster_context, grant, send_time)
        #: It rises after each command whose outcome is unknown, so the next successful command fences that one.
        self.epoch = 1
        #: Whether it takes further contenders.
        self.is_shared = True
        #: Whether it belongs to a Session, and so outlasts the contenders that were transferred to it.
        self.is_session = False
        #: The contenders that are attached to it or may be, until their release has ended.
        self.contenders: set[Contender] = set()
        #: The names whose key NAME/<id> is in use. A contender keeps its key when it moves to another lease.
        self.reserved_names: set[bytes] = set()
        self._was_used = True
        self._listing_requested = Flag()
        self._next_listing_ended = Flag()
        self.context.add_callback(self._end_contenders)
        cluster_context.start_task(self._run_listings())

    def can_take(self, names: list[bytes]) -> bool:
        if ALL_NAMES in self.reserved_names or (names == [ALL_NAMES] and self.reserved_names):
            return False
        has_space = (
            self.reserved_names.isdisjoint(names) and len(self.reserved_names) + len(names) <= _MAX_CONTENDER_COUNT
        )
        return has_space and self.is_shared and self.check_deadline() and not self.is_suspended

    def get_max_suspension(self) -> float:
        """Keep the lease while a contender may still resume. The others end at their own deadlines."""
        is_needed = any(other.max_suspension and not other.context.has_ended() for other in self.contenders.copy())
        return math.inf if is_needed else self.max_suspension

    def add_contender(self, contender: Contender) -> None:
        self.contenders.add(contender)
        self._was_used = True

    def remove_contender(self, contender: Contender) -> None:
        self.contenders.discard(contender)
        if not self.contenders and not self.is_session and (not self.is_shared or self.context.has_ended()):
            self.request_release(ClosedError("the lease has no locks"))

    async def wait_until_work_stops(self) -> None:
        """Also wait for the releases of withdrawing workers, because the revocation would use their items' attempts."""
        await super().wait_until_work_stops()
        for contender in list(self.contenders):
            is_work_stopped = contender.release_context.has_ended() or contender.get_time_until(1) <= 0
            if is_work_stopped and contender.needs_explicit_release():
                await self.cluster_context.wait_for_flag(contender.explicit_release_ended)

    def _end_contenders(self, cause: QuorateError) -> None:
        for contender in list(self.contenders):
            contender.report_loss(cause)

    def prepare_renewal(self) -> None:
        if not self.contenders and not self._was_used and not self.is_session:
            self.request_release(ClosedError("the lease has no locks"))
        self._was_used = False
        # Renewals have another connection, so only a probe shows that the server of a waiter's watch is frozen.
        if any(contender.is_waiting() for contender in self.contenders):
            self.connection.selector.request_search()

    def record_confirmation(self, loss_revision: int, send_time: float) -> None:
        """Extend each contender that is known to be intact at loss_revision. A listing decides for the others."""
        super().record_confirmation(loss_revision, send_time)
        for contender in self._list_settled_contenders():
            if 0 < loss_revision <= contender.get_intact_revision():
                contender.extend_deadline(send_time)
            else:
                self.request_listing()

    def request_listing(self) -> Flag:
        """Report their states to all contenders, by a read that starts after this call. The result is set after it."""
        self._listing_requested.set()
        return self._next_listing_ended

    def _list_settled_contenders(self) -> list[Contender]:
        return [contender for contender in self.contenders if contender.is_settled_on(self)]

    async def _run_listings(self) -> None:
        while await self.context.wait_for_flag(self._listing_requested) and not self.context.has_ended():
            self._listing_requested.clear()
            ended = self._next_listing_ended
            self._next_listing_ended = Flag()
            try:
                await self._verify_contenders()
            except QuorateError as error:
                # The next renewal requests another listing, until the contenders' deadlines.
                for contender in self._list_settled_contenders():
                    contender.report_rejection(error)
            ended.set()
        self._next_listing_ended.set()

    async def _verify_contenders(self) -> None:
        send_time = self.send_time
        contenders = self._list_settled_contenders()
        listed, revision = await self.connection.list_contenders(self.context, lease_id=self.id)
        listed_by_id = {(stored.key, stored.token): stored for stored in listed}
        for contender in contenders:
            if contender.is_settled_on(self):
                contender.record_listing(listed_by_id, revision, send_time)

    async def send_command(
        self,
        context: Context,
        request: Command,
        response_type: type[Response],
        is_repeatable: bool = True,
        ends_at_failover: bool = True,
    ) -> Response:
        """Send request with the lease's epoch. After a success, no earlier attempt of any command can take effect."""
        method = COORDINATION_SERVICE + type(request).__name__.removesuffix("Request")
        request.lease = self.id

        async def send_attempt(link: Link, metadata: Metadata) -> Response:
            request.epoch = self.epoch
            try:
                if ends_at_failover:
                    return await self.connection.call_until_failover(
                        context, link, method, request, response_type, metadata
                    )
                with self.connection.selector.search_while_late():
                    return await link.call_method(context, method, request, response_type, metadata)
            except RequestError as error:
                failure = get_failure(error)
                if failure.reason == coordination.Failure.REASON_STALE_EPOCH:
                    self.epoch = max(self.epoch, failure.epoch)
                    raise build_refusal(error.message) from None
                if failure.reason == coordination.Failure.REASON_LEASE_ENDED and not isinstance(
                    request, coordination.TransferRequest
                ):
                    self.report_end()
                if may_be_executed(error):
                    self.epoch = max(self.epoch, request.epoch + 1)
                raise

        return await self.connection.retry_attempts(context, send_attempt, is_repeatable)
