"""The package for asyncio. Its classes have the methods of the blocking ones, and those that can wait are awaited.

Renewals run on the package's own thread, so a blocked event loop does not stop them. A canceled acquisition leaves no
lock. A canceled write may still be applied, as after OutcomeUnknownError.
"""

from __future__ import annotations

import asyncio
import contextlib
import dataclasses
import functools
import sys
import weakref
from collections.abc import AsyncIterator, Coroutine
from typing import Any, TypeVar

from ._arguments import convert_timeout
from ._cancel_scope import CancelScope, get_cancel_count, list_unfinished_scopes, list_waiting_task_ids, stop_blocks
from ._child_tasks import find_timeouts
from ._context import Context, limit_timeout
from ._interface import AsyncInterface, AsyncResource, Call, get_task_id
from ._runtime import create_future
from .cache import BaseCache
from .client import BaseClient
from .errors import ClosedError, QuorateError, SuspendedError
from .lock import BaseLock
from .session import BaseSession
from .watch import BaseWatch, Change
from .work_queue import BaseJob, BaseJobIterator, BaseWorkQueue

__all__ = ["Cache", "Client", "Job", "JobIterator", "Lock", "Session", "Watch", "WorkQueue"]

# The job of a canceled block uses an attempt if its task, its iterator and its client all outlast this many seconds.
_CANCELED_JOB_RELEASE_DELAY = 2.0

_Result = TypeVar("_Result")
_Session = TypeVar("_Session", bound="Session")

# The cancellations that have closed an iterator or a client. Before Python 3.11, nothing else shows that one continues.
_closing_cancellations: weakref.WeakSet[BaseException] = weakref.WeakSet()
# The contexts of the clients whose close has stopped their blocks, or is stopping them.
_closing_client_contexts: weakref.WeakSet[Context] = weakref.WeakSet()
# An event loop has only weak references to its tasks.
_shielded_transfers: set[asyncio.Task[Any]] = set()


def _record_closing_cancellation() -> None:
    if isinstance(error := sys.exc_info()[1], asyncio.CancelledError):
        _closing_cancellations.add(error)


