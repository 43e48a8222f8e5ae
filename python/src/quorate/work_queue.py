"""Work queues, whose items are completed exactly once."""

from __future__ import annotations

import copy
import dataclasses
import functools
import secrets
import time
import weakref
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from . import _coordination_pb2 as coordination
from ._connection import repeat_idempotent_write
from ._context import Context, read_clock
from ._holder import Holder, send_fenced_call
from ._interface import BlockingInterface, BlockingResource, Call, Interface, Resource, prepare_wait, run_as_call
from ._link import COORDINATION_SERVICE
from ._outcome import is_compaction
from ._runtime import Runtime
from ._worker import AdoptedWorker, Worker
from .errors import ClosedError, LockHeldError, RequestError
from .lock import BaseHolder
from .session import BaseSession, Session
from .transactions import Delete, Put, decode_key, encode_key, encode_operation, encode_value

if TYPE_CHECKING:
    from .client import BaseClient

# How long the revision of one submission's response serves as the since_revision of later ones.
_MAX_REVISION_AGE = 1.0

_Job = TypeVar("_Job", bound="BaseJob")
_Iterator = TypeVar("_Iterator", bound="BaseJobIterator[Any]")


@dataclasses.dataclass(frozen=True)
class Item:
    """A higher priority is claimed first. Without an id, the item gets a random one."""

    value: bytes | str
    id: str = ""
    priority: int = 0


@dataclasses.dataclass(frozen=True)
class Submission:
    id: str
    #: Whether the queue already had the caller's ID. That item may be from an unanswered attempt of the same call.
    is_duplicate: bool


def _generate_item_id() -> str:
    """The time only makes recent items neighbors in the cluster's index, which is faster."""
    return f"{time.time_ns() // 1_000_000:012x}{secrets.token_hex(10)}"


def _encode_write(operation: Put | Delete) -> coordination.Operation:
    if not isinstance(operation, Put | Delete):
        raise TypeError(f"operation has the type {type(operation).__name__}, expected Put or Delete")
    return coordination.Operation.FromString(encode_operation(operation).SerializeToString())


def _get_contender(holder: BaseHolder) -> Holder:
    if not isinstance(holder, BaseHolder):
        raise TypeError(f"an element of fences has the type {type(holder).__name__}, expected Lock or Job")
    return holder._contender


class BaseJob(BaseHolder):
    """A claimed item. Unless it was completed, close or its loss returns it to the queue, which counts the attempt.

    That is not counted if its `with` block is interrupted by KeyboardInterrupt, sys.exit(0) or the client's close.
    """

    def __init__(self, runtime: Runtime, worker: Worker, request_timeout: float) -> None:
        """Use a method of WorkQueue."""
        super().__init__(runtime, worker, request_timeout)
        self._worker = worker
        self.id = decode_key(worker.job.item.id)
        self.value: bytes = worker.job.item.value
        self.priority: int = worker.job.item.priority
        #: 1 for the item's first claim.
        self.attempt: int = worker.job.attempt
        worker.is_started = True

    @run_as_call
    def complete_item(self, *operations: Put | Delete, fences: Iterable[BaseHolder] = ()) -> Call[None]:
        """Delete the item and apply operations in one change, if this claim and the locks in fences are still held.

        Otherwise raise a SessionEndedError. A success closes the job. So does OutcomeUnknownError, after which
        the item is completed or returns to the queue.
        """
        encoded = list(map(_encode_write, operations))
        holders = list(map(_get_contender, fences))
        call = self._prepare_request(lambda context: self._worker.complete_item(context, encoded, holders))
        call.departure = "completion"
        return call


class Job(BaseJob, Session):
    pass


async def _return_unused_job(job: BaseJob | None) -> None:
    if job:
        job._worker.is_started = False
        await job._close_resource()


