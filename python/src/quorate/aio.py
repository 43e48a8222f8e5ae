"""The package for asyncio. Its classes have the methods of the blocking ones, and those that can wait are awaited.

Renewals run on the package's own thread, so a blocked event loop does not stop them. A canceled acquisition leaves no
lock. A canceled write may still be applied, as after OutcomeUnknownError.
"""

from __future__ import annotations

import asyncio
import contextlib
import sys
from collections.abc import AsyncIterator
from typing import TypeVar

from ._interface import AsyncInterface, AsyncResource, Call
from ._ownership import Ownership
from ._runtime import Runtime
from .cache import BaseCache
from .client import BaseClient
from .errors import ClosedError, QuorateError, SessionEndedError, SuspendedError
from .lock import BaseLock
from .session import BaseSession
from .watch import BaseWatch, Change
from .work_queue import BaseJob, BaseJobIterator, BaseWorkQueue

__all__ = ["Cache", "Client", "Job", "JobIterator", "Lock", "Session", "Watch", "WorkQueue"]

_Session = TypeVar("_Session", bound="Session")


class _CancelScope:
    """A block of the current task that a session can cancel, as a deadline cancels that of asyncio.timeout."""

    def __init__(self, handles_suspension: bool) -> None:
        task = asyncio.current_task()
        assert task
        self.task = task
        #: Whether the block is one of guard_work, after which the task can continue.
        self.handles_suspension = handles_suspension
        self.is_working = not handles_suspension
        self._cause: QuorateError | None = None
        self._cancel_count = task.cancelling() if sys.version_info >= (3, 11) else 0

    def cancel_block(self, cause: QuorateError) -> None:
        if self.is_working and not self._cause:
            self._cause = cause
            self.task.cancel()

    def raise_cause(self, error_type: type[BaseException] | None) -> None:
        """Replace the scope's own cancellation by its cause. Another exception or cancellation takes precedence."""
        if self._cause:
            is_only_cancellation = sys.version_info < (3, 11) or self.task.uncancel() <= self._cancel_count
            if error_type is None or (is_only_cancellation and issubclass(error_type, asyncio.CancelledError)):
                raise self._cause


class Session(BaseSession, AsyncResource):
    """When it ends or is suspended, it cancels the block of its `async with`, which then raises the cause."""

    def __init__(self, runtime: Runtime, ownership: Ownership, request_timeout: float, lease_id: int = 0) -> None:
        super().__init__(runtime, ownership, request_timeout, lease_id)
        self._scopes: list[_CancelScope] = []

    async def __aenter__(self: _Session) -> _Session:
        self._scopes.append(_CancelScope(handles_suspension=False))
        # The event loop may have been blocked since the grant.
        if cause := self._ownership.get_stop_cause():
            await self.__aexit__(type(cause))
            raise cause
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Close the session. Unless the cluster confirms that it has lasted, raise the cause."""
        try:
            scope = next(scope for scope in reversed(self._scopes) if not scope.handles_suspension)
            self._scopes.remove(scope)
            scope.raise_cause(error_type)
            if not error_type and self._needs_confirmation():
                await self._run_call(Call(self._ownership.cluster_context, self._confirm_ownership))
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
        scope = _CancelScope(handles_suspension=True)
        self._scopes.append(scope)
        error_type = None
        try:
            while not self.is_valid():
                await self.wait_until_resumed()
            scope.is_working = True
            yield
        except BaseException as error:
            error_type = type(error)
            raise
        finally:
            self._scopes.remove(scope)
            scope.raise_cause(error_type)

    async def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the work must stop."""
        try:
            return not self.is_valid() or await self._run_call(self._prepare_end_wait(timeout)) or not self.is_valid()
        except SessionEndedError:
            return True

    def _handle_stop(self, cause: QuorateError) -> None:
        super()._handle_stop(cause)
        if not isinstance(cause, ClosedError):
            for loop in {scope.task.get_loop() for scope in self._scopes.copy()}:
                # A closed loop runs no work.
                with contextlib.suppress(RuntimeError):
                    loop.call_soon_threadsafe(self._cancel_scopes)

    def _cancel_scopes(self) -> None:
        """Run on the application's event loop. If that was blocked, the suspension may be over."""
        cause = self._ownership.get_stop_cause()
        if cause and not isinstance(cause, ClosedError):
            guards = [scope for scope in self._scopes if scope.handles_suspension]
            for scope in guards if guards and isinstance(cause, SuspendedError) else self._scopes:
                if scope.task.get_loop() is asyncio.get_running_loop():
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
