"""`with` blocks whose lock ends: absorbed cancellations, and a close by another task or thread."""

import asyncio
import contextlib
import sys
from collections.abc import Awaitable, Callable
from concurrent import futures

import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, break_lock, run_async, run_in_loop, wait_until

import quorate
import quorate.aio
from quorate._context import read_clock


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


@pytest.mark.parametrize("is_guarded", [False, True])
@run_async
async def test_absorbed_cancellation_is_repeated(
    deployment: Deployment, client: quorate.Client, is_guarded: bool
) -> None:
    async with deployment.create_async_client() as tasks:
        lock = await tasks.acquire_lock("job")
        with pytest.raises(quorate.LockLostError):  # noqa: PT012
            async with lock.guard_work() if is_guarded else lock:
                client.delete_key(lock.key)
                for _ in range(12):
                    with contextlib.suppress(asyncio.CancelledError):
                        await asyncio.sleep(TIMEOUT)
                        pytest.fail("the block has continued")
                await asyncio.sleep(TIMEOUT)
        # No cancellation is left over.
        await asyncio.sleep(0.1)


async def run_in_group(child: Awaitable[None]) -> None:
    if sys.version_info < (3, 11):
        pytest.skip("TaskGroup needs Python 3.11")
    async with asyncio.TaskGroup() as group:
        group.create_task(asyncio.wait_for(child, None))


CHILD_RUNNERS: dict[str, Callable[[Awaitable[None]], Awaitable[object]]] = {
    "group": run_in_group,
    "nested groups": lambda child: run_in_group(run_in_group(child)),
    "wait_for": lambda child: asyncio.wait_for(child, 10 * TIMEOUT),
    "gather": lambda child: asyncio.gather(asyncio.sleep(TIMEOUT), child),
}


@pytest.mark.parametrize("runner", CHILD_RUNNERS)
@run_async
async def test_absorbed_cancellation_of_child_task_is_repeated(
    deployment: Deployment, client: quorate.Client, monkeypatch: pytest.MonkeyPatch, runner: str
) -> None:
    monkeypatch.setattr("quorate._cancel_scope._MAX_CLEANUP_TIME", 0)
    was_held_at_exit: list[bool] = []

    async def absorb_cancellations() -> None:
        break_lock(client, lock)
        for _ in range(12):
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(TIMEOUT)
                return
        was_held_at_exit.append(bool(client.get_key(lock.key)))

    async with deployment.create_async_client() as tasks:
        is_finished = asyncio.Event()
        lock = await tasks.acquire_lock("job")
        with pytest.raises(quorate.LockLostError):  # noqa: PT012
            async with lock:
                shielded = asyncio.create_task(is_finished.wait())
                await asyncio.gather(asyncio.shield(shielded), CHILD_RUNNERS[runner](absorb_cancellations()))
        assert was_held_at_exit == [True]
        is_finished.set()
        assert await shielded