class _Iteration:
    """The state of a JobIterator, which its finalizer needs."""

    def __init__(self) -> None:
        self.context = Context()
        #: The worker of the last job.
        self.worker: Worker | None = None

    def release_after_collection(self) -> None:
        """A deferred release decides by itself, because the task that drops the iterator may be about to end."""
        if self.worker and self.worker.is_release_deferred and not self.worker.is_iteration_canceled():
            self.worker.claims_next = False
            self.worker = self.worker.successor
        self.release_workers()

    def release_workers(self) -> list[Worker]:
        cause = ClosedError("the iteration has ended")
        self.context.cancel(cause)
        workers = [worker for worker in (self.worker, self.worker and self.worker.successor) if worker]
        for worker in workers:
            worker.claims_next = False
            worker.request_release(cause)
        return workers


class BaseJobIterator(Resource, Generic[_Job]):
    """The jobs of one worker. Each completion also claims the next job, which saves a request.

    A job is closed when the next one is requested, and when the iterator is closed or no longer referenced.
    If further jobs would get the error of its completion too, as at a denied permission or a full quota, the job
    returns without using an attempt, and the request for the next one raises that error.
    """

    def __init__(self, work_queue: BaseWorkQueue[_Job, Any]) -> None:
        """Use WorkQueue.iterate_jobs."""
        self._runtime = work_queue._runtime
        self._queue = work_queue
        self._iteration = _Iteration()
        weakref.finalize(self, self._runtime.call_soon_if_running, self._iteration.release_after_collection)

    def _prepare_next_job(self) -> Call[_Job]:
        return Call(self._queue._client._context, self._claim_next_job, _return_unused_job)

    async def _claim_next_job(self, context: Context) -> _Job:
        previous = self._iteration.worker
        successor = None
        if previous:
            previous.claims_next = False
            previous.is_iteration_canceled = lambda: False
            previous.request_release(ClosedError("the next job was requested"))
            await previous.wait_for_release(read_clock())
            successor = previous.successor
            # Otherwise a reference to one job would keep all later ones in memory.
            previous.successor = None
        self._iteration.worker = None
        if previous and previous.rejection:
            raise copy.copy(previous.rejection)
        if successor and isinstance(successor.context.get_cause(), ClosedError):
            # The completion was still in progress, and has released the claim that it has made.
            await successor.wait_for_release(read_clock())
            successor = None
        with Context(context, self._iteration.context) as claim_context:
            job = await self._queue._claim_job(claim_context, successor=successor)
        job._worker.claims_next = True
        self._iteration.worker = job._worker
        if cause := self._iteration.context.get_cause():
            await _return_unused_job(job)
            raise cause
        return job

    def _is_closed(self) -> bool:
        return self._iteration.context.has_ended()

    async def _close_resource(self) -> None:
        start_time = read_clock()
        for worker in self._iteration.release_workers():
            await worker.wait_for_release(start_time)


class JobIterator(BaseJobIterator[Job], BlockingResource):
    def __iter__(self) -> JobIterator:
        return self

    def __next__(self) -> Job:
        try:
            return self._run_call(self._prepare_next_job())
        except ClosedError:
            raise StopIteration from None


