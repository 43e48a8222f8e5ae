"""Watches the keys of many locks on one stream, so that a held lock needs no thread."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import queue
import threading
from collections.abc import Callable, Iterator

from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context, read_clock, start_thread
from ._link import Link, Metadata
from ._outcome import PERMISSION_DENIED_MESSAGE, is_watch_limit
from ._watch import build_cancellation_error, open_watch_stream, raise_if_canceled
from .errors import ClosedError, QuorateError, RequestError

# It saves a lock that is held briefly the watches of its keys.
_WATCH_DELAY = 0.1
# The pause before a watch with a lasting refusal ends, and so before its owner reads the key and adds it again.
_DENIAL_DELAY = 2.0
# etcd's default limit of operations per transaction.
_KEYS_PER_READ = 128
# It is requested until a server grants it. Quorate and etcd do, and answer creations in order. etcd's grpc-proxy does neither.
_PROBE_WATCH_ID = 1 << 30


@dataclasses.dataclass(eq=False)
class KeyWatch:
    """Lasts until context ends, or until handle_end is called."""

    context: Context
    key: bytes
    #: No change up to it was relevant.
    revision: int
    is_relevant: Callable[[pb.KeyValue], bool]
    #: It runs in a new thread, and gets revision and True after a relevant change, or False if the server has canceled the watch.
    handle_end: Callable[[int, bool], None]
    start_time: float = dataclasses.field(default_factory=lambda: read_clock() + _WATCH_DELAY)


class _Stream:
    """The state of one call. The mutex of its KeyWatcher guards the dictionaries."""

    def __init__(self, context: Context, lacks_token: bool) -> None:
        self.context = context
        #: The client has a password, but auth was disabled when the call began.
        self.lacks_token = lacks_token
        #: The watches to create, the IDs to cancel, and None at the end.
        self.requests: queue.SimpleQueue[KeyWatch | int | None] = queue.SimpleQueue()
        #: The watches whose creations are unanswered. There is only one unless is_ordered.
        self.requested_watches: collections.deque[KeyWatch] = collections.deque()
        self.is_ordered = False
        #: Set when a creation is answered, and at the end.
        self.creation_answered = threading.Event()
        self.watches: dict[int, KeyWatch] = {}
        self.watch_ids: dict[KeyWatch, int] = {}
        context.add_callback(lambda _: self.requests.put(None))
        context.add_callback(lambda _: self.creation_answered.set())


def _is_lasting_refusal(error: RequestError, stream: _Stream) -> bool:
    """Return whether a new stream would get error too."""
    return is_watch_limit(error) or (error.message == PERMISSION_DENIED_MESSAGE and not stream.lacks_token)


class KeyWatcher:
    """Watches keys of one cluster. Its thread runs only while it has watches."""

    def __init__(self, connection: Connection, cluster_context: Context) -> None:
        self._connection, self._cluster_context = connection, cluster_context
        self._mutex = threading.Lock()
        # The keys are in the order of their start times. Each value is the watch's child context.
        self._watches: dict[KeyWatch, Context] = {}
        self._stream: _Stream | None = None
        self._is_running = False

    def add_watch(self, watch: KeyWatch) -> None:
        context = Context(watch.context)
        with self._mutex:
            self._watches[watch] = context
            if self._stream:
                self._stream.requests.put(watch)
            if not self._is_running:
                start_thread(self._run_streams)
                self._is_running = True
        context.add_callback(lambda _: self._remove_watch(watch))

    def _remove_watch(self, watch: KeyWatch) -> Context | None:
        """Return the watch's child context, or None if it was removed before."""
        with self._mutex:
            context, stream = self._watches.pop(watch, None), self._stream
            if stream and (watch_id := stream.watch_ids.pop(watch, None)) is not None:
                del stream.watches[watch_id]
                stream.requests.put(watch_id)
            is_unused = not self._watches
        if stream and is_unused:
            stream.context.cancel(ClosedError("no key is watched"))
        return context

    def _end_watch(self, watch: KeyWatch, has_changed: bool, delay: float = 0) -> None:
        def report_end() -> None:
            watch.context.sleep_unless_ended(delay)
            watch.handle_end(watch.revision, has_changed)

        if context := self._remove_watch(watch):
            context.cancel(ClosedError("the watch has ended"))
            while True:
                with contextlib.suppress(RuntimeError):
                    start_thread(report_end)
                    return
                if not watch.context.sleep_unless_ended(_WATCH_DELAY):
                    return

    def _run_streams(self) -> None:
        while self._cluster_context.sleep_unless_ended(_WATCH_DELAY):
            with self._mutex:
                self._is_running = bool(self._watches)
                if not self._is_running:
                    return
            # At the process's thread limit, grpcio raises RuntimeError when it opens the stream.
            with contextlib.suppress(QuorateError, RuntimeError):
                self._advance_watches(self._connection.retry_attempts(self._cluster_context, self._follow_stream))

    def _advance_watches(self, compact_revision: int) -> None:
        """Read the keys of the watches that are behind compact_revision. Advance those that are unchanged, and end the others."""
        with self._mutex:
            watches = [watch for watch in self._watches if watch.revision < compact_revision]
        for offset in range(0, len(watches), _KEYS_PER_READ):
            batch = watches[offset : offset + _KEYS_PER_READ]
            reads = [pb.Operation(range=pb.RangeRequest(key=watch.key)) for watch in batch]
            response = None
            with contextlib.suppress(RequestError):
                response = self._connection.send_transaction(self._cluster_context, [], reads)
            for index, watch in enumerate(batch):
                if response is None or watch.is_relevant(next(iter(response.results[index].range.key_values), pb.KeyValue())):
                    self._end_watch(watch, has_changed=False)
                else:
                    watch.revision = response.header.revision

    def _follow_stream(self, link: Link, metadata: Metadata) -> int:
        """Return the compact revision as soon as a watch is behind it, or 0 if no watch is due."""
        with Context(self._cluster_context, link.use_context) as context:
            with self._mutex:
                if not any(watch.start_time <= read_clock() for watch in self._watches):
                    return 0
                stream = self._stream = _Stream(context, lacks_token=link.cluster.token is not None and "token" not in dict(metadata))
                for watch in self._watches:
                    stream.requests.put(watch)
            try:
                for response in open_watch_stream(link, context, self._generate_requests(stream), metadata, needs_low_latency=True):
                    if response.compact_revision > 0:
                        return response.compact_revision
                    self._handle_response(stream, response)
            finally:
                with self._mutex:
                    self._stream = None
        raise RequestError("UNAVAILABLE", "the endpoint ended the watch stream")

    def _generate_requests(self, stream: _Stream) -> Iterator[pb.WatchRequest]:
        while (item := stream.requests.get()) is not None:
            if isinstance(item, int):
                yield pb.WatchRequest(cancellation=pb.WatchCancellation(watch_id=item))
            elif item.context.sleep_unless_ended(item.start_time - read_clock()):
                creation = pb.WatchCreation(key=item.key, start_revision=item.revision + 1, progress_notify=True)
                creation.watch_id = 0 if stream.is_ordered else _PROBE_WATCH_ID
                stream.creation_answered.clear()
                stream.requested_watches.append(item)
                yield pb.WatchRequest(creation=creation)
                if not stream.is_ordered and not stream.context.get_cause():
                    stream.creation_answered.wait()

    def _handle_response(self, stream: _Stream, response: pb.WatchResponse) -> None:
        with self._mutex:
            watch = (
                stream.requested_watches.popleft()
                if response.created and stream.requested_watches
                else stream.watches.get(response.watch_id)
            )
            if response.created:
                stream.is_ordered |= response.watch_id == _PROBE_WATCH_ID
                # Only Quorate has a limit of watches. grpc-proxy would relay the refusal with an ID of its own.
                stream.is_ordered |= response.watch_id < 0 and is_watch_limit(build_cancellation_error(response))
                stream.creation_answered.set()
            if response.created and not response.canceled:
                if watch and watch in self._watches:
                    stream.watches[response.watch_id], stream.watch_ids[watch] = watch, response.watch_id
                else:
                    stream.requests.put(response.watch_id)
        if not watch:
            return
        if response.canceled and _is_lasting_refusal(build_cancellation_error(response), stream):
            self._end_watch(watch, has_changed=False, delay=_DENIAL_DELAY)
        elif response.canceled:
            self._end_watch(watch, has_changed=False)
            # A new stream may have a new auth token.
            raise_if_canceled(response)
        elif change := next((event.key_value for event in response.events if watch.is_relevant(event.key_value)), None):
            watch.revision = change.mod_revision - 1
            self._end_watch(watch, has_changed=True)
        elif not response.created:
            watch.revision = max(
                watch.revision, response.events[-1].key_value.mod_revision if response.events else response.header.revision
            )
