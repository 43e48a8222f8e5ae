"""The contenders of the commands that take locks."""

from __future__ import annotations

import hashlib
from collections.abc import Iterable

from . import _coordination_pb2 as coordination
from ._contender import ContenderServices
from ._context import Context
from ._holder import Holder
from ._lock_lease import ALL_NAMES, LockLease
from ._outcome import get_failure
from .errors import RequestError
from .transactions import decode_key

# For more names, AcquireAny first sends only their hash.
_MAX_INLINE_NAME_COUNT = 32


class LockContender(Holder):
    """A lock, a candidate or a share of one name."""

    def __init__(self, request: coordination.AcquireRequest, lease: LockLease, services: ContenderServices) -> None:
        super().__init__(lease, services, request.name, [request.name])
        self._request = request

    async def _join_queue(self) -> coordination.Contender:
        return (await self._lease.send_command(self.context, self._request, coordination.AcquireResponse)).contender

    def _describe_permissions(self) -> str:
        name = decode_key(self.name)
        return f"a lock needs read and write permission for the key {name!r} and the prefix {name + '/'!r}"


class GroupContender(Holder):
    """Several names. Their keys change together, so the first one stands for all."""

    def __init__(self, request: coordination.AcquireAllRequest, lease: LockLease, services: ContenderServices) -> None:
        super().__init__(lease, services, request.resources[0].name, [resource.name for resource in request.resources])
        self._request = request

    async def _join_queue(self) -> coordination.Contender:
        response = await self._lease.send_command(self.context, self._request, coordination.AcquireAllResponse)
        self.fences = [coordination.Fence(key=member.key, token=member.token) for member in response.contenders]
        return next(iter(response.contenders), coordination.Contender())


class NameSet:
    """The names of AcquireAny."""

    def __init__(self, names: Iterable[bytes]) -> None:
        self.names = sorted(set(names))
        self.id = hashlib.sha256(b"".join(len(name).to_bytes(4, "big") + name for name in self.names)).digest()
        self.waiter_name = self.names[0] + b"/any-" + self.id[:16].hex().encode()


class AnyContender(Holder):
    """The waiter for any name of a set. Its grant creates a key for one name, so it shares its lease with no other."""

    has_separate_holder = True

    def __init__(self, name_set: NameSet, value: bytes, lease: LockLease, services: ContenderServices) -> None:
        super().__init__(lease, services, name_set.waiter_name, [ALL_NAMES])
        self._name_set = name_set
        self._value = value

    async def _join_queue(self) -> coordination.Contender:
        if len(self._name_set.names) > _MAX_INLINE_NAME_COUNT:
            try:
                return await self._send_request(coordination.AcquireAnyRequest(set_id=self._name_set.id))
            except RequestError as error:
                if get_failure(error).reason != coordination.Failure.REASON_UNKNOWN_NAME_SET:
                    raise
        return await self._send_request(coordination.AcquireAnyRequest(names=self._name_set.names))

    async def _send_request(self, request: coordination.AcquireAnyRequest) -> coordination.Contender:
        request.value = self._value
        request.checks_loss_revision = True
        response = await self._lease.send_command(self.context, request, coordination.AcquireAnyResponse)
        self._record_holder(response.holder)
        return response.contender

    def _record_holder(self, holder: coordination.Contender) -> None:
        if holder.token:
            self.fences = [coordination.Fence(key=holder.key, token=holder.token)]

    async def _read_grant(self, context: Context) -> None:
        if not self.fences:
            self._record_holder((await self._send_wait(context)).holder)


class AdoptedContender(Holder):
    """A holder that another client has transferred to the lease. members[0] is the key of the requested name."""

    def __init__(
        self, members: list[coordination.Contender], send_time: float, lease: LockLease, services: ContenderServices
    ) -> None:
        if members[0].form == coordination.CONTENDER_FORM_WORKER:
            raise ValueError(f"{decode_key(members[0].name)!r} is a job, expected a lock: use WorkQueue.adopt_job")
        super().__init__(lease, services, members[0].name, [member.name for member in members])
        self.send_time = send_time
        self.fences = [coordination.Fence(key=member.key, token=member.token) for member in members]
        self._stored = members[0]

    async def _join_queue(self) -> coordination.Contender:
        return self._stored
