"""How locks and sessions end."""

import contextlib
import enum
import os
import signal
import sys
import threading
import time
from concurrent import futures

import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, OpenClient, send_request, start_acquisition, wait_until

import quorate
from quorate import Delete, HasRevision, Put
from quorate import _etcd_pb2 as pb


def revoke_lease(client: quorate.Client, lease_id: int) -> None:
    send_request(client, "/etcdserverpb.Lease/LeaseRevoke", pb.LeaseRequest(lease_id=lease_id), pb.HeaderResponse)


def test_work_of_holders_does_not_overlap(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    with (
        quorate.Client(deployment.address, ttl=5, request_timeout=TIMEOUT) as client,
        quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as other,
    ):
        first = client.acquire_lock("job")
        second = futures.ThreadPoolExecutor(1).submit(other.acquire_lock, "job", TIMEOUT)
        wait_until(lambda: len(other.list_keys("job/")) > 1)
        replica.send_signal(signal.SIGSTOP)
        assert first.wait_until_ended(TIMEOUT)
        work_end = time.monotonic() + first.get_remaining_ttl()
        replica.send_signal(signal.SIGCONT)
        second.result()
        assert time.monotonic() >= work_end


@pytest.mark.parametrize("has_data", [True, False])
def test_lock_excludes_try_lock_after_deletion_of_name(client: quorate.Client, has_data: bool) -> None:
    lease_id = client.open_session().lease_id

    def take_try_lock() -> bool:
        return client.run_transaction(Put("jobs/a", "", lease_id), conditions=[HasRevision("jobs/a", 0)]).succeeded

    if has_data:
        client.put_key("jobs/a", "data")
    with client.acquire_lock("jobs/a") as lock:
        for _ in range(2):
            lock.commit_operations(Delete("jobs/a"))
            assert not take_try_lock()
            lock.commit_operations(Put("jobs/result", ""))
    assert [stored.key for stored in client.list_keys("jobs/")] == ["jobs/result"]


@pytest.mark.parametrize("is_etcdctl_first", [True, False])
def test_lock_excludes_etcdctl_lock(deployment: Deployment, is_etcdctl_first: bool) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    command_line = f"etcdctl --endpoints {deployment.address} --dial-timeout {TIMEOUT}s lock job"
    if is_etcdctl_first:
        etcdctl = deployment.start_program(command_line)
        wait_until(lambda: client.list_keys("job/"))
        waiter = start_acquisition(client, "job", 2)
        assert not futures.wait([waiter], 0.3).done
        etcdctl.send_signal(signal.SIGINT)
        assert waiter.result().is_valid()
    else:
        with client.acquire_lock("job") as lock:
            etcdctl = deployment.start_program(command_line + " touch started")
            wait_until(lambda: len(client.list_keys("job/")) == 2)
            assert not lock.wait_until_ended(0.3)
            assert not (deployment.directory / "started").exists()
        assert etcdctl.wait(TIMEOUT) == 0
        assert (deployment.directory / "started").exists()


def test_with_block_reports_unnoticed_loss(client: quorate.Client) -> None:
    with pytest.raises(quorate.LockLostError), client.acquire_lock("jobs/a") as lock:
        client.delete_key(lock.key)
    with pytest.raises(quorate.LockLostError), client.acquire_lock("jobs/a") as lock:  # noqa: PT012
        assert lock.lease_id
        client.delete_key(lock.key)
    with pytest.raises(quorate.LeaseEndedError), client.open_session() as session:
        revoke_lease(client, session.lease_id)
    with client.open_session(), client.acquire_lock("jobs/a", TIMEOUT) as lock:
        lock.close()


def test_with_block_reports_unconfirmed_lock(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        lock = client.acquire_lock("job")
        lock._request_timeout = 0.1
        replica.send_signal(signal.SIGSTOP)
        os.waitpid(replica.pid, os.WUNTRACED)
        with pytest.raises(quorate.LeaseUnconfirmedError, match="has not confirmed"), lock:
            pass
        replica.send_signal(signal.SIGCONT)


def test_held_locks_share_threads_and_end_separately(client: quorate.Client) -> None:
    thread_count = threading.active_count()
    locks = [client.acquire_lock(f"jobs/{index}") for index in range(40)]
    for lock in locks[::10]:
        client.delete_key(lock.key)
        assert lock.wait_until_ended(TIMEOUT)
    assert [lock for lock in locks if not lock.is_valid()] == locks[::10]
    assert threading.active_count() <= thread_count


def test_rejected_renewal_ends_only_its_session(deployment: Deployment) -> None:
    deployment.start_tls_replica()
    with deployment.open_tls_client("root") as root:
        deployment.enable_auth()
        ca_file, cert_file, key_file = (
            deployment.directory / name for name in ("ca.crt", "worker-client.crt", "worker-client.key")
        )
        with quorate.Client(
            deployment.address, ca_file=ca_file, cert_file=cert_file, key_file=key_file, ttl=5
        ) as client:
            sessions = [client.open_session() for _ in range(8)]
            root.put_key("forbidden", "", sessions[0].lease_id)
            assert sessions[0].wait_until_ended(TIMEOUT)
            assert not any(session.wait_until_ended(0.1) for session in sessions[1:])


def test_close_releases_locks_that_are_being_acquired(client: quorate.Client, open_client: OpenClient) -> None:
    def acquire_locks(other: quorate.Client, worker_index: int) -> None:
        with contextlib.suppress(quorate.ClosedError):
            for index in range(sys.maxsize):
                other.acquire_lock(f"jobs/{worker_index}-{index}")

    with futures.ThreadPoolExecutor(8) as workers, open_client() as other:
        calls = [workers.submit(acquire_locks, other, index) for index in range(8)]
        wait_until(lambda: len(client.list_keys("jobs/")) > 16)
    assert [call.result() for call in calls] == [None] * 8
    assert client.list_keys("jobs/") == []


def test_close_waits_once_for_all_locks(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    client = quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT)
    for index in range(12):
        client.acquire_lock(f"jobs/{index}")
    replica.kill()
    start_time = time.monotonic()
    client.close()
    # A wait for each lock takes 60 s.
    assert time.monotonic() - start_time < 30


def test_huge_timeouts_mean_no_limit(deployment: Deployment) -> None:
    deployment.start_replica()
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as client:
        with futures.ThreadPoolExecutor(1) as worker, client:
            lock = worker.submit(client.acquire_lock, "job", sys.maxsize).result(TIMEOUT / 4)
        assert lock.wait_until_ended(sys.maxsize)


def test_forked_child_gets_no_stale_answer(client: quorate.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    lock, cache = client.acquire_lock("jobs/a"), client.open_cache("jobs/config/")
    snapshot = cache.get_snapshot()
    with monkeypatch.context() as child:
        child.setattr(os, "getpid", lambda: 0)
        for call in (
            lock.is_valid,
            lock.raise_if_ended,
            lock.get_remaining_ttl,
            lambda: lock.wait_until_ended(0),
            lambda: lock.add_end_callback(id),
            lambda: cache.get_value("jobs/config/a"),
            cache.get_status,
            cache.get_snapshot,
            lambda: cache.wait_for_change(snapshot, 0),
        ):
            with pytest.raises(quorate.QuorateError, match="before a fork"):
                call()
        lock.__exit__(None)
    assert lock.commit_operations().succeeded


def test_lock_waits_for_holder_that_moved_to_another_lease(deployment: Deployment) -> None:
    deployment.start_replica()
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        first_lease_id = client.open_session().lease_id
        key = f"job/{first_lease_id:x}"
        client.put_key(key, "", first_lease_id)
        for lease_id in (client.open_session().lease_id, 0):
            client.put_key(key, "moved", lease_id)
            assert client.get_leader("job") == client.get_key(key)
            with pytest.raises(quorate.LockHeldError):
                client.try_lock("job")


def test_release_deletes_key_that_left_its_lease(client: quorate.Client) -> None:
    lock = client.acquire_lock("jobs/a")
    lock.commit_operations(Put(lock.key, "step 2"))
    assert lock.wait_until_ended(TIMEOUT)
    # The work has not stopped yet.
    with pytest.raises(quorate.DeadlineExceededError):
        client.acquire_lock("jobs/a", 0.2)
    lock.close()
    wait_until(lambda: not client.list_keys("jobs/"))


def test_lock_excludes_try_lock_after_compaction(deployment: Deployment) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    with client.acquire_lock("job") as lock:
        deployment.run_plain_etcdctl(f"compaction {max(client.put_key('other', '') for _ in range(3))}")
        lock.commit_operations(Delete("job"))
        try_lock = Put("job", "", client.open_session().lease_id)
        assert not client.run_transaction(try_lock, conditions=[HasRevision("job", 0)]).succeeded


def test_waiter_keeps_waiting_for_predecessor_that_moved(client: quorate.Client) -> None:
    lease_id = client.open_session().lease_id
    key = f"jobs/a/{lease_id:x}"
    client.put_key(key, "", lease_id)
    waiter = start_acquisition(client, "jobs/a", 2)
    client.put_key(key, "moved", client.open_session().lease_id)
    assert not futures.wait([waiter], 0.3).done
    client.delete_key(key)
    assert waiter.result().is_valid()


def test_lock_name_is_value_of_enum_member(client: quorate.Client) -> None:
    class LockName(str, enum.Enum):
        REPORT = "jobs/report"

    with client.acquire_lock(LockName.REPORT) as lock:
        assert lock.key == f"jobs/report/{lock.lease_id:x}"
        assert (leader := client.get_leader(LockName.REPORT))
        assert leader.key == lock.key
    with client.try_lock(LockName.REPORT) as lock:
        assert lock.key == f"jobs/report/{lock.lease_id:x}"
