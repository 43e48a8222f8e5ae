"""Follows a range across endpoints, without gaps or repeats."""

from __future__ import annotations

import dataclasses
import math
import threading
from collections.abc import Callable, Iterator

from . import _etcd_pb2 as pb
from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, read_clock
from ._link import Link, Metadata
from ._outcome import is_overload, is_watch_limit
from .errors import ClusterChangedError, CompactedError, RequestError

PROGRESS_INTERVAL = 1.0


@dataclasses.dataclass
class Watcher:
    connection: Connection
    key: bytes
    #: All changes up to it were handled.
    revision: int
    range_end: bytes = b""
    #: Request a progress notice at every PROGRESS_INTERVAL, and look for another link if it is late.
    needs_progress: bool = False
    #: It raises if the handled changes contradict the store. On etcd, it checks every stream except a first one on verified_link.
    verify_history: Callable[[Context], None] | None = None
    verified_link: Link | None = None
    #: Set once read_revision, in any thread, has detected a restore.
    _rollback_message: str = ""
    #: The earliest time at which follow_changes raises CompactedError again. Behind etcd's grpc-proxy, a lasting refusal takes that form.
    _next_resync_time: float = 0.0

    def follow_changes(self, context: Context, handle_changes: Callable[[list[pb.KeyValue]], bool]) -> None:
        """Pass whole revisions, or no changes for a progress notice, to handle_changes until it returns True."""

        is_restarted, marker = False, object()

        def follow_stream(link: Link, metadata: Metadata) -> RequestError | None:
            """Return an error that is not to be retried."""
            nonlocal is_restarted
            answered, is_created, has_response = threading.Event(), False, False
            with Context(context, link.cluster.context) as stream_context:

                def follow_link() -> None:
                    link.restarted_calls.discard(marker)
                    stream_context.add_parent(link.use_context)

                # A restarted stream stays on a link that the client leaves until its first response, which may be large, has arrived.
                link.restarted_calls.add(marker)
                if not is_restarted:
                    follow_link()
                is_restarted = False
                try:
                    requests = self._generate_requests(stream_context, answered)
                    for response in open_watch_stream(link, stream_context, requests, metadata, not self.needs_progress):
                        raise_if_canceled(response)
                        self._raise_if_rolled_back()
                        # A progress notice that precedes the creation says nothing about this watch.
                        if not is_created:
                            if self.needs_progress and response.header.revision < self.revision:
                                self.read_revision(context)
                            if self.verify_history and link is not self.verified_link and not link.detect_quorate(stream_context):
                                self.verify_history(context)
                            is_created, self.verified_link = response.created, link
                            continue
                        if marker in link.restarted_calls:
                            follow_link()
                        has_response = True
                        answered.set()
                        if self._handle_response(response, handle_changes):
                            return None
                except RequestError as error:
                    if not self.needs_progress and is_watch_limit(error):
                        return error
                    # Without progress notices, a stream may rightly get no response.
                    is_restarted = self.needs_progress and not has_response and error.code == "CANCELLED"
                    raise
                finally:
                    self.verified_link = None
                    link.restarted_calls.discard(marker)
            raise RequestError("UNAVAILABLE", "the endpoint ended the watch stream")

        try:
            if refusal := self.connection.retry_attempts(context, follow_stream):
                raise refusal
        except CompactedError:
            context.sleep_unless_ended(self._next_resync_time - read_clock())
            self._next_resync_time = read_clock() + MAX_RETRY_DELAY
            raise

    def read_revision(self, context: Context) -> int:
        """Return the store's revision. Raise ClusterChangedError if it has decreased: a restore of etcd can keep the cluster ID."""
        observed_revision = self.revision
        revision = self.connection.read_range(context, pb.RangeRequest(key=self.key, count_only=True)).header.revision
        if revision < observed_revision:
            self._rollback_message = f"the revision has decreased from {observed_revision} to {revision}"
        self._raise_if_rolled_back()
        return revision

    def _raise_if_rolled_back(self) -> None:
        if self._rollback_message:
            raise ClusterChangedError(self._rollback_message)

    def _generate_requests(self, context: Context, answered: threading.Event) -> Iterator[pb.WatchRequest]:
        # etcd sends no progress notice to a watch that starts in the future, so the last revision is requested again.
        creation = pb.WatchCreation(key=self.key, range_end=self.range_end, start_revision=self.revision, progress_notify=True)
        yield pb.WatchRequest(creation=creation)
        selector = self.connection.selector
        delay = selector.get_request_delay()
        while self.needs_progress and not context.get_cause():
            yield pb.WatchRequest(progress=pb.Empty())
            if answered.wait(delay):
                context.sleep_unless_ended(PROGRESS_INTERVAL)
                answered.clear()
                delay = selector.get_request_delay()
            else:
                selector.request_search()
                delay = min(2 * delay, PROGRESS_INTERVAL)
        # A return half-closes the stream, which etcd's grpc-proxy then ends.
        context.sleep_unless_ended(math.inf)

    def _handle_response(self, response: pb.WatchResponse, handle_changes: Callable[[list[pb.KeyValue]], bool]) -> bool:
        changes = [event.key_value for event in response.events if event.key_value.mod_revision > self.revision]
        # An endpoint that lags behind the previous one says nothing about self.revision.
        if not changes and (response.events or response.header.revision < self.revision):
            return False
        self.revision = changes[-1].mod_revision if changes else response.header.revision
        return handle_changes(changes)


def open_watch_stream(
    link: Link, context: Context, requests: Iterator[pb.WatchRequest], metadata: Metadata, needs_low_latency: bool
) -> Iterator[pb.WatchResponse]:
    # As from etcd's Go client, the version tells a proxy that is being replaced that the watch will resume.
    # Without hasleader, etcd keeps a stream open on a member that is cut off.
    metadata = [*metadata, ("client-api-version", "3.7"), ("hasleader", "true")]
    if needs_low_latency:
        metadata.append(("quorate-low-latency", "true"))
    return link.open_stream(context, "/etcdserverpb.Watch/Watch", requests, pb.WatchResponse, metadata)


def build_cancellation_error(response: pb.WatchResponse) -> RequestError:
    # The reason may be the Go form of a status: "rpc error: code = CODE desc = MESSAGE".
    message = response.cancel_reason.split(" desc = ", 1)[-1]
    refusal = RequestError("RESOURCE_EXHAUSTED", message)
    return refusal if is_overload(refusal) else RequestError("PERMISSION_DENIED", message)


def raise_if_canceled(response: pb.WatchResponse) -> None:
    if response.compact_revision > 0:
        raise CompactedError(f"the changes before revision {response.compact_revision} have left the history")
    if response.canceled:
        raise build_cancellation_error(response)


def wait_for_release(connection: Connection, context: Context, held: pb.KeyValue, revision: int, ignores_lease: bool) -> None:
    """Return once a key that existed at revision is deleted or, unless ignores_lease, has another lease."""

    def is_released(current: pb.KeyValue) -> bool:
        return current.create_revision != held.create_revision or (not ignores_lease and current.lease_id != held.lease_id)

    watcher = Watcher(connection, held.key, revision)
    while True:
        try:
            watcher.follow_changes(context, lambda changes: any(map(is_released, changes)))
            return
        except CompactedError:
            response = connection.read_range(context, pb.RangeRequest(key=held.key))
            if all(map(is_released, response.key_values)):
                return
            watcher.revision = response.header.revision
