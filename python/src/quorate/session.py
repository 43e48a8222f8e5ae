"""A lease that is renewed in the background."""

from __future__ import annotations

import functools
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ._arguments import convert_timeout
from ._context import Context, read_clock
from ._interface import BlockingResource, Call, Resource, run_as_call
from ._ownership import Ownership
from ._runtime import Runtime
from .errors import ClosedError, LeaseUnconfirmedError, QuorateError, SessionEndedError

_Result = TypeVar("_Result")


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
        return Call(self._ownership.context, lambda context: self._ownership.wait_for_validity(context, True, seconds))

    def add_end_callback(self, callback: Callable[[QuorateError], object]) -> None:
        """Call callback once with the cause, in another thread, when the work must stop. After close: ClosedError."""
        self._runtime.raise_if_inherited()
        self._end_callbacks.append(callback)
        if cause := self._ownership.get_stop_cause():
            self._submit_end_callbacks(cause)

    def get_remaining_ttl(self) -> float:
        """Return the seconds until another process can own the session, counted from its last confirmed renewal."""
        self._runtime.raise_if_inherited()
        return self._ownership.get_time_until(1)

    def _handle_stop(self, cause: QuorateError) -> None:
        self._submit_end_callbacks(cause)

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

    def _prepare_end_wait(self, timeout: float | None) -> Call[bool]:
        """The call raises a SessionEndedError, or returns whether the session is suspended."""
        seconds = convert_timeout(timeout)
        return Call(self._ownership.context, lambda context: self._ownership.wait_for_validity(context, False, seconds))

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
            with Context(context, timeout=self._request_timeout) as request_context:
                await self._ownership.confirm_ownership(request_context)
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

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Close the session. Unless the cluster confirms that it has lasted, raise the cause."""
        try:
            if not error_type and self._needs_confirmation():
                self._run_call(Call(self._ownership.cluster_context, self._confirm_ownership))
        finally:
            self.close()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the work must stop."""
        try:
            return not self.is_valid() or self._run_call(self._prepare_end_wait(timeout)) or not self.is_valid()
        except SessionEndedError:
            return True
