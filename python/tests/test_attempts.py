"""Which ends of a job use up an attempt or stop its worker, and when a completion succeeds."""

import asyncio
import contextlib
import json
import pathlib
import sys
import time
from collections.abc import Awaitable, Callable
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, Send, lose_next_call, run_async, send_request, wait_until
from google.protobuf.message import Message

import quorate
import quorate.aio
from quorate import _coordination_pb2 as coordination
from quorate._context import Context
from quorate._link import COORDINATION_SERVICE

# The Go package's tests read the same table.
ERROR_TABLE_PATH = pathlib.Path(__file__).resolve().parents[2] / "test/clients/testdata/completion_errors.json"


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


def test_completion_errors_decide_whether_worker_stops(client: quorate.Client, interceptors: Interceptors) -> None:
    async def reject_call(*_: object) -> object:
        del interceptors["Complete"]
        raise quorate.RequestError(row["code"], row["message"])

    for row in json.loads(ERROR_TABLE_PATH.read_text()):
        work_queue = client.get_queue(row["name"])
        work_queue.submit_items("scene")
        interceptors["Complete"] = reject_call
        with work_queue.iterate_jobs() as jobs:
            with pytest.raises(quorate.RequestError), next(jobs) as job:
                job.complete_item()
            if row["stops_worker"]:
                with pytest.raises(quorate.RequestError) as rejection:
                    next(jobs)
                assert rejection.value.message == row["message"]
            assert next(jobs).attempt == (1 if row["stops_worker"] else 2), row["name"]


@pytest.mark.parametrize("has_own_lease", [False, True])
def test_only_shutdown_uses_no_attempt(client: quorate.Client, has_own_lease: bool) -> None:
    work_queue = client.get_queue("q")
    work_queue.submit_items("scene")
    attempts = []
    for error in (KeyboardInterrupt(), SystemExit(0), SystemExit(1), ValueError(), ValueError()):
        with contextlib.suppress(type(error)), work_queue.claim_job(TIMEOUT) as job:
            attempts.append(job.attempt)
            if has_own_lease:
                job.get_lease_id()
            raise error
    assert attempts == [1, 1, 1, 2, 3]


def test_close_returns_prefetched_job_without_attempt(deployment: Deployment, client: quorate.Client) -> None:
    client.get_queue("q").submit_items("first", "second")
    with deployment.open_client() as worker:
        jobs = worker.get_queue("q").iterate_jobs()
        next(jobs).complete_item()
    assert client.get_queue("q").claim_job(TIMEOUT).attempt == 1


@run_async
async def test_close_beside_workers_uses_no_attempt(deployment: Deployment, client: quorate.Client) -> None:
    is_working = asyncio.Event()

    async def run_worker() -> None:
        async for job in tasks.get_queue("q").iterate_jobs():
            async with job:
                is_working.set()
                await asyncio.sleep(TIMEOUT)

    async with deployment.create_async_client() as tasks:
        workers = asyncio.gather(*(run_worker() for _ in range(8)), return_exceptions=True)
        await asyncio.to_thread(wait_until, lambda: len(client.list_keys("q/")) == 8)
        client.get_queue("q").submit_items("scene")
        await is_working.wait()
    await workers
    assert client.get_queue("q").claim_job(TIMEOUT).attempt == 1


def test_revocation_follows_release_of_withdrawn_worker(deployment: Deployment, interceptors: Interceptors) -> None:
    ttl = 2
    methods: list[str] = []
    outage_end_time = float("inf")

    def build_interceptor(method: str) -> Callable[[Context, Message, Send], Awaitable[object]]:
        async def send_after_outage(context: Context, _: Message, send: Send) -> object:
            while method != "LeaseRevoke" and time.monotonic() < outage_end_time and not context.has_ended():
                await asyncio.sleep(0.01)
            methods.append(method)
            return await send()

        return send_after_outage

    deployment.start_replica()
    worker = deployment.open_client(ttl)
    with futures.ThreadPoolExecutor() as executor:
        claim = executor.submit(worker.get_queue("q").claim_job, TIMEOUT)
        wait_until(lambda: worker.list_keys("q/"))
        for method in ("Renew", "Release", "LeaseRevoke"):
            interceptors[method] = build_interceptor(method)
        # By then the lease's TTL has passed, and the close has given up its wait for the release.
        outage_end_time = time.monotonic() + 2 * ttl
        with contextlib.suppress(quorate.QuorateError):
            worker.close()
        assert claim.exception()
    wait_until(lambda: "Release" in methods)
    assert "LeaseRevoke" not in methods[: methods.index("Release")]


