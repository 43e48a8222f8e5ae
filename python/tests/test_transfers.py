"""A holder gives its lock to a successor."""

import threading
from concurrent import futures

import pytest
from conftest import TIMEOUT, Interceptors, OpenClient, Send, break_lock, lose_next_call, start_acquisition, wait_until
from google.protobuf.message import Message

import quorate
from quorate._context import Context


@pytest.mark.parametrize("lost_part", ["nothing", "request", "response"])
def test_successor_gets_lock_and_token(
    client: quorate.Client, open_client: OpenClient, interceptors: Interceptors, lost_part: str
) -> None:
    with open_client() as successor, successor.open_session() as session:
        with client.acquire_lock("jobs/a") as lock:
            waiter = start_acquisition(client, "jobs/a", 2)
            adoption = futures.ThreadPoolExecutor(1).submit(successor.adopt_lock, "jobs/a", session, TIMEOUT)
            assert not futures.wait([adoption], 0.02).done
            if lost_part != "nothing":
                lose_next_call(interceptors, "Transfer", is_executed=lost_part == "response")
            lock.transfer_to_lease(session.lease_id)
            assert not lock.is_valid()
        with adoption.result() as adopted:
            assert (adopted.name, adopted.key, adopted.token) == (lock.name, lock.key, lock.token)
            with pytest.raises(quorate.LockHeldError):
                client.try_lock("jobs/a", shared=True)
            with pytest.raises(ValueError, match="already adopted"):
                successor.adopt_lock("jobs/a", session)
            assert adopted.commit_operations().succeeded
            assert not waiter.done()
        assert waiter.result().token > lock.token


def test_rejected_transfer_changes_nothing(client: quorate.Client) -> None:
    with client.open_session() as session:
        pass
    with client.acquire_lock("jobs/a") as lock:
        with pytest.raises(quorate.RequestError):
            lock.transfer_to_lease(session.lease_id)
        assert lock.is_valid()


def test_adopted_lock_ends_with_break_or_session(client: quorate.Client) -> None:
    with client.open_session() as session:
        with pytest.raises(quorate.DeadlineExceededError):
            client.adopt_lock("jobs/a", session, 0.05)
        for name in ("jobs/a", "jobs/b"):
            client.acquire_lock(name).transfer_to_lease(session.lease_id)
        first, second = (client.adopt_lock(name, session, TIMEOUT) for name in ("jobs/a", "jobs/b"))
        break_lock(client, first)
        assert first.wait_until_ended(TIMEOUT)
        first.close()
        assert second.is_valid()
    assert not second.is_valid()
    wait_until(lambda: not client.list_keys("jobs/"))


@pytest.mark.parametrize("lost_part", ["nothing", "request", "response"])
def test_successor_completes_transferred_job(
    client: quorate.Client, open_client: OpenClient, interceptors: Interceptors, lost_part: str
) -> None:
    client.get_queue("jobs/q").submit_items("scene")
    jobs = client.get_queue("jobs/q").iterate_jobs()
    with jobs, open_client() as successor, successor.open_session() as session:
        job = next(jobs)
        if lost_part != "nothing":
            lose_next_call(interceptors, "Transfer", is_executed=lost_part == "response")
        job.transfer_to_lease(session.lease_id)
        assert not job.is_valid()
        with pytest.raises(ValueError, match="adopt_job"):
            successor.adopt_lock("jobs/q", session, TIMEOUT)
        adopted = successor.get_queue("jobs/q").adopt_job(session, TIMEOUT)
        assert (adopted.id, adopted.value, adopted.attempt, adopted.token) == (job.id, b"scene", 1, job.token)
        assert not client.get_queue("jobs/q").try_claim_job()
        adopted.complete_item(quorate.Put("jobs/result", "done"))
    assert [stored.key for stored in client.list_keys("jobs/")] == ["jobs/result"]


def test_closed_adopted_job_returns_to_queue(client: quorate.Client) -> None:
    work_queue = client.get_queue("jobs/q")
    work_queue.submit_items("scene")
    with client.open_session() as session:
        work_queue.claim_job(TIMEOUT).transfer_to_lease(session.lease_id)
        work_queue.adopt_job(session, TIMEOUT).close()
        assert work_queue.claim_job(TIMEOUT).attempt == 2
        client.acquire_lock("jobs/a").transfer_to_lease(session.lease_id)
        with pytest.raises(ValueError, match="adopt_lock"):
            client.get_queue("jobs/a").adopt_job(session, TIMEOUT)


@pytest.mark.parametrize("is_job", [False, True])
def test_unanswered_transfer_is_not_repeated_after_return(
    client: quorate.Client, open_client: OpenClient, interceptors: Interceptors, is_job: bool
) -> None:
    has_returned = threading.Event()

    async def lose_response(context: Context, _: Message, send: Send) -> object:
        del interceptors["Transfer"]
        await send()
        while not has_returned.is_set():
            await context.sleep_unless_ended(0.01)
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    def adopt_holder(owner: quorate.Client, session: quorate.Session) -> quorate.Lock | quorate.Job:
        if is_job:
            return owner.get_queue("jobs/a").adopt_job(session, TIMEOUT)
        return owner.adopt_lock("jobs/a", session, TIMEOUT)

    if is_job:
        client.get_queue("jobs/a").submit_items("scene")
    with open_client() as successor, client.open_session() as first, successor.open_session() as second:
        with client.get_queue("jobs/a").claim_job() if is_job else client.acquire_lock("jobs/a") as original:
            original.transfer_to_lease(first.lease_id)
        with adopt_holder(client, first) as former:
            interceptors["Transfer"] = lose_response
            transfer = futures.ThreadPoolExecutor(1).submit(former.transfer_to_lease, second.lease_id)
            adopt_holder(successor, second).transfer_to_lease(first.lease_id)
            has_returned.set()
            transfer.result()
        stored = client.get_key(former.key)
        assert stored
        assert stored.lease_id == first.lease_id
        assert adopt_holder(client, first).tenure > former.tenure
