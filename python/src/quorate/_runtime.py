"""The threads of the package, and the bridge from the application's calls to its event loop.

All protocol logic runs as coroutines on one event loop, over grpc.aio. grpcio's blocking interface would start threads
for each stream, each busy period of a channel and each change of its state, so a thread limit could stop it later.
KeyboardInterrupt never reaches the event loop, so it cannot interrupt a protocol step either.
"""

from __future__ import annotations

import asyncio
import contextlib
import functools
import os
import queue
import threading
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

import grpc.aio

from ._context import Context, logger
from .errors import ClosedError, LeaseUnconfirmedError, QuorateError

# How long KeyboardInterrupt waits for the cleanup of its call, which continues afterwards.
_MAX_INTERRUPTION_WAIT = 1.0

_Result = TypeVar("_Result")


def start_thread(run: Callable[[], object], name: str = "quorate") -> threading.Thread:
    thread = threading.Thread(target=run, name=name, daemon=True)
    thread.start()
    return thread


def _run_and_log(function: Callable[[], object]) -> None:
    try:
        function()
    except BaseException:
        logger.exception("a callback has failed")


class _Worker:
    """A thread that runs blocking functions in order. It outlives their exceptions."""

    def __init__(self, name: str) -> None:
        self._functions: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        start_thread(self._run_functions, name)

    def submit_function(self, function: Callable[[], object]) -> None:
        self._functions.put(function)

    def close(self) -> None:
        self._functions.put(None)

    def _run_functions(self) -> None:
        for function in iter(self._functions.get, None):
            _run_and_log(function)


class _PendingCall(Generic[_Result]):
    """A coroutine for which another thread, or a task of another event loop, waits."""

    def __init__(
        self,
        operation: Callable[[Context], Awaitable[_Result]],
        undo: Callable[[_Result], Awaitable[object]] | None,
        report_outcome: Callable[[None], object],
    ) -> None:
        self._operation = operation
        self._undo = undo
        self._report_outcome = report_outcome
        self._context: Context | None = None
        self._outcomes: list[_Result | BaseException] = []
        self._task: asyncio.Task[None] | None = None

    def start_task(self, parent: Context, timeout: float | None) -> None:
        self._context = Context(parent, timeout=timeout)
        self._task = asyncio.create_task(self._run_operation(self._context))

    async def _run_operation(self, context: Context) -> None:
        with context:
            try:
                self.record_outcome(await self._operation(context))
            except BaseException as error:
                self.record_outcome(error)

    def record_outcome(self, outcome: _Result | BaseException) -> None:
        self._outcomes.append(outcome)
        self._report_outcome(None)

    def get_result(self) -> _Result:
        if isinstance(outcome := self._outcomes[0], BaseException):
            raise outcome
        return outcome

    def has_raised(self, error: BaseException) -> bool:
        return bool(self._outcomes) and self._outcomes[0] is error

    def abandon_result(self, parent: Context, report_cleanup: Callable[[None], object]) -> None:
        parent.start_task(self._cancel_and_undo(report_cleanup))

    async def _cancel_and_undo(self, report_cleanup: Callable[[None], object]) -> None:
        if self._context and self._task:
            self._context.cancel(ClosedError("the call was interrupted"))
            await self._task
            if self._undo and not isinstance(outcome := self._outcomes[0], BaseException):
                await self._undo(outcome)
        report_cleanup(None)


def _create_future() -> tuple[asyncio.Future[None], Callable[[None], None]]:
    """Return a future of the running loop, and a function with which any thread can resolve it."""
    loop = asyncio.get_running_loop()
    future: asyncio.Future[None] = loop.create_future()

    def set_result() -> None:
        if not future.done():
            future.set_result(None)

    def resolve_future(_: None) -> None:
        # If the loop is closed, the destruction of the waiting coroutine abandons its call.
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(set_result)

    return future, resolve_future


_poller_error: RuntimeError | None = None


async def _start_poller(_: Context) -> None:
    """Start grpcio's poller thread, and keep it while no channel exists."""
    global _poller_error
    if _poller_error:
        # grpcio has counted the failed start as a success, and would crash the process at its next use.
        raise RuntimeError(f"grpcio's poller thread failed to start, so this process must restart: {_poller_error}")
    try:
        grpc.aio.init_grpc_aio()
    except RuntimeError as error:
        _poller_error = error
        raise


