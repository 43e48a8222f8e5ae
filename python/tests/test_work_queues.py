"""Work queues: each item is added once and completed once, and no failure leaves a claim."""

import asyncio
import collections
import itertools
import time
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, Send, break_lock, lose_next_call, run_async, wait_until
from google.protobuf.message import Message

import quorate
from quorate import Item, Put
from quorate._context import Context

NAME = "jobs/queue"


@pytest.fixture
def work_queue(client: quorate.Client) -> quorate.WorkQueue:
    return client.get_queue(NAME)


def list_workers(client: quorate.Client) -> list[quorate.KeyValue]:
    return [stored for stored in client.list_keys(NAME + "/") if stored.lease_id]


def test_items_are_claimed_by_priority_and_age(client: quorate.Client, work_queue: quorate.WorkQueue) -> None:
    assert work_queue.try_claim_job() is None
    first, *_ = work_queue.submit_items("1", Item("2", id="second"), Item("0", priority=1))
    assert work_queue.submit_items(Item("", id="second")) == [quorate.Submission("second", is_duplicate=True)]
    jobs = [work_queue.claim_job(TIMEOUT) for _ in range(3)]
    assert [(job.value, job.priority, job.attempt) for job in jobs] == [(b"0", 1, 1), (b"1", 0, 1), (b"2", 0, 1)]
    assert [job.id for job in jobs[1:]] == [first.id, "second"]
    for job in jobs:
        with job:
            job.complete_item(Put("jobs/last", job.value))
            assert not job.is_valid()
    assert [(stored.key, stored.value) for stored in client.list_keys("jobs/")] == [("jobs/last", b"2")]
    assert work_queue.submit_items(Item("", id="second")) == [quorate.Submission("second", is_duplicate=False)]


def test_released_item_returns_until_its_limit(client: quorate.Client, work_queue: quorate.WorkQueue) -> None:
    work_queue.submit_items(Item("value", id="a"), max_attempts=2, dead_letter_prefix="jobs/failed/")
    assert [job.attempt for job in itertools.islice(work_queue.iterate_jobs(), 2)] == [1, 2]
    wait_until(lambda: [stored.key for stored in client.list_keys("jobs/")] == ["jobs/failed/a"])
    with pytest.raises(quorate.DeadlineExceededError):
        work_queue.claim_job(0.05)
    wait_until(lambda: not list_workers(client))


def test_completion_is_fenced(client: quorate.Client, work_queue: quorate.WorkQueue) -> None:
    work_queue.submit_items("")
    job = work_queue.claim_job(TIMEOUT)
    with client.acquire_lock("jobs/licence") as licence:
        pass
    with pytest.raises(quorate.LockLostError, match="fences"):
        job.complete_item(Put("jobs/result", ""), fences=[licence])
    with pytest.raises(quorate.RequestError, match="permission denied"):
        job.complete_item(Put("forbidden", ""))
    assert job.is_valid()
    break_lock(client, job)
    with pytest.raises(quorate.LockLostError), job:
        job.complete_item(Put("jobs/result", ""))
    assert not client.get_key("jobs/result")
    with work_queue.claim_job(TIMEOUT) as second, client.acquire_lock("jobs/licence") as licence:
        assert second.attempt == 2
        assert second.token > job.token
        second.complete_item(Put("jobs/result", ""), fences=[licence])
    assert [stored.key for stored in client.list_keys("jobs/")] == ["jobs/result"]


def test_submission_is_fenced(client: quorate.Client, work_queue: quorate.WorkQueue) -> None:
    with client.acquire_lock("jobs/scheduler") as scheduler:
        work_queue.submit_items("held", fences=[scheduler])
    with pytest.raises(quorate.LockLostError, match="fences"):
        work_queue.submit_items("deposed", fences=[scheduler])
    assert [stored.value for stored in client.list_keys("jobs/")] == [b"held"]


def test_denied_queue_names_permission(client: quorate.Client) -> None:
    with pytest.raises(quorate.RequestError, match="permission denied"):
        client.get_queue("forbidden").submit_items("")
    with pytest.raises(quorate.RequestError, match="prefix 'forbidden/'"):
        client.get_queue("forbidden").claim_job()


def test_loop_takes_one_command_for_each_job_and_one_watch(
    client: quorate.Client, work_queue: quorate.WorkQueue, interceptors: Interceptors, monkeypatch: pytest.MonkeyPatch
) -> None:
    calls: collections.Counter[str] = collections.Counter()

    async def count_call(_: Context, request: Message, send: Send) -> object:
        calls[type(request).__name__] += 1
        return await send()

    monkeypatch.setattr("quorate._key_watcher._IDLE_TIMEOUT", TIMEOUT)
    with work_queue.iterate_jobs() as jobs:
        first = futures.ThreadPoolExecutor(1).submit(next, jobs)
        wait_until(lambda: list_workers(client))
        work_queue.submit_items("first")
        job = first.result()
        stream = job._contender._key_watcher._stream
        assert stream
        watch_ids = list(stream.watches)
        interceptors.update(dict.fromkeys(["Claim", "Complete", "Wait", "Release", "ListContenders"], count_call))
        for index in range(10):
            # The next item arrives before or after the completion.
            if index % 2:
                work_queue.submit_items(str(index))
            job.complete_item()
            if not index % 2:
                work_queue.submit_items(str(index))
            job = next(jobs)
            assert job.value == b"%d" % index
        assert calls == {"CompleteRequest": 10}
        assert list(stream.watches) == watch_ids
        break_lock(client, job)
        assert job.wait_until_ended(TIMEOUT)


