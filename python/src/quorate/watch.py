"""The changes of a key or a prefix, in order and without gaps."""

from __future__ import annotations

import collections
import dataclasses
import itertools
import weakref

from . import _etcd_pb2 as pb
from ._arguments import convert_timeout
from ._connection import Connection
from ._context import Context, Flag
from ._interface import BlockingResource, Call, Resource, run_as_call
from ._listing import list_range
from ._runtime import Runtime
from ._watch import Watcher
from .errors import ClosedError, QuorateError
from .transactions import KeyValue, decode_key, decode_key_value

# With this many unread bytes the stream is closed. It is resumed when they have been read.
_MAX_BUFFER_BYTES = 8 << 20
# The memory of an event's objects.
_EVENT_OVERHEAD_BYTES = 300


@dataclasses.dataclass(frozen=True)
class Change:
    """All that one revision has changed in the watched keys. No key is in both lists."""

    revision: int
    written_keys: list[KeyValue]
    deleted_keys: list[str]


def _decode_change(revision: int, events: list[pb.KeyValue]) -> Change:
    # A transaction can put and delete one key, and only the later event counts.
    events = list({event.key: event for event in events}.values())
    written_keys = [decode_key_value(event) for event in events if event.version]
    return Change(revision, written_keys, [decode_key(event.key) for event in events if not event.version])


class ChangeBuffer:
    """The changes that have arrived and were not read. The event loop appends, and the reader's thread removes."""

    def __init__(self, watcher: Watcher, client_context: Context, existing_keys: list[KeyValue] | None) -> None:
        self.context = Context(client_context)
        self.changes: collections.deque[Change] = collections.deque()
        if existing_keys is not None:
            self.changes.append(Change(watcher.revision, existing_keys, []))
        self._watcher = watcher
        # The sizes of the changes that were appended since the last count, of which the first may have been read.
        self._sizes = collections.deque(0 for _ in self.changes)
        self._total_size = 0
        self._has_change = Flag()
        self._is_drained = Flag()
        self._stream_context = self.context
        self.context.start_task(self._follow_changes())

    async def _follow_changes(self) -> None:
        while not self.context.has_ended():
            with Context(self.context) as self._stream_context:
                try:
                    await self._watcher.follow_changes(self._stream_context, self._append_changes)
                except QuorateError as error:
                    if not self._stream_context.has_ended():
                        self.context.cancel(error)
            await self.context.wait_for_flag(self._is_drained)

    def _append_changes(self, events: list[pb.KeyValue]) -> None:
        while len(self._sizes) > len(self.changes):
            self._total_size -= self._sizes.popleft()
        for revision, group in itertools.groupby(events, lambda event: event.mod_revision):
            revision_events = list(group)
            self._sizes.append(sum(event.ByteSize() + _EVENT_OVERHEAD_BYTES for event in revision_events))
            self._total_size += self._sizes[-1]
            self.changes.append(_decode_change(revision, revision_events))
            self._is_drained.clear()
            self._has_change.set()
        if self._total_size > _MAX_BUFFER_BYTES:
            self._stream_context.cancel(ClosedError("the watch's buffer is full"))

    async def wait_for_change(self, context: Context, timeout: float) -> bool:
        if not self.changes:
            self._has_change.clear()
            self._is_drained.set()
            if not await context.wait_for_flag(self._has_change, timeout=timeout):
                context.raise_if_ended()
                return False
        return True

    def stop_changes(self) -> None:
        self.context.cancel(ClosedError("the watch is closed"))


async def open_change_buffer(
    connection: Connection,
    context: Context,
    client_context: Context,
    key_range: tuple[bytes, bytes],
    after_revision: int | None,
    include_existing: bool,
) -> ChangeBuffer:
    existing_keys = None
    if include_existing:
        key_values, revision = await list_range(connection, context, key_range, decode_key_value)
        existing_keys = list(key_values.values())
    else:
        revision = await connection.read_revision(context, key_range[0])
    if after_revision is not None:
        if after_revision > revision:
            raise ValueError(f"after_revision is {after_revision}, but the cluster's revision is {revision}")
        revision = after_revision
    return ChangeBuffer(Watcher(connection, *key_range, revision), client_context, existing_keys)


class BaseWatch(Resource):
    """An iterator of changes for one reader. It resumes after a failover, and ends at close.

    If it cannot continue without a gap, it raises CompactedError or ClusterChangedError after the earlier changes.
    """

    def __init__(self, runtime: Runtime, buffer: ChangeBuffer) -> None:
        """Use Client.open_watch."""
        self._runtime = runtime
        self._buffer = buffer
        weakref.finalize(self, runtime.call_soon_if_running, buffer.stop_changes)

    @run_as_call
    def wait_for_change(self, timeout: float | None = None) -> Call[bool]:
        """Return True once the iterator has a change, or False after timeout seconds. It consumes nothing."""
        seconds = convert_timeout(timeout)
        return Call(self._buffer.context, lambda context: self._buffer.wait_for_change(context, seconds))

    def _take_change(self) -> Change | None:
        """Run in the reader's thread, so that no cancellation can come between the removal and the delivery."""
        self._runtime.raise_if_inherited()
        changes = self._buffer.changes
        return changes.popleft() if changes else None

    def _is_closed(self) -> bool:
        return self._buffer.context.has_ended() and not self._buffer.changes

    async def _close_resource(self) -> None:
        self._buffer.stop_changes()
        self._buffer.changes = collections.deque()


class Watch(BaseWatch, BlockingResource):
    def __iter__(self) -> Watch:
        return self

    def __next__(self) -> Change:
        try:
            while not (change := self._take_change()):
                self.wait_for_change()
        except ClosedError:
            raise StopIteration from None
        return change