@pytest.mark.skipif(sys.version_info < (3, 11), reason="TaskGroup needs Python 3.11")
@run_async
async def test_lost_lock_stops_only_tasks_of_groups_inside_its_block(
    deployment: Deployment, client: quorate.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("quorate._cancel_scope._MAX_CLEANUP_TIME", 0)
    has_work_ended = asyncio.Event()
    is_finished = asyncio.Event()

    async def absorb_cancellation() -> None:
        break_lock(client, lock)
        try:
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.sleep(TIMEOUT)
            await asyncio.sleep(TIMEOUT)
        finally:
            has_work_ended.set()

    async def gather_work() -> None:
        await asyncio.gather(absorb_cancellation(), asyncio.sleep(TIMEOUT))

    async with deployment.create_async_client() as tasks, asyncio.TaskGroup() as outer_group:
        outer_task = outer_group.create_task(is_finished.wait())
        lock = await tasks.acquire_lock("job")
        with pytest.raises(quorate.LockLostError):  # noqa: PT012
            async with lock, asyncio.TaskGroup() as inner_group:
                inner_group.create_task(gather_work())
                await asyncio.sleep(TIMEOUT)
        assert has_work_ended.is_set()
        is_finished.set()
        assert await outer_task


@run_async
async def test_close_of_iterator_stops_block_before_release(deployment: Deployment, client: quorate.Client) -> None:
    is_working = asyncio.Event()
    was_held_at_exit: list[bool] = []

    async def run_job() -> None:
        async with await anext(jobs) as job:
            is_working.set()
            try:
                await asyncio.sleep(TIMEOUT)
            finally:
                await asyncio.sleep(0.1)
                was_held_at_exit.append(bool(client.get_key(job.key)))

    client.get_queue("q").submit_items("scene")
    async with deployment.create_async_client() as tasks:
        jobs = tasks.get_queue("q").iterate_jobs()
        worker = asyncio.create_task(run_job())
        await is_working.wait()
        await jobs.close()
        with pytest.raises(quorate.ClosedError):
            await worker
    assert was_held_at_exit == [True]


@run_async
async def test_transfer_stops_only_unrelated_block(deployment: Deployment, client: quorate.Client) -> None:
    async def transfer_lock(lock: quorate.aio.Lock) -> None:
        await lock.transfer_to_lease(client.open_session().lease_id)
        await asyncio.sleep(0.05)

    async with deployment.create_async_client() as tasks:
        async with await tasks.acquire_lock("own") as lock:
            await asyncio.gather(transfer_lock(lock))
        lock = await tasks.acquire_lock("unrelated")
        transfer = asyncio.create_task(transfer_lock(lock))
        with pytest.raises(quorate.ClosedError):
            async with lock:
                await asyncio.sleep(TIMEOUT)
        await transfer


def test_block_can_transfer_in_other_thread(client: quorate.Client) -> None:
    with client.acquire_lock("job") as lock, futures.ThreadPoolExecutor(1) as pool:
        pool.submit(lock.transfer_to_lease, client.open_session().lease_id).result()


@run_async
async def test_cleanup_of_broken_lock_is_not_canceled(deployment: Deployment, client: quorate.Client) -> None:
    is_cleaned_up = False
    async with deployment.create_async_client() as tasks:
        with pytest.raises(quorate.LockLostError):  # noqa: PT012
            async with await tasks.acquire_lock("job") as lock:
                break_lock(client, lock)
                try:
                    await asyncio.sleep(TIMEOUT)
                finally:
                    await asyncio.sleep(0.4)
                    is_cleaned_up = True
    assert is_cleaned_up


@pytest.mark.parametrize("closed_object", ["client", "lock", "session"])
@run_async
async def test_close_by_other_task_stops_block(
    deployment: Deployment, client: quorate.Client, closed_object: str
) -> None:
    is_working = asyncio.Event()
    was_held_at_exit: list[bool] = []

    async def hold_lock() -> None:
        async with lock:
            is_working.set()
            try:
                await asyncio.sleep(TIMEOUT)
            finally:
                was_held_at_exit.append(bool(client.get_key(lock.key)))

    async with deployment.create_async_client() as tasks:
        session = await tasks.open_session()
        client.acquire_lock("job").transfer_to_lease(await session.get_lease_id())
        lock = await tasks.adopt_lock("job", session, TIMEOUT)
        holder = asyncio.create_task(hold_lock())
        await is_working.wait()
        await {"client": tasks.close, "lock": lock.close, "session": session.close}[closed_object]()
        with pytest.raises(quorate.ClosedError):
            await holder
    assert was_held_at_exit == [True]


@run_async
async def test_block_may_close_or_complete_in_child_task(deployment: Deployment, client: quorate.Client) -> None:
    async def complete_job() -> None:
        await job.complete_item()

    client.get_queue("q").submit_items("scene")
    async with deployment.create_async_client() as tasks:
        async with await tasks.acquire_lock("job") as lock:
            await asyncio.create_task(lock.close())
            await tasks.get_key("key")
        async with await tasks.get_queue("q").claim_job() as job:
            await asyncio.create_task(complete_job())
            await tasks.get_key("key")


def test_close_by_other_thread_is_raised(client: quorate.Client) -> None:
    with client.acquire_lock("job") as lock:
        lock.close()
    with pytest.raises(quorate.ClosedError), client.acquire_lock("job"):
        futures.ThreadPoolExecutor(1).submit(client.close).result()


def suspend_lock(client: quorate.Client, lock: quorate.aio.Lock) -> None:
    """Age the lock's last renewal. Its TTL is so long that no further one follows."""

    async def age_renewal(_: object) -> None:
        lock._ownership.send_time -= 0.8 * LONG_TTL
        lock._ownership.check_deadline()

    run_in_loop(client, age_renewal)


def resume_lock(client: quorate.Client, lock: quorate.aio.Lock) -> None:
    async def record_renewal(_: object) -> None:
        lock._ownership.extend_deadline(read_clock())

    run_in_loop(client, record_renewal)


@pytest.mark.parametrize("has_inner_guard", [True, False])
@run_async
async def test_task_that_waits_at_guard_outlasts_suspension_of_other_lock(
    deployment: Deployment, client: quorate.Client, has_inner_guard: bool
) -> None:
    has_entered = asyncio.Event()

    async def run_step() -> None:
        async with outer, inner:
            suspend_lock(client, outer)
            async with outer.guard_work():
                has_entered.set()
                async with inner.guard_work() if has_inner_guard else contextlib.nullcontext():
                    await asyncio.sleep(0 if has_inner_guard else TIMEOUT)

    async with deployment.create_async_client() as tasks:
        outer, inner = await tasks.acquire_lock("outer"), await tasks.acquire_lock("inner")
        await asyncio.gather(outer.allow_suspension(), inner.allow_suspension())
        step = asyncio.create_task(run_step())
        # Each of these calls lets the step run until it waits.
        await tasks.get_key("key")
        suspend_lock(client, inner)
        await tasks.get_key("key")
        resume_lock(client, outer)
        await asyncio.wait([step, asyncio.create_task(has_entered.wait())], return_when=asyncio.FIRST_COMPLETED)
        assert has_entered.is_set()
        if has_inner_guard:
            resume_lock(client, inner)
            await step
        else:
            with pytest.raises(quorate.SuspendedError):
                await step


@pytest.mark.parametrize("closed_object", ["client", "lock"])
@run_async
async def test_close_in_background_task_stops_its_creator(
    deployment: Deployment, client: quorate.Client, closed_object: str
) -> None:
    async with deployment.create_async_client() as tasks:
        with pytest.raises(quorate.ClosedError):  # noqa: PT012
            async with await tasks.acquire_lock("job") as lock:
                closure = asyncio.create_task(tasks.close() if closed_object == "client" else lock.close())
                await asyncio.to_thread(wait_until, lambda: not client.get_key(lock.key))
                pytest.fail("the block has continued without its lock")
        await closure


@pytest.mark.parametrize("runner", [*CHILD_RUNNERS, "shield", "wait"])
@run_async
async def test_block_may_await_its_close(deployment: Deployment, client: quorate.Client, runner: str) -> None:
    runners: dict[str, Callable[[Awaitable[None]], Awaitable[object]]] = CHILD_RUNNERS | {
        "gather": asyncio.gather,
        "shield": asyncio.shield,
        "wait": lambda child: asyncio.wait([asyncio.ensure_future(child)]),
    }
    async with deployment.create_async_client() as tasks, await tasks.acquire_lock("job") as lock:
        await runners[runner](lock.close())
        assert not client.get_key(lock.key)
