"""Holders and waiters during an outage that outlasts the TTL."""

import queue
import signal

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, Send, break_lock, start_acquisition, wait_until
from google.protobuf.message import Message

import quorate
from quorate._context import Context

TTL = 3


def test_outage_suspends_only_those_that_allow_it(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    client = deployment.open_client(TTL)
    suspendable, limited, ordinary, with_own_lease = (client.acquire_lock(name) for name in "abcd")
    session = client.open_session()
    resuming = (suspendable, with_own_lease, session)
    causes: queue.SimpleQueue[quorate.QuorateError] = queue.SimpleQueue()
    for holder in resuming:
        holder.allow_suspension()
        holder.add_end_callback(causes.put)
    assert with_own_lease.lease_id
    limited.allow_suspension(0.2)
    waiter = start_acquisition(client, "a", 2)
    keys = client.list_keys("a/")

    replica.send_signal(signal.SIGSTOP)
    for holder in resuming:
        assert holder.wait_until_ended(TIMEOUT)
        assert isinstance(causes.get(timeout=TIMEOUT), quorate.SuspendedError)
        assert not holder.wait_until_resumed(0.01)
        with pytest.raises(quorate.SuspendedError):
            holder.raise_if_ended()
    wait_until(lambda: suspendable.get_remaining_ttl() < -0.3 * TTL)
    deployment.restart_replica(replica)

    assert all(holder.wait_until_resumed(TIMEOUT) and holder.is_valid() for holder in resuming)
    for lock in (limited, ordinary):
        with pytest.raises(quorate.LeaseUnconfirmedError):
            lock.wait_until_resumed(TIMEOUT)
    wait_until(lambda: not client.list_keys("b/") and not client.list_keys("c/"))
    with suspendable:
        assert client.list_keys("a/") == keys
    assert waiter.result().token == max(stored.create_revision for stored in keys)
    client.close()


def test_lone_waiter_outlasts_paused_replica(deployment: Deployment) -> None:
    """No suspendable holder keeps the waiter's lease in use."""
    replica = deployment.start_replica()
    client = deployment.open_client(TTL)
    holder = deployment.open_client().acquire_lock("a")
    waiter = start_acquisition(client, "a", 2)
    first_token = max(stored.create_revision for stored in client.list_keys("a/"))
    (lease,) = client._registry._shared_leases
    replica.send_signal(signal.SIGSTOP)
    wait_until(lambda: lease.get_time_until(1) < 0)
    replica.send_signal(signal.SIGCONT)
    holder.close()
    lock = waiter.result()
    # The lease may have expired during the pause. Only then does the waiter have a new position.
    assert (lock.token == first_token) == (lock.key == f"a/{lease.id:x}")
    assert lock.token >= first_token
    assert lock.commit_operations().succeeded
    wait_until(lambda: [stored.key for stored in client.list_keys("")] == [lock.key])


@pytest.mark.usefixtures("_without_watches")
def test_suspended_lock_resumes_only_if_intact(deployment: Deployment, interceptors: Interceptors) -> None:
    """The cluster gets the renewals, but their responses are lost."""

    async def lose_response(_context: Context, _request: Message, send: Send) -> object:
        await send()
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    deployment.start_replica()
    client = deployment.open_client(TTL)
    intact, marked, deleted = locks = [client.acquire_lock(name) for name in "abc"]
    for lock in locks:
        lock.allow_suspension()
    interceptors["Renew"] = lose_response
    assert all(lock.wait_until_ended(TIMEOUT) for lock in locks)
    break_lock(client, marked)
    break_lock(client, deleted, immediately=True)
    del interceptors["Renew"]
    for lock in (marked, deleted):
        with pytest.raises(quorate.LockLostError):
            lock.wait_until_resumed(TIMEOUT)
    assert intact.wait_until_resumed(TIMEOUT)


def test_expiry_ends_suspended_holder_and_waiter_queues_again(
    deployment: Deployment, interceptors: Interceptors
) -> None:
    async def drop_request(*_: object) -> object:
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    deployment.start_replica()
    client = deployment.open_client(TTL)
    lock = client.acquire_lock("a")
    lock.allow_suspension()
    holder = deployment.open_client().acquire_lock("b")
    waiter = start_acquisition(client, "b", 2)
    first_token = max(stored.create_revision for stored in client.list_keys("b/"))
    interceptors["Renew"] = drop_request
    wait_until(lambda: not client.get_key(lock.key))
    assert not lock.is_valid()
    del interceptors["Renew"]
    with pytest.raises((quorate.LockLostError, quorate.LeaseEndedError)):
        lock.wait_until_resumed(TIMEOUT)
    holder.close()
    assert waiter.result().token > first_token
    wait_until(lambda: [stored.key for stored in client.list_keys("")] == [waiter.result().key])


def test_rejected_renewal_ends_suspension(deployment: Deployment, interceptors: Interceptors) -> None:
    async def deny_call(*_: object) -> object:
        raise quorate.RequestError("PERMISSION_DENIED", "etcdserver: permission denied")

    deployment.start_replica()
    lock = deployment.open_client(TTL).acquire_lock("a")
    lock.allow_suspension()
    interceptors["Renew"] = deny_call
    assert lock.wait_until_ended(TIMEOUT)
    with pytest.raises(quorate.LeaseUnconfirmedError, match="permission denied"):
        lock.wait_until_resumed(TIMEOUT)