class BaseWorkQueue(Interface, Generic[_Job, _Iterator]):
    """It gives the first item, by priority and then age, to the worker that has waited longest."""

    _job_type: type[_Job]
    _iterator_type: type[_Iterator]

    def __init__(self, client: BaseClient[Any, Any, Any, Any, Any], name: str) -> None:
        """Use Client.get_queue."""
        self._runtime = client._runtime
        self._client = client
        self._encoded_name = encode_key(name)
        self.name = decode_key(self._encoded_name)

    @run_as_call
    def submit_items(
        self,
        *items: Item | bytes | str,
        max_attempts: int = 10,
        dead_letter_prefix: str = "",
        fences: Iterable[BaseHolder] = (),
    ) -> Call[list[Submission]]:
        """Add up to 128 items in one change. An unanswered attempt is repeated, and adds no item twice.

        An item that is returned max_attempts times moves to dead_letter_prefix + ID, by default NAME/dead/ID.
        Unless all locks in fences are still held, add nothing and raise LockLostError.
        """
        if max_attempts < 1:
            raise ValueError(f"max_attempts is {max_attempts}, expected at least 1")
        holders = list(map(_get_contender, fences))
        listed = [item if isinstance(item, Item) else Item(item) for item in items]
        request = coordination.SubmitRequest(
            name=self._encoded_name,
            items=[
                coordination.Item(
                    id=encode_key(_generate_item_id() if item.id in ("", None) else item.id),
                    value=encode_value(item.value),
                    priority=item.priority,
                )
                for item in listed
            ],
            max_attempts=max_attempts,
            dead_letter_prefix=encode_value(dead_letter_prefix),
        )

        async def send_submission(context: Context) -> list[Submission]:
            has_known_ids = any(item.id for item in listed)
            response = await self._send_submission(context, request, holders, has_known_ids)
            duplicate_indexes = {index for index in response.duplicate_indexes if listed[index].id}
            return [
                Submission(decode_key(item.id), index in duplicate_indexes) for index, item in enumerate(request.items)
            ]

        return self._client._prepare_request(send_submission)

    @run_as_call
    def claim_job(self, timeout: float | None = None) -> Call[_Job]:
        """Wait for an item, or raise DeadlineExceededError. After any error, no item is claimed."""
        call = prepare_wait(self._client._context, self._claim_job, self.name, timeout)
        return dataclasses.replace(call, undo=_return_unused_job)

    @run_as_call
    def try_claim_job(self) -> Call[_Job | None]:
        """Return None instead of waiting."""

        async def claim_free_item(context: Context) -> _Job | None:
            try:
                return await self._claim_job(context, only_if_free=True)
            except LockHeldError:
                return None

        return Call(self._client._context, claim_free_item, _return_unused_job, self._client._request_timeout)

    @run_as_call
    def adopt_job(self, session: BaseSession, timeout: float | None = None) -> Call[_Job]:
        """Wait until a worker calls transfer_to_lease with the lease of session. The job ends with session."""
        adopt_contender = self._client._prepare_adoption(self._encoded_name, session, AdoptedWorker)

        async def adopt_worker(context: Context) -> _Job:
            return self._job_type(self._runtime, await adopt_contender(context), self._client._request_timeout)

        return prepare_wait(self._client._context, adopt_worker, self.name, timeout)

    def iterate_jobs(self) -> _Iterator:
        """Return an iterator that waits for one job after the other, until it or the client is closed."""
        return self._iterator_type(self)

    async def _send_submission(
        self, context: Context, request: coordination.SubmitRequest, holders: list[Holder], has_known_ids: bool
    ) -> coordination.SubmitResponse:
        """since_revision precedes the first attempt. A recent one lets the caller reuse the ID of a completed item."""
        connection = self._client._bind_connection()
        for holder in holders:
            # Its token would mean nothing in a later cluster.
            holder.cluster_context.raise_if_ended()

        async def send_request(is_repeatable: bool, fences: list[coordination.Fence]) -> coordination.SubmitResponse:
            del request.fences[:]
            request.fences.extend(fences)
            method = COORDINATION_SERVICE + "Submit"
            return await connection.send_request(context, method, request, coordination.SubmitResponse, is_repeatable)

        start_time = read_clock()
        # The refusal of a compacted revision would leave an unanswered attempt in doubt.
        needs_read = has_known_ids or start_time > self._client._revision_expiry_time
        while True:
            if needs_read:
                request.since_revision = await connection.read_revision(context, request.name + b"/items/")
            else:
                request.since_revision = connection.selector.current.cluster.highest_revision
            try:
                response = await repeat_idempotent_write(
                    lambda is_repeatable: send_fenced_call(
                        context, holders, functools.partial(send_request, is_repeatable)
                    )
                )
            except RequestError as error:
                if not is_compaction(error):
                    raise
            else:
                self._client._revision_expiry_time = start_time + _MAX_REVISION_AGE
                return response
            needs_read = True

    async def _claim_job(self, context: Context, only_if_free: bool = False, successor: Worker | None = None) -> _Job:
        client = self._client
        request = coordination.ClaimRequest(
            name=self._encoded_name, value=client._owner, only_if_free=only_if_free, checks_loss_revision=True
        )
        create_worker = functools.partial(Worker, request)
        worker = await client._registry.acquire_contender(context, [request.name], create_worker, successor)
        return self._job_type(self._runtime, worker, client._request_timeout)


class WorkQueue(BaseWorkQueue[Job, JobIterator], BlockingInterface):
    _job_type = Job
    _iterator_type = JobIterator