@pytest.mark.parametrize("has_cancel_count", [False, True])
@pytest.mark.parametrize("closes_client", [False, True])
@run_async
async def test_canceled_worker_uses_no_attempt(
    deployment: Deployment,
    client: quorate.Client,
    monkeypatch: pytest.MonkeyPatch,
    closes_client: bool,
    has_cancel_count: bool,
) -> None:
    if not has_cancel_count:
        # Python 3.10 has none.
        monkeypatch.setattr(quorate.aio, "get_cancel_count", lambda _: 0)
    is_working = asyncio.Event()

    async def run_worker() -> None:
        async with tasks if closes_client else contextlib.nullcontext():
            async for job in tasks.get_queue("q").iterate_jobs():
                async with job:
                    is_working.set()
                    await asyncio.sleep(TIMEOUT)

    client.get_queue("q").submit_items("scene")
    async with deployment.create_async_client() as tasks:
        worker = asyncio.create_task(run_worker())
        await is_working.wait()
        worker.cancel()
        await asyncio.wait([worker])
        assert (await asyncio.to_thread(client.get_queue("q").claim_job, TIMEOUT)).attempt == 1


if sys.version_info >= (3, 11):

    @run_async
    async def test_timeout_around_job_uses_attempt(deployment: Deployment, client: quorate.Client) -> None:
        async def run_job(job: quorate.aio.Job) -> None:
            async with job:
                await asyncio.sleep(TIMEOUT)

        client.get_queue("q").submit_items("scene")
        async with deployment.create_async_client() as tasks, tasks.get_queue("q").iterate_jobs() as jobs:
            for run_step in (run_job, lambda job: asyncio.gather(run_job(job)), run_job):
                job = await anext(jobs)
                session = await tasks.open_session()
                with pytest.raises(TimeoutError):
                    # The exit of session suspends the task while it is still being canceled.
                    async with asyncio.timeout(0), session:
                        await run_step(job)
            # Without a request for the next job, a timer releases the last one.
            assert (await asyncio.to_thread(client.get_queue("q").claim_job, TIMEOUT)).attempt == 4


async def run_under_timeout(work: Awaitable[object], timeout: float) -> None:
    assert sys.version_info >= (3, 11)
    async with asyncio.timeout(timeout):
        await work


async def run_under_timer(work: Awaitable[object], timeout: float) -> None:
    task = asyncio.ensure_future(work)
    asyncio.get_running_loop().call_later(timeout, task.cancel)
    await task


TIMEOUT_RUNNERS: dict[str, Callable[[Awaitable[None], float], Awaitable[object]]] = {
    "timeout": run_under_timeout,
    "timeout of parent": lambda work, timeout: run_under_timeout(asyncio.gather(work), timeout),
    "wait_for": asyncio.wait_for,
    "call_later": run_under_timer,
}


@pytest.mark.parametrize("runner", TIMEOUT_RUNNERS)
@pytest.mark.parametrize("is_expired", [False, True])
@run_async
async def test_timeout_around_iteration_uses_attempt_of_hanging_job(
    deployment: Deployment, client: quorate.Client, monkeypatch: pytest.MonkeyPatch, runner: str, is_expired: bool
) -> None:
    if sys.version_info < (3, 11) and runner != "wait_for":
        pytest.skip("asyncio.timeout needs Python 3.11")
    is_working = asyncio.Event()

    async def run_worker() -> None:
        async with tasks.get_queue("q").iterate_jobs() as jobs:
            async for job in jobs:
                async with job:
                    is_working.set()
                    await asyncio.Event().wait()

    client.get_queue("q").submit_items("scene")
    async with deployment.create_async_client() as tasks:
        worker = asyncio.ensure_future(TIMEOUT_RUNNERS[runner](run_worker(), TIMEOUT))
        await is_working.wait()
        if is_expired:
            loop = asyncio.get_running_loop()
            monkeypatch.setattr(loop, "time", lambda: time.monotonic() + TIMEOUT)
        else:
            worker.cancel()
        await asyncio.gather(worker, return_exceptions=True)
        job = await asyncio.to_thread(client.get_queue("q").claim_job, TIMEOUT)
        assert job.attempt == (2 if is_expired else 1)


