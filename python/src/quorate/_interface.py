"""Lets one definition of a method serve both the blocking classes and those of quorate.aio.

A method of a Base class checks its arguments and returns a Call. The decorator run_as_call passes that to _run_call,
which blocks in a subclass of BlockingInterface and is a coroutine in a subclass of AsyncInterface.
"""

from __future__ import annotations

import abc
import asyncio
import contextlib
import dataclasses
import functools
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Concatenate, Generic, Literal, ParamSpec, Protocol, TypeVar, cast, overload

from ._arguments import convert_timeout
from ._child_tasks import find_waiters
from ._context import Context
from ._ownership import RELEASE_TIMEOUT
from ._runtime import STALL_TIMEOUT, Runtime
from .errors import DeadlineExceededError, OutcomeUnknownError

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_Output = TypeVar("_Output", covariant=True)
_Resource = TypeVar("_Resource", bound="Resource")
_Blocking = TypeVar("_Blocking", bound="BlockingInterface")
_Async = TypeVar("_Async", bound="AsyncInterface")


@dataclasses.dataclass(slots=True)
class Call(Generic[_Result]):
    """The arguments of Runtime.run_call."""

    parent: Context
    operation: Callable[[Context], Awaitable[_Result]]
    undo: Callable[[_Result], Awaitable[object]] | None = None
    timeout: float | None = None
    #: It is set for a call that ends a lock or a job.
    departure: Literal["transfer", "completion"] | None = None


class Interface:
    """A public object whose work runs on the package's event loop."""

    _runtime: Runtime


class Resource(Interface, abc.ABC):
    """A public object that has a close method."""

    @abc.abstractmethod
    def _is_closed(self) -> bool: ...

    @abc.abstractmethod
    async def _close_resource(self) -> None:
        """It may run several times, and raises nothing."""

    def _needs_close(self) -> bool:
        return self._runtime.is_running() and not self._is_closed()

    def _start_close(self) -> None:
        """Close the object in the background. It does not block, so a finalizer may call it."""
        if self._needs_close():
            self._runtime.call_soon(lambda: Context().start_task(self._close_resource()))


def prepare_wait(
    parent: Context, wait_for_grant: Callable[[Context], Awaitable[_Resource]], name: str, timeout: float | None
) -> Call[_Resource]:
    """Return prepare_opening of a wait for the lock or the queue name."""
    check_timeout(timeout)

    async def describe_failure(context: Context) -> _Resource:
        try:
            return await wait_for_grant(context)
        except DeadlineExceededError as error:
            raise DeadlineExceededError(f"{name!r} was not acquired within {timeout} s: {error}") from None

    return prepare_opening(parent, describe_failure, timeout)


def check_timeout(timeout: float | None) -> None:
    if convert_timeout(timeout) <= 0:
        raise ValueError(
            f"timeout is {timeout!r}, expected None or a positive number of seconds; try_lock does not wait"
        )


def prepare_opening(
    parent: Context, open_resource: Callable[[Context], Awaitable[_Resource]], timeout: float | None
) -> Call[_Resource]:
    """Return a call whose result is closed if its caller was interrupted."""
    return Call(parent, open_resource, lambda resource: resource._close_resource(), timeout)


class BlockingInterface(Interface):
    def _run_call(self, call: Call[_Result]) -> _Result:
        return self._runtime.run_call(call.parent, call.operation, call.undo, call.timeout)


def get_task_id() -> int:
    """Identify the task that calls a method. asyncio.wait_for and others run the method's coroutine in another one."""
    with contextlib.suppress(RuntimeError):
        return id(asyncio.current_task())
    return 0


async def _identify_waiting_caller(caller_id: int) -> int:
    """Return caller_id if that task waits for the current one, and otherwise the ID of the current one."""
    task = asyncio.current_task()
    if not task or id(task) == caller_id:
        return caller_id
    # An eager task starts before its creator can await it.
    await asyncio.sleep(0)
    return caller_id if caller_id in map(id, find_waiters(task)) else id(task)


class AsyncInterface(Interface):
    def _run_call(self, call: Call[_Result]) -> Coroutine[Any, Any, _Result]:
        return self._runtime.await_call(call.parent, call.operation, call.undo, call.timeout, get_task_id())


class BlockingResource(BlockingInterface, Resource):
    def __enter__(self: _Blocking) -> _Blocking:
        return self

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None = None, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End the object and release what it holds, so call it only when the work has stopped.

        If the cluster is unreachable, return within 5 s: leases then expire by themselves.
        In a forked child and during the interpreter's shutdown, do nothing. Finalizers and signal handlers may call it.
        """
        try:
            if self._runtime.is_loop_thread():
                self._start_close()
            elif self._needs_close():
                timeout = RELEASE_TIMEOUT + 1 - STALL_TIMEOUT
                self._run_call(Call(Context(), lambda _: self._close_resource(), timeout=timeout))
        except OutcomeUnknownError:
            # The caller may be what blocks the event loop, which has the call and runs it afterwards.
            pass
        except BaseException:
            # The call may have been interrupted before its start.
            self._start_close()
            raise


class AsyncResource(AsyncInterface, Resource):
    async def __aenter__(self: _Async) -> _Async:
        return self

    async def __aexit__(
        self, error_type: type[BaseException] | None, error: BaseException | None = None, *_: object
    ) -> None:
        await self.close()

    def close(self) -> Coroutine[Any, Any, None]:
        """As the blocking close. If the task is canceled meanwhile, the release continues.

        It first cancels the blocks of other tasks that depend on the object, and waits up to 3 s for their end,
        or up to 11 s for one that the loss of its lock has canceled before.
        That includes the caller's own blocks if it runs the result in a task that it does not await.
        """
        return self._stop_blocks_and_close(get_task_id())

    async def _stop_blocks_and_close(self, caller_id: int) -> None:
        try:
            if self._needs_close():
                caller_id = await _identify_waiting_caller(caller_id)
                await self._stop_other_blocks(caller_id)
                await self._runtime.await_call(Context(), lambda _: self._close_resource(), None, None, caller_id)
        except BaseException:
            self._start_close()
            raise

    async def _stop_other_blocks(self, caller_id: int) -> None:
        """End the blocks that depend on the object, except those of the task with caller_id."""


class _CallMethod(Protocol[_Parameters, _Output]):
    """The type of a method whose result depends on the interface of its object."""

    @overload
    def __get__(self, instance: None, owner: type[object], /) -> Callable[..., Any]: ...

    @overload
    def __get__(self, instance: BlockingInterface, owner: type[object], /) -> Callable[_Parameters, _Output]: ...

    @overload
    def __get__(
        self, instance: AsyncInterface, owner: type[object], /
    ) -> Callable[_Parameters, Coroutine[Any, Any, _Output]]: ...


def run_as_call(
    prepare_call: Callable[Concatenate[Any, _Parameters], Call[_Result]],
) -> _CallMethod[_Parameters, _Result]:
    @functools.wraps(prepare_call)
    def run_method(
        self: BlockingInterface | AsyncInterface, *args: _Parameters.args, **kwargs: _Parameters.kwargs
    ) -> object:
        return self._run_call(prepare_call(self, *args, **kwargs))

    return cast("_CallMethod[_Parameters, _Result]", run_method)
