"""The blocks of other tasks when a lock is released or transferred, and adopted locks."""

import asyncio
import contextlib
import sys

import pytest
from conftest import TIMEOUT, Deployment, break_lock, run_async

import quorate
import quorate.aio
from quorate._holder import Holder


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


@pytest.mark.parametrize("is_in_child", [False, True])
@run_async
async def test_release_after_break_waits_for_cleanup_of_guard(
    deployment: Deployment, client: quorate.Client, is_in_child: bool
) -> None:
    is_working = asyncio.Event()
    was_held_at_exit: list[bool] = []

    async def run_work() -> None:
        try:
            is_working.set()
            await asyncio.sleep(TIMEOUT)
        finally:
            await asyncio.sleep(3.5)
            was_held_at_exit.append(await tasks.get_key(lock.key) is not None)

    async def run_guard() -> None:
        with contextlib.suppress(quorate.LockLostError):
            async with lock.guard_work():
                # gather ends with the first child that is canceled.
                await (asyncio.gather(run_work(), asyncio.sleep(TIMEOUT)) if is_in_child else run_work())

    async with deployment.create_async_client() as tasks:
        lock = await tasks.acquire_lock("job")
        guard = asyncio.create_task(run_guard())
        with pytest.raises(quorate.LockLostError):  # noqa: PT012
            async with lock:
                await is_working.wait()
                break_lock(client, lock)
                try:
                    await asyncio.sleep(TIMEOUT)
                finally:
                    await asyncio.sleep(0.1)
        await guard
    assert was_held_at_exit == [True]


@pytest.mark.parametrize("is_guard", [False, True])
@run_async
async def test_transfer_first_stops_block_that_does_not_wait_for_it(
    deployment: Deployment, client: quorate.Client, is_guard: bool
) -> None:
    session = client.open_session()
    is_working = asyncio.Event()
    was_held_at_exit: list[bool] = []

    async def run_work() -> None:
        try:
            is_working.set()
            await asyncio.sleep(TIMEOUT)
        finally:
            stored = await tasks.get_key(lock.key)
            was_held_at_exit.append(stored is not None and stored.lease_id != session.lease_id)

    async def run_guard() -> None:
        async with lock.guard_work():
            await run_work()

    async def transfer_lock() -> None:
        await is_working.wait()
        await lock.transfer_to_lease(session.lease_id)

    async with deployment.create_async_client() as tasks:
        lock = await tasks.acquire_lock("job")
        if is_guard:
            guard = asyncio.create_task(run_guard())
            async with lock:
                await transfer_lock()
            with pytest.raises(quorate.ClosedError):
                await guard
        else:
            with pytest.raises(quorate.ClosedError):  # noqa: PT012
                async with lock:
                    transfer = asyncio.create_task(transfer_lock())
                    await run_work()
            await transfer
    assert was_held_at_exit == [True]
    assert client.adopt_lock("job", session, timeout=TIMEOUT).token == lock.token


@pytest.mark.parametrize("runner", ["gather", "group", "group with running body"])
@run_async
async def test_transfer_first_stops_sibling_of_its_task(
    deployment: Deployment, client: quorate.Client, runner: str
) -> None:
    session = client.open_session()
    was_held_at_exit: list[bool] = []

    async def run_work() -> None:
        try:
            await asyncio.sleep(10)
        finally:
            stored = client.get_key(lock.key)
            was_held_at_exit.append(stored is not None and stored.lease_id != session.lease_id)

    async def run_tasks() -> None:
        if sys.version_info >= (3, 11) and runner != "gather":
            async with asyncio.TaskGroup() as group:
                group.create_task(run_work())
                group.create_task(lock.transfer_to_lease(session.lease_id))
                if runner != "group":
                    await asyncio.sleep(TIMEOUT)
        else:
            await asyncio.gather(run_work(), lock.transfer_to_lease(session.lease_id))

    async with deployment.create_async_client() as tasks:
        with pytest.raises(quorate.ClosedError):
            async with await tasks.acquire_lock("job") as lock:
                await run_tasks()
    assert was_held_at_exit == [True]
    assert [stored.lease_id for stored in client.list_keys("job/")] == [session.lease_id]


@pytest.mark.parametrize("end", ["lock", "session", "client", "transfer", "rejected transfer"])
@run_async
async def test_no_guard_starts_while_others_are_stopped(
    deployment: Deployment, client: quorate.Client, end: str
) -> None:
    successor = client.open_session()
    is_working, is_stopping, may_exit = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def run_guard() -> None:
        with contextlib.suppress(quorate.ClosedError):
            async with lock.guard_work():
                try:
                    is_working.set()
                    await asyncio.sleep(TIMEOUT)
                finally:
                    is_stopping.set()
                    await may_exit.wait()

    async def can_start_guard() -> bool:
        with contextlib.suppress(quorate.ClosedError):
            async with lock.guard_work():
                return True
        return False

    async with deployment.create_async_client() as tasks:
        session = await tasks.open_session()
        client.acquire_lock("job").transfer_to_lease(await session.get_lease_id())
        lock = await tasks.adopt_lock("job", session)
        guard = asyncio.create_task(run_guard())
        await is_working.wait()
        if end == "rejected transfer":
            successor.close()
        resources: dict[str, quorate.aio.Session | quorate.aio.Client] = {"session": session, "client": tasks}
        closure = asyncio.create_task(
            lock.transfer_to_lease(successor.lease_id) if "transfer" in end else resources.get(end, lock).close()
        )
        await is_stopping.wait()
        assert not await can_start_guard()
        may_exit.set()
        await asyncio.gather(guard, closure, return_exceptions=end == "rejected transfer")
        assert await can_start_guard() == (end == "rejected transfer")


@run_async
async def test_completion_with_unknown_outcome_stops_other_block(
    deployment: Deployment, client: quorate.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def lose_command(*_: object) -> None:
        raise quorate.OutcomeUnknownError("the response was lost")

    is_working = asyncio.Event()

    async def run_guard() -> None:
        async with job.guard_work():
            is_working.set()
            await asyncio.sleep(TIMEOUT / 2)

    client.get_queue("q").submit_items("scene")
    monkeypatch.setattr(Holder, "_send_final_command", lose_command)
    async with deployment.create_async_client() as tasks, await tasks.get_queue("q").claim_job() as job:
        guard = asyncio.create_task(run_guard())
        await is_working.wait()
        with pytest.raises(quorate.OutcomeUnknownError):
            await job.complete_item()
        with pytest.raises(quorate.ClosedError):
            await guard


def test_adopted_lock_ends_with_its_session(client: quorate.Client) -> None:
    with client.open_session() as session:
        client.acquire_lock("job").transfer_to_lease(session.lease_id)
        adopted = client.adopt_lock("job", session)
        assert adopted.lease_id == session.lease_id
    assert not adopted.is_valid()
    assert client.get_key(adopted.key) is None


def test_adopted_lock_of_set_has_one_name(client: quorate.Client) -> None:
    session = client.open_session()
    lock = client.acquire_any_lock(["a", "b"])
    lock.transfer_to_lease(session.lease_id)
    assert client.adopt_lock(lock.name, session).names == [lock.name]
