"""Locks and elections."""

from __future__ import annotations

from ._contender import Contender
from ._context import Context
from ._interface import Call, run_as_call
from ._runtime import Runtime
from .session import BaseSession, Session
from .transactions import Operation, TransactionResult, decode_key, decode_result, encode_operation, encode_value


class BaseLock(BaseSession):
    """A held lock, which close releases. It excludes etcd's queued locks (NAME/<lease>) and try-locks (the key NAME).

    A lock is a session that also ends when it is broken, or when its key is deleted. A client's locks share leases.
    """

    def __init__(self, runtime: Runtime, contender: Contender, request_timeout: float) -> None:
        """Use Client.acquire_lock."""
        super().__init__(runtime, contender, request_timeout)
        self._contender = contender
        self.name = decode_key(contender.name)
        self.key = decode_key(contender.key)
        #: The fencing token: the create revision of key. It grows from each holder to the next.
        self.token: int = contender.token

    @run_as_call
    def commit_operations(self, *operations: Operation) -> Call[TransactionResult]:
        """Apply operations in one transaction if the lock's key still exists, and otherwise raise a SessionEndedError.

        After OutcomeUnknownError they can still be applied, but only until the lock is released.
        """
        encoded = [encode_operation(operation) for operation in operations]

        async def send_transaction(context: Context) -> TransactionResult:
            return decode_result(await self._contender.commit_operations(context, encoded))

        return self._prepare_request(send_transaction)

    @run_as_call
    def proclaim_value(self, value: bytes | str) -> Call[None]:
        """Replace the leader's value. The errors are those of commit_operations."""
        encoded = encode_value(value)
        return self._prepare_request(lambda context: self._contender.proclaim_value(context, encoded))


class Lock(BaseLock, Session):
    pass
