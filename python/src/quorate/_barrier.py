"""One participant's wait at a barrier, which can be reset at any time. client/barrier.go has the same algorithm."""

from __future__ import annotations

import contextlib
import dataclasses

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._connection import Connection
from ._context import Context, Flag
from ._link import COORDINATION_SERVICE
from ._outcome import get_failure, is_compaction
from ._watch import Watcher
from .errors import ClosedError, ClusterChangedError, CompactedError, OutcomeUnknownError, QuorateError, RequestError

# The interval between the attempts of an arrival whose outcome stays unknown.
_REPEAT_DELAY = 0.1
# The time after which a waiter also watches NAME/open. Most waits end before it.
_OPEN_KEY_WATCH_DELAY = 1.0


@dataclasses.dataclass(frozen=True)
class Arrival:
    #: It is bound to one cluster.
    connection: Connection
    context: Context
    request: coordination.ArriveRequest

    async def wait_for_opening(self) -> bool:
        """Return True once the generation has opened, or False if a new arrival is needed."""
        try:
            self.request.since_revision = (await self._read_generation())[1]
            response = await self._send_request()
            return response is not None and (response.is_open or await self._wait_for_end(response.header.revision))
        except RequestError as error:
            if not is_compaction(error):
                raise
        except (ClusterChangedError, CompactedError):
            pass
        return False

    async def _send_request(self) -> coordination.ArriveResponse | None:
        """Return None if the barrier was reset since since_revision, and has not opened."""
        delay = 0.0
        while True:
            is_repeated = delay > 0
            try:
                method = COORDINATION_SERVICE + "Arrive"
                response = await self.connection.send_request(
                    self.context, method, self.request, coordination.ArriveResponse, is_repeatable=False
                )
                if response.is_open or not is_repeated or not await self._find_opening():
                    return response
            except OutcomeUnknownError:
                await self.context.sleep_unless_ended(delay)
                self.context.raise_if_ended()
                if not await self._find_opening():
                    delay = _REPEAT_DELAY
                    continue
            except RequestError as error:
                is_changed = get_failure(error).reason == coordination.Failure.REASON_BARRIER_CHANGED
                if not (is_changed or is_repeated) or not await self._find_opening():
                    if is_changed:
                        return None
                    raise
            return coordination.ArriveResponse(is_open=True)

    async def _read_generation(self, revision: int = 0) -> tuple[bool, int]:
        """Return whether the generation is open at revision, by default the current one, and the current revision."""
        read = pb.RangeRequest(key=self.request.name + b"/open", revision=revision)
        response = await self.connection.read_range(self.context, read)
        return any(map(self._is_open_in, response.key_values)), response.header.revision

    def _is_open_in(self, stored: pb.KeyValue) -> bool:
        return stored.value.isdigit() and int(stored.value) > self.request.generation

    async def _find_opening(self) -> bool:
        """Return whether the generation has been open since since_revision. A reset can have followed."""
        is_open, current_revision = await self._read_generation()
        if is_open or current_revision == self.request.since_revision:
            return is_open
        watcher = Watcher(self.connection, self.request.name + b"/open", b"", self.request.since_revision)
        changes = await watcher.follow_until(
            self.context, lambda changes: any(map(self._is_open_in, changes)) or watcher.revision >= current_revision
        )
        return any(map(self._is_open_in, changes))

    async def _wait_for_end(self, arrival_revision: int) -> bool:
        """Wait for the deletion of the count of arrivals, and return whether that was an opening instead of a reset."""
        key = b"%s/arrived/%d/" % (self.request.name, self.request.generation)
        watcher = Watcher(self.connection, key, b"", arrival_revision, omits_puts=True)
        opened = Flag()
        with Context(self.context) as watch_context:
            watch_context.start_task(self._watch_open_key(watch_context, arrival_revision, opened))
            try:
                deletions = await watcher.follow_until(watch_context, bool)
            except QuorateError:
                if opened.is_set:
                    return True
                raise
        return (await self._read_generation(deletions[0].mod_revision))[0]

    async def _watch_open_key(self, context: Context, arrival_revision: int, opened: Flag) -> None:
        """Set opened and end context at a put that opens the generation. The other watch reports the errors."""
        if await context.sleep_unless_ended(_OPEN_KEY_WATCH_DELAY):
            watcher = Watcher(self.connection, self.request.name + b"/open", b"", arrival_revision)
            with contextlib.suppress(QuorateError):
                await watcher.follow_until(context, lambda changes: any(map(self._is_open_in, changes)))
                opened.set()
                context.cancel(ClosedError("the generation has opened"))
