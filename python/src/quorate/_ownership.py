"""What leases and locks have in common: a deadline that renewals extend, and a release that follows the work."""

from __future__ import annotations

import abc
import copy
import dataclasses
from collections.abc import Callable

from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, Flag, read_clock
from .errors import LeaseUnconfirmedError, QuorateError, SuspendedError

#: The work must stop at this fraction of the TTL since send_time. The rest of the TTL is for it to do so.
STOP_FRACTION = 0.7
#: Work starts or resumes only before this fraction.
START_FRACTION = 0.4
#: It bounds the wait for a release, which continues until the Client is closed.
RELEASE_TIMEOUT = 5.0

_UNCONFIRMED_MESSAGE = "no lease renewal was confirmed in time"


@dataclasses.dataclass(eq=False)
class Block:
    """A `with` block that works under an Ownership."""

    #: It identifies the thread or the task, as current_caller_id does.
    owner_id: int
    #: It is set if another thread or task has closed the ownership during the block.
    closure: QuorateError | None = None
    #: Whether its task waits for the completion or transfer, or did when that ended the ownership.
    is_finished: bool = False

    def has_work(self, ownership: Ownership) -> bool:
        return not self.is_finished and not ownership.is_finished


class Ownership(abc.ABC):
    """Something that no other process can own before send_time + ttl. Its context tells the work to stop."""

    def __init__(self, connection: Connection, cluster_context: Context, ttl: int, send_time: float) -> None:
        self.connection = connection
        self.cluster_context = cluster_context
        self.ttl = ttl
        #: When the last grant or renewal that counts for it was sent, plus its extension by an overloaded cluster.
        self.send_time = send_time
        #: For this many seconds after STOP_FRACTION it is suspended, and a renewal can still resume it.
        self.max_suspension = 0.0
        #: Whether check_deadline has noticed the current suspension. It stays set if that ends the context.
        self.is_suspended = False
        #: They run at the start of each suspension, and at the end of the context.
        self.stop_callbacks: list[Callable[[QuorateError], object]] = []
        #: Set when send_time, is_suspended or the state of a subclass changes.
        self.changed = Flag()
        self.context = Context(cluster_context)
        #: It ends when the owner reports that the work has stopped.
        self.release_context = Context(cluster_context)
        #: Set when the client has stopped trying to release it, normally after a success.
        self.released = Flag()
        #: The blocks that are in progress. Their own threads add and remove them.
        self.blocks: list[Block] = []
        #: Whether a completion, or a transfer of the blocking interface, leaves no block to stop.
        self.is_finished = False
        #: Whether the work is interrupted because its program stops. Any thread may set it.
        self.is_shut_down = False
        #: The number of closes and transfers that have stopped its asyncio blocks, or are stopping them.
        self.closure_count = 0
        self.context.add_callback(self._run_stop_callbacks)

    def get_time_until(self, ttl_fraction: float) -> float:
        return self.send_time + ttl_fraction * self.ttl - read_clock()

    def get_exclusive_time(self) -> float:
        """Return the seconds for which no other process can own it, once the work has been told to stop."""
        is_kept = isinstance(self.get_stop_cause(), LeaseUnconfirmedError | SuspendedError)
        return self.get_time_until(1) if is_kept else 0

    def has_departed(self) -> bool:
        """Return whether a completion or a transfer has ended it, or is still on its way."""
        return False

    def ends_with(self, other: Ownership) -> bool:
        return other is self

    def is_closing(self) -> bool:
        """Return whether a block that starts now would be missed by a close or a transfer."""
        return self.closure_count > 0

    def needs_explicit_release(self) -> bool:
        """Return whether the revocation of its lease would count an attempt that no work has used."""
        return False

    def get_max_suspension(self) -> float:
        return self.max_suspension

    def get_stop_cause(self) -> QuorateError | None:
        """Return why the work may not continue. Any thread may call it. The end of the context is final."""
        return self._compare_deadline()

    def _compare_deadline(self) -> QuorateError | None:
        remaining_time = self.get_time_until(STOP_FRACTION)
        if remaining_time <= 0 and remaining_time + self.get_max_suspension() <= 0:
            self.context.record_cause(LeaseUnconfirmedError(_UNCONFIRMED_MESSAGE))
        return self.context.get_cause() or (SuspendedError(_UNCONFIRMED_MESSAGE) if remaining_time <= 0 else None)

    def check_deadline(self) -> bool:
        """Run the callbacks of an end or a suspension that is due. Return False if the context has ended."""
        if self.get_time_until(STOP_FRACTION) > 0 and not self.context.has_ended():
            return True
        cause = self._compare_deadline()
        if cause and not isinstance(cause, SuspendedError):
            self.context.cancel(cause)
        elif cause and not self.is_suspended:
            self.is_suspended = True
            self.changed.set()
            self._run_stop_callbacks(cause)
        return not self.context.has_ended()

    def _run_stop_callbacks(self, cause: QuorateError) -> None:
        for callback in self.stop_callbacks:
            callback(copy.copy(cause))

    def extend_deadline(self, send_time: float) -> None:
        """Count a renewal that was sent at send_time. Only a recent one ends a suspension."""
        if self.check_deadline() and (not self.is_suspended or read_clock() < send_time + START_FRACTION * self.ttl):
            self.send_time = max(self.send_time, send_time)
            self.is_suspended = False
            self.changed.set()

    async def wait_for_validity(self, context: Context, timeout: float) -> bool:
        """Return True once it is not suspended, or False after timeout. context must end with its own."""
        end_time = read_clock() + timeout
        while self.check_deadline() and self.is_suspended:
            self.changed.clear()
            await context.wait_for_flag(self.changed, timeout=end_time - read_clock())
            if context.has_ended() or read_clock() >= end_time:
                break
        context.raise_if_ended()
        return not self.is_suspended

    def report_loss(self, cause: QuorateError) -> None:
        # A process that was paused may learn of the loss before it has noticed why.
        self.check_deadline()
        self.context.cancel(cause)

    def report_rejection(self, rejection: QuorateError) -> None:
        """End a suspension whose confirmation the cluster has rejected. Before one, the deadline decides."""
        if self.is_suspended:
            self.report_loss(LeaseUnconfirmedError(f"{_UNCONFIRMED_MESSAGE}: {rejection}"))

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