def test_iteration_continues_beside_completion(client: quorate.Client, interceptors: Interceptors) -> None:
    async def delay_response(context: Context, _: Message, send: Send) -> object:
        del interceptors["Complete"]
        response = await send()
        while job._worker.claims_next:
            await context.sleep_unless_ended(0.01)
        return response

    client.get_queue("q").submit_items("first", "second")
    with client.get_queue("q").iterate_jobs() as jobs:
        job = next(jobs)
        interceptors["Complete"] = delay_response
        completion = futures.ThreadPoolExecutor(1).submit(job.complete_item)
        wait_until(lambda: "Complete" not in interceptors)
        following = next(jobs)
        assert (following.value, following.attempt, completion.result()) == (b"second", 1, None)


def test_lost_completion_is_repeated_beside_other_claim(client: quorate.Client, interceptors: Interceptors) -> None:
    work_queue = client.get_queue("q")
    work_queue.submit_items("older", "adopted")
    older, transferred = work_queue.claim_job(), work_queue.claim_job()
    with client.open_session() as session:
        transferred.transfer_to_lease(session.lease_id)
        job = work_queue.adopt_job(session, TIMEOUT)
        # A cluster that refuses a lease's second worker prevents the case.
        with contextlib.suppress(quorate.RequestError):
            older.transfer_to_lease(session.lease_id)
        lose_next_call(interceptors, "Complete", is_executed=False)
        job.complete_item(quorate.Put("result", "done"))
    assert client.get_key("result")


@pytest.mark.usefixtures("_without_watches")
def test_lost_completion_fails_after_foreign_release(client: quorate.Client, interceptors: Interceptors) -> None:
    client.get_queue("q").submit_items("scene")
    job = client.get_queue("q").claim_job()
    release = coordination.ReleaseRequest(key=job.key.encode(), token=job.token, lease=job.lease_id, epoch=1)
    send_request(client, COORDINATION_SERVICE + "Release", release, coordination.ReleaseResponse)
    lose_next_call(interceptors, "Complete", is_executed=False)
    with pytest.raises(quorate.LockLostError):
        job.complete_item(quorate.Put("result", "done"))


@pytest.mark.usefixtures("_without_watches")
@pytest.mark.parametrize("is_transferred", [False, True])
def test_lost_completion_fails_after_foreign_completion(
    client: quorate.Client, interceptors: Interceptors, is_transferred: bool
) -> None:
    client.get_queue("q").submit_items("scene")
    job = client.get_queue("q").claim_job()
    key, lease_id = job.key.encode(), job.lease_id
    if is_transferred:
        successor_id = client.open_session().lease_id
        transfer = coordination.TransferRequest(
            key=key, token=job.token, lease=lease_id, epoch=1, new_lease=successor_id
        )
        send_request(client, COORDINATION_SERVICE + "Transfer", transfer, coordination.TransferResponse)
        lease_id = successor_id
    completion = coordination.CompleteRequest(
        key=key, token=job.token, lease=lease_id, epoch=1, item_revision=job._worker.job.item_revision
    )
    send_request(client, COORDINATION_SERVICE + "Complete", completion, coordination.CompleteResponse)
    lose_next_call(interceptors, "Complete", is_executed=False)
    with pytest.raises(quorate.LockLostError if is_transferred else quorate.OutcomeUnknownError):
        job.complete_item(quorate.Put("result", "done"))


def test_idle_producer_repeats_lost_submission(
    deployment: Deployment, client: quorate.Client, interceptors: Interceptors
) -> None:
    client.get_key("key")
    other = deployment.open_client()
    deployment.run_plain_etcdctl(f"compaction {max(other.put_key('key', '') for _ in range(3))}")
    lose_next_call(interceptors, "Submit", is_executed=False)
    client.get_queue("q").submit_items("scene")
    assert len(client.list_keys("q/items/")) == 1
