"""An overloaded cluster extends leases, and a holder counts that only for the locks that a renewal confirms."""

import math
import time

import pytest
from conftest import TIMEOUT, Deployment, Interceptor, break_lock, send_request, wait_until

import quorate
from quorate import _etcd_pb2 as pb
from quorate._context import Context

TTL = 6


def report_overload(client: quorate.Client) -> None:
    send_request(client, "/quorate.v2.Proxy/ReportOverload", pb.Empty(), pb.HeaderResponse)


def test_renewals_extend_lock_and_continue_early(deployment: Deployment) -> None:
    deployment.start_replica()
    client = deployment.open_client(TTL)
    lock = client.acquire_lock("job")

    def is_extended_beyond(deadline: float) -> bool:
        report_overload(client)
        return time.monotonic() + lock.get_remaining_ttl() > deadline and lock.get_remaining_ttl() > 2 * TTL

    wait_until(lambda: is_extended_beyond(0))
    first_deadline = time.monotonic() + lock.get_remaining_ttl()
    assert lock.get_remaining_ttl() < 3 * TTL
    wait_until(lambda: is_extended_beyond(first_deadline + 1))
    # Otherwise a late renewal would have no more time than without the extension.
    assert first_deadline - time.monotonic() > TTL


@pytest.mark.usefixtures("_without_watches")
def test_extension_after_break_does_not_extend_lock(
    deployment: Deployment, interceptors: dict[str, Interceptor]
) -> None:
    async def block_call(context: Context, *_: object) -> object:
        await context.sleep_unless_ended(math.inf)
        raise quorate.RequestError("CANCELLED", "the call was canceled")

    deployment.start_replica()
    client = deployment.open_client(TTL)
    holder = client.acquire_lock("job")
    interceptors["ListContenders"] = block_call
    break_lock(client, holder)
    break_time = time.monotonic()
    report_overload(client)
    assert holder.wait_until_ended(TIMEOUT)
    assert time.monotonic() + holder.get_remaining_ttl() < break_time + TTL
