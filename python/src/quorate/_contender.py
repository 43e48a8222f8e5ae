"""One acquisition, from its first command to its release. The cluster decides who holds the lock."""

from __future__ import annotations

import abc
import contextlib
import dataclasses
import enum
import math
from collections.abc import Awaitable, Callable

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._connection import describe_timeout
from ._context import Context, Flag
from ._key_watcher import KeyWatch, KeyWatcher
from ._link import COORDINATION_SERVICE
from ._lock_lease import LockLease
from ._outcome import get_failure
from ._ownership import START_FRACTION, Ownership
from .errors import (
    ClosedError,
    LeaseUnconfirmedError,
    LockHeldError,
    LockLostError,
    QuorateError,
    RequestError,
)
from .transactions import decode_key

ABSENT = coordination.CONTENDER_STATE_UNSPECIFIED
_WAITING = coordination.CONTENDER_STATE_WAITING
GRANTED = coordination.CONTENDER_STATE_GRANTED
_BROKEN = coordination.CONTENDER_STATE_BROKEN

# It saves a lock that is held briefly the watch of its key.
_HOLDER_WATCH_DELAY = 0.1
# The pause after a watch or a release was rejected.
_REJECTION_DELAY = 2.0


class Departure(enum.Enum):
    """The progress of a final command: Complete, or Transfer to another client. Each replaces the Release."""

    NONE = enum.auto()
    PENDING = enum.auto()
    APPLIED = enum.auto()
    UNKNOWN = enum.auto()


@dataclasses.dataclass(frozen=True)
class ContenderServices:
    """What the contenders of one cluster need from the Registry."""

    key_watcher: KeyWatcher
    grant_lease: Callable[[Context], Awaitable[LockLease]]
    #: It makes the client end the contender at its deadline, and release it at close.
    register_contender: Callable[[Contender], None]


