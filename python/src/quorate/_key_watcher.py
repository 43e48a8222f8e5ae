"""Watches the keys of all locks of a client on one stream."""

from __future__ import annotations

import asyncio
import collections
import contextlib
import dataclasses
from collections.abc import AsyncIterator, Callable

from . import _etcd_pb2 as pb
from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, Flag
from ._link import Link, Metadata
from ._outcome import PERMISSION_DENIED_MESSAGE, is_watch_limit
from ._watch import build_cancellation_error, raise_if_canceled
from .errors import CompactedError, QuorateError, RequestError

# For this long the server keeps a watch that has ended, because a lease's next contender for a name has the same key.
_IDLE_TIMEOUT = 0.2


@dataclasses.dataclass(eq=False)
class KeyWatch:
    """Lasts until context ends, or until handle_end is called. Of past events it may get only the last."""

    context: Context
    key: bytes
    #: All changes up to it were handled.
    revision: int
    handle_event: Callable[[pb.KeyValue], None]
    #: It gets a refusal that a new watch would get too, or None if changes after revision have left the history.
    handle_end: Callable[[RequestError | None], None]
    last_event: pb.KeyValue | None = None

    def record_event(self, event: pb.KeyValue) -> None:
        self.last_event = event
        self.revision = max(self.revision, event.mod_revision)
        if not self.context.has_ended():
            self.handle_event(event)


class _Stream:
    """The state of one call."""

    def __init__(self, watches: list[KeyWatch], lacks_token: bool) -> None:
        #: The client has a password, but auth was disabled when the call began.
        self.lacks_token = lacks_token
        #: The watches to create, and the IDs to cancel.
        self.requests: collections.deque[KeyWatch | int] = collections.deque(watches)
        self.has_request = Flag()
        #: The watches whose creations are unanswered. The server answers them in order.
        self.requested_watches: collections.deque[KeyWatch] = collections.deque()
        self.watches: dict[int, KeyWatch] = {}
        self.watch_ids: dict[KeyWatch, int] = {}
        #: The watches that have ended but were not canceled yet, by key.
        self.idle_watches: dict[bytes, KeyWatch] = {}
        self.has_watched = False

    def add_request(self, request: KeyWatch | int) -> None:
        self.requests.append(request)
        self.has_request.set()

    def cancel_watch(self, watch: KeyWatch) -> None:
        if self.idle_watches.get(watch.key) is watch:
            del self.idle_watches[watch.key]
        if (watch_id := self.watch_ids.pop(watch, None)) is not None:
            del self.watches[watch_id]
            self.add_request(watch_id)

    def retain_watch(self, watch: KeyWatch) -> None:
        if watch in self.watch_ids:
            self.idle_watches[watch.key] = watch
            asyncio.get_running_loop().call_later(_IDLE_TIMEOUT, self.cancel_watch, watch)

    def add_watch(self, watch: KeyWatch) -> None:
        """Take over the key's idle watch, or else request a new one."""
        idle = self.idle_watches.pop(watch.key, None)
        if not idle:
            self.add_request(watch)
            return
        self.watch_ids[watch] = self.watch_ids.pop(idle)
        self.watches[self.watch_ids[watch]] = watch
        if idle.last_event:
            watch.record_event(idle.last_event)


