"""Contenders under random timeouts, breaks, and lost or late commands."""

import asyncio
import collections
import contextlib
import copy
import random
import time
from collections.abc import Awaitable, Callable
from concurrent import futures

from conftest import TIMEOUT, Deployment, Interceptor, break_lock, send_request, wait_until
from google.protobuf.message import Message
from lock_handover import Hold, find_violations

import quorate
from quorate import _coordination_pb2 as coordination
from quorate._context import Context
from quorate._link import COORDINATION_SERVICE

NAMES = ("jobs/a", "jobs/b", "jobs/c")
THREAD_COUNT = 8
ROUND_COUNT = 40


def inject_faults(
    client: quorate.Client, interceptors: dict[str, Interceptor], *methods: str
) -> list[asyncio.Task[None]]:
    """Lose the response of a tenth of the calls, and send another tenth late. Return the tasks of the late ones."""
    late_calls: list[asyncio.Task[None]] = []

    async def send_late(request: Message) -> None:
        await asyncio.sleep(random.uniform(0, 0.05))
        method = COORDINATION_SERVICE + type(request).__name__.removesuffix("Request")
        link = client._connection.selector.current
        with contextlib.suppress(quorate.RequestError), Context(timeout=TIMEOUT) as context:
            await link._call_unchecked(context, method, request, coordination.ProclaimResponse, ())

    async def inject_fault(_: Context, request: Message, send: Callable[[], Awaitable[object]]) -> object:
        draw = random.random()
        if draw > 0.2:
            return await send()
        if draw > 0.1:
            await send()
        else:
            late_calls.append(asyncio.create_task(send_late(copy.deepcopy(request))))
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    interceptors.update(dict.fromkeys(methods, inject_fault))
    return late_calls


def test_faults_cause_no_overlap_and_no_orphan(deployment: Deployment, interceptors: dict[str, Interceptor]) -> None:
    deployment.start_replica()
    clients = [deployment.open_client() for _ in range(2)]
    holds: dict[str, list[Hold]] = {name: [] for name in NAMES}

    def use_lock(client: quorate.Client, lock: quorate.Lock) -> None:
        draw = random.random()
        if draw < 0.2:
            client.put_key(f"jobs/status-{lock.token}", "", lock.lease_id)
        elif draw < 0.4:
            request = coordination.BreakRequest(name=lock.name.encode(), token=lock.token)
            send_request(client, COORDINATION_SERVICE + "Break", request, coordination.BreakResponse)
        elif draw < 0.6:
            with contextlib.suppress(quorate.OutcomeUnknownError):
                lock.proclaim_value("value")

    def run_rounds(client: quorate.Client) -> None:
        for _ in range(ROUND_COUNT):
            timeout = random.choice([TIMEOUT, random.uniform(0.001, 0.03)])
            try:
                lock = client.acquire_lock(random.choice(NAMES), timeout)
            except quorate.DeadlineExceededError:
                assert timeout != TIMEOUT
                continue
            with contextlib.suppress(quorate.LockLostError, quorate.LeaseUnconfirmedError), lock:
                start_time = time.monotonic()
                use_lock(client, lock)
                # The key also outlasts a break, until the release.
                assert client.get_key(lock.key)
                holds[lock.name].append(Hold(start_time, time.monotonic(), lock.token))

    late_calls = inject_faults(clients[0], interceptors, "Acquire", "Release", "Proclaim", "Transfer", "RaiseEpoch")
    with futures.ThreadPoolExecutor(THREAD_COUNT) as workers:
        list(workers.map(run_rounds, clients * (THREAD_COUNT // 2)))
    wait_until(lambda: all(call.done() for call in late_calls))
    wait_until(lambda: not clients[0].list_keys(""))
    assert late_calls
    assert sum(map(len, holds.values())) > THREAD_COUNT * ROUND_COUNT // 4
    assert [violation for name in NAMES for violation in find_violations(holds[name])] == []


def test_faults_complete_each_item_once(deployment: Deployment, interceptors: dict[str, Interceptor]) -> None:
    """Each job also takes one of two names: alone, as any of them, in a group, or as a whole semaphore."""
    deployment.start_replica()
    observer = deployment.open_client()
    holds: dict[str, list[Hold]] = {name: [] for name in NAMES[:2]}
    # For each item, whether each call of complete_item has succeeded. None is an unknown outcome.
    outcomes: dict[str, list[bool | None]] = collections.defaultdict(list)

    def acquire_fence(client: quorate.Client) -> quorate.Lock:
        timeout = random.choice([TIMEOUT, TIMEOUT, random.uniform(0.001, 0.03)])
        match random.randrange(3):
            case 0:
                return client.acquire_any_lock(holds, timeout)
            case 1:
                return client.acquire_all_locks(holds, timeout)
        return client.acquire_semaphore(random.choice(list(holds)), 2, 2, timeout)

    def run_job(client: quorate.Client, job: quorate.Job) -> None:
        with job, acquire_fence(client) as fence:
            start_time = time.monotonic()
            if random.random() < 0.2:
                break_lock(observer, job, immediately=random.random() < 0.5)
            try:
                job.complete_item(quorate.Put("results/" + job.id, str(job.token)), fences=[fence])
                outcomes[job.id].append(True)
            except (quorate.LockLostError, quorate.OutcomeUnknownError) as error:
                outcomes[job.id].append(False if isinstance(error, quorate.LockLostError) else None)
            for name in fence.names:
                holds[name].append(Hold(start_time, time.monotonic(), fence.token))

    def run_worker(client: quorate.Client) -> None:
        for job in client.get_queue("queue").iterate_jobs():
            with contextlib.suppress(quorate.DeadlineExceededError, quorate.SessionEndedError):
                run_job(client, job)

    methods = ("Submit", "Claim", "Complete", "Acquire", "AcquireAll", "AcquireAny", "Release", "RaiseEpoch")
    late_calls = inject_faults(observer, interceptors, *methods)
    with futures.ThreadPoolExecutor(4) as threads, deployment.open_client() as client:
        workers = [threads.submit(run_worker, client) for _ in range(4)]
        work_queue = observer.get_queue("queue")
        ids = [work_queue.submit_items("", max_attempts=1000)[0].id for _ in range(100)]
        wait_until(lambda: not observer.list_keys("queue/items/") or any(worker.done() for worker in workers))
        wait_until(lambda: all(call.done() for call in late_calls) and not observer.list_keys("jobs/"))
    assert [worker.result() for worker in workers] == [None] * 4
    assert [(stored.key, stored.version) for stored in observer.list_keys("")] == [
        ("results/" + item_id, 1) for item_id in sorted(ids)
    ]
    for results in outcomes.values():
        assert results.count(True) == 1 or (True not in results and None in results)
    assert [violation for name_holds in holds.values() for violation in find_violations(name_holds)] == []