def test_prefetched_job_returns_without_attempt(client: quorate.Client, work_queue: quorate.WorkQueue) -> None:
    work_queue.submit_items("a", "b")
    for job in work_queue.iterate_jobs():
        job.complete_item()
        break
    second = work_queue.claim_job(TIMEOUT)
    assert (second.value, second.attempt) == (b"b", 1)


def test_submission_is_not_repeated_after_completion(
    client: quorate.Client, work_queue: quorate.WorkQueue, interceptors: Interceptors
) -> None:
    async def lose_response(context: Context, _: Message, send: Send) -> object:
        del interceptors["Submit"]
        await send()
        while not completion.done():
            await context.sleep_unless_ended(0.01)
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    for item in (Item(""), Item("", id="known")):
        completion = futures.ThreadPoolExecutor(1).submit(lambda: work_queue.claim_job(TIMEOUT).complete_item())
        interceptors["Submit"] = lose_response
        assert [submission.is_duplicate for submission in work_queue.submit_items(item)] == [bool(item.id)]
        completion.result()
        assert client.list_keys("jobs/") == []


def test_submission_refreshes_compacted_revision(deployment: Deployment) -> None:
    deployment.start_replica()
    work_queue = deployment.open_client().get_queue(NAME)
    writer = deployment.open_client()
    deployment.run_plain_etcdctl(f"compaction {max(writer.put_key('other', '') for _ in range(3))}")
    work_queue.submit_items("value")
    assert work_queue.claim_job(TIMEOUT).value == b"value"


@pytest.mark.parametrize("is_executed", [True, False])
def test_lost_claim_and_completion_are_resolved(
    client: quorate.Client, work_queue: quorate.WorkQueue, interceptors: Interceptors, is_executed: bool
) -> None:
    work_queue.submit_items("a", "b", "c")
    lose_next_call(interceptors, "Claim", is_executed)
    with work_queue.iterate_jobs() as jobs:
        for job in itertools.chain([work_queue.claim_job(TIMEOUT)], itertools.islice(jobs, 2)):
            lose_next_call(interceptors, "Complete", is_executed)
            with job:
                job.complete_item(Put("jobs/result", job.value))
            assert job.attempt == 1
    assert [(stored.value, stored.version) for stored in client.list_keys("jobs/")] == [(b"c", 3)]


@pytest.mark.usefixtures("_without_watches")
def test_lost_completion_of_lost_claim_is_no_success(
    client: quorate.Client, work_queue: quorate.WorkQueue, interceptors: Interceptors
) -> None:
    work_queue.submit_items("")
    job = work_queue.claim_job(TIMEOUT)
    break_lock(client, job, immediately=True)
    lose_next_call(interceptors, "Complete", is_executed=False)
    with pytest.raises(quorate.OutcomeUnknownError):
        job.complete_item()
    assert work_queue.claim_job(TIMEOUT).attempt == 2


@pytest.mark.parametrize(("is_executed", "expected"), [(True, (b"b", 1)), (False, (b"a", 2))])
def test_unresolved_completion_leaves_no_claim(
    client: quorate.Client,
    work_queue: quorate.WorkQueue,
    interceptors: Interceptors,
    is_executed: bool,
    expected: tuple[bytes, int],
) -> None:
    work_queue.submit_items("a", "b")
    with work_queue.iterate_jobs() as jobs:
        job = next(jobs)

        async def reject_call(*_: object) -> object:
            del interceptors["RaiseEpoch"]
            raise quorate.RequestError("PERMISSION_DENIED", "etcdserver: permission denied")

        lose_next_call(interceptors, "Complete", is_executed)
        interceptors["RaiseEpoch"] = reject_call
        with pytest.raises(quorate.OutcomeUnknownError):
            job.complete_item()
        wait_until(lambda: not list_workers(client))
        job = next(jobs)
        assert (job.value, job.attempt) == expected


@run_async
async def test_cancellation_at_any_step_leaves_no_claim(deployment: Deployment) -> None:
    async def run_worker() -> None:
        async for job in client.get_queue(NAME).iterate_jobs():
            async with job:
                await job.complete_item(Put("results/" + job.id, ""))

    deployment.start_replica()
    observer = deployment.open_client()
    async with deployment.create_async_client() as client:
        await client.get_queue(NAME).submit_items(*[""] * 128, max_attempts=1000)
        for step_count, delay in itertools.product(range(1, 12), (0, 0.005)):
            worker = asyncio.create_task(run_worker())
            for _ in range(step_count):
                await asyncio.sleep(0)
                time.sleep(delay)
            worker.cancel()
            await asyncio.wait([worker])
            assert worker.cancelled()
            wait_until(lambda: not list_workers(observer))
        results = await client.list_keys("results/")
        assert {stored.version for stored in results} <= {1}
        assert len(results) + len(await client.list_keys(NAME + "/")) == 128


def test_workers_complete_each_item_once_across_restart(deployment: Deployment) -> None:
    def run_worker() -> None:
        for job in client.get_queue(NAME).iterate_jobs():
            with job, client.acquire_semaphore("licences", 2) as licence:
                job.complete_item(Put("results/" + job.id, ""), fences=[licence])

    replica = deployment.start_replica()
    with futures.ThreadPoolExecutor(4) as threads, deployment.open_client() as client:
        workers = [threads.submit(run_worker) for _ in range(4)]
        client.get_queue(NAME).submit_items(*[""] * 100)
        wait_until(lambda: client.list_keys("results/"))
        deployment.restart_replica(replica)
        wait_until(lambda: not client.list_keys(NAME + "/items/") or any(worker.done() for worker in workers))
        assert [stored.version for stored in client.list_keys("results/")] == [1] * 100
        wait_until(lambda: len(list_workers(client)) == 4 and not client.list_keys("licences/"))
    assert [worker.result() for worker in workers] == [None] * 4