class KeyWatcher:
    """Watches keys of one cluster. After a failover, each watch resumes at its revision."""

    def __init__(self, connection: Connection, cluster_context: Context) -> None:
        self._connection = connection
        self._cluster_context = cluster_context
        # Each value is the callback that the watch has added to its context.
        self._watches: dict[KeyWatch, Callable[[QuorateError], None]] = {}
        self._has_watch = Flag()
        self._stream: _Stream | None = None
        cluster_context.start_task(self._run_streams())

    def add_watch(self, watch: KeyWatch, delay: float) -> None:
        if watch.context.has_ended():
            return
        if delay:
            asyncio.get_running_loop().call_later(delay, self.add_watch, watch, 0)
            return
        self._watches[watch] = lambda _: self._retain_watch(watch)
        watch.context.add_callback(self._watches[watch])
        self._has_watch.set()
        if self._stream:
            self._stream.add_watch(watch)

    def _remove_watch(self, watch: KeyWatch) -> None:
        watch.context.remove_callback(self._watches.pop(watch))
        if not self._watches:
            self._has_watch.clear()

    def _retain_watch(self, watch: KeyWatch) -> None:
        self._remove_watch(watch)
        if self._stream and not self._cluster_context.has_ended():
            self._stream.retain_watch(watch)

    def _end_watch(self, watch: KeyWatch, refusal: RequestError | None) -> None:
        if self._stream:
            self._stream.cancel_watch(watch)
        if watch in self._watches:
            self._remove_watch(watch)
            watch.handle_end(refusal)

    async def _run_streams(self) -> None:
        context = self._cluster_context
        while not context.has_ended():
            if await context.wait_for_flag(self._has_watch):
                try:
                    await self._connection.retry_attempts(context, self._follow_stream)
                except RequestError as error:
                    for watch in list(self._watches):
                        self._end_watch(watch, error)
                except QuorateError:
                    await context.sleep_unless_ended(MAX_RETRY_DELAY)

    async def _follow_stream(self, link: Link, metadata: Metadata) -> None:
        """Return instead of raising if the next stream should open without a delay."""
        if not self._watches:
            return
        lacks_token = link.cluster.token is not None and "token" not in dict(metadata)
        stream = _Stream(list(self._watches), lacks_token)
        self._stream = stream
        try:
            with Context(self._cluster_context, link.use_context) as context, contextlib.suppress(CompactedError):
                await link.run_watch_stream(
                    context,
                    lambda stream_context: self._generate_requests(stream_context, stream),
                    lambda response: self._handle_response(stream, response),
                    [*metadata, ("quorate-low-latency", "true")],
                )
        except RequestError as error:
            if not stream.has_watched or error.code not in ("UNAVAILABLE", "CANCELLED"):
                raise
        finally:
            self._stream = None

    async def _generate_requests(self, context: Context, stream: _Stream) -> AsyncIterator[pb.WatchRequest]:
        while not context.has_ended():
            if not stream.requests:
                stream.has_request.clear()
                await context.wait_for_flag(stream.has_request)
            elif isinstance(request := stream.requests.popleft(), int):
                yield pb.WatchRequest(cancellation=pb.WatchCancellation(watch_id=request))
            elif request in self._watches:
                stream.requested_watches.append(request)
                creation = pb.WatchCreation(key=request.key, start_revision=request.revision + 1, progress_notify=True)
                yield pb.WatchRequest(creation=creation)

    def _handle_response(self, stream: _Stream, response: pb.WatchResponse) -> None:
        if response.created and stream.requested_watches:
            watch = stream.requested_watches.popleft()
        elif response.watch_id in stream.watches:
            watch = stream.watches[response.watch_id]
        else:
            return
        if response.canceled or response.compact_revision > 0:
            self._handle_cancellation(stream, watch, response)
        elif response.created:
            stream.has_watched = True
            if watch in self._watches:
                stream.watches[response.watch_id] = watch
                stream.watch_ids[watch] = response.watch_id
            else:
                stream.add_request(response.watch_id)
        elif not response.events:
            watch.revision = max(watch.revision, response.header.revision)
        for event in response.events:
            watch.record_event(event.key_value)

    def _handle_cancellation(self, stream: _Stream, watch: KeyWatch, response: pb.WatchResponse) -> None:
        if response.compact_revision > 0:
            # One listing for each lease then replaces a refused creation for each key.
            for outdated in [other for other in self._watches if other.revision < response.compact_revision]:
                self._end_watch(outdated, None)
        else:
            error = build_cancellation_error(response)
            if is_watch_limit(error) or (error.message == PERMISSION_DENIED_MESSAGE and not stream.lacks_token):
                self._end_watch(watch, error)
                return
        # A new stream may have a new auth token.
        raise_if_canceled(response)
