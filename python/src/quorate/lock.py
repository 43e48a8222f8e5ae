"""Locks and elections."""

from __future__ import annotations

import dataclasses

from . import _coordination_pb2 as coordination
from ._context import Context
from ._holder import Holder
from ._interface import Call, run_as_call
from ._runtime import Runtime
from .session import BaseSession, Session
from .transactions import Operation, TransactionResult, decode_key, decode_result, encode_operation, encode_value


@dataclasses.dataclass(frozen=True)
class Share:
    """A part of a name for Client.acquire_all_locks: weight of a semaphore's capacity, or a shared lock without one."""

    name: str
    capacity: int | None = None
    weight: int = 1


def encode_share(share: Share) -> coordination.Share:
    if share.capacity is None:
        if share.weight != 1:
            raise ValueError(f"weight is {share.weight!r} and capacity is None, expected a capacity or no weight")
        return coordination.Share()
    if not 1 <= share.weight <= share.capacity:
        raise ValueError(f"weight is {share.weight} and capacity is {share.capacity}, expected 1 <= weight <= capacity")
    return coordination.Share(capacity=share.capacity, weight=share.weight)


class BaseHolder(BaseSession):
    """A lock or a job: a session that also ends when it is broken, or when its key is deleted. They share leases."""

    def __init__(self, runtime: Runtime, contender: Holder, request_timeout: float) -> None:
        """Use a method of Client or WorkQueue."""
        super().__init__(runtime, contender, request_timeout)
        self._contender = contender
        #: All names that it holds. name and key belong to the first.
        self.names = [decode_key(fence.key.rpartition(b"/")[0]) for fence in contender.fences]
        self.name = self.names[0]
        self.key = decode_key(contender.fences[0].key)
        #: The create revision of key. It grows from each grant to the next, and a transfer keeps it.
        self.token: int = contender.fences[0].token
        #: It grows from each holder to the next, also across a transfer. Send it to other systems only if all
        #: holders do, because it can exceed the next holder's token.
        self.tenure = contender.tenure

    @run_as_call
    def commit_operations(self, *operations: Operation) -> Call[TransactionResult]:
        """Apply operations in one transaction if the lock is still held, and otherwise raise a SessionEndedError.

        After OutcomeUnknownError they can still be applied, but only until the lock is released or transferred.
        """
        encoded = [encode_operation(operation) for operation in operations]

        async def send_transaction(context: Context) -> TransactionResult:
            return decode_result(await self._contender.commit_operations(context, encoded))

        return self._prepare_request(send_transaction)

    @run_as_call
    def transfer_to_lease(self, lease_id: int) -> Call[None]:
        """Pass it and its token to the session with lease_id, for adopt_lock or adopt_job. Stop the work first.

        That closes this object. So does OutcomeUnknownError, after which it is transferred or released.
        With asyncio, it first stops the blocks that do not wait for the caller alone, as close does. Those end
        even if the transfer fails. A cancellation of the caller does not prevent a transfer that stops a block.
        """
        # A thread does not know which blocks wait for it.
        is_finished = isinstance(self, Session)
        call = self._prepare_request(lambda context: self._contender.transfer_to_lease(context, lease_id, is_finished))
        call.departure = "transfer"
        return call


class BaseLock(BaseHolder):
    """A held lock, until close. It excludes etcd's queued locks (NAME/<lease>) and try-locks (the key NAME)."""

    @run_as_call
    def proclaim_value(self, value: bytes | str) -> Call[None]:
        """Replace the leader's value. The errors are those of commit_operations."""
        encoded = encode_value(value)
        return self._prepare_request(lambda context: self._contender.proclaim_value(context, encoded))


class Lock(BaseLock, Session):
    pass
