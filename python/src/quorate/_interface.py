"""Lets one definition of a method serve both the blocking classes and those of quorate.aio.

A method of a Base class checks its arguments and returns a Call. The decorator run_as_call passes that to _run_call,
which blocks in a subclass of BlockingInterface and is a coroutine in a subclass of AsyncInterface.
"""

from __future__ import annotations

import abc
import dataclasses
import functools
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, Concatenate, Generic, ParamSpec, Protocol, TypeVar, cast, overload

from ._arguments import convert_timeout
from ._context import Context
from ._runtime import Runtime
from .errors import DeadlineExceededError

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


class AsyncInterface(Interface):
    def _run_call(self, call: Call[_Result]) -> Coroutine[Any, Any, _Result]:
        return self._runtime.await_call(call.parent, call.operation, call.undo, call.timeout)


class BlockingResource(BlockingInterface, Resource):
    def __enter__(self: _Blocking) -> _Blocking:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End the object and release what it holds, so call it only when the work has stopped.

        If the cluster is unreachable, return within 5 s: leases then expire by themselves.
        In a forked child, do nothing.
        """
        try:
            if self._needs_close():
                self._run_call(Call(Context(), lambda _: self._close_resource()))
        except BaseException:
            # The call may have been interrupted before its start.
            self._start_close()
            raise


class AsyncResource(AsyncInterface, Resource):
    async def __aenter__(self: _Async) -> _Async:
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """As the blocking close. If the task is canceled meanwhile, the release continues."""
        if self._needs_close():
            await self._run_call(Call(Context(), lambda _: self._close_resource()))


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
