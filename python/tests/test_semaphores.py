"""Semaphores, shared locks, and acquisitions of all or any of several names."""

import asyncio
from collections.abc import Callable
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, Send, break_lock, lose_next_call, run_async, wait_until
from google.protobuf.message import Message

import quorate
from quorate._context import Context

NAMES = ["jobs/a", "jobs/b"]
ACQUISITIONS: dict[str, Callable[[quorate.Client, float], quorate.Lock]] = {
    "Acquire": lambda client, timeout: client.acquire_semaphore("jobs/a", 2, timeout=timeout),
    "AcquireAll": lambda client, timeout: client.acquire_all_locks(NAMES, timeout),
    "AcquireAny": lambda client, timeout: client.acquire_any_lock(NAMES, timeout),
}


def start_waiter(client: quorate.Client, acquire: Callable[[], quorate.Lock]) -> futures.Future[quorate.Lock]:
    key_count = len(client.list_keys("jobs/"))
    waiter = futures.ThreadPoolExecutor(1).submit(acquire)
    wait_until(lambda: len(client.list_keys("jobs/")) > key_count or waiter.done())
    assert not futures.wait([waiter], 0.02).done
    return waiter


def test_semaphore_grants_weights_in_order(client: quorate.Client) -> None:
    first, second = (client.acquire_semaphore("jobs/a", 3) for _ in range(2))
    heavy = start_waiter(client, lambda: client.acquire_semaphore("jobs/a", 3, weight=2, timeout=TIMEOUT))
    with pytest.raises(quorate.LockHeldError):
        client.try_semaphore("jobs/a", 3)
    with pytest.raises(quorate.RequestError) as refusal:
        client.acquire_semaphore("jobs/a", 4)
    assert refusal.value.reason == "REASON_DEFINITION_MISMATCH"
    break_lock(client, second)
    assert second.wait_until_ended(TIMEOUT)
    assert not heavy.done()
    second.close()
    with heavy.result(), first:
        pass
    client.try_semaphore("jobs/a", 3, 3).close()


def test_shared_holders_exclude_only_exclusive_ones(client: quorate.Client) -> None:
    with client.acquire_lock("jobs/a", shared=True), client.try_lock("jobs/a", shared=True):
        writer = start_waiter(client, lambda: client.acquire_lock("jobs/a", TIMEOUT))
        reader = start_waiter(client, lambda: client.acquire_lock("jobs/a", TIMEOUT, shared=True))
    with writer.result():
        assert not futures.wait([reader], 0.02).done
    assert reader.result().is_valid()


def test_group_is_granted_fenced_and_lost_together(client: quorate.Client) -> None:
    with client.acquire_lock("jobs/b"):
        waiter = start_waiter(client, lambda: client.acquire_all_locks([*NAMES, quorate.Share("jobs/c", 2)], TIMEOUT))
    group = waiter.result()
    assert group.names == [*NAMES, "jobs/c"]
    assert {stored.create_revision for stored in client.list_keys("jobs/")} == {group.token}
    client.try_semaphore("jobs/c", 2).close()
    assert group.commit_operations().succeeded
    client.run_transaction(quorate.Delete("jobs/b/", is_prefix=True))
    with pytest.raises(quorate.LockLostError):
        group.commit_operations(quorate.Put("jobs/result", ""))
    wait_until(lambda: not client.list_keys("jobs/"))


def test_group_moves_to_own_lease_and_to_successor(client: quorate.Client) -> None:
    with client.acquire_lock("jobs/other"), client.open_session() as session:
        group = client.acquire_all_locks(NAMES)
        assert [group.lease_id] == [stored.lease_id for stored in client.list_keys("jobs/b/")]
        group.transfer_to_lease(session.lease_id)
        with client.adopt_lock("jobs/a", session, TIMEOUT) as adopted:
            assert (adopted.names, adopted.token) == (NAMES, group.token)
        assert len(client.list_keys("jobs/")) == 1


