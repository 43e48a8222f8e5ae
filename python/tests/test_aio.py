"""The asyncio interface: cancellation, and an event loop that is blocked."""

import asyncio
import contextlib
import inspect
import signal
import time
from collections.abc import AsyncIterator

import pytest
from conftest import TIMEOUT, Deployment, break_lock, find_free_address, run_async, wait_until

import quorate
from quorate import aio


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


@pytest.mark.parametrize("name", aio.__all__)
def test_classes_have_same_members(name: str) -> None:
    blocking, asynchronous = (
        {member for member, _ in inspect.getmembers(getattr(module, name)) if not member.startswith("_")}
        for module in (quorate, aio)
    )
    assert blocking ^ asynchronous <= {"lease_id", "guard_work"}


@run_async
async def test_calls_are_awaited(deployment: Deployment, client: quorate.Client) -> None:
    async with deployment.create_async_client() as tasks:
        cache = await tasks.open_cache("config/")
        watch = await tasks.open_watch("config/a")
        snapshot = cache.get_snapshot()
        async with await tasks.acquire_leadership("job", "first") as lock:
            await lock.proclaim_value("second")
            assert await tasks.get_leader("job") == client.get_key(lock.key)
            result = await lock.commit_operations(quorate.Put("config/a", "1", await lock.get_lease_id()))
            assert (await anext(watch)).revision == result.revision
            assert (await cache.wait_for_change(snapshot)).values == {"config/a": b"1"}
            assert not await lock.wait_until_ended(0.01)
        assert (await anext(watch)).deleted_keys == ["config/a"]
        await tasks.try_lock("other")
    assert client.list_keys("") == []
    assert [change async for change in watch] == []


@run_async
async def test_failed_connection_is_reported() -> None:
    with pytest.raises(quorate.DeadlineExceededError):
        async with aio.Client(find_free_address(), request_timeout=0.2):
            pass


@run_async
async def test_tasks_exclude_each_other(deployment: Deployment, client: quorate.Client) -> None:
    async def increment_counter() -> None:
        async with await tasks.acquire_lock("job") as lock:
            stored = await tasks.get_key("counter")
            await lock.commit_operations(quorate.Put("counter", str(int(stored.value) + 1 if stored else 1)))

    async with deployment.create_async_client() as tasks:
        await asyncio.gather(*(increment_counter() for _ in range(30)))
    assert [stored.value for stored in client.list_keys("")] == [b"30"]


@pytest.mark.parametrize("cancel_count", [1, 2])
@run_async
async def test_cancellation_at_any_step_orphans_no_lock(
    deployment: Deployment, client: quorate.Client, cancel_count: int
) -> None:
    """The test's loop blocks before each step, so the cancellation meets both pending and delivered results."""

    async def hold_lock() -> None:
        async with await tasks.acquire_lock("job"):
            await asyncio.sleep(0)

    async with deployment.create_async_client() as tasks:
        for step_count in range(1, 14):
            for delay in (0, 0.005):
                task = asyncio.create_task(hold_lock())
                for _ in range(step_count):
                    await asyncio.sleep(0)
                    time.sleep(delay)
                for _ in range(cancel_count):
                    task.cancel()
                    await asyncio.sleep(0)
                await asyncio.wait([task])
                assert task.cancelled() or not task.exception()
                await (await tasks.acquire_lock("job", TIMEOUT)).close()
        wait_until(lambda: not client.list_keys(""))


@run_async
async def test_canceled_waiter_leaves_queue(deployment: Deployment, client: quorate.Client) -> None:
    async with deployment.create_async_client() as tasks:
        with client.acquire_lock("job") as holder:
            waiter = asyncio.create_task(tasks.acquire_lock("job"))
            await asyncio.to_thread(wait_until, lambda: len(client.list_keys("job/")) == 2)
            waiter.cancel()
            await asyncio.wait([waiter])
            wait_until(lambda: [stored.key for stored in client.list_keys("")] == [holder.key])


@run_async
async def test_canceled_read_of_watch_loses_no_change(deployment: Deployment, client: quorate.Client) -> None:
    async with deployment.create_async_client() as tasks, await tasks.open_watch("key") as watch:
        read = asyncio.create_task(watch.__anext__())
        await asyncio.sleep(0)
        revision = client.put_key("key", "")
        wait_until(lambda: watch._buffer.changes)
        read.cancel()
        await asyncio.wait([read])
        assert read.cancelled()
        assert (await anext(watch)).revision == revision


@contextlib.asynccontextmanager
async def expect_loss(deployment: Deployment) -> AsyncIterator[aio.Lock]:
    async with deployment.create_async_client() as tasks:
        with pytest.raises(quorate.LockLostError):
            async with await tasks.acquire_lock("job") as lock:
                yield lock
        # No cancellation is left over.
        await asyncio.sleep(0.01)
        assert await tasks.list_keys("") == []


@run_async
async def test_loss_cancels_block(deployment: Deployment, client: quorate.Client) -> None:
    async with expect_loss(deployment) as lock:
        break_lock(client, lock)
        await asyncio.sleep(TIMEOUT)
        pytest.fail("the block has continued")


@run_async
async def test_loss_during_blocked_loop_is_raised(deployment: Deployment, client: quorate.Client) -> None:
    async with expect_loss(deployment) as lock:
        causes: list[quorate.QuorateError] = []
        lock.add_end_callback(causes.append)
        break_lock(client, lock)
        wait_until(lambda: causes)
        assert not lock.is_valid()


@run_async
async def test_block_of_lost_lock_does_not_start(deployment: Deployment, client: quorate.Client) -> None:
    async with deployment.create_async_client() as tasks:
        lock = await tasks.acquire_lock("job")
        break_lock(client, lock)
        assert await lock.wait_until_ended(TIMEOUT)
        with pytest.raises(quorate.LockLostError):
            async with lock:
                pytest.fail("the block has started")
        assert client.list_keys("") == []


@run_async
async def test_blocked_loop_keeps_lock_and_suspension_cancels_only_guard(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    async with deployment.create_async_client(ttl=3) as tasks, await tasks.acquire_lock("job") as lock:
        await lock.allow_suspension()
        deadline = time.monotonic() + lock.get_remaining_ttl()
        wait_until(lambda: time.monotonic() + lock.get_remaining_ttl() > deadline + 0.1)
        with pytest.raises(quorate.SuspendedError):  # noqa: PT012
            async with lock.guard_work():
                replica.send_signal(signal.SIGSTOP)
                await asyncio.sleep(TIMEOUT)
        deployment.restart_replica(replica)
        async with lock.guard_work():
            assert (await lock.commit_operations()).succeeded