class Session(BaseSession, AsyncResource):
    """When it ends or is suspended, it cancels the block of its `async with`, which then raises the cause.

    So does a close by another task. The cancellation is repeated if the block has not ended after two thirds of the
    time until another holder can start, but at least 0.25 s and at most 10 s.
    """

    #: The end of the latest transfer.
    _transfer_ended: asyncio.Future[None] | None = None

    async def __aenter__(self: _Session) -> _Session:
        CancelScope(self._ownership, handles_suspension=False)
        self._monitor_deadline()
        # The event loop may have been blocked since the grant.
        if cause := self._ownership.get_stop_cause() or self._get_closure():
            await self.__aexit__(type(cause))
            raise cause
        return self

    def _get_closure(self) -> ClosedError | None:
        """Return the error of a block that starts after a close or a transfer has listed the blocks to stop."""
        is_closing = self._ownership.is_closing() or self._ownership.context.root in _closing_client_contexts
        return ClosedError("closed or transferred by another task") if is_closing else None

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None = None, *_: object
    ) -> None:
        """Close the session. Unless the cluster confirms that it has lasted, raise the cause."""
        try:
            self._record_exit(error)
            scopes = [scope for scope in self._list_scopes() if not scope.handles_suspension]
            # Another task, such as that of an asynchronous generator's finalizer, can end a block.
            task_id = get_task_id()
            scope = next((scope for scope in reversed(scopes) if scope.owner_id == task_id), scopes[-1])
            await scope.exit_with_children(error_type)
            if not error_type and self._needs_confirmation():
                await self._stop_other_blocks(task_id)
                await self._run_call(self._prepare_request(self._confirm_ownership))
        finally:
            if error_type is GeneratorExit:
                # The garbage collector is closing the coroutine, which can no longer await.
                self._start_close()
            else:
                await self._wait_for_transfer()
                await self._close_after_block(error_type)

    async def _wait_for_transfer(self) -> None:
        """Let a transfer that has stopped the block precede the release."""
        try:
            if self._transfer_ended and self._transfer_ended.get_loop() is asyncio.get_running_loop():
                await asyncio.wait([self._transfer_ended])
        except BaseException:
            self._start_close()
            raise

    async def _close_after_block(self, error_type: type[BaseException] | None) -> None:
        await self.close()

    @contextlib.asynccontextmanager
    async def guard_work(self) -> AsyncIterator[None]:
        """Wait until the session is valid, and cancel the block when it no longer is. The block then raises the cause.

        A suspension during this block does not cancel that of `async with`, so the work can start again.
        """
        scope = CancelScope(self._ownership, handles_suspension=True)
        error_type = None
        try:
            self._monitor_deadline()
            while not self.is_valid():
                await self.wait_until_resumed()
            if closure := scope.closure or self._get_closure():
                raise closure
            scope.is_working = True
            scope.start_deferred_checks()
            yield
        except BaseException as error:
            error_type = type(error)
            raise
        finally:
            await scope.exit_with_children(error_type)

    async def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the work must stop."""
        seconds = limit_timeout(convert_timeout(timeout))
        stopped, report_stop = create_future()
        with self._listen_for_stop(report_stop):
            if self.is_valid():
                await asyncio.wait([stopped], timeout=seconds)
        return stopped.done() or not self.is_valid()

    def _run_call(self, call: Call[_Result]) -> Coroutine[Any, Any, _Result]:
        return self._run_departure(call, get_task_id()) if call.departure else super()._run_call(call)

    async def _run_departure(self, call: Call[_Result], creator_id: int) -> _Result:
        """Exempt only the blocks that wait for the current task from the stop that the end of the session causes."""
        if creator_id != get_task_id() or call.departure == "transfer":
            # An eager task starts before its creator can await it.
            await asyncio.sleep(0)
        scopes = self._list_scopes()
        is_alone = all(scope.owner_id == get_task_id() for scope in scopes)
        waiting_ids = {get_task_id()} if is_alone else list_waiting_task_ids()
        finished = [scope for scope in scopes if scope.owner_id in waiting_ids]
        if call.departure == "transfer" and not is_alone:
            finished = [scope for scope in finished if not scope.has_other_work(waiting_ids)]
            if len(finished) < len(scopes):
                # The stop of a block can cancel the current task too, which must not turn the transfer into a release.
                transfer = asyncio.create_task(self._stop_blocks_and_depart(call, finished))
                _shielded_transfers.add(transfer)
                transfer.add_done_callback(_shielded_transfers.discard)
                return await asyncio.shield(transfer)
        return await self._stop_blocks_and_depart(call, finished)

    async def _stop_blocks_and_depart(self, call: Call[_Result], finished: list[CancelScope]) -> _Result:
        for scope in finished:
            scope.is_finished = True
        try:
            if call.departure == "transfer":
                self._transfer_ended = asyncio.get_running_loop().create_future()
                await self._stop_other_blocks(get_task_id())
            return await super()._run_call(call)
        finally:
            for scope in finished:
                scope.is_finished = self._ownership.has_departed()
            if call.departure == "transfer" and not self._ownership.has_departed():
                self._ownership.closure_count -= 1
            if self._transfer_ended and not self._transfer_ended.done():
                self._transfer_ended.set_result(None)

    def _list_scopes(self) -> list[CancelScope]:
        return [block for block in self._ownership.blocks.copy() if isinstance(block, CancelScope)]

    async def _stop_other_blocks(self, caller_id: int) -> None:
        self._ownership.closure_count += 1
        scopes = [scope for scope in list_unfinished_scopes() if scope.ownership.ends_with(self._ownership)]
        await stop_blocks(scopes, caller_id, "closed by another task")

    def _handle_stop(self, cause: QuorateError) -> None:
        super()._handle_stop(cause)
        for scope in self._list_scopes():
            scope.call_soon(functools.partial(self._cancel_scope, scope))

    def _cancel_scope(self, scope: CancelScope) -> None:
        """Run on the application's event loop. If that was blocked, the suspension may be over."""
        cause = self._ownership.get_stop_cause()
        if isinstance(cause, ClosedError):
            cause = scope.closure
        elif isinstance(cause, SuspendedError) and not scope.handles_suspension:
            if any(other.handles_suspension for other in self._list_scopes()):
                return
            if guard := scope.find_waiting_guard():
                # The task does no work yet, and its next step may be this session's guard.
                guard.deferred_checks.append(functools.partial(self._cancel_scope, scope))
                return
        if cause:
            scope.cancel_block(cause)


class Lock(BaseLock, Session):
    pass


class Cache(BaseCache, AsyncResource):
    pass


class Watch(BaseWatch, AsyncResource):
    def __aiter__(self) -> Watch:
        return self

    async def __anext__(self) -> Change:
        try:
            while not (change := self._take_change()):
                await self.wait_for_change()
        except ClosedError:
            raise StopAsyncIteration from None
        return change


