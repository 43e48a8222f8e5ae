"""The contender of a work queue, whose grant is the claim of an item."""

from __future__ import annotations

from collections.abc import Callable

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._completion_proof import CompletionProof
from ._contender import ContenderServices, Departure
from ._context import Context
from ._holder import Holder, send_fenced_call
from ._lock_lease import LockLease
from ._outcome import is_worker_rejection
from .errors import ClosedError, OutcomeUnknownError, RequestError
from .transactions import decode_key


class Worker(Holder):
    """One claim. With claims_next, its completion creates the worker for the next claim."""

    queues_again_after_loss = True

    def __init__(self, request: coordination.ClaimRequest, lease: LockLease, services: ContenderServices) -> None:
        super().__init__(lease, services, request.name, [request.name])
        #: Its attempt is 0 until the claimed item is known.
        self.job = coordination.Job()
        #: Whether the application has received the job. Otherwise its release does not count as an attempt.
        self.is_started = False
        self.claims_next = False
        #: For the job of an iterator, the error of the last completion, if further jobs would get it too.
        self.rejection: RequestError | None = None
        #: Any thread may set it. At the release, it tells whether the task that iterates the jobs is being canceled.
        self.is_iteration_canceled: Callable[[], bool] = lambda: False
        #: Whether its block was canceled, and the end of its task or a timer will release it.
        self.is_release_deferred = False
        self.successor: Worker | None = None
        self._request = request

    async def _join_queue(self) -> coordination.Contender:
        response = await self._lease.send_command(self.context, self._request, coordination.ClaimResponse)
        self.job = response.job
        return response.contender

    def _describe_permissions(self) -> str:
        return f"a worker needs read and write permission for the prefix {decode_key(self.name) + '/'!r}"

    def _record_grant_event(self, stored: pb.KeyValue) -> None:
        self.job = coordination.Job.FromString(stored.value)

    async def _read_grant(self, context: Context) -> None:
        await super()._read_grant(context)
        if not self.job.attempt:
            self.job = (await self._send_wait(context)).job

    def _is_unused(self, token: int) -> bool:
        is_interrupted = self.is_shut_down or self.is_iteration_canceled()
        return not self.is_started or is_interrupted or self.rejection is not None or token != self.token

    def needs_explicit_release(self) -> bool:
        # A completion can have claimed the next item.
        return self._is_unused(self.token) or self._departure in (Departure.PENDING, Departure.UNKNOWN)

    async def complete_item(
        self, context: Context, operations: list[coordination.Operation], holders: list[Holder]
    ) -> None:
        self.rejection = None
        try:
            await send_fenced_call(context, holders, lambda fences: self._send_completion(context, operations, fences))
        except RequestError as error:
            if self.claims_next and is_worker_rejection(error):
                self.rejection = error
            raise

    async def _send_completion(
        self, context: Context, operations: list[coordination.Operation], fences: list[coordination.Fence]
    ) -> None:
        async with self._leave_lease(context):
            self.is_finished = True
            send_time = self._lease.send_time
            request = coordination.CompleteRequest(
                key=self.key,
                token=self.token,
                item_revision=self.job.item_revision,
                operations=operations,
                fences=fences,
                claim_next=self.claims_next and self._lease.is_shared,
            )
            try:
                response = await self._send_final_command(context, request, coordination.CompleteResponse)
            except OutcomeUnknownError:
                # The item may return to the queue.
                self.is_finished = False
                raise
        if isinstance(response, coordination.CompleteResponse):
            self._start_successor(response.contender, response.job, send_time)
        else:
            self._start_successor(response, coordination.Job(), send_time)

    async def _shows_effect(
        self, context: Context, request: coordination.CompleteRequest | coordination.TransferRequest, revision: int
    ) -> bool:
        if isinstance(request, coordination.TransferRequest):
            return True
        item_key = self.name + b"/items/" + self.job.item.id
        return await CompletionProof(self.connection, context, request, item_key).is_applied(revision)

    def _start_successor(self, stored: coordination.Contender, job: coordination.Job, send_time: float) -> None:
        if not stored.token:
            return
        successor = Worker(self._request, self._lease, self._services)
        successor.send_time = send_time
        successor.job = job
        self._reserved_names = []
        successor._record_contender(stored)
        successor.start_lifecycle()
        if self._lease.context.has_ended() or not self.claims_next:
            successor.request_release(self._lease.context.get_cause() or ClosedError("the iteration has ended"))
        self.successor = successor


class AdoptedWorker(Worker):
    """A claim that another client has transferred to the lease."""

    def __init__(
        self, members: list[coordination.Contender], send_time: float, lease: LockLease, services: ContenderServices
    ) -> None:
        if members[0].form != coordination.CONTENDER_FORM_WORKER:
            raise ValueError(f"{decode_key(members[0].name)!r} is a lock, expected a job: use Client.adopt_lock")
        super().__init__(coordination.ClaimRequest(name=members[0].name), lease, services)
        self.send_time = send_time
        # The predecessor has started the item.
        self.is_started = True
        self._stored = members[0]

    async def _join_queue(self) -> coordination.Contender:
        return self._stored
