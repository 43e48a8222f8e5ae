"""Reads the state of a range at one revision, even if its pages take longer than the history lasts."""

from __future__ import annotations

import math
from collections.abc import Callable
from typing import TypeVar

from . import _etcd_pb2 as pb
from ._connection import MAX_RETRY_DELAY, Connection
from ._context import Context, jitter
from ._outcome import is_compaction
from ._watch import Watcher
from .errors import CompactedError, QuorateError, RequestError

#: It bounds the backoff between listings. Clients that have failed together share a link or a replica.
MAX_LISTING_DELAY = 4.0

_Value = TypeVar("_Value")


class ListingBackoff:
    def __init__(self) -> None:
        self._delay = MAX_RETRY_DELAY

    async def sleep_unless_ended(self, context: Context) -> None:
        await context.sleep_unless_ended(jitter.uniform(self._delay / 2, self._delay))
        self._delay = min(2 * self._delay, MAX_LISTING_DELAY)


async def list_range(
    connection: Connection,
    context: Context,
    key_range: tuple[bytes, bytes],
    decode: Callable[[pb.KeyValue], _Value],
    expects_compaction: bool = False,
) -> tuple[dict[bytes, _Value], int]:
    """Return the decoded keys in ascending order, and their revision. connection must be bound to a cluster.

    expects_compaction skips the attempt to read all pages at one revision, which a compaction would waste.
    """
    backoff = ListingBackoff()
    if not expects_compaction:
        try:
            return await connection.read_pages(context, *key_range, decode)
        except RequestError as error:
            if not is_compaction(error):
                raise
        await backoff.sleep_unless_ended(context)
    while True:
        try:
            return await _list_range_with_watch(connection, context, key_range, decode)
        except CompactedError:
            await backoff.sleep_unless_ended(context)


async def _list_range_with_watch(
    connection: Connection, context: Context, key_range: tuple[bytes, bytes], decode: Callable[[pb.KeyValue], _Value]
) -> tuple[dict[bytes, _Value], int]:
    """Read each page at the current revision, which no compaction removes.

    A watch covers the revisions from before the first page to at least the last page. A key without a change has one
    value at all of them, so its page is valid. For any other key, the last change replaces the page.
    """
    watcher = Watcher(connection, *key_range, await connection.read_revision(context, key_range[0]))
    values: dict[bytes, _Value] = {}
    required_revision = math.inf
    # A deleted key has None.
    changed_values: dict[bytes, _Value | None] = {}

    async def read_pages() -> None:
        nonlocal values, required_revision
        try:
            values, required_revision = await connection.read_pages(listing_context, *key_range, decode, False)
        except QuorateError as error:
            listing_context.cancel(error)

    def record_changes(changes: list[pb.KeyValue]) -> bool:
        changed_values.update((change.key, decode(change) if change.version else None) for change in changes)
        return watcher.revision >= required_revision

    with Context(context) as listing_context:
        listing_context.start_task(read_pages())
        await watcher.follow_until(listing_context, record_changes)
    for key, value in changed_values.items():
        if value is None:
            values.pop(key, None)
        else:
            values[key] = value
    return {key: values[key] for key in sorted(values)}, watcher.revision