@dataclasses.dataclass
class _IteratingTask:
    """The task that receives the jobs of an iterator. Its times are those of its event loop."""

    task: asyncio.Task[object]
    #: The timeouts that enclosed it when it received its first job.
    timeouts: list[asyncio.TimerHandle]
    job_start_time: float | None = None
    #: The longest run time of its earlier jobs.
    max_run_time: float = 0

    def record_job_end(self) -> None:
        if self.job_start_time is not None:
            self.max_run_time = max(self.max_run_time, self.task.get_loop().time() - self.job_start_time)
        self.job_start_time = None

    def is_job_timed_out(self) -> bool:
        """Return whether one of timeouts has expired during a job that has run longer than the earlier ones."""
        start_time, now = self.job_start_time, self.task.get_loop().time()
        if start_time is None or now - start_time < self.max_run_time:
            return False
        return any(start_time <= timer.when() <= now and not timer.cancelled() for timer in self.timeouts)


class Job(BaseJob, Session):
    """If the task that iterates the jobs is canceled in its block, it uses no attempt. A timeout of the job does.

    So does a timeout of the whole iteration, if the job has run longer than all earlier ones, since it may hang.
    """

    #: It is set if the job is from an iterator.
    _iterating_task: _IteratingTask | None = None

    async def _close_after_block(self, error_type: type[BaseException] | None) -> None:
        """A timeout around the block is a cancellation too, until the task leaves that. So the release is deferred.

        It follows the end of the task, the iterator or the client, the request for the next job, or a timer.
        """
        task = asyncio.current_task()
        is_canceled = error_type is not None and issubclass(error_type, asyncio.CancelledError)
        owner = self._iterating_task
        if is_canceled and owner and owner.task is task and self.is_valid() and not owner.is_job_timed_out():
            self._defer_release(owner.task)
        else:
            await self.close()

    def _defer_release(self, task: asyncio.Task[object]) -> None:
        cancel_count, cancellation = get_cancel_count(task), sys.exc_info()[1]

        def release_job(_: object = None) -> None:
            timer.cancel()
            task.remove_done_callback(release_job)
            is_unused = task.cancelled()
            self._worker.is_iteration_canceled = lambda: is_unused
            self._start_close()

        self._worker.is_iteration_canceled = lambda: (
            task.cancelled() or 0 < cancel_count <= get_cancel_count(task) or cancellation in _closing_cancellations
        )
        self._worker.is_release_deferred = True
        timer = task.get_loop().call_later(_CANCELED_JOB_RELEASE_DELAY, release_job)
        task.add_done_callback(release_job)


class JobIterator(BaseJobIterator[Job], AsyncResource):
    _iterating_task: _IteratingTask | None = None

    def __aiter__(self) -> JobIterator:
        return self

    async def __anext__(self) -> Job:
        if self._iterating_task:
            self._iterating_task.record_job_end()
        try:
            job = await self._run_call(self._prepare_next_job())
        except ClosedError:
            raise StopAsyncIteration from None
        task = asyncio.current_task()
        assert task
        if not self._iterating_task or self._iterating_task.task is not task:
            self._iterating_task = _IteratingTask(task, find_timeouts(task))
        self._iterating_task.job_start_time = task.get_loop().time()
        job._iterating_task = self._iterating_task
        return job

    async def _stop_other_blocks(self, caller_id: int) -> None:
        _record_closing_cancellation()
        if worker := self._iteration.worker:
            worker.closure_count += 1
        scopes = [scope for scope in list_unfinished_scopes() if scope.ownership is self._iteration.worker]
        await stop_blocks(scopes, caller_id, "the iteration has ended")


class WorkQueue(BaseWorkQueue[Job, JobIterator], AsyncInterface):
    _job_type = Job
    _iterator_type = JobIterator


class Client(BaseClient[Session, Lock, Cache, Watch, WorkQueue], AsyncResource):
    """The constructor only checks its arguments. `async with`, or else the first call, connects and logs in."""

    _session_type = Session
    _lock_type = Lock
    _cache_type = Cache
    _watch_type = Watch
    _work_queue_type = WorkQueue

    async def __aenter__(self) -> Client:
        with self._close_after_failure():
            await self._run_call(self._prepare_connection())
        return self

    async def _stop_other_blocks(self, caller_id: int) -> None:
        _record_closing_cancellation()
        _closing_client_contexts.add(self._context)
        scopes = [scope for scope in list_unfinished_scopes() if scope.ownership.context.root is self._context]
        for scope in scopes:
            scope.ownership.is_shut_down = True
        await stop_blocks(scopes, caller_id, "the client is closed")
