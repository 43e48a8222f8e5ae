"""Many locks on one lease, and how each learns of its loss."""

import math
import time
from collections.abc import Awaitable, Callable
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, Interceptor, break_lock, send_request, start_acquisition, wait_until
from google.protobuf.message import Message

import quorate
from quorate import _etcd_pb2 as pb
from quorate._context import Context
from quorate._link import LEASE_SERVICE

TTL = 5


def list_lease_ids(client: quorate.Client) -> set[int]:
    return {stored.lease_id for stored in client.list_keys("jobs/")}


def is_lease_alive(client: quorate.Client, lease_id: int) -> bool:
    request = pb.LeaseRequest(lease_id=lease_id)
    return send_request(client, LEASE_SERVICE + "LeaseTimeToLive", request, pb.LeaseResponse).ttl >= 0


def get_deadline(session: quorate.Session) -> float:
    return time.monotonic() + session.get_remaining_ttl()


def wait_for_renewal(session: quorate.Session) -> None:
    start_time = time.monotonic()
    wait_until(lambda: get_deadline(session) > start_time + TTL or not session.is_valid())
    session.raise_if_ended()


def test_locks_share_one_lease(client: quorate.Client) -> None:
    with futures.ThreadPoolExecutor(8) as workers:
        locks = list(workers.map(client.acquire_lock, [f"jobs/{index}" for index in range(40)]))
    assert len(list_lease_ids(client)) == 1
    waiter = start_acquisition(client, "jobs/0", 2)
    assert len(list_lease_ids(client)) == 2
    locks[0].close()
    assert all(lock.commit_operations().succeeded for lock in [waiter.result(), *locks[1:]])


@pytest.mark.parametrize("is_alone", [True, False])
def test_lease_id_ends_with_its_lock(client: quorate.Client, is_alone: bool) -> None:
    others = [] if is_alone else [client.acquire_lock("jobs/earlier")]
    with client.acquire_lock("jobs/a") as lock:
        with futures.ThreadPoolExecutor(4) as workers:
            (lease_id,) = set(workers.map(lambda _: lock.lease_id, range(4)))
        client.put_key("jobs/status", "", lease_id)
        others.append(client.acquire_lock("jobs/later"))
        waiter = start_acquisition(client, "jobs/a", 2)
        lock.proclaim_value("moved")
        assert {stored.key for stored in client.list_keys("jobs/") if stored.lease_id == lease_id} == {
            lock.key,
            "jobs/status",
        }
        assert not futures.wait([waiter], 0.2).done
    assert waiter.result().commit_operations(quorate.Get("jobs/status")).keys == {}
    assert not is_lease_alive(client, lease_id)
    assert all(other.commit_operations().succeeded for other in others)


def test_released_lock_does_not_reveal_shared_lease(client: quorate.Client) -> None:
    lock = client.acquire_lock("jobs/a")
    lock.close()
    lease_id = lock.lease_id
    with pytest.raises(quorate.RequestError, match="lease not found"):
        client.put_key("jobs/status", "", lease_id)