@pytest.mark.parametrize("name_count", [2, 40])
def test_any_lock_takes_freed_name(client: quorate.Client, name_count: int) -> None:
    names = [f"jobs/{index}" for index in range(name_count)]
    holders = [client.acquire_lock(name) for name in names]
    waiters = [start_waiter(client, lambda: client.acquire_any_lock(names, TIMEOUT)) for _ in range(2)]
    previous = holders[1]
    for waiter in waiters:
        previous.close()
        lock = waiter.result()
        stored = client.get_key(lock.key)
        assert stored
        assert (lock.name, lock.token) == ("jobs/1", stored.create_revision)
        assert lock.token > previous.token
        assert lock.commit_operations().succeeded
        with pytest.raises(quorate.DeadlineExceededError):
            client.acquire_lock("jobs/1", 0.05)
        previous = lock
    break_lock(client, previous)
    assert previous.wait_until_ended(TIMEOUT)
    previous.close()
    with client.acquire_any_lock(names, TIMEOUT) as lock:
        assert lock.name == "jobs/1"
    assert len(client.list_keys("jobs/")) == name_count - 1


def test_large_name_set_is_sent_once(client: quorate.Client, interceptors: Interceptors) -> None:
    sizes = []

    async def record_size(_: Context, request: Message, send: Send) -> object:
        sizes.append(request.ByteSize())
        return await send()

    interceptors["AcquireAny"] = record_size
    names = [f"jobs/{index}" for index in range(1000)]
    assert len({client.acquire_any_lock(names, TIMEOUT).name for _ in range(3)}) == 3
    assert [size > 1000 for size in sizes] == [False, True, False, False]


@pytest.mark.parametrize("is_executed", [True, False])
@pytest.mark.parametrize("method", ACQUISITIONS)
def test_lost_command_leaves_one_grant_or_none(
    client: quorate.Client, interceptors: Interceptors, method: str, is_executed: bool
) -> None:
    lose_next_call(interceptors, method, is_executed)
    with ACQUISITIONS[method](client, TIMEOUT) as lock:
        assert lock.commit_operations().succeeded
        lose_next_call(interceptors, "Release", is_executed)
    assert client.list_keys("jobs/") == []
    lose_next_call(interceptors, method, is_executed, is_silent=True)
    with pytest.raises(quorate.DeadlineExceededError):
        ACQUISITIONS[method](client, 0.05)
    wait_until(lambda: not client.list_keys("jobs/"))


def test_bad_arguments_and_denied_names_change_nothing(client: quorate.Client) -> None:
    for acquire in (client.acquire_all_locks, client.acquire_any_lock):
        with pytest.raises(TypeError, match="names is a str"):
            acquire("jobs/a")
        with pytest.raises(ValueError, match="names is empty"):
            acquire([])
        with pytest.raises(quorate.RequestError, match="permission for the key NAME"):
            acquire(["jobs/a", "forbidden"])
    for names in (["jobs/a"] * 2, [f"jobs/{index}" for index in range(129)]):
        with pytest.raises(quorate.RequestError) as refusal:
            client.acquire_all_locks(names)
        assert refusal.value.code == "INVALID_ARGUMENT"
    for capacity, weight in ((0, 1), (2, 0), (2, 3)):
        with pytest.raises(ValueError, match="expected 1 <= weight <= capacity"):
            client.acquire_semaphore("jobs/a", capacity, weight)
    assert client.list_keys("jobs/") == []


@run_async
async def test_waiters_outlast_restart_and_cancellation(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    async with deployment.create_async_client() as client:
        holder = await client.acquire_all_locks([*NAMES, "jobs/c", "jobs/d", "jobs/e"])
        waiters = [
            asyncio.create_task(acquisition)
            for _ in range(2)
            for acquisition in (
                client.acquire_any_lock(NAMES),
                client.acquire_all_locks(["jobs/c", "jobs/d"]),
                client.acquire_semaphore("jobs/e", 2),
            )
        ]
        while len(await client.list_keys("")) < 13:
            await asyncio.sleep(0.01)
        deployment.restart_replica(replica)
        for waiter in waiters[:3]:
            waiter.cancel()
        await holder.close()
        for waiter in waiters[3:]:
            async with await asyncio.wait_for(waiter, TIMEOUT) as lock:
                assert (await lock.commit_operations()).succeeded
        await asyncio.wait(waiters)
        observer = deployment.open_client()
        wait_until(lambda: not observer.list_keys(""))


def test_share_and_worker_are_no_leaders(client: quorate.Client) -> None:
    client.get_queue("jobs/q").submit_items("scene")
    with client.acquire_lock("jobs/a", shared=True), client.get_queue("jobs/q").claim_job():
        assert [client.get_leader("jobs/a"), client.get_leader("jobs/q")] == [None, None]
