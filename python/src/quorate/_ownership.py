"""What leases and locks have in common: a deadline that renewals extend, and a release that follows the work."""

from __future__ import annotations

import abc

from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, Flag, read_clock
from .errors import LeaseUnconfirmedError, QuorateError

#: The work must stop at this fraction of the TTL since send_time. The rest of the TTL is for it to do so.
STOP_FRACTION = 0.7
#: It bounds the wait for a release, which continues until the Client is closed.
RELEASE_TIMEOUT = 5.0


class Ownership(abc.ABC):
    """Something that no other process can own before send_time + ttl. Its context tells the work to stop."""

    def __init__(self, connection: Connection, cluster_context: Context, ttl: int, send_time: float) -> None:
        self.connection = connection
        self.cluster_context = cluster_context
        self.ttl = ttl
        #: When the last grant or renewal that counts for it was sent.
        self.send_time = send_time
        self.context = Context(cluster_context)
        #: It ends when the owner reports that the work has stopped.
        self.release_context = Context(cluster_context)
        #: Set when the client has stopped trying to release it, normally after a success.
        self.released = Flag()

    def get_time_until(self, ttl_fraction: float) -> float:
        return self.send_time + ttl_fraction * self.ttl - read_clock()

    def is_valid(self) -> bool:
        """Return whether the work may continue. Any thread may call it, and False is final."""
        if self.get_time_until(STOP_FRACTION) <= 0:
            self.context.record_cause(LeaseUnconfirmedError("no lease renewal was confirmed in time"))
        return not self.context.has_ended()

    def check_deadline(self) -> bool:
        """Return is_valid, after the callbacks of an ended context have run."""
        if not self.is_valid() and (cause := self.context.get_cause()):
            self.context.cancel(cause)
            return False
        return True

    def extend_deadline(self, send_time: float) -> None:
        if self.check_deadline():
            self.send_time = max(self.send_time, send_time)

    def report_loss(self, cause: QuorateError) -> None:
        # A process that was paused may learn of the loss before it has noticed why.
        self.check_deadline()
        self.context.cancel(cause)

    def request_release(self, cause: QuorateError) -> None:
        """End the context, and start the release at once."""
        self.context.cancel(cause)
        self.release_context.cancel(cause)

    async def wait_for_release(self, start_time: float, timeout: float = RELEASE_TIMEOUT) -> bool:
        """Wait until timeout has passed since start_time, or less long if the lease can expire before."""
        elapsed = read_clock() - start_time
        timeout = min(timeout - elapsed, max(self.get_time_until(1), MAX_RETRY_DELAY - elapsed))
        return await self.cluster_context.wait_for_flag(self.released, timeout=timeout)

    async def wait_until_work_stops(self) -> None:
        """Return when the owner has requested the release, or when the whole TTL has passed."""
        await self.context.sleep_unless_ended()
        with self.release_context:
            await self.release_context.sleep_unless_ended(self.get_time_until(1))

    @abc.abstractmethod
    async def confirm_ownership(self, context: Context) -> None:
        """Raise a SessionEndedError unless it has lasted until this call. The work has stopped, so it may release."""

    @abc.abstractmethod
    async def get_own_lease_id(self, context: Context) -> int:
        """Return the ID of a lease that ends together with it."""
