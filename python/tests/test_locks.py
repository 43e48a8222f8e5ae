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
from conftest import LONG_TTL, TIMEOUT, Deployment, OpenClient, wait_until

import quorate
from quorate import Delete, HasRevision, Put
from quorate import _etcd_pb2 as pb
from quorate._connection import Connection
from quorate._context import Context
from quorate._watch import wait_for_release


def revoke_lease(client: quorate.Client, lease_id: int) -> None:
    request = pb.LeaseRequest(lease_id=lease_id)
    client._connection.send_request(Context(timeout=TIMEOUT), "/etcdserverpb.Lease/LeaseRevoke", request, pb.HeaderResponse)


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
            lock.commit_operations(Put("jobs/result", ""))
            assert not take_try_lock()
    while True:
        lock = client.acquire_lock("jobs/a", TIMEOUT)
        client.delete_key("jobs/a")
        if take_try_lock():
            break
        lock.close()
    # The try-lock leaves no trace but in the history.
    client.delete_key("jobs/a")
    with pytest.raises(quorate.LockLostError):
        lock.commit_operations(Put("jobs/stale", ""))
    assert lock.wait_until_ended(TIMEOUT)
    wait_until(lambda: [stored.key for stored in client.list_keys("jobs/")] == ["jobs/result"])


def test_with_block_reports_unnoticed_loss(client: quorate.Client) -> None:
    with pytest.raises(quorate.LockLostError), client.acquire_lock("jobs/a") as lock:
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
        lock.add_end_callback(lambda _: replica.send_signal(signal.SIGCONT))
        with pytest.raises(quorate.LeaseUnconfirmedError, match="no read confirmed"), lock:
            pass


def test_held_locks_share_threads_and_end_separately(client: quorate.Client) -> None:
    thread_count = threading.active_count()
    locks = [client.acquire_lock(f"jobs/{index}") for index in range(40)]
    for lock in locks[::10]:
        client.delete_key(lock.key)
        assert lock.wait_until_ended(TIMEOUT)
    assert [lock for lock in locks if not lock.is_valid()] == locks[::10]
    wait_until(lambda: threading.active_count() < thread_count + 20)


def test_rejected_renewal_ends_only_its_session(deployment: Deployment) -> None:
    deployment.start_tls_replica()
    with deployment.open_tls_client("root") as root:
        deployment.enable_auth()
        ca_file, cert_file, key_file = (deployment.directory / name for name in ("ca.crt", "worker-client.crt", "worker-client.key"))
        with quorate.Client(deployment.address, ca_file=ca_file, cert_file=cert_file, key_file=key_file, ttl=5) as client:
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


def test_write_after_reconnection_does_not_reach_other_cluster(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        link = client._connection.selector.current
        bound = client._connection.bind_cluster(link.cluster)
        # In a process that was paused, a call can precede the notice that the connection has ended.
        link._channel.unsubscribe(link._record_state)
        replica.kill()
        replica.wait()
        deployment.start_replica()
        with quorate.Client(deployment.address, request_timeout=TIMEOUT) as other:
            with pytest.raises(quorate.ClusterChangedError):
                bound.send_transaction(Context(timeout=TIMEOUT), [], [pb.Operation(put=pb.PutRequest(key=b"result"))])
            assert other.list_keys("") == []


def test_release_deletes_key_that_left_its_lease(client: quorate.Client) -> None:
    lock = client.acquire_lock("jobs/a")
    lock.commit_operations(Put(lock.key, "step 2"))
    assert lock.wait_until_ended(TIMEOUT)
    # The work has not stopped yet.
    with pytest.raises(quorate.DeadlineExceededError):
        client.acquire_lock("jobs/a", 0.2)
    lock.close()
    wait_until(lambda: not client.list_keys("jobs/"))


def test_guard_is_restored_after_compaction(deployment: Deployment) -> None:
    deployment.start_replica()
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client, client.acquire_lock("job") as lock:
        wait_until(lambda: (stream := lock._grant.key_watcher._stream) and len(stream.watches) == 2)
        revision = max(client.put_key("other", "") for _ in range(3))
        deployment.run_program(f"etcdctl --endpoints {deployment.address} --command-timeout {TIMEOUT}s compaction {revision}")
        lock.commit_operations(Delete("job"))


def test_waiter_keeps_waiting_for_predecessor_that_moved(client: quorate.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    lease_id, is_waiting = client.open_session().lease_id, threading.Event()
    key = f"jobs/a/{lease_id:x}"
    client.put_key(key, "", lease_id)

    def record_wait(connection: Connection, context: Context, held: pb.KeyValue, revision: int, **options: bool) -> None:
        is_waiting.set()
        wait_for_release(connection, context, held, revision, **options)

    monkeypatch.setattr("quorate.lock.wait_for_release", record_wait)
    waiter = futures.ThreadPoolExecutor(1).submit(client.acquire_lock, "jobs/a", TIMEOUT)
    assert is_waiting.wait(TIMEOUT)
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


def test_repeated_enqueue_does_not_adopt_earlier_guard(client: quorate.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    holder = client.open_session()

    def repeat_enqueue(lock: quorate.Lock, context: Context, value: bytes) -> tuple[pb.KeyValue, int]:
        monkeypatch.undo()
        lock._enqueue_key(context, value)
        # A lost response sets no token.
        lock.token = 0
        client.run_transaction(Delete(lock.key), Put(f"jobs/a/{holder.lease_id:x}", "", holder.lease_id))
        return lock._enqueue_key(context, value)

    monkeypatch.setattr(quorate.Lock, "_enqueue_key", repeat_enqueue)
    with pytest.raises(quorate.LockHeldError):
        client.try_lock("jobs/a")
    holder.close()
    client.acquire_lock("jobs/a", TIMEOUT)


def test_repeated_enqueue_does_not_keep_earlier_wait_marker(client: quorate.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    holder = client.acquire_lock("jobs/a")

    def repeat_enqueue(lock: quorate.Lock, context: Context, value: bytes) -> tuple[pb.KeyValue, int]:
        monkeypatch.undo()
        lock._enqueue_key(context, value)
        # A lost response sets no token.
        lock.token = 0
        client.delete_key(lock.key)
        holder.close()
        return lock._enqueue_key(context, value)

    monkeypatch.setattr(quorate.Lock, "_enqueue_key", repeat_enqueue)
    with client.acquire_lock("jobs/a", TIMEOUT) as lock:
        assert [stored.key for stored in client.list_keys("jobs/a/")] == [lock.key]


def test_lock_fails_if_try_lock_precedes_marker_deletion(client: quorate.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    holder, write_keys = client.open_session(), quorate.Lock._write_keys
    client.put_key("jobs/a", "data")

    def replace_data(lock: quorate.Lock, context: Context, conditions: list[pb.Compare], *writes: pb.Operation) -> tuple[pb.KeyValue, int]:
        if lock.token and writes:
            client.delete_key("jobs/a")
            client.run_transaction(Put("jobs/a", "try-lock", holder.lease_id))
        return write_keys(lock, context, conditions, *writes)

    monkeypatch.setattr(quorate.Lock, "_write_keys", replace_data)
    # A lagging watch reports no try-lock.
    monkeypatch.setattr(quorate.Lock, "_check_history", lambda *_: None)
    with pytest.raises(quorate.LockHeldError):
        client.try_lock("jobs/a")
