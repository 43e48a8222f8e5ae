"""Tells the denial of one item's result from that of all results. client/denial.go has the same algorithm."""

from __future__ import annotations

import contextlib
import dataclasses

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context
from ._outcome import PERMISSION_DENIED_MESSAGE
from .errors import QuorateError, RequestError

# The number of items of the queue whose IDs are tried, at one commit each.
_MAX_PROBED_ITEM_COUNT = 32


@dataclasses.dataclass(frozen=True)
class DeniedCompletion:
    connection: Connection
    context: Context
    queue_name: bytes
    item_id: bytes
    operations: list[coordination.Operation]

    async def is_denial_of_item(self, last_completed_id: bytes) -> bool:
        """Return whether the operations are denied, but would be permitted with another item's ID in their keys."""
        with contextlib.suppress(QuorateError):
            if not await self._is_permitted(self.item_id):
                for other_id in filter(None, [last_completed_id, *await self._list_queued_ids()]):
                    if await self._is_permitted(other_id):
                        return True
        return False

    async def _list_queued_ids(self) -> list[bytes]:
        prefix, range_end = self.queue_name + b"/items/", self.queue_name + b"/items0"
        read = pb.RangeRequest(key=prefix, range_end=range_end, keys_only=True, limit=_MAX_PROBED_ITEM_COUNT)
        response = await self.connection.read_range(self.context, read)
        return [stored.key.removeprefix(prefix) for stored in response.key_values]

    async def _is_permitted(self, other_id: bytes) -> bool:
        """A transaction needs the permissions for both branches, and one without conditions never runs the second."""
        request = pb.TxnRequest()
        for operation in self.operations:
            deletion = operation.request_delete_range
            # A put needs the same permission as the deletion of its key.
            bounds = operation.request_put.key or deletion.key, deletion.range_end
            key, range_end = (other_id.join(bound.rsplit(self.item_id, 1)) for bound in bounds)
            request.failure_operations.add(delete=pb.DeleteRequest(key=key, range_end=range_end))
        try:
            await self.connection.send_request(self.context, "/etcdserverpb.KV/Txn", request, pb.TxnResponse)
        except RequestError as error:
            if not error.message.startswith(PERMISSION_DENIED_MESSAGE):
                raise
            return False
        return True
