"""Locks and elections."""

from __future__ import annotations

from ._contender import Contender
from ._runtime import Runtime
from .session import Session
from .transactions import Operation, TransactionResult, decode_key, decode_result, encode_operation, encode_value


class Lock(Session):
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

    def commit_operations(self, *operations: Operation) -> TransactionResult:
        """Apply operations in one transaction if the lock's key still exists, and otherwise raise a SessionEndedError.

        After OutcomeUnknownError they can still be applied, but only until the lock is released.
        """
        encoded = [encode_operation(operation) for operation in operations]
        return decode_result(self._run_request(lambda context: self._contender.commit_operations(context, encoded)))

    def proclaim_value(self, value: bytes | str) -> None:
        """Replace the leader's value. The errors are those of commit_operations."""
        encoded = encode_value(value)
        self._run_request(lambda context: self._contender.proclaim_value(context, encoded))
