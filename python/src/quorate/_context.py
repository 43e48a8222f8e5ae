"""Cancellation, deadlines and background tasks.

Nothing cancels a task of this package. Each wait names a Context instead, so cleanup code always runs to its end.
"""

from __future__ import annotations

import asyncio
import copy
import logging
import math
import random
import sys
import time
from collections.abc import Callable, Coroutine
from typing import Any

from .errors import ClosedError, DeadlineExceededError, LeaseUnconfirmedError, QuorateError

logger = logging.getLogger("quorate")

# The shared generator of the module random belongs to the application, which may have seeded it.
jitter = random.SystemRandom()

# About 30 years.
_MAX_TIMEOUT = 1e9
_TIMEOUT_CAUSE = DeadlineExceededError("the timeout has passed")
_RETURN_CAUSE = ClosedError("the call has returned")

# The event loop has only weak references to tasks.
_running_tasks: set[asyncio.Task[None]] = set()


def read_clock() -> float:
    """Return monotonic seconds. On Linux they include the time for which the host was suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


def limit_timeout(seconds: float) -> float | None:
    """Return the timeout for a wait, or None for no bound. Above 2**63 ns, grpcio fails each call."""
    return None if seconds > _MAX_TIMEOUT else max(seconds, 0)


class Flag:
    """A boolean for which Context.wait_for_flag can wait."""

    def __init__(self) -> None:
        self.is_set = False
        self.callbacks: set[Callable[[], object]] = set()

    def set(self) -> None:
        self.is_set = True
        for callback in self.callbacks:
            callback()

    def clear(self) -> None:
        self.is_set = False


class Context:
    """Ends at its deadline, with any parent, at the end of its `with` block, or by cancel.

    Only record_cause, get_cause and raise_if_ended may be called outside the thread of the event loop.
    """

    def __init__(self, *parents: Context, timeout: float | None = None) -> None:
        #: The message of the last transient error of a request in this context.
        self.last_failure = ""
        self._parents: list[Context] = []
        #: The context of the Client, which fail_root ends.
        self.root: Context = parents[0].root if parents else self
        # The first element counts. An append is atomic, so other threads need no mutex.
        self._causes: list[QuorateError] = []
        self._callbacks: dict[Callable[[QuorateError], object], None] = {}
        self._deadline: float = min((parent._deadline for parent in parents), default=math.inf)
        self._timer: asyncio.TimerHandle | None = None
        if timeout is not None and limit_timeout(timeout) is not None:
            self._deadline = min(self._deadline, read_clock() + timeout)
            self._timer = asyncio.get_running_loop().call_later(timeout, self.cancel, _TIMEOUT_CAUSE)
        for parent in parents:
            self.add_parent(parent)

    def __enter__(self) -> Context:
        return self

    def __exit__(self, *_: object) -> None:
        self.cancel(_RETURN_CAUSE)

    def add_parent(self, parent: Context) -> None:
        if not self._causes:
            self._parents.append(parent)
            parent.add_callback(self.cancel)

    def record_cause(self, cause: QuorateError) -> None:
        """Make get_cause report the end. The callbacks run at the next cancel."""
        if not self._causes:
            self._causes.append(cause)

    def cancel(self, cause: QuorateError) -> None:
        self.record_cause(cause)
        if self._timer:
            self._timer.cancel()
        while self._parents:
            self._parents.pop().remove_callback(self.cancel)
        callbacks = self._callbacks
        self._callbacks = {}
        for callback in callbacks:
            try:
                callback(self._causes[0])
            except Exception as error:
                self.fail_root(error)

    def fail_root(self, error: BaseException) -> None:
        """End every session and lock of the Client, because work on which they depend has stopped with error."""
        logger.error("a background task of the client has failed", exc_info=error)
        self.root.cancel(LeaseUnconfirmedError(f"a background task of the client has failed: {error!r}"))

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        """Run coroutine in the background. It must handle every expected error, and return by itself."""

        def check_result(task: asyncio.Task[None]) -> None:
            _running_tasks.discard(task)
            try:
                task.result()
            except BaseException as error:
                self.fail_root(error)

        task = asyncio.create_task(coroutine)
        _running_tasks.add(task)
        task.add_done_callback(check_result)

    def add_callback(self, callback: Callable[[QuorateError], object]) -> None:
        if self._causes:
            callback(self._causes[0])
        else:
            self._callbacks[callback] = None

    def remove_callback(self, callback: Callable[[QuorateError], object]) -> None:
        self._callbacks.pop(callback, None)

    def get_cause(self) -> QuorateError | None:
        # Each raise extends the traceback of an exception, so callers do not share one.
        return copy.copy(self._causes[0] if self._causes else _TIMEOUT_CAUSE) if self.has_ended() else None

    def has_ended(self) -> bool:
        return bool(self._causes) or (self._deadline < math.inf and read_clock() >= self._deadline)

    def raise_if_ended(self) -> None:
        if cause := self.get_cause():
            raise cause

    def get_timeout(self) -> float | None:
        """Return the seconds until the deadline, or None for no bound."""
        return limit_timeout(self._deadline - read_clock())

    async def wait_for_flag(self, *flags: Flag, timeout: float = math.inf) -> bool:
        """Wait until one of flags is set, the context ends or timeout passes. Return whether a flag is set."""
        if not any(flag.is_set for flag in flags) and not self.has_ended() and timeout > 0:
            loop = asyncio.get_running_loop()
            woken: asyncio.Future[None] = loop.create_future()

            def wake_task(_: object = None) -> None:
                if not woken.done():
                    woken.set_result(None)

            timer = None if limit_timeout(timeout) is None else loop.call_later(timeout, wake_task)
            self.add_callback(wake_task)
            for flag in flags:
                flag.callbacks.add(wake_task)
            await woken
            for flag in flags:
                flag.callbacks.discard(wake_task)
            self.remove_callback(wake_task)
            if timer:
                timer.cancel()
        return any(flag.is_set for flag in flags)

    async def sleep_unless_ended(self, seconds: float = math.inf) -> bool:
        """Return False if the context ends before the time has passed."""
        await self.wait_for_flag(timeout=seconds)
        return not self.has_ended()
