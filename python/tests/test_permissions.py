"""A client keeps its other leases when it loses the permission for some."""

import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, start_acquisition

import quorate


def open_worker(deployment: Deployment, ttl: int, address: str) -> quorate.Client:
    """Return a client that also has all permissions under denied/."""
    deployment.start_tls_replica()
    deployment.open_tls_client("root").close()
    deployment.enable_auth()
    deployment.run_etcdctl("role grant-permission worker --prefix readwrite denied/")
    ca_file, cert_file, key_file = (
        deployment.directory / name for name in ("ca.crt", "worker-client.crt", "worker-client.key")
    )
    return quorate.Client(
        address, ca_file=ca_file, cert_file=cert_file, key_file=key_file, ttl=ttl, request_timeout=TIMEOUT
    )


def check_rejected_renewals(deployment: Deployment, session_count: int, response_delay: float) -> None:
    current_delay = 0.0
    with open_worker(deployment, ttl=15, address=deployment.start_relay(lambda _: current_delay)) as client:
        sessions = [client.open_session() for _ in range(session_count)]
        denied, permitted = sessions[::2], sessions[1::2]
        for session in denied:
            client.put_key(f"denied/{session.lease_id}", "", session.lease_id)
        current_delay = response_delay
        deployment.run_etcdctl("role revoke-permission worker --prefix denied/")
        assert all(session.wait_until_ended(TIMEOUT) for session in denied)
        current_delay = 0
        assert not any(session.wait_until_ended(0.01) for session in permitted)


@pytest.mark.parametrize("response_delay", [0, 0.2])
def test_many_rejected_renewals_end_no_other_session(deployment: Deployment, response_delay: float) -> None:
    check_rejected_renewals(deployment, 200, response_delay)


def test_thousands_of_distant_sessions_survive_rejected_renewals(deployment: Deployment) -> None:
    check_rejected_renewals(deployment, 2000, response_delay=0.2)


def test_denied_watches_do_not_delay_others(deployment: Deployment) -> None:
    with open_worker(deployment, ttl=LONG_TTL, address=deployment.address) as client:
        for index in range(400):
            client.acquire_lock(f"denied/{index}")
        lock = client.acquire_lock("jobs/a")
        deployment.run_etcdctl("role grant-permission worker --prefix write denied/")
        client.delete_key(lock.key)
        assert lock.wait_until_ended(TIMEOUT / 2)


def test_waiter_from_before_auth_gets_lock(deployment: Deployment) -> None:
    deployment.start_tls_replica()
    deployment.run_program("quorate tls --output-dir . --client host")
    with deployment.open_tls_client("root") as root, deployment.open_tls_client("host", "worker", "password") as client:
        with root.acquire_lock("jobs/a") as holder:
            waiter = start_acquisition(client, "jobs/a", 2)
            deployment.enable_auth()
        assert waiter.result().token > holder.token


def test_denied_result_uses_no_attempt_after_permitted_one(client: quorate.Client) -> None:
    """The user may write the keys that start with jobs/, so only the ID jobs/permitted is a permitted key."""
    work_queue = client.get_queue("jobs/queue")
    work_queue.submit_items(quorate.Item("", "jobs/permitted"), quorate.Item("", "denied"))
    with work_queue.iterate_jobs() as jobs:
        job = next(jobs)
        job.complete_item(quorate.Put(job.id, "result"))
        with pytest.raises(quorate.RequestError, match="permission denied"), next(jobs) as job:
            job.complete_item(quorate.Put(job.id, "result"))
        with pytest.raises(quorate.RequestError, match="permission denied"):
            next(jobs)
    assert work_queue.claim_job(TIMEOUT).attempt == 1
