"""Locks and elections, in the key layout of docs/locks.md."""

from __future__ import annotations

import contextlib

from . import _etcd_pb2 as pb
from ._connection import MIN_RETRY_DELAY, Connection
from ._context import Context, start_thread
from ._watch import Watcher, wait_for_release
from .errors import CompactedError, LockHeldError, LockLostError, QuorateError, RequestError
from .session import Session
from .transactions import (
    Delete,
    Get,
    Operation,
    Put,
    TransactionResult,
    decode_key,
    decode_result,
    encode_key,
    encode_operation,
    encode_prefix,
)

# The latest time at which a lock is reported as acquired, as a fraction of the TTL since the last acknowledged renewal was sent.
_GRANT_FRACTION = 0.4
# It saves a lock that is held briefly the watch of its own key.
_KEY_WATCH_DELAY = 0.1
# The growth of the limit after a page without a contender, from a server that ignores the selection.
_PAGE_GROWTH_FACTOR = 8
# It follows a contender's key in its wait marker, which exists until the contender holds the lock.
_WAIT_MARKER_SUFFIX = "/waiting"


class TokenOvertakenError(QuorateError):
    """A try-lock may have been granted a higher fencing token than a waiter's."""


def is_contender(name: str, stored: pb.KeyValue) -> bool:
    return stored.lease_id != 0 and decode_key(stored.key) in (f"{name}/{stored.lease_id:x}", f"{name}/{stored.lease_id}")


def find_contender(connection: Connection, context: Context, name: str, successor_token: int = 0) -> tuple[pb.KeyValue | None, int]:
    """Return the holder, or the newest contender that is older than successor_token, and the revision of the read."""
    request = pb.RangeRequest(limit=1, sort_target=pb.RangeRequest.CREATE_REVISION, selection=pb.RangeRequest.CONTENDERS)
    request.key, request.range_end = encode_prefix(name + "/")
    request.sort_order = pb.RangeRequest.DESCENDING if successor_token else pb.RangeRequest.ASCENDING
    request.max_create_revision = max(successor_token - 1, 0)
    while True:
        response = connection.read_range(context, request)
        contender = next((stored for stored in response.key_values if is_contender(name, stored)), None)
        if contender or not response.has_more:
            return contender, response.header.revision
        request.limit *= _PAGE_GROWTH_FACTOR


def _compare_create_revision(key: str, create_revision: int, range_end: bytes = b"") -> pb.Compare:
    return pb.Compare(target=pb.Compare.CREATE_REVISION, key=encode_key(key), create_revision=create_revision, range_end=range_end)


def _build_conditional_write(conditions: list[pb.Compare], write: Put | Delete) -> pb.Operation:
    return pb.Operation(transaction=pb.TxnRequest(conditions=conditions, operations=[encode_operation(write)]))