class Contender(Ownership):
    """The key NAME/<lease>, which waits for its lock or holds it. Each subclass has the command that creates it.

    One task sends that command and later the Release, so a caller that gives up only has to call request_release.
    """

    #: Whether a caller that has not got the grant yet needs no error if the key is deleted.
    queues_again_after_loss = False
    #: Whether the grant creates another key, which is the one that holds the lock.
    has_separate_holder = False

    def __init__(self, lease: LockLease, services: ContenderServices, name: bytes, reserved_names: list[bytes]) -> None:
        super().__init__(lease.connection, lease.cluster_context, lease.ttl, lease.send_time)
        self.name = name
        self.key = b""
        #: It is 0 until a response has shown the contender.
        self.token = 0
        #: The keys of the held names, with their tokens. It is complete when wait_for_grant returns.
        self.fences: list[coordination.Fence] = []
        #: The revision at which this holder got the lock, and the last known mod revision of the first fence's key.
        self.tenure = 0
        self.fence_revision = 0
        self.state: int = ABSENT
        #: A revision at which the contender was on its lease and not broken.
        self.verified_revision = 0
        # A revision at which all keys of fences were on the lease. Events show only one key.
        self._group_revision = 0
        self._lease = lease
        self._services = services
        self._key_watcher = services.key_watcher
        self._reserved_names = reserved_names
        # The lease to which an unfinished Transfer may have moved the key.
        self._transfer_target: LockLease | None = None
        # It exists while a command that moves or deletes the key is in progress. There is one at a time.
        self._command_ended: Flag | None = None
        self._departure = Departure.NONE
        # The events that have arrived during a final command, which may be its own.
        self._deferred_events: list[pb.KeyValue] = []
        # Why the release does not prove that the lock lasted until then.
        self._release_error: QuorateError | None = LeaseUnconfirmedError("the lock was not released")
        self._release_answered = Flag()
        #: It is set once the release of needs_explicit_release has been answered, or is not needed.
        self.explicit_release_ended = Flag()
        self._has_own_lease = False
        lease.add_contender(self)
        lease.reserved_names.update(reserved_names)

    @abc.abstractmethod
    async def _join_queue(self) -> coordination.Contender:
        """Create the contender. The result is empty if only_if_free has prevented that."""

    async def _read_grant(self, context: Context) -> None:
        """Learn what was granted, if no response or event has told that."""
        self.fences = self.fences or [coordination.Fence(key=self.key, token=self.token)]

    def _record_grant_event(self, stored: pb.KeyValue) -> None:
        """Run for the event that ends the wait."""

    def _is_unused(self, token: int) -> bool:
        """Return is_unused for the Release of token."""
        return False

    def start_lifecycle(self) -> None:
        self._services.register_contender(self)
        self.cluster_context.start_task(self._run_lifecycle())

    def get_stop_cause(self) -> QuorateError | None:
        if self._departure is not Departure.NONE:
            return ClosedError("completed or transferred by its owner")
        return super().get_stop_cause()

    def get_exclusive_time(self) -> float:
        return self.get_time_until(1) if self.state == _BROKEN else super().get_exclusive_time()

    def has_departed(self) -> bool:
        return self._departure is not Departure.NONE

    def ends_with(self, other: Ownership) -> bool:
        return other in (self, self._lease)

    def is_closing(self) -> bool:
        return super().is_closing() or self._lease.is_closing()

    def get_intact_revision(self) -> int:
        """Return a revision at which all keys were on the lease and not broken."""
        has_one_key = len(self.fences) <= 1 and not self.has_separate_holder
        return self.verified_revision if has_one_key else min(self.verified_revision, self._group_revision)

    def record_listing(
        self, listed: dict[tuple[bytes, int], coordination.Contender], revision: int, send_time: float
    ) -> None:
        """Record a listing of the lease, by key and token, that started after the renewal of send_time."""
        stored = listed.get((self.key, self.token), coordination.Contender())
        # The listing can precede the grant that has created a key.
        is_whole = all((fence.key, fence.token) in listed or fence.token > revision for fence in self.fences)
        self.record_state(stored.state if is_whole else ABSENT, revision, stored.mod_revision)
        if self.fences or self.is_waiting() or not self.has_separate_holder:
            self._group_revision = max(self._group_revision, revision)
            self.extend_deadline(send_time)

    def is_waiting(self) -> bool:
        return self.state == _WAITING

    def is_settled_on(self, lease: LockLease) -> bool:
        """Return whether the renewals and listings of lease apply to the contender."""
        return self.token != 0 and self._lease is lease and not self._command_ended and not self.context.has_ended()

    async def wait_for_grant(self, context: Context) -> None:
        """Return when the lock is held with a recent renewal. After an outage, its deadline may be near."""
        with Context(context, self.context) as wait_context:
            await self._wait_until(context, wait_context, lambda: self.state == GRANTED)
            await self._read_grant(wait_context)
            await self._wait_until(context, wait_context, lambda: self.get_time_until(START_FRACTION) > 0)
        self.max_suspension = 0

    async def _wait_until(self, context: Context, wait_context: Context, condition: Callable[[], bool]) -> None:
        while self.check_deadline() and not condition():
            self.changed.clear()
            await wait_context.wait_for_flag(self.changed)
            if cause := context.get_cause():
                raise describe_timeout(cause, "" if self.token else self.context.last_failure)
        self.context.raise_if_ended()

    async def _send_wait(self, context: Context) -> coordination.WaitResponse:
        """Read the details of a grant that has happened."""
        request = coordination.WaitRequest(key=self.key, token=self.token)
        try:
            method = COORDINATION_SERVICE + "Wait"
            return await self.connection.send_request(context, method, request, coordination.WaitResponse)
        except RequestError as error:
            if get_failure(error).reason != coordination.Failure.REASON_CONTENDER_LOST:
                raise
            self.record_state(_BROKEN, 0)
            raise self._build_loss_error(_BROKEN) from None

    def record_state(self, state: int, revision: int, mod_revision: int = 0) -> None:
        """Record what a response, an event or a listing has shown at revision. They arrive in any order.

        mod_revision is that of the key, if it differs from revision.
        """
        if state not in (_WAITING, GRANTED):
            self.state = state
            self.report_loss(self._build_loss_error(state))
        elif self.state != GRANTED:
            self.state = state
            self.changed.set()
            if state == _WAITING:
                # A waiter does no work, so it keeps its position through any outage.
                self.max_suspension = math.inf
            else:
                self.tenure = self.fence_revision = mod_revision or revision
        self.verified_revision = max(self.verified_revision, revision)

    def _build_loss_error(self, state: int) -> LockLostError:
        if state == _BROKEN:
            return LockLostError(f"the lock {decode_key(self.name)!r} was broken")
        return LockLostError(f"the lock key {decode_key(self.key)!r} was deleted, or has left its lease")

    async def _run_lifecycle(self) -> None:
        first_lease = self._lease
        first_epoch = first_lease.epoch
        try:
            if not self.token:
                await self._create_contender()
        except QuorateError as error:
            self.request_release(error)
        # Any unknown outcome on this lease may be that of an Acquire which is still on its way.
        may_exist = self.token != 0 or first_lease.epoch != first_epoch
        await self.context.sleep_unless_ended()
        if self._has_own_lease:
            self._lease.context.cancel(self.context.get_cause() or ClosedError())
        await self.wait_until_work_stops()
        await self._wait_for_command(self.cluster_context)
        if may_exist and self.needs_explicit_release() and self._departure is not Departure.APPLIED:
            # The revocation or another release follows an error, which therefore costs only an attempt.
            with contextlib.suppress(QuorateError):
                await self._send_release()
                may_exist = self._has_own_lease
        self.explicit_release_ended.set()
        if self._has_own_lease:
            # One commit deletes the key and all others of the lease, so the next holder sees none of them.
            self._lease.request_release(ClosedError("the lock was released"))
        if self._lease.release_context.has_ended():
            await self.cluster_context.wait_for_flag(self._lease.released)
        if may_exist and self._departure is not Departure.APPLIED:
            await self._delete_key()
        self._release_answered.set()
        first_lease.reserved_names.difference_update(self._reserved_names)
        for lease in filter(None, (self._lease, self._transfer_target)):
            lease.remove_contender(self)
        self.released.set()

    async def _create_contender(self) -> None:
        name = decode_key(self.name)
        try:
            stored = await self._join_queue()
        except RequestError as error:
            if get_failure(error).reason == coordination.Failure.REASON_KEY_EXISTS:
                self._lease.is_shared = False
            if error.code != "PERMISSION_DENIED":
                raise
            raise RequestError(error.code, f"{error}: {self._describe_permissions()}") from None
        if not stored.token:
            raise LockHeldError(f"the lock {name!r} is held")
        self._record_contender(stored)

    def _describe_permissions(self) -> str:
        return "a lock needs read and write permission for the key NAME and the prefix NAME/ of each of its names"

    def _record_contender(self, stored: coordination.Contender) -> None:
        self.key = stored.key
        self.token = stored.token
        self._group_revision = stored.mod_revision
        self.record_state(stored.state, stored.mod_revision)
        self._watch_key(_HOLDER_WATCH_DELAY if self.state == GRANTED else 0)
        self._request_missed_renewal()

    def _request_missed_renewal(self) -> None:
        if self.send_time < self._lease.send_time:
            # The contender has missed a renewal during its command.
            self._lease.request_listing()

    def _watch_key(self, delay: float) -> None:
        watch = KeyWatch(self.context, self.key, self.verified_revision, self._handle_event, self._handle_watch_end)
        self._key_watcher.add_watch(watch, delay)

    def _handle_event(self, stored: pb.KeyValue) -> None:
        if stored.mod_revision <= self.verified_revision:
            return
        if self._departure is Departure.PENDING:
            self._deferred_events.append(stored)
            return
        lease_ids = [lease.id for lease in (self._lease, self._transfer_target) if lease]
        if stored.create_revision != self.token or stored.lease_id not in lease_ids:
            self.record_state(ABSENT, 0)
        elif stored.contender_state == ABSENT:
            self._lease.request_listing()
        else:
            # A later version may have the value of a user's put.
            if self.is_waiting() and stored.contender_state == GRANTED and stored.version == 2:
                self._record_grant_event(stored)
            self.record_state(stored.contender_state, stored.mod_revision)

    def _handle_watch_end(self, refusal: RequestError | None) -> None:
        """Replace the watch, after a listing has made up for the changes that it has missed."""
        if refusal and self.is_waiting():
            self.report_loss(refusal)
        else:
            self.context.start_task(self._restart_watch(_REJECTION_DELAY if refusal else 0))

    async def _restart_watch(self, delay: float) -> None:
        if await self.context.sleep_unless_ended(delay):
            previous_revision = self.verified_revision
            await self.context.wait_for_flag(self._lease.request_listing())
            # After a rejected listing, the new watch would end as the previous one has.
            self._watch_key(0 if self.verified_revision > previous_revision else _REJECTION_DELAY)

    async def _delete_key(self) -> None:
        """Release the contender, or else let its lease end when no other lock needs it."""
        while True:
            try:
                await self._send_release()
            except QuorateError as error:
                self._answer_release(error)
            else:
                return
            self._lease.is_shared = False
            is_lease_needed = any(not other.context.has_ended() for other in self._lease.contenders)
            if not is_lease_needed or not await self._lease.context.sleep_unless_ended(_REJECTION_DELAY):
                return

    def _answer_release(self, error: QuorateError | None) -> None:
        """Record the result while the contender is on its lease, so that only Client.close can have closed that."""
        is_client_closed = isinstance(self._lease.context.get_cause(), ClosedError)
        self._release_error = None if is_client_closed else error
        self._release_answered.set()

    async def _send_release(self) -> None:
        context = self.cluster_context
        lease = self._lease
        token = self.token
        if not token or self._departure is Departure.UNKNOWN:
            stored, _ = await self._find_contender(context)
            if not stored.token:
                return
            self.key = stored.key
            token = stored.token
        first_epoch = lease.epoch
        request = coordination.ReleaseRequest(key=self.key, token=token, is_unused=self._is_unused(token))
        state = (await lease.send_command(context, request, coordination.ReleaseResponse)).previous_state
        if state == ABSENT and lease.epoch != first_epoch:
            is_released = await self._is_own_removal(lease.context)
            self._answer_release(None if is_released else LeaseUnconfirmedError("the response to the release was lost"))
        else:
            self._answer_release(None if state == GRANTED else self._build_loss_error(state))

    async def _find_contender(self, context: Context) -> tuple[coordination.Contender, int]:
        """Fence the unanswered commands. Return the lease's contender with the key, or an empty one, and the revision.

        After transfers, a lease can have several contenders of one name.
        """
        await self._lease.send_command(context, coordination.RaiseEpochRequest(), coordination.RaiseEpochResponse)
        listed, revision = await self.connection.list_contenders(context, self.name, self._lease.id)
        key = self.key or b"%s/%x" % (self.name, self._lease.id)
        return next((stored for stored in listed if stored.key == key), coordination.Contender()), revision

    async def _is_own_removal(self, context: Context) -> bool:
        """Return whether only an unanswered command of this contender can have removed it from its lease."""
        with contextlib.suppress(QuorateError):
            request = coordination.RenewRequest(lease=self._lease.id)
            method = COORDINATION_SERVICE + "Renew"
            renewal = await self.connection.send_small_request(context, method, request, coordination.RenewResponse)
            if renewal.ttl_seconds <= 0 or not renewal.loss_revision:
                return False
            if renewal.loss_revision <= self.verified_revision:
                return True
            # The lease's last loss was another contender's if this key was unchanged at that revision.
            read = pb.RangeRequest(key=self.key, revision=renewal.loss_revision)
            return any(
                stored.create_revision == self.token and stored.mod_revision <= self.verified_revision
                for stored in (await self.connection.read_range(context, read)).key_values
            )
        return False

    async def _wait_for_command(self, context: Context) -> None:
        while self._command_ended and not context.has_ended():
            await context.wait_for_flag(self._command_ended)
