"""Contenders under random timeouts, breaks, and lost or late commands."""

import asyncio
import contextlib
import copy
import random
import time
from collections.abc import Awaitable, Callable
from concurrent import futures

from conftest import TIMEOUT, Deployment, Interceptor, send_request, wait_until
from google.protobuf.message import Message
from lock_handover import Hold, find_violations

import quorate
from quorate import _coordination_pb2 as coordination
from quorate._context import Context
from quorate._link import COORDINATION_SERVICE

NAMES = ("jobs/a", "jobs/b", "jobs/c")
THREAD_COUNT = 8
ROUND_COUNT = 40


def test_faults_cause_no_overlap_and_no_orphan(deployment: Deployment, interceptors: dict[str, Interceptor]) -> None:
    deployment.start_replica()
    clients = [deployment.open_client() for _ in range(2)]
    holds: dict[str, list[Hold]] = {name: [] for name in NAMES}
    late_calls: list[asyncio.Task[None]] = []

    async def send_late(request: Message) -> None:
        await asyncio.sleep(random.uniform(0, 0.05))
        method = COORDINATION_SERVICE + type(request).__name__.removesuffix("Request")
        link = clients[0]._connection.selector.current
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

    interceptors.update(dict.fromkeys(("Acquire", "Release", "Proclaim", "Transfer", "RaiseEpoch"), inject_fault))
    with futures.ThreadPoolExecutor(THREAD_COUNT) as workers:
        list(workers.map(run_rounds, clients * (THREAD_COUNT // 2)))
    wait_until(lambda: all(call.done() for call in late_calls))
    wait_until(lambda: not clients[0].list_keys(""))
    assert late_calls
    assert sum(map(len, holds.values())) > THREAD_COUNT * ROUND_COUNT // 4
    assert [violation for name in NAMES for violation in find_violations(holds[name])] == []
