"""Locks and elections, in the key layout of docs/locks.md."""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable

from . import _etcd_pb2 as pb
from ._connection import MIN_RETRY_DELAY, Connection
from ._context import Context, start_thread
from ._key_watcher import KeyWatch
from ._registry import Registry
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
# The growth of the limit after a page without a contender, from a server that ignores the selection.
_PAGE_GROWTH_FACTOR = 8
# It follows a contender's key in its wait marker, which exists until the contender holds the lock.
_WAIT_MARKER_SUFFIX = "/waiting"


class TokenOvertakenError(QuorateError):
    """A try-lock may have been granted a higher fencing token than a waiter's, or a guard or wait marker predates its key."""


def normalize_name(name: str) -> str:
    """Validate name, and return it as decode_key does. An f-string formats a subclass of str, such as an Enum, differently."""
    return decode_key(encode_key(name))


def is_contender(name: str, stored: pb.KeyValue) -> bool:
    if stored.contender_status != pb.KeyValue.IMPLIED_BY_LEASE:
        return stored.contender_status == pb.KeyValue.CONTENDER and decode_key(stored.key).rpartition("/")[0] == name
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


def find_holder(connection: Connection, context: Context, name: str) -> pb.KeyValue | None:
    """Return the oldest contender, unless it has a wait marker."""
    while oldest := find_contender(connection, context, name)[0]:
        key = decode_key(oldest.key)
        reads = [encode_operation(Get(key)), encode_operation(Get(key + _WAIT_MARKER_SUFFIX))]
        current, marker = map(_get_key_value, connection.send_transaction(context, [], reads).results)
        # A contender that still exists is still the oldest.
        if current.create_revision == oldest.create_revision:
            return None if marker.value == oldest.key and key == f"{name}/{marker.lease_id:x}" else current
    return None


def _compare_create_revision(key: str, create_revision: int, range_end: bytes = b"") -> pb.Compare:
    return pb.Compare(target=pb.Compare.CREATE_REVISION, key=encode_key(key), create_revision=create_revision, range_end=range_end)


def _get_key_value(result: pb.OperationResult) -> pb.KeyValue:
    """Return the key that a read has found, or one with the create revision 0."""
    return next(iter(result.range.key_values), pb.KeyValue())


def _build_conditional_write(conditions: list[pb.Compare], write: Put | Delete) -> pb.Operation:
    return pb.Operation(transaction=pb.TxnRequest(conditions=conditions, operations=[encode_operation(write)]))


