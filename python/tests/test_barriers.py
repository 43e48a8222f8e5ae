"""Barriers and counters."""

import asyncio
import copy
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, Send, lose_next_call, run_async, send_request, wait_until
from google.protobuf.message import Message

import quorate
from quorate import _coordination_pb2 as coordination
from quorate._context import Context
from quorate._link import COORDINATION_SERVICE


def test_counter_returns_each_sum_once(client: quorate.Client) -> None:
    with futures.ThreadPoolExecutor(8) as workers:
        assert sorted(workers.map(client.add_to_counter, ["jobs/count"] * 40)) == list(range(1, 41))
    assert client.add_to_counter("jobs/count", -50) == -10
    client.put_key("jobs/count", "text")
    with pytest.raises(quorate.RequestError) as refusal:
        client.add_to_counter("jobs/count")
    assert refusal.value.reason == "REASON_INVALID_COUNTER"
    with pytest.raises(quorate.RequestError, match="permission denied"):
        client.add_to_counter("forbidden")


def test_unanswered_addition_is_executed_once(client: quorate.Client, interceptors: Interceptors) -> None:
    lose_next_call(interceptors, "Add", is_executed=True)
    if client._connection.selector.addresses[0].startswith("unix:"):
        with pytest.raises(quorate.OutcomeUnknownError):
            client.add_to_counter("jobs/count")
    else:
        assert client.add_to_counter("jobs/count") == 1
    assert client.add_to_counter("jobs/count", 0) == 1


def test_put_of_open_key_ends_wait(client: quorate.Client) -> None:
    with futures.ThreadPoolExecutor(1) as workers:
        waiter = workers.submit(client.wait_at_barrier, "jobs/step", "a", 2, timeout=TIMEOUT)
        wait_until(lambda: bool(client.get_key("jobs/step/arrived/0/a")))
        client.put_key("jobs/step/open", "1")
        waiter.result()


def test_barrier_opens_for_distinct_participants(client: quorate.Client, interceptors: Interceptors) -> None:
    lose_next_call(interceptors, "Arrive", is_executed=True)
    for _ in range(2):
        with pytest.raises(quorate.DeadlineExceededError):
            client.wait_at_barrier("jobs/step", "a", 2, timeout=0.1)
    with futures.ThreadPoolExecutor(2) as workers:
        for generation in range(2):
            calls = [workers.submit(client.wait_at_barrier, "jobs/step", name, 2, generation, TIMEOUT) for name in "ab"]
            assert [call.result() for call in calls] == [None, None]
    with pytest.raises(quorate.RequestError) as refusal:
        client.wait_at_barrier("jobs/step", "a", 2, generation=3)
    assert refusal.value.reason == "REASON_GENERATION_AHEAD"
    with pytest.raises(quorate.RequestError, match="permission denied"):
        client.wait_at_barrier("forbidden", "a", 1)


@run_async
async def test_barrier_outlasts_restart(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    async with deployment.create_async_client() as client:
        waiter = asyncio.create_task(client.wait_at_barrier("step", "a", 2))
        while not await client.list_keys("step/"):
            await asyncio.sleep(0.01)
        deployment.restart_replica(replica)
        assert not (await asyncio.wait([waiter], timeout=0.1))[0]
        await client.wait_at_barrier("step", "b", 2, timeout=TIMEOUT)
        await asyncio.wait_for(waiter, TIMEOUT)


def test_barrier_opens_although_event_was_compacted(deployment: Deployment, interceptors: Interceptors) -> None:
    is_compacted = False

    async def delay_response(context: Context, _: Message, send: Send) -> object:
        del interceptors["Arrive"]
        response = await send()
        while not is_compacted:
            await context.sleep_unless_ended(0.01)
        return response

    deployment.start_replica()
    client = deployment.open_client()
    interceptors["Arrive"] = delay_response
    waiter = futures.ThreadPoolExecutor(1).submit(client.wait_at_barrier, "step", "a", 2, timeout=TIMEOUT)
    wait_until(lambda: client.list_keys("step/"))
    client.wait_at_barrier("step", "b", 2, timeout=TIMEOUT)
    deployment.run_plain_etcdctl(f"compaction {max(client.put_key('other', '') for _ in range(2))}")
    is_compacted = True
    assert waiter.result() is None


def start_wait(client: quorate.Client, participant: str, generation: int = 0) -> futures.Future[None]:
    return futures.ThreadPoolExecutor(1).submit(
        client.wait_at_barrier, "jobs/step", participant, 2, generation, TIMEOUT
    )


def reset_barrier(client: quorate.Client) -> None:
    client.run_transaction(quorate.Delete("jobs/step/", is_prefix=True))


def test_reset_wakes_waiters(client: quorate.Client) -> None:
    waiter = start_wait(client, "a")
    wait_until(lambda: client.get_key("jobs/step/arrived/0/a"))
    reset_barrier(client)
    assert [start_wait(client, "b").result(), waiter.result()] == [None, None]
    waiter = start_wait(client, "a", generation=1)
    wait_until(lambda: client.get_key("jobs/step/arrived/1/a"))
    reset_barrier(client)
    with pytest.raises(quorate.RequestError, match="not open yet"):
        waiter.result()


def test_copy_of_arrival_does_not_count_after_reset(client: quorate.Client, interceptors: Interceptors) -> None:
    requests: list[Message] = []
    is_reset = False

    async def lose_response(context: Context, request: Message, send: Send) -> object:
        del interceptors["Arrive"]
        await send()
        requests.append(copy.deepcopy(request))
        while not is_reset:
            await context.sleep_unless_ended(0.01)
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    interceptors["Arrive"] = lose_response
    waiter = start_wait(client, "a")
    wait_until(lambda: requests)
    start_wait(client, "b").result()
    reset_barrier(client)
    is_reset = True
    waiter.result()
    with pytest.raises(quorate.RequestError) as refusal:
        send_request(client, COORDINATION_SERVICE + "Arrive", requests[0], coordination.ArriveResponse)
    assert refusal.value.reason == "REASON_BARRIER_CHANGED"
    assert not client.list_keys("jobs/")
