"""Asks the host proxy to revoke a lease when this process exits."""

from __future__ import annotations

import contextlib
import os
import pathlib

from . import _coordination_pb2 as coordination
from . import _etcd_pb2 as pb
from ._context import Context
from ._lease import Lease
from ._link import COORDINATION_SERVICE
from ._renewer import RENEW_FRACTION
from .errors import ClosedError, QuorateError

# The index of the start time among the fields of /proc/self/stat that follow the command's name.
_START_TICKS_INDEX = 19


def describe_own_process() -> coordination.Process:
    fields = pathlib.Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()
    return coordination.Process(id=os.getpid(), start_ticks=int(fields[_START_TICKS_INDEX]))


async def bind_lease(context: Context, lease: Lease, process: coordination.Process) -> None:
    """Keep lease bound to process until it ends. If the first call fails, release the lease and raise."""
    request = coordination.BindLeaseRequest(lease=lease.id, processes=[process])

    async def send_binding(request_context: Context) -> None:
        method = COORDINATION_SERVICE + "BindLease"
        await lease.connection.send_small_request(request_context, method, request, pb.HeaderResponse)

    async def repeat_binding() -> None:
        """Tell a proxy that has restarted. Without a binding, the lease expires after its TTL."""
        while await lease.context.sleep_unless_ended(RENEW_FRACTION * lease.ttl):
            with contextlib.suppress(QuorateError):
                await send_binding(lease.context)

    try:
        await send_binding(context)
    except QuorateError:
        lease.request_release(ClosedError("the lease was not bound to this process"))
        raise
    lease.context.start_task(repeat_binding())
