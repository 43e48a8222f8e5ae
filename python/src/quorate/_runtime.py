"""The threads of the package, and the bridge from the application's calls to its event loop.

All protocol logic runs as coroutines on one event loop, over grpc.aio. grpcio's blocking interface would start threads
for each stream, each busy period of a channel and each change of its state, so a thread limit could stop it later.
KeyboardInterrupt never reaches the event loop, so it cannot interrupt a protocol step either.
"""

from __future__ import annotations

import asyncio
import contextlib
import contextvars
import functools
import os
import queue
import sys
import threading
import types
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

import grpc.aio

from ._context import Context, limit_timeout, logger
from .errors import ClosedError, LeaseUnconfirmedError, OutcomeUnknownError, QuorateError

# How long KeyboardInterrupt waits for the cleanup of its call, which continues afterwards.
_MAX_INTERRUPTION_WAIT = 1.0
#: How long a blocking call waits for the event loop after its timeout.
STALL_TIMEOUT = 5.0
# How often another thread checks that the event loop runs.
_STALL_CHECK_INTERVAL = 0.1

#: On the event loop, it identifies the thread or the task whose call is running. It is 0 outside a call.
current_caller_id = contextvars.ContextVar("current_caller_id", default=0)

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

    def __init__(self, name: str, run_while_idle: Callable[[], object] | None = None) -> None:
        self._functions: queue.SimpleQueue[Callable[[], object] | None] = queue.SimpleQueue()
        self._run_while_idle = run_while_idle
        start_thread(self._run_functions, name)

    def submit_function(self, function: Callable[[], object]) -> None:
        self._functions.put(function)

    def close(self) -> None:
        self._functions.put(None)

    def _run_functions(self) -> None:
        for function in iter(self._take_function, None):
            _run_and_log(function)

    def _take_function(self) -> Callable[[], object] | None:
        try:
            return self._functions.get(timeout=_STALL_CHECK_INTERVAL if self._run_while_idle else None)
        except queue.Empty:
            return self._run_while_idle


class _PendingCall(Generic[_Result]):
    """A coroutine for which another thread, or a task of another event loop, waits."""

    def __init__(
        self,
        operation: Callable[[Context], Awaitable[_Result]],
        undo: Callable[[_Result], Awaitable[object]] | None,
        report_outcome: Callable[[None], object],
        caller_id: int,
    ) -> None:
        self._caller_id = caller_id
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
        current_caller_id.set(self._caller_id)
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


def create_future() -> tuple[asyncio.Future[None], Callable[[object], None]]:
    """Return a future of the running loop, and a function with which any thread can resolve it."""
    loop = asyncio.get_running_loop()
    future: asyncio.Future[None] = loop.create_future()

    def set_result() -> None:
        if not future.done():
            future.set_result(None)

    def resolve_future(_: object) -> None:
        # If the loop is closed, the destruction of the waiting coroutine abandons its call.
        with contextlib.suppress(RuntimeError):
            loop.call_soon_threadsafe(set_result)

    return future, resolve_future


async def _start_poller(_: Context) -> None:
    """Start grpcio's poller, and keep it while no channel exists.

    grpcio counts a failed start of that thread as a success, and crashes the process at its next use. So the poller
    gets a thread that runs already, through the name by which grpcio's extension refers to the module threading.
    """
    starter_id = threading.get_ident()
    extension = vars(sys.modules["grpc._cython.cygrpc"])
    with contextlib.closing(_Worker("quorate-poller")) as worker:

        class PollerThread(threading.Thread):
            def start(self) -> None:
                if threading.get_ident() == starter_id:
                    worker.submit_function(self.run)
                else:
                    super().start()

        extension["threading"] = types.SimpleNamespace(**{**vars(threading), "Thread": PollerThread})
        try:
            grpc.aio.init_grpc_aio()
        finally:
            extension["threading"] = threading


def _wait_for_outcome(outcomes: queue.SimpleQueue[None], timeout: float | None) -> None:
    # The second wait starts after the first, so that a pause of the whole process is no stall.
    for seconds in (None if timeout is None else limit_timeout(timeout), STALL_TIMEOUT):
        with contextlib.suppress(queue.Empty):
            return outcomes.get(timeout=seconds)
    raise OutcomeUnknownError("the package's event loop is blocked, so the call may or may not take effect")


class Runtime:
    """Four threads that all clients of a process share: the event loop, grpcio's poller, callbacks and DNS lookups."""

    def __init__(self) -> None:
        self._process_id = os.getpid()
        #: It ends if the event loop stops.
        self.context = Context()
        self._pending_calls: set[Callable[[BaseException], None]] = set()
        #: Another thread calls them while the event loop is blocked, as by a finalizer of the application.
        self.deadline_checks: set[Callable[[], object]] = set()
        self._has_loop_responded = True
        with contextlib.ExitStack() as cleanup:
            self._callback_worker = _Worker("quorate-callbacks", self._check_for_stall)
            cleanup.callback(self._callback_worker.close)
            self.lookup_worker = cleanup.enter_context(contextlib.closing(_Worker("quorate-lookups")))
            self._loop = asyncio.new_event_loop()
            self._loop_thread = start_thread(self._run_loop, "quorate-loop")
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

    def _check_for_stall(self) -> None:
        if not self._has_loop_responded:
            for check_deadline in self.deadline_checks.copy():
                check_deadline()
        elif self.deadline_checks:
            self._has_loop_responded = False
            self.call_soon(self._record_response)

    def _record_response(self) -> None:
        self._has_loop_responded = True

    def is_loop_thread(self) -> bool:
        """Return whether the caller is a finalizer, which the garbage collector can run on any thread."""
        return threading.get_ident() == self._loop_thread.ident

    def is_inherited(self) -> bool:
        """Return whether this process is a fork, which lacks the threads."""
        return os.getpid() != self._process_id

    def is_running(self) -> bool:
        # The interpreter stops the package's threads before it runs the last finalizers.
        return not self.is_inherited() and not self.context.has_ended() and not sys.is_finalizing()

    def raise_if_inherited(self) -> None:
        if self.is_inherited():
            raise QuorateError(
                "the Client was created before a fork: use the start method spawn, and one Client for each process"
            )

    def raise_unless_wait_can_end(self) -> None:
        self.context.raise_if_ended()
        if sys.is_finalizing():
            raise ClosedError("the interpreter is shutting down")
        if self.is_loop_thread():
            raise QuorateError("a finalizer that runs on the package's event loop can call only close")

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
        call = _PendingCall(operation, undo, outcomes.put, threading.get_ident())
        self.raise_unless_wait_can_end()
        try:
            self._start_call(call, parent, timeout)
            _wait_for_outcome(outcomes, timeout)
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
        undo: Callable[[_Result], Awaitable[object]] | None,
        timeout: float | None,
        caller_id: int,
    ) -> _Result:
        """Be run_call for a task of another event loop. The task's cancellation is the exception."""
        self.raise_if_inherited()
        outcome, report_outcome = create_future()
        cleanup, report_cleanup = create_future()
        call = _PendingCall(operation, undo, report_outcome, caller_id)
        self.raise_unless_wait_can_end()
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
# A signal handler or a finalizer can create a client while its thread holds it.
_runtime_mutex = threading.RLock()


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
