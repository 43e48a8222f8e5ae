"""A lease that is renewed in the background."""

from __future__ import annotations

import contextlib
import functools
import queue
import threading
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from ._arguments import convert_timeout
from ._context import Context, limit_timeout, read_clock
from ._interface import BlockingResource, Call, Resource, run_as_call
from ._ownership import Block, Ownership
from ._runtime import Runtime, current_caller_id
from .errors import ClosedError, LeaseUnconfirmedError, QuorateError, SessionEndedError

_Result = TypeVar("_Result")
_Session = TypeVar("_Session", bound="Session")


class BaseSession(Resource):
    """A lease that is renewed until close. It ends 30% of the TTL before the lease can expire, and stays ended.

    The lease is not revoked during those 30%, except by close.
    """

    def __init__(self, runtime: Runtime, ownership: Ownership, request_timeout: float, lease_id: int = 0) -> None:
        """Use Client.open_session."""
        self._runtime = runtime
        self._ownership = ownership
        self._request_timeout = request_timeout
        self._lease_id = lease_id
        self._end_callbacks: list[Callable[[QuorateError], object]] = []
        self._stop_listeners: set[Callable[[None], object]] = set()
        ownership.stop_callbacks.append(self._handle_stop)

    @run_as_call
    def get_lease_id(self) -> Call[int]:
        """Keys that are written with it end with the session.

        The first use on a lock gives that lock a lease of its own. It can take requests, and so raise a QuorateError.
        If the lock has ended before that, the result is the ID of no lease.
        """
        return self._prepare_request(self._ownership.get_own_lease_id)

    def is_valid(self) -> bool:
        """Return whether the work may continue. It reads the clock, so it is right after a pause too."""
        self._runtime.raise_if_inherited()
        return self._ownership.get_stop_cause() is None

    def raise_if_ended(self) -> None:
        """Raise the SessionEndedError or the SuspendedError that says why is_valid is False."""
        self._runtime.raise_if_inherited()
        if cause := self._ownership.get_stop_cause():
            raise cause

    @run_as_call
    def allow_suspension(self, timeout: float | None = None) -> Call[None]:
        """Suspend the session instead of ending it when no renewal is confirmed in time, for at most timeout seconds.

        Each method that reports the end also reports a suspension, with SuspendedError, so the work stops either way.
        """
        seconds = convert_timeout(timeout)
        if seconds < 0:
            raise ValueError(f"timeout is {timeout!r}, expected None or a number of seconds")

        async def set_limit(_: Context) -> None:
            if not self._ownership.check_deadline():
                self._ownership.context.raise_if_ended()
            self._ownership.max_suspension = seconds

        return Call(self._ownership.context, set_limit)

    @run_as_call
    def wait_until_resumed(self, timeout: float | None = None) -> Call[bool]:
        """Return True once the session is valid, or False after timeout seconds. Raise the cause if it ends."""
        seconds = convert_timeout(timeout)
        return Call(self._ownership.context, lambda context: self._ownership.wait_for_validity(context, seconds))

    def add_end_callback(self, callback: Callable[[QuorateError], object]) -> None:
        """Call callback once with the cause, in another thread, when the work must stop. After close: ClosedError."""
        self._runtime.raise_if_inherited()
        self._end_callbacks.append(callback)
        self._monitor_deadline()
        if cause := self._ownership.get_stop_cause():
            self._submit_end_callbacks(cause)

    def get_remaining_ttl(self) -> float:
        """Return the seconds until another process can own the session, counted from its last confirmed renewal."""
        self._runtime.raise_if_inherited()
        return self._ownership.get_time_until(1)

    def _monitor_deadline(self) -> None:
        """Make _handle_stop run on time even if the package's event loop is blocked."""
        self._runtime.deadline_checks.add(self._check_deadline)
        if self._ownership.context.has_ended():
            self._runtime.deadline_checks.discard(self._check_deadline)

    def _check_deadline(self) -> None:
        if (cause := self._ownership.get_stop_cause()) and not isinstance(cause, ClosedError):
            self._handle_stop(cause)

    def _handle_stop(self, cause: QuorateError) -> None:
        """It can run several times for one cause, and on two threads at once."""
        if self._ownership.context.has_ended():
            self._runtime.deadline_checks.discard(self._check_deadline)
        if isinstance(cause, ClosedError):
            for block in self._ownership.blocks.copy():
                if block.owner_id != current_caller_id.get() and block.has_work(self._ownership):
                    block.closure = cause
        self._submit_end_callbacks(cause)
        for report_stop in self._stop_listeners.copy():
            report_stop(None)

    @contextlib.contextmanager
    def _listen_for_stop(self, report_stop: Callable[[None], object]) -> Iterator[None]:
        try:
            self._stop_listeners.add(report_stop)
            self._monitor_deadline()
            yield
        finally:
            self._stop_listeners.discard(report_stop)

    def _record_exit(self, error: BaseException | None) -> None:
        if isinstance(error, KeyboardInterrupt) or (isinstance(error, SystemExit) and not error.code):
            self._ownership.is_shut_down = True

    def _submit_end_callbacks(self, cause: QuorateError) -> None:
        """Submit each callback once. Several threads can run this at a time, and pop is atomic."""
        while True:
            try:
                callback = self._end_callbacks.pop(0)
            except IndexError:
                return
            self._runtime.submit_callback(functools.partial(callback, cause))

    def _prepare_request(self, send_request: Callable[[Context], Awaitable[_Result]]) -> Call[_Result]:
        return Call(self._ownership.cluster_context, send_request, timeout=self._request_timeout)

    def _is_closed(self) -> bool:
        return self._ownership.released.is_set

    async def _close_resource(self) -> None:
        self._ownership.request_release(ClosedError("closed by its owner"))
        await self._ownership.wait_for_release(read_clock())

    def _needs_confirmation(self) -> bool:
        return not self._runtime.is_inherited() and not isinstance(self._ownership.get_stop_cause(), ClosedError)

    async def _confirm_ownership(self, context: Context) -> None:
        try:
            if not self._ownership.check_deadline():
                self.raise_if_ended()
            await self._ownership.confirm_ownership(context)
        except ClosedError:
            # The block, or another thread, has closed the session or the client.
            pass
        except SessionEndedError:
            raise
        except QuorateError as error:
            message = f"the cluster has not confirmed that the session lasted until the end of the block: {error}"
            raise LeaseUnconfirmedError(message) from None


class Session(BaseSession, BlockingResource):
    @property
    def lease_id(self) -> int:
        """The result of get_lease_id."""
        self._lease_id = self._lease_id or self.get_lease_id()
        return self._lease_id

    def __enter__(self: _Session) -> _Session:
        self._ownership.blocks.append(Block(threading.get_ident()))
        return self

    def __exit__(self, error_type: type[BaseException] | None, error: BaseException | None = None, *_: object) -> None:
        """Close the session. Unless the cluster confirms that it has lasted, raise the cause.

        If another thread has closed it, that is ClosedError.
        """
        try:
            self._record_exit(error)
            closure = self._ownership.blocks.pop().closure if self._ownership.blocks else None
            if closure and not error_type:
                raise closure
            if not error_type and self._needs_confirmation():
                self._run_call(self._prepare_request(self._confirm_ownership))
        finally:
            self.close()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the work must stop."""
        seconds = limit_timeout(convert_timeout(timeout))
        stops: queue.SimpleQueue[None] = queue.SimpleQueue()
        with self._listen_for_stop(stops.put), contextlib.suppress(queue.Empty):
            if self.is_valid():
                self._runtime.raise_unless_wait_can_end()
                stops.get(timeout=seconds)
            return True
        return not self.is_valid()
