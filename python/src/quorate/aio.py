"""The package for asyncio. Its classes have the methods of the blocking ones, and those that can wait are awaited.

Renewals run on the package's own thread, so a blocked event loop does not stop them. A canceled acquisition leaves no
lock. A canceled write may still be applied, as after OutcomeUnknownError.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator
from typing import TypeVar

from ._arguments import convert_timeout
from ._cancel_scope import CancelScope, active_scopes, stop_blocks
from ._context import limit_timeout
from ._interface import AsyncInterface, AsyncResource, get_task_id
from ._runtime import create_future
from .cache import BaseCache
from .client import BaseClient
from .errors import ClosedError, QuorateError, SuspendedError
from .lock import BaseLock
from .session import BaseSession
from .watch import BaseWatch, Change
from .work_queue import BaseJob, BaseJobIterator, BaseWorkQueue

__all__ = ["Cache", "Client", "Job", "JobIterator", "Lock", "Session", "Watch", "WorkQueue"]

_Session = TypeVar("_Session", bound="Session")


class Session(BaseSession, AsyncResource):
    """When it ends or is suspended, it cancels the block of its `async with`, which then raises the cause.

    So does a close by another task. The cancellation is repeated if the block has not ended after two thirds of the
    time until another holder can start, but at least 0.25 s and at most 10 s.
    """

    async def __aenter__(self: _Session) -> _Session:
        CancelScope(self._ownership, handles_suspension=False)
        self._monitor_deadline()
        # The event loop may have been blocked since the grant.
        if cause := self._ownership.get_stop_cause():
            await self.__aexit__(type(cause))
            raise cause
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None = None, *_: object
    ) -> None:
        """Close the session. Unless the cluster confirms that it has lasted, raise the cause."""
        try:
            self._record_exit(error)
            scopes = [scope for scope in self._list_scopes() if not scope.handles_suspension]
            # Another task, such as that of an asynchronous generator's finalizer, can end a block.
            task_id = get_task_id()
            next((scope for scope in reversed(scopes) if scope.owner_id == task_id), scopes[-1]).exit_block(error_type)
            if not error_type and self._needs_confirmation():
                await self._stop_other_blocks(task_id)
                await self._run_call(self._prepare_request(self._confirm_ownership))
        finally:
            if error_type is GeneratorExit:
                # The garbage collector is closing the coroutine, which can no longer await.
                self._start_close()
            else:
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
            if scope.closure:
                raise scope.closure
            scope.is_working = True
            scope.start_deferred_checks()
            yield
        except BaseException as error:
            error_type = type(error)
            raise
        finally:
            scope.exit_block(error_type)

    async def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the work must stop."""
        seconds = limit_timeout(convert_timeout(timeout))
        stopped, report_stop = create_future()
        with self._listen_for_stop(report_stop):
            if self.is_valid():
                await asyncio.wait([stopped], timeout=seconds)
        return stopped.done() or not self.is_valid()

    def _list_scopes(self) -> list[CancelScope]:
        return [block for block in self._ownership.blocks.copy() if isinstance(block, CancelScope)]

    async def _stop_other_blocks(self, caller_id: int) -> None:
        scopes = [scope for scope in active_scopes.copy() if scope.ownership.ends_with(self._ownership)]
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


class Job(BaseJob, Session):
    pass


class JobIterator(BaseJobIterator[Job], AsyncResource):
    def __aiter__(self) -> JobIterator:
        return self

    async def __anext__(self) -> Job:
        try:
            return await self._run_call(self._prepare_next_job())
        except ClosedError:
            raise StopAsyncIteration from None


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
        scopes = [scope for scope in active_scopes.copy() if scope.ownership.context.root is self._context]
        for scope in scopes:
            scope.ownership.is_shut_down = True
        await stop_blocks(scopes, caller_id, "the client is closed")
