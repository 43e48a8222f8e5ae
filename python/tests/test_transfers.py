"""A holder gives its lock to a successor."""

from concurrent import futures

import pytest
from conftest import TIMEOUT, Interceptors, OpenClient, break_lock, lose_next_call, start_acquisition, wait_until

import quorate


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
