"""Follows a range across endpoints, without gaps or repeats."""

from __future__ import annotations

import dataclasses
from collections.abc import AsyncIterator, Callable

from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context, Flag
from ._link import Link, Metadata
from ._outcome import is_overload
from .errors import ClosedError, CompactedError, QuorateError, RequestError

PROGRESS_INTERVAL = 1.0


@dataclasses.dataclass
class Watcher:
    """It always starts after a known revision of the cluster to which connection is bound."""

    connection: Connection
    key: bytes
    range_end: bytes
    #: All changes up to it were handled.
    revision: int
    omits_puts: bool = False

    async def follow_changes(self, context: Context, handle_changes: Callable[[list[pb.KeyValue]], None]) -> None:
        """Pass whole revisions, or no changes for a progress notice, to handle_changes until an error is final."""
        is_restarted = False

        async def follow_stream(link: Link, metadata: Metadata) -> None:
            nonlocal is_restarted
            answered = Flag()
            is_created = False
            has_response = False

            def follow_link() -> None:
                link.restarted_calls.discard(marker)
                stream_context.add_parent(link.use_context)

            def handle_response(response: pb.WatchResponse) -> None:
                nonlocal is_created, has_response
                raise_if_canceled(response)
                # A progress notice that precedes the creation says nothing about this watch.
                if not is_created:
                    is_created = response.created
                    return
                has_response = True
                answered.set()
                self._handle_response(response, handle_changes)
                if marker in link.restarted_calls:
                    follow_link()

            marker = object()
            with Context(context, link.cluster.context) as stream_context:
                # A restarted stream stays on an abandoned link until its first response, which may be large.
                link.restarted_calls.add(marker)
                if not is_restarted:
                    follow_link()
                try:
                    await link.run_watch_stream(
                        stream_context,
                        lambda context: self._generate_requests(context, answered),
                        handle_response,
                        metadata,
                    )
                except RequestError as error:
                    is_restarted = not has_response and error.code == "CANCELLED"
                    raise
                finally:
                    link.restarted_calls.discard(marker)

        await self.connection.retry_attempts(context, follow_stream)

    async def follow_until(self, context: Context, is_done: Callable[[list[pb.KeyValue]], bool]) -> list[pb.KeyValue]:
        """Return the first argument of follow_changes' handler for which is_done is true."""
        results: list[list[pb.KeyValue]] = []

        def handle_changes(changes: list[pb.KeyValue]) -> None:
            if is_done(changes):
                results.append(changes)
                watch_context.cancel(ClosedError("the event has arrived"))

        with Context(context) as watch_context:
            try:
                await self.follow_changes(watch_context, handle_changes)
            except QuorateError:
                if not results:
                    raise
        return results[0]

    async def _generate_requests(self, context: Context, answered: Flag) -> AsyncIterator[pb.WatchRequest]:
        """Request a progress notice at every PROGRESS_INTERVAL, and look for another link if it is late."""
        creation = pb.WatchCreation(key=self.key, range_end=self.range_end, start_revision=self.revision + 1)
        if self.omits_puts:
            creation.filters.append(pb.WatchCreation.NO_PUT)
        yield pb.WatchRequest(creation=creation)
        selector = self.connection.selector
        delay = selector.get_request_delay()
        while not context.has_ended():
            yield pb.WatchRequest(progress=pb.Empty())
            if await context.wait_for_flag(answered, timeout=delay):
                await context.sleep_unless_ended(PROGRESS_INTERVAL)
                answered.clear()
                delay = selector.get_request_delay()
            elif not context.has_ended():
                selector.request_search()
                delay = min(2 * delay, PROGRESS_INTERVAL)

    def _handle_response(self, response: pb.WatchResponse, handle_changes: Callable[[list[pb.KeyValue]], None]) -> None:
        changes = [event.key_value for event in response.events]
        # An endpoint that lags behind the previous one says nothing about self.revision.
        if changes or response.header.revision >= self.revision:
            self.revision = changes[-1].mod_revision if changes else response.header.revision
            handle_changes(changes)


async def wait_for_event(
    connection: Connection,
    context: Context,
    key_range: tuple[bytes, bytes],
    revision: int,
    is_expected: Callable[[pb.KeyValue], bool],
) -> bool:
    """Return True at the first expected event after revision, or False if the history no longer has all events."""
    try:
        await Watcher(connection, *key_range, revision).follow_until(
            context, lambda changes: any(map(is_expected, changes))
        )
    except CompactedError:
        return False
    return True


async def find_version(
    connection: Connection, context: Context, key: bytes, since_revision: int, is_match: Callable[[pb.KeyValue], bool]
) -> bool:
    """Return whether a matching version of key was written after since_revision and before this call."""
    current = await connection.read_range(context, pb.RangeRequest(key=key))
    if current.header.revision == since_revision:
        return False
    for stored in current.key_values:
        if stored.mod_revision <= since_revision or is_match(stored):
            return stored.mod_revision > since_revision
    watcher = Watcher(connection, key, b"", since_revision)
    changes = await watcher.follow_until(
        context, lambda changes: any(map(is_match, changes)) or watcher.revision >= current.header.revision
    )
    return any(map(is_match, changes))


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
