"""Finds a completion in the history. client/completion_proof.go has the same algorithm, and explains it."""

from __future__ import annotations

import dataclasses

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context
from ._outcome import PERMISSION_DENIED_MESSAGE, is_compaction
from .errors import OutcomeUnknownError, RequestError


@dataclasses.dataclass(frozen=True)
class CompletionProof:
    connection: Connection
    context: Context
    request: coordination.CompleteRequest
    item_key: bytes

    async def is_applied(self, current_revision: int) -> bool:
        """Return whether one revision has deleted the worker from the request's lease and its item, with its writes."""
        revision = await self._find_worker_deletion(current_revision)
        worker = await self._read_version(self.request.key, revision - 1)
        if worker.create_revision != self.request.token or worker.lease_id != self.request.lease:
            return False
        item_before = await self._read_version(self.item_key, revision - 1)
        item_after = await self._read_version(self.item_key, revision)
        if item_before.mod_revision != self.request.item_revision or item_after.create_revision:
            return False
        for operation in self.request.operations:
            if not await self._has_operation(operation, revision):
                raise OutcomeUnknownError(f"revision {revision} has deleted the claim without the operations")
        return True

    async def _find_worker_deletion(self, current_revision: int) -> int:
        """Return the first readable revision without the worker, or current_revision if it still exists."""
        low, high = self.request.token, current_revision
        while high - low > 1:
            middle = (low + high) // 2
            try:
                is_deleted = (await self._read_version(self.request.key, middle)).create_revision != self.request.token
            except RequestError as error:
                if not is_compaction(error):
                    raise
                is_deleted = False
            low, high = (low, middle) if is_deleted else (middle, high)
        return high

    async def _read_version(self, key: bytes, revision: int) -> pb.KeyValue:
        read = pb.RangeRequest(key=key, revision=revision, keys_only=True)
        return next(iter((await self.connection.read_range(self.context, read)).key_values), pb.KeyValue())

    async def _has_operation(self, operation: coordination.Operation, revision: int) -> bool:
        """Accept an operation whose keys the user may only write."""
        is_put = operation.HasField("request_put")
        put, deletion = operation.request_put, operation.request_delete_range
        read = pb.RangeRequest(key=put.key or deletion.key, range_end=deletion.range_end, revision=revision, limit=1)
        try:
            versions = (await self.connection.read_range(self.context, read)).key_values
        except RequestError as error:
            if error.message.startswith(PERMISSION_DENIED_MESSAGE):
                return True
            raise
        expected = [(revision, put.value)] if is_put else []
        return [(stored.mod_revision, stored.value) for stored in versions] == expected
