"""Cancellation and deadlines for threads."""

from __future__ import annotations

import copy
import math
import random
import sys
import threading
import time
from collections.abc import Callable

from .errors import ClosedError, DeadlineExceededError, QuorateError

# The shared generator of the module random belongs to the application, which may have seeded it.
jitter = random.SystemRandom()

# About 30 years.
_MAX_TIMEOUT = 1e9


def read_clock() -> float:
    """Return monotonic seconds. On Linux they include the time for which the host was suspended."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


def limit_timeout(seconds: float) -> float | None:
    """Return the timeout for a wait, or None for no bound. Above 2**63 ns, grpcio fails each call and threading raises."""
    return None if seconds > _MAX_TIMEOUT else max(seconds, 0)


def start_thread(run: Callable[[], object]) -> threading.Thread:
    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


class Context:
    """Ends at its deadline, with any parent, at the end of its `with` block, or by cancel.

    A deadline runs no callbacks: whoever waits must pass get_timeout() to the wait.
    """

    def __init__(self, *parents: Context, timeout: float | None = None) -> None:
        self._parents = parents
        self._deadline: float = min([math.inf if timeout is None else read_clock() + timeout, *(parent._deadline for parent in parents)])
        self._mutex = threading.Lock()
        self._ended = threading.Event()
        self._cause: QuorateError | None = None
        self._callbacks: set[Callable[[QuorateError], object]] = set()
        for parent in parents:
            parent.add_callback(self.cancel)

    def __enter__(self) -> Context:
        return self

    def __exit__(self, *_: object) -> None:
        self.cancel(ClosedError("the call has returned"))

    def add_parent(self, parent: Context) -> None:
        """Also end with parent, whose deadline does not count. Only the thread of the `with` block may call this."""
        self._parents += (parent,)
        parent.add_callback(self.cancel)

    def cancel(self, cause: QuorateError) -> None:
        with self._mutex:
            self._cause = self._cause or cause
            callbacks, self._callbacks = self._callbacks, set()
        self._ended.set()
        for parent in self._parents:
            with parent._mutex:
                parent._callbacks.discard(self.cancel)
        for callback in callbacks:
            callback(cause)

    def add_callback(self, callback: Callable[[QuorateError], object]) -> None:
        with self._mutex:
            if self._cause is None:
                self._callbacks.add(callback)
                return
        callback(self._cause)

    def get_cause(self) -> QuorateError | None:
        if self._cause is None and read_clock() >= self._deadline:
            return DeadlineExceededError("the timeout has passed")
        # Each raise extends the traceback of an exception, so callers do not share one.
        return copy.copy(self._cause)

    def raise_if_ended(self) -> None:
        if cause := self.get_cause():
            raise cause

    def get_timeout(self, limit: float = math.inf) -> float | None:
        """Return the seconds until the deadline, at most limit, or None for no bound."""
        timeout = min(limit, self._deadline - read_clock())
        return limit_timeout(timeout)

    def sleep_unless_ended(self, seconds: float) -> bool:
        """Return False if the context ends before the time has passed."""
        self._ended.wait(self.get_timeout(seconds))
        return self.get_cause() is None