def test_lease_id_returns_when_its_lock_ends_in_outage(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    client = deployment.open_client(TTL)
    locks = [client.acquire_lock(f"jobs/{index}") for index in range(2)]
    replica.kill()
    replica.wait()
    assert locks[0].lease_id < 0
    assert not locks[0].is_valid()
    client.close()
    assert locks[1].lease_id < 0


@pytest.mark.usefixtures("_without_watches")
def test_with_block_reports_loss_of_last_lock_on_retired_lease(client: quorate.Client) -> None:
    lock = client.acquire_lock("jobs/a")
    (lease_id,) = list_lease_ids(client)
    # This key makes the next acquisition take another lease, and the first one then ends with its last lock.
    client.put_key(f"jobs/b/{lease_id:x}", "data")
    client.acquire_lock("jobs/b", TIMEOUT)
    with pytest.raises(quorate.LockLostError), lock:
        break_lock(client, lock, immediately=True)


def test_unused_lease_is_revoked(deployment: Deployment) -> None:
    deployment.start_replica()
    client = deployment.open_client(TTL)
    with client.acquire_lock("jobs/a"):
        (lease_id,) = list_lease_ids(client)
    wait_until(lambda: not is_lease_alive(client, lease_id))


def test_lock_replaces_revoked_idle_lease(client: quorate.Client) -> None:
    with client.acquire_lock("jobs/a"):
        (lease_id,) = list_lease_ids(client)
    send_request(client, LEASE_SERVICE + "LeaseRevoke", pb.LeaseRequest(lease_id=lease_id), pb.HeaderResponse)
    assert client.acquire_lock("jobs/a", TIMEOUT).is_valid()


def test_break_gives_notice(client: quorate.Client) -> None:
    holder = client.acquire_lock("jobs/a")
    other = client.acquire_lock("jobs/b")
    waiter = start_acquisition(client, "jobs/a", 2)
    break_lock(client, holder)
    assert holder.wait_until_ended(TIMEOUT)
    with pytest.raises(quorate.LockLostError, match="was broken"):
        holder.raise_if_ended()
    assert not futures.wait([waiter], 0.3).done
    holder.close()
    assert waiter.result().token > holder.token
    assert other.commit_operations().succeeded


def test_successor_of_broken_lock_starts_after_its_deadline(deployment: Deployment) -> None:
    deployment.start_replica()
    client = deployment.open_client(TTL)
    holder = client.acquire_lock("jobs/a")
    other = client.acquire_lock("jobs/b")
    break_lock(client, holder)
    deployment.open_client().acquire_lock("jobs/a", TIMEOUT)
    assert not holder.is_valid()
    assert holder.get_remaining_ttl() <= 0
    assert other.is_valid()


@pytest.mark.usefixtures("_without_watches")
@pytest.mark.parametrize("has_own_lease", [True, False])
@pytest.mark.parametrize("immediately", [True, False])
def test_renewal_reports_loss(deployment: Deployment, immediately: bool, has_own_lease: bool) -> None:
    deployment.start_replica()
    client = deployment.open_client(TTL)
    other = client.acquire_lock("jobs/b")
    holder = client.acquire_lock("jobs/a")
    assert not has_own_lease or holder.lease_id
    break_lock(client, holder, immediately)
    break_time = time.monotonic()
    assert holder.wait_until_ended(TIMEOUT)
    with pytest.raises(quorate.LockLostError):
        holder.raise_if_ended()
    assert holder.get_remaining_ttl() < break_time + TTL - time.monotonic()
    wait_for_renewal(other)


@pytest.mark.usefixtures("_without_watches")
def test_renewal_does_not_extend_unverified_lock(deployment: Deployment, interceptors: dict[str, Interceptor]) -> None:
    async def block_call(context: Context, *_: object) -> object:
        await context.sleep_unless_ended(math.inf)
        raise quorate.RequestError("CANCELLED", "the call was canceled")

    deployment.start_replica()
    client = deployment.open_client(TTL)
    holder = client.acquire_lock("jobs/a")
    interceptors["ListContenders"] = block_call
    break_lock(client, holder)
    break_time = time.monotonic()
    assert holder.wait_until_ended(TIMEOUT)
    with pytest.raises(quorate.LeaseUnconfirmedError):
        holder.raise_if_ended()
    assert holder.get_remaining_ttl() < break_time + TTL - time.monotonic()


def test_intact_locks_are_renewed_without_reads(deployment: Deployment, interceptors: dict[str, Interceptor]) -> None:
    listings = []

    def record_listing(_: Context, request: Message, send: Callable[[], Awaitable[object]]) -> Awaitable[object]:
        listings.append(request)
        return send()

    deployment.start_replica()
    client = deployment.open_client(TTL)
    locks = [client.acquire_lock(f"jobs/{index}") for index in range(20)]
    client.delete_key(locks.pop().key)
    wait_for_renewal(locks[0])
    interceptors["ListContenders"] = record_listing
    wait_for_renewal(locks[0])
    assert not listings
    assert all(lock.is_valid() for lock in locks)


def test_lock_avoids_lease_whose_key_was_moved(client: quorate.Client) -> None:
    first = client.acquire_lock("jobs/a")
    session = client.open_session()
    client.put_key(first.key, "moved", session.lease_id)
    assert first.wait_until_ended(TIMEOUT)
    first.close()
    waiter = start_acquisition(client, "jobs/a", 2)
    session.close()
    assert waiter.result().key != first.key