class Runtime:
    """Four threads that all clients of a process share: the event loop, grpcio's poller, callbacks and DNS lookups."""

    def __init__(self) -> None:
        self._process_id = os.getpid()
        #: It ends if the event loop stops.
        self.context = Context()
        self._pending_calls: set[Callable[[BaseException], None]] = set()
        with contextlib.ExitStack() as cleanup:
            self._callback_worker = cleanup.enter_context(contextlib.closing(_Worker("quorate-callbacks")))
            self.lookup_worker = cleanup.enter_context(contextlib.closing(_Worker("quorate-lookups")))
            self._loop = asyncio.new_event_loop()
            start_thread(self._run_loop, "quorate-loop")
            cleanup.callback(self.call_soon, self._loop.stop)
            self.run_call(Context(), _start_poller)
            cleanup.pop_all()

    def _run_loop(self) -> None:
        asyncio.set_event_loop(self._loop)
        try:
            self._loop.run_forever()
        finally:
            self.context.cancel(LeaseUnconfirmedError("the thread of the client's event loop has ended"))
            for record_outcome in self._pending_calls.copy():
                record_outcome(self.context.get_cause() or ClosedError())

    def is_inherited(self) -> bool:
        """Return whether this process is a fork, which lacks the threads."""
        return os.getpid() != self._process_id

    def is_running(self) -> bool:
        return not self.is_inherited() and not self.context.has_ended()

    def raise_if_inherited(self) -> None:
        if self.is_inherited():
            raise QuorateError(
                "the Client was created before a fork: use the start method spawn, and one Client for each process"
            )

    def call_soon(self, function: Callable[[], object]) -> None:
        """Run function in the thread of the event loop."""
        self._loop.call_soon_threadsafe(function)

    def call_soon_if_running(self, function: Callable[[], object]) -> None:
        if self.is_running():
            self.call_soon(function)

    def run_call(
        self,
        parent: Context,
        operation: Callable[[Context], Awaitable[_Result]],
        undo: Callable[[_Result], Awaitable[object]] | None = None,
        timeout: float | None = None,
    ) -> _Result:
        """Run operation with a child of parent, and wait for its result.

        An exception in the waiting thread, such as KeyboardInterrupt, ends that child context. If operation succeeds
        nevertheless, undo gets its result. Callers return that result at once, so no interruption can lose it.
        """
        self.raise_if_inherited()
        # Unlike threading.Event, it has no Python code in which KeyboardInterrupt could leave a mutex locked.
        outcomes: queue.SimpleQueue[None] = queue.SimpleQueue()
        call = _PendingCall(operation, undo, outcomes.put)
        try:
            self._start_call(call, parent, timeout)
            outcomes.get()
            return self._finish_call(call)
        except BaseException as error:
            cleanups: queue.SimpleQueue[None] = queue.SimpleQueue()
            if self._abandon_call(call, parent, error, cleanups.put):
                with contextlib.suppress(queue.Empty):
                    cleanups.get(timeout=_MAX_INTERRUPTION_WAIT)
            raise

    async def await_call(
        self,
        parent: Context,
        operation: Callable[[Context], Awaitable[_Result]],
        undo: Callable[[_Result], Awaitable[object]] | None = None,
        timeout: float | None = None,
    ) -> _Result:
        """Be run_call for a task of another event loop. The task's cancellation is the exception."""
        self.raise_if_inherited()
        outcome, report_outcome = _create_future()
        cleanup, report_cleanup = _create_future()
        call = _PendingCall(operation, undo, report_outcome)
        try:
            self._start_call(call, parent, timeout)
            await outcome
            return self._finish_call(call)
        except BaseException as error:
            if self._abandon_call(call, parent, error, report_cleanup) and isinstance(error, asyncio.CancelledError):
                await asyncio.wait([cleanup], timeout=_MAX_INTERRUPTION_WAIT)
            raise

    def _start_call(self, call: _PendingCall[_Result], parent: Context, timeout: float | None) -> None:
        self._pending_calls.add(call.record_outcome)
        self.context.raise_if_ended()
        self.call_soon(functools.partial(call.start_task, parent, timeout))

    def _finish_call(self, call: _PendingCall[_Result]) -> _Result:
        self._pending_calls.discard(call.record_outcome)
        return call.get_result()

    def _abandon_call(
        self,
        call: _PendingCall[_Result],
        parent: Context,
        error: BaseException,
        report_cleanup: Callable[[None], object],
    ) -> bool:
        """Return whether error has interrupted the caller, so that a cleanup has started."""
        needs_cleanup = not call.has_raised(error) and self.is_running()
        if needs_cleanup:
            self.call_soon(functools.partial(call.abandon_result, parent, report_cleanup))
        self._pending_calls.discard(call.record_outcome)
        return needs_cleanup

    def submit_callback(self, callback: Callable[[], object]) -> None:
        """Run callback in a new thread, so that it delays no other. At the thread limit, run callbacks in order."""

        def dispatch_callback() -> None:
            try:
                start_thread(functools.partial(_run_and_log, callback), "quorate-callback")
            except RuntimeError:
                callback()

        self._callback_worker.submit_function(dispatch_callback)


_runtime: Runtime | None = None
_runtime_mutex = threading.Lock()


def get_runtime() -> Runtime:
    """Return the runtime of this process. Start its threads if they do not run."""
    global _runtime
    if _runtime and _runtime.is_inherited():
        raise QuorateError(
            "this process was forked after its parent had created a Client, and grpcio would hang: "
            "use the start method spawn"
        )
    with _runtime_mutex:
        if _runtime is None or _runtime.context.has_ended():
            _runtime = Runtime()
        return _runtime