class Lock(Session):
    """A held lock, which close releases. It excludes etcd's queued locks (the key NAME/<lease>) and try-locks (the key NAME).

    A lock is a session that also ends when its key is deleted. Its lease is never reused,
    so a write that got no answer cannot take a lock later, however long it is delayed.
    """

    def __init__(self, registry: Registry, context: Context, name: str) -> None:
        """Use Client.acquire_lock."""
        super().__init__(registry, context)
        self.name = name
        self.key = f"{name}/{self.lease_id:x}"
        #: The fencing token: the create revision of key. It grows from each holder to the next.
        self.token = 0
        # The create revision of the key NAME, up to which no try-lock was granted since token. client/guard.go has the reasons.
        self._guard_revision = 0

    def commit_operations(self, *operations: Operation) -> TransactionResult:
        """Apply operations in one transaction if the lock is still held, and otherwise raise a SessionEndedError.

        After OutcomeUnknownError they can still be applied, but only until the lock is released.
        """
        self._connection.raise_if_inherited()
        encoded = [encode_operation(operation) for operation in operations]
        with Context(self._grant.cluster.context, timeout=self._request_timeout) as context:
            return decode_result(self._commit_fenced(context, encoded))

    def proclaim_value(self, value: bytes | str) -> None:
        """Replace the leader's value. The errors are those of commit_operations."""
        self.commit_operations(Put(self.key, value, self.lease_id))

    def _confirm_ownership(self, context: Context) -> None:
        self._commit_fenced(context, [])

    def _compare_keys(self, guard_revision: int) -> list[pb.Compare]:
        return [_compare_create_revision(self.key, self.token), _compare_create_revision(self.name, guard_revision)]

    def _commit_fenced(self, context: Context, operations: list[pb.Operation]) -> pb.TxnResponse:
        while True:
            guard_revision, reads = self._guard_revision, [encode_operation(Get(self.key))]
            response = self._connection.send_transaction(context, self._compare_keys(guard_revision), operations, reads)
            if response.succeeded:
                return response
            if _get_key_value(response.results[0]).create_revision != self.token:
                raise self._mark_lost()
            while self._guard_revision == guard_revision:
                if self._context.get_cause():
                    raise self._build_guard_error("the lock has ended")
                if not context.sleep_unless_ended(MIN_RETRY_DELAY):
                    context.raise_if_ended()

    def _build_guard_error(self, consequence: str) -> LockLostError:
        return LockLostError(f"the key {self.name!r} with the lock's name was deleted, and {consequence}")

    def _mark_lost(self, error: LockLostError | None = None) -> LockLostError:
        """End a lock that no longer excludes other holders, and so release it at once."""
        error = error or LockLostError(f"the lock key {self.key!r} was deleted")
        # A process that was paused may learn that its key is gone before it has noticed why.
        self._lease.check_deadline()
        self._grant.release_lease(error)
        return error

    def _acquire_key(self, wait_context: Context, value: bytes, should_wait: bool) -> None:
        with Context(wait_context, self._context) as context:
            guard, revision = self._enqueue_key(context, value)
            self._grant.delete_remaining_keys = self._delete_permanent_key
            if guard.lease_id == self.lease_id and guard.create_revision != self.token:
                # An unanswered attempt created the guard, and its key was deleted. Another contender may precede the new key.
                raise TokenOvertakenError
            self._watch_own_key(self.token)
            if guard.lease_id != self.lease_id:
                guard, revision = self._wait_in_queue(context, should_wait)
            self._guard_revision = guard.create_revision
            self._watch_guard(revision)
            # After an outage the lease may be near its end, so success counts only with a recent renewal.
            while self._lease.get_time_until(_GRANT_FRACTION) <= 0 and context.sleep_unless_ended(MIN_RETRY_DELAY):
                pass
            context.raise_if_ended()

    def _enqueue_key(self, context: Context, value: bytes) -> tuple[pb.KeyValue, int]:
        """Create the key, and the guard if the lock has no other key, or else the wait marker. Return the result of _write_keys."""
        prefix = self.name + "/"
        is_free = [_compare_create_revision(self.name, 0), _compare_create_revision(prefix, 0, encode_prefix(prefix)[1])]
        put = _build_conditional_write([_compare_create_revision(self.key, 0)], Put(self.key, value, self.lease_id))
        put_marker = encode_operation(Put(self.key + _WAIT_MARKER_SUFFIX, self.key, self.lease_id))
        put.transaction.operations.add(transaction=pb.TxnRequest(conditions=is_free, else_operations=[put_marker]))
        try:
            return self._write_keys(context, is_free, put)
        except RequestError as error:
            if error.code != "PERMISSION_DENIED":
                raise
            advice = f"a lock needs read and write permission for the key {self.name!r} and the prefix {prefix!r}"
            raise RequestError(error.code, f"{error}: {advice}") from None

    def _write_keys(self, context: Context, guard_conditions: list[pb.Compare], *operations: pb.Operation) -> tuple[pb.KeyValue, int]:
        """Apply operations, and create the guard if guard_conditions hold. Return the key NAME, whoever owns it, and the revision."""
        put_guard = _build_conditional_write(guard_conditions, Put(self.name, self.key, self.lease_id))
        reads = [encode_operation(Get(key)) for key in (self.key + _WAIT_MARKER_SUFFIX, self.key, self.name)]
        response = self._connection.send_transaction(context, [], [*operations, put_guard, *reads], is_idempotent=True)
        marker, key, guard = map(_get_key_value, response.results[-3:])
        if not self.token and 0 < marker.create_revision < key.create_revision:
            # An unanswered attempt created the marker, and its key was deleted. A marker counts only with its key's create revision.
            raise TokenOvertakenError
        self.token = self.token or key.create_revision
        if (key.create_revision, key.lease_id) != (self.token, self.lease_id):
            raise self._mark_lost()
        return guard, response.header.revision

    def _wait_in_queue(self, context: Context, should_wait: bool) -> tuple[pb.KeyValue, int]:
        """Return the result of _write_keys when the key is first in the queue and no try-lock is held."""
        checked_revision, progressed = self.token, threading.Event()

        def record_progress(revision: int) -> bool:
            nonlocal checked_revision
            checked_revision = revision
            progressed.set()
            return False

        def watch_try_locks() -> None:
            try:
                self._check_history(context, self.token, record_progress)
            except QuorateError as error:
                context.cancel(TokenOvertakenError() if isinstance(error, CompactedError) else error)

        start_thread(watch_try_locks)
        marker = self.key + _WAIT_MARKER_SUFFIX
        while True:
            blocker, revision = find_contender(self._connection, context, self.name, self.token)
            is_first = blocker is None
            if blocker is None:
                blocker, revision = self._write_keys(context, self._compare_keys(0))
            # The key NAME is the guard, or holds data, which excludes try-locks as a guard would.
            if is_first and blocker.lease_id in (self.lease_id, 0):
                while checked_revision < blocker.create_revision:
                    context.raise_if_ended()
                    progressed.wait(MIN_RETRY_DELAY)
                    progressed.clear()
                # Others report a contender without a wait marker as the holder, so its deletion follows the check.
                is_unchanged = [_compare_create_revision(marker, self.token), _compare_create_revision(self.name, blocker.create_revision)]
                guard, _ = self._write_keys(context, self._compare_keys(0), _build_conditional_write(is_unchanged, Delete(marker)))
                if guard.create_revision != blocker.create_revision:
                    continue
                return blocker, revision
            if not should_wait:
                raise LockHeldError(f"the lock {self.name!r} is held")
            # A contender keeps its position under another lease, which an earlier cluster version and etcd would not report.
            wait_for_release(self._connection, context, blocker, revision, ignores_lease=not is_first)

    def _check_history(self, context: Context, revision: int, is_done: Callable[[int], bool]) -> None:
        """Follow the key NAME after revision until is_done accepts a checked revision. Raise TokenOvertakenError at a try-lock."""
        watcher = Watcher(self._connection, encode_key(self.name), revision)

        def check_changes(changes: list[pb.KeyValue]) -> bool:
            for change in changes:
                is_guard = decode_key(change.value) == f"{self.name}/{change.lease_id:x}"
                if change.version == 1 and change.lease_id not in (0, self.lease_id) and not is_guard:
                    raise TokenOvertakenError
            return is_done(watcher.revision)

        while True:
            try:
                return watcher.follow_changes(context, check_changes)
            except CompactedError:
                response = self._connection.read_range(context, pb.RangeRequest(key=watcher.key))
                # Only a key NAME that has existed throughout the compacted revisions rules out a try-lock in them.
                if not response.key_values or response.key_values[0].create_revision > watcher.revision:
                    raise
                watcher.revision = response.header.revision

    def _delete_permanent_key(self) -> None:
        """After the end of the lease, delete the key if a put without a lease has made it permanent."""
        has_no_lease = pb.Compare(target=pb.Compare.LEASE, key=encode_key(self.key), lease_id=0)
        is_permanent, context = [_compare_create_revision(self.key, self.token), has_no_lease], self._grant.cluster.context
        if self._connection.send_transaction(context, is_permanent, []).succeeded:
            self._connection.send_transaction(context, is_permanent, [encode_operation(Delete(self.key))], is_idempotent=True)

    def _watch_own_key(self, revision: int) -> None:
        """Detect a key that is deleted after revision, or leaves its lease, while that lease lives."""
        is_deleted = True

        def is_released(stored: pb.KeyValue) -> bool:
            nonlocal is_deleted
            is_deleted = stored.create_revision != self.token
            return is_deleted or stored.lease_id != self.lease_id

        def handle_end(revision: int, has_changed: bool) -> None:
            if not has_changed:
                with contextlib.suppress(QuorateError):
                    response = self._connection.read_range(self._context, pb.RangeRequest(key=encode_key(self.key)))
                    revision, has_changed = response.header.revision, is_released(next(iter(response.key_values), pb.KeyValue()))
            if not has_changed:
                self._watch_own_key(revision)
            elif is_deleted:
                self._mark_lost()
            else:
                # No other holder is known, so the work gets the rest of the TTL to stop.
                self._context.cancel(LockLostError(f"the lock key {self.key!r} was written with another lease or none"))

        self._grant.key_watcher.add_watch(KeyWatch(self._context, encode_key(self.key), revision, is_released, handle_end))

    def _watch_guard(self, revision: int) -> None:
        def is_replaced(stored: pb.KeyValue) -> bool:
            return stored.create_revision != self._guard_revision

        self._grant.key_watcher.add_watch(KeyWatch(self._context, encode_key(self.name), revision, is_replaced, self._restore_guard))

    def _restore_guard(self, revision: int, has_changed: bool) -> None:
        """Create the guard if the key NAME was deleted after revision, and end the lock if a try-lock was first."""
        try:
            guard, write_revision = self._write_keys(self._context, self._compare_keys(0))
            if guard.create_revision != self._guard_revision:
                has_changed = True
                self._check_history(self._context, revision, lambda checked_revision: checked_revision >= guard.create_revision)
            self._guard_revision, revision = guard.create_revision, write_revision
        except TokenOvertakenError:
            self._mark_lost(self._build_guard_error("a try-lock was granted"))
        except QuorateError as error:
            if has_changed:
                # No other holder is known, so the work gets the rest of the TTL to stop.
                self._context.cancel(self._build_guard_error(f"try-locks cannot be excluded: {error}"))
        self._watch_guard(revision)
