"""A local copy of a prefix."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import threading

from . import _etcd_pb2 as pb
from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, limit_timeout, read_clock, start_thread
from ._watch import PROGRESS_INTERVAL, Watcher
from .errors import ClosedError, ClusterChangedError, QuorateError
from .transactions import decode_key, encode_key, encode_prefix

# How long a cache counts as current after the start of a read whose revision it has reached.
# A progress notice proves nothing: it may have waited behind events for any time.
_MAX_LAG = 3 * PROGRESS_INTERVAL


@dataclasses.dataclass(frozen=True)
class CacheStatus:
    #: The revision of the store that the cache shows.
    revision: int
    #: Whether a linearizable read has shown that the cache has every change that is older than three seconds.
    is_current: bool
    #: Why the cache must list its keys again, which it keeps trying, or why it has stopped.
    error: QuorateError | None


@dataclasses.dataclass(frozen=True)
class Snapshot:
    """A copy of a cache's content."""

    status: CacheStatus
    values: dict[str, bytes]
    #: How often the cache's values have changed.
    change_count: int


class Cache:
    """Always the exact state of its prefix at one revision, which never decreases within one cluster."""

    def __init__(self, connection: Connection, client_context: Context, prefix: str, request_timeout: float) -> None:
        """Use Client.open_cache."""
        self._connection = connection
        self._key, self._range_end = encode_prefix(prefix)
        self._changed = threading.Condition()
        self._values: dict[bytes, bytes] = {}
        self._revision, self._change_count, self._current_until = 0, 0, 0.0
        self._error: QuorateError | None = None
        # The send time and the revision of each read whose revision the cache has not reached, oldest first.
        self._samples: collections.deque[tuple[float, int]] = collections.deque()
        with Context(client_context, timeout=request_timeout) as context:
            self._list_keys(context)
        self._context = Context(client_context)
        start_thread(self._follow_changes)
        start_thread(self._sample_revisions)

    def __enter__(self) -> Cache:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop following changes."""
        if not self._connection.is_inherited():
            self._context.cancel(ClosedError("the cache is closed"))

    def get_value(self, key: str) -> bytes | None:
        """Return the value of key, which includes the prefix."""
        self._connection.raise_if_inherited()
        with self._changed:
            return self._values.get(encode_key(key))

    def get_status(self) -> CacheStatus:
        self._connection.raise_if_inherited()
        with self._changed:
            return CacheStatus(self._revision, self._error is None and read_clock() < self._current_until, self._error)

    def get_snapshot(self) -> Snapshot:
        self._connection.raise_if_inherited()
        with self._changed:
            return Snapshot(self.get_status(), {decode_key(key): value for key, value in self._values.items()}, self._change_count)

    def wait_for_change(self, previous: Snapshot, timeout: float | None = None) -> Snapshot:
        """Return a snapshot once the values have changed since previous, or after timeout seconds. Raise ClosedError after close."""
        self._connection.raise_if_inherited()
        timeout = None if timeout is None else limit_timeout(timeout)
        with self._changed:
            self._changed.wait_for(lambda: self._change_count != previous.change_count or self._context.get_cause(), timeout)
            self._context.raise_if_ended()
            return self.get_snapshot()

    def _follow_changes(self) -> None:
        while not self._context.get_cause():
            try:
                if self._error:
                    self._list_keys(self._context)
                self._watcher.follow_changes(self._context, self._apply_changes)
            except QuorateError as error:
                self._error = error
            self._context.sleep_unless_ended(MAX_RETRY_DELAY)
        with self._changed:
            self._changed.notify_all()

    def _sample_revisions(self) -> None:
        send_time = self._current_until - _MAX_LAG
        while self._context.sleep_unless_ended(send_time + PROGRESS_INTERVAL - read_clock()):
            watcher, send_time = self._watcher, read_clock()
            with contextlib.suppress(QuorateError), Context(self._context, timeout=_MAX_LAG) as context:
                revision = watcher.read_revision(context)
                with self._changed:
                    # A later listing may be of another cluster.
                    if watcher is self._watcher:
                        self._samples.append((send_time, revision))
                        self._consume_samples()

    def _consume_samples(self) -> None:
        while self._samples:
            send_time, revision = self._samples[0]
            if revision <= self._revision:
                self._current_until = send_time + _MAX_LAG
            elif read_clock() < send_time + _MAX_LAG:
                return
            self._samples.popleft()

    def _list_keys(self, context: Context) -> None:
        """Replace the values, and the watcher of their later changes."""
        link = self._connection.selector.current
        connection, start_time = self._connection.bind_cluster(link.cluster), read_clock()
        key_values, revision = connection.read_pages(context, self._key, self._range_end)
        values = {stored.key: stored.value for stored in key_values}
        with self._changed:
            if values != self._values:
                self._signal_change()
            self._values, self._revision, self._current_until, self._error = values, revision, start_time + _MAX_LAG, None
            self._samples.clear()
            self._watcher = Watcher(
                connection,
                self._key,
                revision,
                self._range_end,
                needs_progress=True,
                verify_history=self._verify_values,
                verified_link=link,
            )

    def _verify_values(self, context: Context) -> None:
        key_values, _ = self._watcher.connection.read_pages(context, self._key, self._range_end, self._revision, len(self._values))
        if {stored.key: stored.value for stored in key_values} != self._values:
            raise ClusterChangedError("the history of the cached keys has changed, as after a restore of etcd")

    def _apply_changes(self, changes: list[pb.KeyValue]) -> bool:
        with self._changed:
            self._revision = self._watcher.revision
            for change in changes:
                if change.version == 0:
                    self._values.pop(change.key, None)
                else:
                    self._values[change.key] = change.value
            if changes:
                self._signal_change()
            self._consume_samples()
        return False

    def _signal_change(self) -> None:
        self._change_count += 1
        self._changed.notify_all()
