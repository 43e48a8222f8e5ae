"""A write to a replica is sent again until its outcome is known, and executed once."""

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, find_free_address, lose_next_call

import quorate


@pytest.mark.parametrize("is_executed", [False, True])
def test_lost_write_is_executed_once(deployment: Deployment, interceptors: Interceptors, is_executed: bool) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    lose_next_call(interceptors, "Open", is_executed)
    lose_next_call(interceptors, "Add", is_executed)
    assert [client.add_to_counter("counter") for _ in range(2)] == [1, 2]
    lose_next_call(interceptors, "Txn", is_executed)
    revision = client.put_key("key", "value")
    stored = client.get_key("key")
    assert stored
    assert (stored.version, stored.mod_revision) == (1, revision)
    lose_next_call(interceptors, "Add", is_executed)
    with pytest.raises(quorate.RequestError):
        client.add_to_counter("key")
    assert not interceptors


def test_timeout_of_write_in_doubt_is_unknown_outcome(deployment: Deployment, interceptors: Interceptors) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    assert client.add_to_counter("counter") == 1
    short_client = deployment.enter_context(quorate.Client(deployment.address, request_timeout=3))
    lose_next_call(interceptors, "Add", is_executed=True, is_silent=True)
    with pytest.raises(quorate.OutcomeUnknownError):
        short_client.add_to_counter("counter")
    assert client.add_to_counter("counter") == 3


def test_write_does_not_try_each_ended_session(deployment: Deployment) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    assert client.add_to_counter("counter") == 1
    pool = client._connection.selector.current.cluster.write_sessions
    sessions = [pool.take_session() for _ in range(1000)]
    first_id = sessions[0].id if sessions[0] else 0
    for index, session in enumerate(sessions):
        assert session
        # The replica has no session with this ID.
        session.id = first_id + 1 + index
        pool.return_session(session)
    assert client.add_to_counter("counter") == 2


def test_proxy_gets_one_copy(deployment: Deployment, interceptors: Interceptors) -> None:
    deployment.start_replica()
    address = find_free_address()
    deployment.start_program(f"quorate proxy --listen {address} --endpoints {deployment.address}")
    client = deployment.enter_context(quorate.Client(address, request_timeout=TIMEOUT))
    lose_next_call(interceptors, "Add", is_executed=True)
    with pytest.raises(quorate.OutcomeUnknownError):
        client.add_to_counter("counter")
    assert client.add_to_counter("counter") == 2
