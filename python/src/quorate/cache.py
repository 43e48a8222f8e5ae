"""A local copy of a prefix."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import math
import struct

from . import _etcd_pb2 as pb
from ._arguments import convert_timeout
from ._connection import Connection
from ._context import Context, Flag, read_clock
from ._interface import BlockingResource, Call, Resource, run_as_call
from ._listing import MAX_LISTING_DELAY, ListingBackoff, list_range
from ._runtime import Runtime
from ._watch import PROGRESS_INTERVAL, Watcher
from .errors import ClosedError, CompactedError, QuorateError
from .transactions import decode_key, encode_key, encode_prefix

# How long a cache counts as current after the start of a read whose revision it has reached.
# A progress notice proves nothing: it may have waited behind events for any time.
_MAX_LAG = 3 * PROGRESS_INTERVAL
# A cache of more keys needs several pages.
_MAX_SMALL_KEY_COUNT = 1000
# No key is empty, so this entry of a cache's values can hold their revision and their change count.
_HEADER_KEY = b""
_HEADER = struct.Struct("qq")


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


class BaseCache(Resource):
    """Always the exact state of its prefix at one revision, which never decreases within one cluster."""

    def __init__(self, runtime: Runtime, connection: Connection, prefix: str) -> None:
        """Use Client.open_cache."""
        self._runtime = runtime
        self._connection = connection
        self._key, self._range_end = encode_prefix(prefix)
        # The event loop must not wait for a reader's mutex, because a signal handler can interrupt that reader and wait
        # for the event loop. So each read and each update is one operation of this dict, which the GIL makes atomic.
        # A value is None during its deletion.
        self._values: dict[bytes, bytes | None] = {_HEADER_KEY: _HEADER.pack(0, 0)}
        self._revision = 0
        self._change_count = 0
        self._next_change = Flag()
        self._current_until = 0.0
        self._error: QuorateError | None = None
        # The send time and the revision of each read whose revision the cache has not reached, oldest first.
        self._samples: collections.deque[tuple[float, int]] = collections.deque()

    def get_value(self, key: str) -> bytes | None:
        """Return the value of key, which includes the prefix."""
        self._runtime.raise_if_inherited()
        return self._values.get(encode_key(key))

    def get_status(self) -> CacheStatus:
        self._runtime.raise_if_inherited()
        is_current, error = self._get_health()
        revision, _ = _HEADER.unpack(self._values[_HEADER_KEY] or b"")
        return CacheStatus(revision, is_current, error)

    def get_snapshot(self) -> Snapshot:
        self._runtime.raise_if_inherited()
        is_current, error = self._get_health()
        values: dict[bytes, bytes | None] = {}
        # Unlike copy, it cannot start the garbage collector, which could let the event loop run.
        values.update(self._values)
        revision, change_count = _HEADER.unpack(values.pop(_HEADER_KEY) or b"")
        decoded = {decode_key(key): value for key, value in values.items() if value is not None}
        return Snapshot(CacheStatus(revision, is_current, error), decoded, change_count)

    def _get_health(self) -> tuple[bool, QuorateError | None]:
        """Return is_current and error. They are written after the values, so they must be read before them."""
        error = self._error
        return error is None and read_clock() < self._current_until, error

    @run_as_call
    def wait_for_change(self, previous: Snapshot, timeout: float | None = None) -> Call[Snapshot]:
        """Return a snapshot once the values have changed since previous, or after timeout seconds.

        Raise ClosedError after close.
        """
        seconds = convert_timeout(timeout)

        async def wait_for_update(context: Context) -> Snapshot:
            if self._change_count == previous.change_count:
                await context.wait_for_flag(self._next_change, timeout=seconds)
            context.raise_if_ended()
            return self.get_snapshot()

        return Call(self._context, wait_for_update)

    async def _start_updates(self, context: Context, client_context: Context) -> None:
        await self._list_keys(context)
        self._context = Context(client_context)
        self._context.start_task(self._follow_changes())
        self._context.start_task(self._sample_revisions())

    def _is_closed(self) -> bool:
        return self._context.has_ended()

    async def _close_resource(self) -> None:
        self._context.cancel(ClosedError("the cache is closed"))

    async def _follow_changes(self) -> None:
        backoff = ListingBackoff()
        while not self._context.has_ended():
            watch_start_time = math.inf
            try:
                if self._error:
                    await self._list_keys(self._context)
                watch_start_time = read_clock()
                await self._watcher.follow_changes(self._context, self._apply_changes)
            except QuorateError as error:
                self._error = error
            if read_clock() - watch_start_time > MAX_LISTING_DELAY:
                backoff = ListingBackoff()
            await backoff.sleep_unless_ended(self._context)

    async def _sample_revisions(self) -> None:
        send_time = self._current_until - _MAX_LAG
        request = pb.RangeRequest(key=self._key, count_only=True)
        while await self._context.sleep_unless_ended(send_time + PROGRESS_INTERVAL - read_clock()):
            watcher = self._watcher
            send_time = read_clock()
            with contextlib.suppress(QuorateError), Context(self._context, timeout=_MAX_LAG) as context:
                response = await watcher.connection.read_range(context, request)
                # A later listing may be of another cluster.
                if watcher is self._watcher:
                    self._samples.append((send_time, response.header.revision))
                    self._consume_samples()

    def _consume_samples(self) -> None:
        while self._samples:
            send_time, revision = self._samples[0]
            if revision <= self._revision:
                self._current_until = send_time + _MAX_LAG
            elif read_clock() < send_time + _MAX_LAG:
                return
            self._samples.popleft()

    async def _list_keys(self, context: Context) -> None:
        """Replace the values, and the watcher of their later changes."""
        connection = self._connection.bind_cluster(self._connection.selector.current.cluster)
        start_time = read_clock()
        values: dict[bytes, bytes | None]
        key_range = (self._key, self._range_end)
        expects_compaction = isinstance(self._error, CompactedError) and len(self._values) > _MAX_SMALL_KEY_COUNT
        values, revision = await list_range(connection, context, key_range, lambda key: key.value, expects_compaction)
        values[_HEADER_KEY] = self._values.get(_HEADER_KEY)
        if values != self._values:
            self._signal_change()
        self._revision = revision
        values[_HEADER_KEY] = _HEADER.pack(revision, self._change_count)
        self._values = values
        self._current_until = start_time + _MAX_LAG
        self._error = None
        self._samples.clear()
        self._watcher = Watcher(connection, self._key, self._range_end, revision)

    def _apply_changes(self, changes: list[pb.KeyValue]) -> None:
        self._revision = self._watcher.revision
        if changes:
            self._signal_change()
        updates = {change.key: change.value if change.version else None for change in changes}
        updates[_HEADER_KEY] = _HEADER.pack(self._revision, self._change_count)
        self._values.update(updates)
        for key, value in updates.items():
            if value is None:
                del self._values[key]
        self._consume_samples()

    def _signal_change(self) -> None:
        self._change_count += 1
        self._next_change.set()
        self._next_change = Flag()


class Cache(BaseCache, BlockingResource):
    pass
