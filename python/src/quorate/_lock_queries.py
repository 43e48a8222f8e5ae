"""Reads of the state of locks."""

from __future__ import annotations

from collections.abc import Sequence

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context
from .transactions import decode_key, encode_prefix


def _is_contender(name: bytes, stored: pb.KeyValue) -> bool:
    parent, _, suffix = stored.key.rpartition(b"/")
    if stored.contender_status != pb.KeyValue.IMPLIED_BY_LEASE:
        return parent == name and stored.contender_status == pb.KeyValue.CONTENDER
    return parent == name and stored.lease_id != 0 and suffix in (b"%x" % stored.lease_id, b"%d" % stored.lease_id)


async def list_free_locks(connection: Connection, context: Context, names: Sequence[bytes]) -> list[bytes]:
    """Return the names for which one read finds no holder. It saves writes, and only Acquire decides."""
    reads = []
    for name in names:
        key, range_end = encode_prefix(decode_key(name) + "/")
        reads.append(pb.Operation(range=pb.RangeRequest(key=name)))
        reads.append(pb.Operation(range=pb.RangeRequest(key=key, range_end=range_end, limit=1)))
    ranges = [result.range.key_values for result in (await connection.send_transaction(context, [], reads)).results]
    return [
        name
        for name, try_locks, contenders in zip(names, ranges[::2], ranges[1::2], strict=True)
        if not any(stored.lease_id for stored in try_locks)
        and not any(_is_contender(name, stored) for stored in contenders)
    ]


async def find_leader(connection: Connection, context: Context, name: bytes) -> pb.KeyValue | None:
    """Return the key of the lock's holder, unless that is a try-lock, a worker or a share."""
    while True:
        first = next(iter((await connection.list_contenders(context, name, limit=1))[0]), None)
        if (
            not first
            or first.state == coordination.CONTENDER_STATE_WAITING
            or first.form in (coordination.CONTENDER_FORM_TRY_LOCK, coordination.CONTENDER_FORM_WORKER)
            or first.HasField("share")
        ):
            return None
        # A holder whose key still exists is still the holder.
        for stored in (await connection.read_range(context, pb.RangeRequest(key=first.key))).key_values:
            if stored.create_revision == first.token:
                return stored