class Lock(Session):
    """A held lock, which close releases. It excludes etcd's queued locks (the key NAME/<lease>) and try-locks (the key NAME).

    A lock is a session that also ends when its key is deleted. Its lease is never reused,
    so a write that got no answer cannot take a lock later, however long it is delayed.
    """

    def __init__(self, connection: Connection, context: Context, ttl: int, name: str, request_timeout: float) -> None:
        """Use Client.acquire_lock."""
        super().__init__(connection, context, ttl)
        self.name = name
        self.key = f"{name}/{self.lease_id:x}"
        #: The fencing token: the create revision of key. It grows from each holder to the next.
        self.token = 0
        self._request_timeout = request_timeout

    def commit_operations(self, *operations: Operation) -> TransactionResult:
        """Apply operations in one transaction if the lock is still held, and otherwise raise a SessionEndedError.

        After OutcomeUnknownError they can still be applied, but only until the lock is released.
        """
        conditions, encoded = [_compare_create_revision(self.key, self.token)], [encode_operation(operation) for operation in operations]
        with Context(self._cluster.context, timeout=self._request_timeout) as context:
            response = self._connection.send_transaction(context, conditions, encoded)
        if not response.succeeded:
            raise self._mark_lost()
        return decode_result(response)

    def proclaim_value(self, value: bytes | str) -> None:
        """Replace the leader's value. The errors are those of commit_operations."""
        self.commit_operations(Put(self.key, value, self.lease_id))

    def _mark_lost(self) -> LockLostError:
        error = LockLostError(f"the lock key {self.key!r} was deleted")
        # A process that was paused may learn that its key is gone before it has noticed why.
        if self.is_valid():
            self._context.cancel(error)
        return error

    def _acquire_key(self, wait_context: Context, value: bytes, should_wait: bool) -> None:
        with Context(wait_context, self._context) as context:
            is_holder = self._enqueue_key(context, value)
            start_thread(self._watch_own_key)
            if not is_holder:
                self._wait_in_queue(context, should_wait)
            # After an outage the lease may be near its end, so success counts only with a recent renewal.
            while self._get_time_until(_GRANT_FRACTION) <= 0 and context.sleep_unless_ended(MIN_RETRY_DELAY):
                pass
            context.raise_if_ended()

    def _enqueue_key(self, context: Context, value: bytes) -> bool:
        """Create the key. If the lock has no other key, also create the guard and return True. Otherwise create the wait marker."""
        prefix = self.name + "/"
        is_free = [_compare_create_revision(self.name, 0), _compare_create_revision(prefix, 0, encode_prefix(prefix)[1])]
        put = _build_conditional_write([_compare_create_revision(self.key, 0)], Put(self.key, value, self.lease_id))
        put_marker = encode_operation(Put(self.key + _WAIT_MARKER_SUFFIX, self.key, self.lease_id))
        put.transaction.operations.add(transaction=pb.TxnRequest(conditions=is_free, else_operations=[put_marker]))
        try:
            return self._write_keys(context, is_free, put)[0].lease_id == self.lease_id
        except RequestError as error:
            if error.code != "PERMISSION_DENIED":
                raise
            advice = f"a lock needs read and write permission for the key {self.name!r} and the prefix {prefix!r}"
            raise RequestError(error.code, f"{error}: {advice}") from None

    def _write_keys(self, context: Context, guard_conditions: list[pb.Compare], *operations: pb.Operation) -> tuple[pb.KeyValue, int]:
        """Apply operations, and create the guard if guard_conditions hold. Return the key NAME, whoever owns it, and the revision."""
        put_guard = _build_conditional_write(guard_conditions, Put(self.name, self.key, self.lease_id))
        reads = [encode_operation(Get(self.key)), encode_operation(Get(self.name))]
        response = self._connection.send_transaction(context, [], [*operations, put_guard, *reads], is_idempotent=True)
        key, guard = (next(iter(result.range.key_values), pb.KeyValue()) for result in response.results[-2:])
        self.token = self.token or key.create_revision
        if (key.create_revision, key.lease_id) != (self.token, self.lease_id):
            raise self._mark_lost()
        return guard, response.header.revision

    def _wait_in_queue(self, context: Context, should_wait: bool) -> None:
        """Return when the key is first in the queue and no try-lock is held."""
        try_lock_watcher = start_thread(lambda: self._watch_try_locks(context))
        guard_conditions = [_compare_create_revision(self.key, self.token), _compare_create_revision(self.name, 0)]
        marker = self.key + _WAIT_MARKER_SUFFIX
        has_no_lease = pb.Compare(target=pb.Compare.LEASE, key=encode_key(self.name), lease_id=0)
        delete_marker = _build_conditional_write([_compare_create_revision(marker, self.token), has_no_lease], Delete(marker))
        while True:
            blocker, revision = find_contender(self._connection, context, self.name, self.token)
            if blocker is None:
                blocker, revision = self._write_keys(context, guard_conditions, delete_marker)
            if blocker.lease_id == self.lease_id:
                try_lock_watcher.join()
                return
            if blocker.lease_id == 0:
                # The key NAME holds data, which excludes try-locks as a guard would.
                return
            if not should_wait:
                raise LockHeldError(f"the lock {self.name!r} is held")
            wait_for_release(self._connection, context, blocker, revision)

    def _watch_try_locks(self, context: Context) -> None:
        """Return on seeing the lock's own guard. Cancel context if a try-lock may have been granted since the token was."""

        def find_own_guard(changes: list[pb.KeyValue]) -> bool:
            for change in changes:
                if change.lease_id == self.lease_id:
                    return True
                if change.lease_id and change.version == 1 and decode_key(change.value) != f"{self.name}/{change.lease_id:x}":
                    raise TokenOvertakenError
            return False

        try:
            Watcher(self._connection, encode_key(self.name), self.token).follow_changes(context, find_own_guard)
        except QuorateError as error:
            context.cancel(TokenOvertakenError() if isinstance(error, CompactedError) else error)

    def _watch_own_key(self) -> None:
        """Detect a key that was deleted while its lease lives."""
        key = pb.KeyValue(key=encode_key(self.key), create_revision=self.token, lease_id=self.lease_id)
        while self._context.sleep_unless_ended(_KEY_WATCH_DELAY):
            with contextlib.suppress(QuorateError):
                wait_for_release(self._connection, self._context, key, self.token)
                self._mark_lost()
