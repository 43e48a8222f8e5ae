"""The commands of a contender after its grant."""

from __future__ import annotations

import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import TypeVar

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._contender import ABSENT, GRANTED, Contender, ContenderServices, Departure
from ._context import Context, Flag
from ._link import Response
from ._lock_lease import LockLease
from ._outcome import get_failure
from ._watch import find_version
from .errors import (
    ClosedError,
    LeaseUnconfirmedError,
    LockLostError,
    OutcomeUnknownError,
    QuorateError,
    RequestError,
    SessionEndedError,
)
from .transactions import decode_key

# The interval between the attempts of a proclamation whose outcome stays unknown.
_REPEAT_DELAY = 0.1

_Result = TypeVar("_Result")


class Holder(Contender):
    """Adds fenced writes, the move to a lease of its own, and the final commands that replace the Release.

    A transfer keeps the create revision of the keys, but raises their mod revision, so a fence compares that for the
    first key. A proclamation, a break and the move to another lease raise it too. The fence is then stale: nothing was
    written, and the call is repeated with the new revision.
    """

    def __init__(self, lease: LockLease, services: ContenderServices, name: bytes, reserved_names: list[bytes]) -> None:
        super().__init__(lease, services, name, reserved_names)
        self._own_lease_ids = {lease.id}
        # Each is set at the end of a call with a stale fence. Proclamations wait, or they could keep it stale.
        self._fence_retries: list[Flag] = []

    async def confirm_ownership(self, context: Context) -> None:
        if self._command_ended:
            # A Release would not find a key that has just moved.
            await self._wait_for_command(context)
            context.raise_if_ended()
            self.context.raise_if_ended()
        # If the response to a Release is lost, the loss of another lock of the lease would look like that of this one.
        if self._has_own_lease or len(self._lease.contenders) > 1:
            with Context(context, self.context) as read_context:
                listed, revision = await self.connection.list_contenders(read_context, self.name, self._lease.id)
            self.record_state(next((stored.state for stored in listed if stored.token == self.token), ABSENT), revision)
            self.context.raise_if_ended()
            return
        # The response to Release has the state before it, so the confirmation costs no further call.
        self.request_release(ClosedError("closed by its owner"))
        with Context(context, self.cluster_context) as wait_context:
            timeout = self.get_time_until(1) + self.max_suspension
            if not await wait_context.wait_for_flag(self._release_answered, timeout=timeout):
                raise wait_context.get_cause() or LeaseUnconfirmedError("the lock's release was not confirmed in time")
        if self._release_error:
            raise self._release_error

    async def commit_operations(self, context: Context, operations: list[pb.Operation]) -> pb.TxnResponse:
        with contextlib.ExitStack() as retry:
            while True:
                first, *others = await self.build_fences(context)
                revision = first.max_mod_revision
                conditions = [pb.Compare(target=pb.Compare.MOD_REVISION, key=first.key, mod_revision=revision)]
                conditions += [
                    pb.Compare(target=pb.Compare.CREATE_REVISION, key=fence.key, create_revision=fence.token)
                    for fence in others
                ]
                read = pb.Operation(range=pb.RangeRequest(key=first.key, keys_only=True))
                response = await self.connection.send_transaction(context, conditions, operations, [read])
                if response.succeeded:
                    return response
                retry.enter_context(self.pause_proclamations())
                if not await self.refresh_fence(context, revision, response.results[0].range):
                    self.record_state(ABSENT, 0)
                    raise self._build_loss_error(ABSENT)

    async def build_fences(self, context: Context) -> list[coordination.Fence]:
        await self._raise_after_departure(context)
        first, *others = self.fences
        return [coordination.Fence(key=first.key, token=first.token, max_mod_revision=self.fence_revision), *others]

    async def refresh_fence(self, context: Context, revision: int, read: pb.RangeResponse) -> bool:
        """Take a read of the first key after a fence with revision has failed. Return whether that was only stale."""
        # If no transfer has been applied by now, then the read precedes it.
        await self._raise_after_departure(context)
        stored = next(iter(read.key_values), pb.KeyValue())
        if stored.create_revision != self.fences[0].token or stored.lease_id not in self._own_lease_ids:
            return False
        if self.fence_revision == revision:
            self.fence_revision = stored.mod_revision
        return stored.mod_revision != revision

    async def _raise_after_departure(self, context: Context) -> None:
        while self._departure is Departure.PENDING:
            await self._wait_for_command(context)
            context.raise_if_ended()
        if self._departure is not Departure.NONE:
            raise LockLostError(f"the lock {decode_key(self.name)!r} was completed or transferred by its owner")

    @contextlib.contextmanager
    def pause_proclamations(self) -> Iterator[None]:
        ended = Flag()
        self._fence_retries.append(ended)
        try:
            yield
        finally:
            self._fence_retries.remove(ended)
            ended.set()

    async def proclaim_value(self, context: Context, value: bytes) -> None:
        while self._fence_retries and not context.has_ended():
            await context.wait_for_flag(self._fence_retries[0])
        await self._wait_for_command(context)
        await self._raise_after_departure(context)
        request = coordination.ProclaimRequest(key=self.fences[0].key, token=self.fences[0].token, value=value)
        lease = self._lease
        try:
            revision = await self._send_proclamation(context, lease, request)
        except RequestError as error:
            reasons = (coordination.Failure.REASON_CONTENDER_LOST, coordination.Failure.REASON_LEASE_ENDED)
            if get_failure(error).reason not in reasons:
                raise
            if not self.context.has_ended() and not self.is_settled_on(lease):
                # Another thread has moved the key meanwhile.
                return await self.proclaim_value(context, value)
            self.record_state(ABSENT, 0)
            raise self._build_loss_error(ABSENT) from None
        if revision:
            self.record_state(GRANTED, revision)
            self.fence_revision = revision
        return None

    def _get_known_revision(self) -> int:
        """Return a revision within this tenure that precedes any command that is sent from now on."""
        return max(self.connection.selector.current.cluster.highest_revision, self.fence_revision)

    async def _send_proclamation(
        self, context: Context, lease: LockLease, request: coordination.ProclaimRequest
    ) -> int:
        """Return the revision of the response, or 0 if that was lost.

        An unanswered command is repeated only if the key's history lacks it, or it could replace a later value.
        """
        since_revision = self._get_known_revision()

        def has_value(stored: pb.KeyValue) -> bool:
            return stored.create_revision == request.token and stored.value == request.value

        delay = 0.0
        while True:
            try:
                response = await lease.send_command(
                    context, request, coordination.ProclaimResponse, is_repeatable=False, ends_at_failover=not delay
                )
            except OutcomeUnknownError as unknown_outcome:
                try:
                    await context.sleep_unless_ended(delay)
                    await lease.send_command(context, coordination.RaiseEpochRequest(), coordination.RaiseEpochResponse)
                    if await find_version(self.connection, context, request.key, since_revision, has_value):
                        return 0
                except QuorateError:
                    raise unknown_outcome from None
                delay = _REPEAT_DELAY
            else:
                return response.header.revision

    async def get_own_lease_id(self, context: Context) -> int:
        """Stop sharing the lease if no other contender is on it, and otherwise move to a new one."""
        if self._lease.is_session:
            # An adopted contender ends with its session.
            return self._lease.id
        try:
            with Context(context, self.context) as move_context:
                while not self._has_own_lease and self.check_deadline():
                    if self._command_ended:
                        await self._wait_for_command(move_context)
                        move_context.raise_if_ended()
                    elif self._lease.contenders == {self}:
                        self._lease.is_shared = False
                        self._has_own_lease = True
                    else:
                        self._start_transfer(await self._services.grant_lease(move_context))
        except QuorateError:
            if self.check_deadline():
                raise
        # A lock that has ended without a lease of its own gets none. Servers choose only positive IDs.
        return self._lease.id if self._has_own_lease else -self._lease.id

    def _start_transfer(self, target: LockLease) -> None:
        """Let a background task move the key, since an interrupted Transfer would leave its lease unknown."""
        if self._has_own_lease or self._command_ended or self.context.has_ended():
            target.request_release(ClosedError("the lease has no locks"))
            return
        target.is_shared = False
        target.add_contender(self)
        self._transfer_target = target
        self._own_lease_ids.add(target.id)
        self._command_ended = Flag()
        self.context.start_task(self._transfer_key(target))

    async def _transfer_key(self, target: LockLease) -> None:
        source = self._lease
        self.send_time = min(self.send_time, target.send_time)
        request = coordination.TransferRequest(key=self.key, token=self.token, new_lease=target.id, keeps_holder=True)
        try:
            # A repeated Transfer is rejected if the first was applied, so the listing decides in every case.
            with contextlib.suppress(RequestError):
                await source.send_command(self.context, request, coordination.TransferResponse)
            send_time = target.send_time
            listed, revision = await self.connection.list_contenders(self.context, self.name, target.id)
            listed = [stored for stored in listed if stored.key == self.key]
            if not listed:
                raise LockLostError(f"the lock key {decode_key(self.key)!r} could not be moved to a lease of its own")
        except QuorateError as error:
            self.report_loss(error if isinstance(error, SessionEndedError) else LeaseUnconfirmedError(str(error)))
        else:
            self._lease = target
            self._transfer_target = None
            self._has_own_lease = True
            source.remove_contender(self)
            self.record_state(listed[0].state, revision)
            self.extend_deadline(send_time)
        self._end_command()

    def _end_command(self) -> None:
        assert self._command_ended
        self._command_ended.set()
        self._command_ended = None

    async def transfer_to_lease(self, context: Context, lease_id: int, is_finished: bool) -> None:
        """Unless is_finished, a block that is in progress is stopped."""
        async with self._leave_lease(context):
            self.is_finished = is_finished
            if lease_id == self._lease.id:
                raise ValueError(f"lease_id is {lease_id}, which is the lock's own lease")
            request = coordination.TransferRequest(key=self.key, token=self.token, new_lease=lease_id)
            await self._send_final_command(context, request, coordination.TransferResponse)

    @contextlib.asynccontextmanager
    async def _leave_lease(self, context: Context) -> AsyncIterator[None]:
        """Run a block that calls _send_final_command. The contender ends, unless the command has certainly failed."""
        await self._wait_for_command(context)
        context.raise_if_ended()
        if not self.check_deadline():
            self.context.raise_if_ended()
        self._command_ended = Flag()
        self._departure = Departure.PENDING
        try:
            yield
            self._departure = Departure.APPLIED
        except OutcomeUnknownError:
            self._departure = Departure.UNKNOWN
            raise
        finally:
            self._end_command()
            if self._departure is Departure.PENDING:
                self._cancel_departure()
            else:
                self.request_release(ClosedError("completed or transferred by its owner"))

    def _cancel_departure(self) -> None:
        """Catch up with what has happened during the failed command."""
        self._departure = Departure.NONE
        self.is_finished = False
        for block in self.blocks.copy():
            block.is_finished = False
        if cause := self.get_stop_cause():
            self._run_stop_callbacks(cause)
        while self._deferred_events:
            self._handle_event(self._deferred_events.pop(0))
        self._request_missed_renewal()

    async def _send_final_command(
        self,
        context: Context,
        request: coordination.CompleteRequest | coordination.TransferRequest,
        response_type: type[Response],
    ) -> Response | coordination.Contender:
        """Apply request once. If its response was lost, return the lease's new contender for name, or an empty one."""
        # A large command on a narrow network would be canceled for ever, so only the first attempt can be.
        ends_at_failover = True
        since_revision = self._get_known_revision()
        while True:
            try:
                return await self._lease.send_command(
                    context, request, response_type, is_repeatable=False, ends_at_failover=ends_at_failover
                )
            except OutcomeUnknownError as error:
                if (stored := await self._resolve_final_command(context, request, since_revision, error)) is not None:
                    return stored
                ends_at_failover = False
            except RequestError as error:
                if get_failure(error).reason == coordination.Failure.REASON_CONTENDER_LOST:
                    self.record_state(ABSENT, 0)
                    raise self._build_loss_error(ABSENT) from None
                raise self._lease.context.get_cause() or error from None

    async def _resolve_final_command(
        self,
        context: Context,
        request: coordination.CompleteRequest | coordination.TransferRequest,
        since_revision: int,
        unknown_outcome: OutcomeUnknownError,
    ) -> coordination.Contender | None:
        """Return None if the command was not applied, and can no longer be. Raise if the cluster cannot tell."""
        with contextlib.suppress(QuorateError):
            stored, revision = await self._find_contender(context)
            if stored.token == self.token:
                if await self._has_returned(context, request, since_revision):
                    return coordination.Contender()
                self.record_state(stored.state, revision)
                return None
            # A worker that was lost is not created again.
            is_replaced = stored.token and isinstance(request, coordination.CompleteRequest) and request.claim_next
            if is_replaced or await self._is_own_removal(context):
                if not await self._shows_effect(context, request, revision):
                    return None
                return stored if is_replaced else coordination.Contender()
        raise unknown_outcome from None

    async def _has_returned(
        self,
        context: Context,
        request: coordination.CompleteRequest | coordination.TransferRequest,
        since_revision: int,
    ) -> bool:
        """Return whether the key has had the new lease of a transfer after since_revision, and was transferred back."""
        if not isinstance(request, coordination.TransferRequest):
            return False

        def has_new_lease(stored: pb.KeyValue) -> bool:
            return stored.create_revision == request.token and stored.lease_id == request.new_lease

        return await find_version(self.connection, context, request.key, since_revision, has_new_lease)

    async def _shows_effect(
        self, context: Context, request: coordination.CompleteRequest | coordination.TransferRequest, revision: int
    ) -> bool:
        """Follow the removal of the key by its own lease, in whose name another process can send commands too."""
        return True


async def send_fenced_call(
    context: Context, holders: Sequence[Holder], send_call: Callable[[list[coordination.Fence]], Awaitable[_Result]]
) -> _Result:
    """Pass the fences of holders to send_call, and repeat it while one of them is stale."""
    with contextlib.ExitStack() as retry:
        while True:
            fences = [await holder.build_fences(context) for holder in holders]
            try:
                return await send_call([fence for group in fences for fence in group])
            except RequestError as error:
                if get_failure(error).reason != coordination.Failure.REASON_FENCE_FAILED:
                    raise
                is_stale = False
                for holder, (first, *_) in zip(holders, fences, strict=True):
                    retry.enter_context(holder.pause_proclamations())
                    read = await holder.connection.read_range(context, pb.RangeRequest(key=first.key, keys_only=True))
                    is_stale |= await holder.refresh_fence(context, first.max_mod_revision, read)
                if not is_stale:
                    raise LockLostError(f"a lock in fences was lost: {error}") from None
