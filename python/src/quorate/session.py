"""A lease that is renewed in the background."""

from __future__ import annotations

import functools
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from ._context import Context, read_clock
from ._ownership import Ownership
from ._runtime import Runtime
from .errors import ClosedError, LeaseUnconfirmedError, QuorateError, SessionEndedError

_Self = TypeVar("_Self", bound="Session")
_Result = TypeVar("_Result")


class Session:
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
        ownership.context.add_callback(self._submit_end_callbacks)

    @property
    def lease_id(self) -> int:
        """Keys that are written with it end with the session.

        The first use on a lock gives that lock a lease of its own. It can take requests, and so raise a QuorateError.
        If the lock has ended before that, the result is the ID of no lease.
        """
        self._lease_id = self._lease_id or self._run_request(self._ownership.get_own_lease_id)
        return self._lease_id

    def __enter__(self: _Self) -> _Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        """Close the session. Unless the cluster confirms that it has lasted, raise the cause."""
        try:
            if not error_type and not self._runtime.is_inherited():
                self._runtime.run_call(self._ownership.cluster_context, self._confirm_ownership)
        finally:
            self.close()

    def close(self) -> None:
        """End the session and release it, so call it only when the work has stopped.

        If the cluster is unreachable, return within 5 s: the lease then expires by itself.
        """
        try:
            if self._needs_release():
                self._runtime.run_call(self._ownership.cluster_context, lambda _: self._release_ownership())
        except BaseException:
            # The call may have been interrupted before its start.
            self._runtime.call_soon(self._request_release)
            raise

    def is_valid(self) -> bool:
        """Return whether the work may continue. It reads the clock, so it is right after a pause too."""
        self._runtime.raise_if_inherited()
        return self._ownership.is_valid()

    def raise_if_ended(self) -> None:
        """Raise the SessionEndedError that says why is_valid is False."""
        if not self.is_valid():
            self._ownership.context.raise_if_ended()

    def wait_until_ended(self, timeout: float | None = None) -> bool:
        """Wait for at most timeout seconds, and return whether the session has ended."""
        seconds = math.inf if timeout is None else timeout
        try:
            if self.is_valid():
                self._runtime.run_call(self._ownership.context, lambda context: context.sleep_unless_ended(seconds))
        except SessionEndedError:
            pass
        return not self.is_valid()

    def add_end_callback(self, callback: Callable[[QuorateError], object]) -> None:
        """Call callback with the cause, in another thread, when the session ends. After close, it is ClosedError."""
        self._runtime.raise_if_inherited()
        self._end_callbacks.append(callback)
        if cause := self._ownership.context.get_cause():
            self._submit_end_callbacks(cause)

    def get_remaining_ttl(self) -> float:
        """Return the seconds until another process can own the session, counted from its last confirmed renewal."""
        self._runtime.raise_if_inherited()
        return self._ownership.get_time_until(1)

    def _submit_end_callbacks(self, cause: QuorateError) -> None:
        """Submit each callback once. Several threads can run this at a time, and pop is atomic."""
        while True:
            try:
                callback = self._end_callbacks.pop(0)
            except IndexError:
                return
            self._runtime.submit_callback(functools.partial(callback, cause))

    def _run_request(self, send_request: Callable[[Context], Awaitable[_Result]]) -> _Result:
        return self._runtime.run_call(self._ownership.cluster_context, send_request, timeout=self._request_timeout)

    def _needs_release(self) -> bool:
        has_event_loop = not self._runtime.is_inherited() and not self._runtime.context.has_ended()
        return has_event_loop and not self._ownership.released.is_set

    def _request_release(self) -> None:
        self._ownership.request_release(ClosedError("closed by its owner"))

    async def _release_ownership(self) -> None:
        self._request_release()
        await self._ownership.wait_for_release(read_clock())

    async def _confirm_ownership(self, context: Context) -> None:
        try:
            if not self._ownership.check_deadline():
                self._ownership.context.raise_if_ended()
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
