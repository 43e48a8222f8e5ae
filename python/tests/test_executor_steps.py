"""The steps that an asyncio block awaits in an executor, which no cancellation stops."""

import asyncio
import sys
import threading
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent import futures

import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, break_lock, run_async

import quorate
import quorate.aio

Step = Callable[[], object]


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


async def run_in_task_group(step: Step) -> None:
    if sys.version_info >= (3, 11):
        async with asyncio.TaskGroup() as group:
            group.create_task(asyncio.to_thread(step))
            await asyncio.sleep(TIMEOUT)
    await asyncio.to_thread(step)


async def run_in_generator(step: Step) -> None:
    async def generate_results() -> AsyncIterator[object]:
        yield await STEP_RUNNERS["wait_for of a future"](step)

    async for _ in generate_results():
        pass


STEP_RUNNERS: dict[str, Callable[[Step], Awaitable[object]]] = {
    "to_thread": asyncio.to_thread,
    "run_in_executor": lambda step: asyncio.get_running_loop().run_in_executor(None, step),
    "gather": lambda step: asyncio.gather(asyncio.to_thread(step), asyncio.sleep(TIMEOUT)),
    "wait_for": lambda step: asyncio.wait_for(asyncio.to_thread(step), TIMEOUT),
    "wait_for of a future": lambda step: asyncio.wait_for(STEP_RUNNERS["run_in_executor"](step), TIMEOUT),
    "wait_for in a generator": run_in_generator,
    "TaskGroup": run_in_task_group,
}


@pytest.mark.parametrize("runner", STEP_RUNNERS)
@run_async
async def test_release_after_break_waits_for_executor_step(
    deployment: Deployment, client: quorate.Client, runner: str
) -> None:
    has_exited = threading.Event()
    was_held_at_end: list[bool] = []

    def run_step() -> None:
        break_lock(client, lock)
        lock_ended.wait(TIMEOUT)
        has_exited.wait(0.3)
        was_held_at_end.append(client.get_key(lock.key) is not None)

    async with deployment.create_async_client() as tasks:
        lock = await tasks.acquire_lock("job")
        lock_ended = threading.Event()
        lock.add_end_callback(lambda _: lock_ended.set())
        with pytest.raises(quorate.LockLostError):
            async with lock:
                await STEP_RUNNERS[runner](run_step)
        has_exited.set()
        assert was_held_at_end == [True]
        assert not client.get_key(lock.key)


@pytest.mark.parametrize("runner", ["to_thread", "gather", "TaskGroup"])
@pytest.mark.parametrize("deleted_name", ["outer", "inner"])
@run_async
async def test_release_of_nested_lock_waits_for_executor_step(
    deployment: Deployment, client: quorate.Client, deleted_name: str, runner: str
) -> None:
    has_exited = threading.Event()
    was_held_at_end: list[bool] = []

    def run_step() -> None:
        break_lock(client, deleted, immediately=True)
        lock_ended.wait(TIMEOUT)
        # The deleted lock repeats its cancellation after 0.25 s.
        has_exited.wait(0.5)
        was_held_at_end.append(client.get_key(intact.key) is not None)

    async with deployment.create_async_client(ttl=LONG_TTL) as tasks:
        outer, inner = await tasks.acquire_lock("outer"), await tasks.acquire_lock("inner")
        deleted, intact = (outer, inner) if deleted_name == "outer" else (inner, outer)
        lock_ended = threading.Event()
        deleted.add_end_callback(lambda _: lock_ended.set())
        with pytest.raises(quorate.LockLostError):
            async with outer, inner:
                await STEP_RUNNERS[runner](run_step)
        has_exited.set()
        assert was_held_at_end == [True]


@pytest.mark.parametrize("end", ["break", "deletion", "close"])
@run_async
async def test_wait_for_executor_step_ends_with_exclusive_time(
    deployment: Deployment, client: quorate.Client, end: str
) -> None:
    has_exited = threading.Event()
    loop = asyncio.get_running_loop()
    was_stopped_by_exit: futures.Future[bool] = futures.Future()

    def run_step() -> None:
        if end == "close":
            asyncio.run_coroutine_threadsafe(lock.close(), loop)
        else:
            break_lock(client, lock, immediately=end == "deletion")
        was_stopped_by_exit.set_result(has_exited.wait(TIMEOUT))

    async with deployment.create_async_client(ttl=5 if end == "break" else LONG_TTL) as tasks:
        lock = await tasks.acquire_lock("job")
        # On a busy machine, the lock's deadline can precede the break.
        with pytest.raises(quorate.SessionEndedError):
            async with lock:
                await asyncio.to_thread(run_step)
        has_exited.set()
        assert was_stopped_by_exit.result(TIMEOUT)
