"""A client follows a restored cluster, but neither an unrelated nor a rolled-back one."""

import re
import shutil
import subprocess
import time
import urllib.request
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, run_in_loop, wait_until

import quorate
from quorate import _etcd_pb2 as pb
from quorate._context import Context
from quorate._link import Link


def stop_replica(replica: subprocess.Popen[bytes]) -> None:
    replica.terminate()
    replica.wait(TIMEOUT)


def restore_empty_cluster(deployment: Deployment, client: quorate.Client, delay_seconds: int = 0) -> None:
    """Create a descendant of the client's cluster in the directory `restored`."""
    cluster_id = client._connection.selector.current.cluster.id
    flags = f"--former-cluster-id {cluster_id:x} --restore-delay {delay_seconds}s --data-dir restored"
    deployment.run_program(f"quorate snapshot restore --empty {flags}")


def test_client_follows_restored_cluster_and_reloads_certificates(deployment: Deployment) -> None:
    replica = deployment.start_tls_replica()
    with deployment.open_tls_client("root") as client:
        client.put_key("config/former", "1")
        lock = client.acquire_lock("job")
        cache = client.open_cache("config/")
        stop_replica(replica)
        for name in ("ca.crt", "ca.key"):
            (deployment.directory / name).unlink()
        restore_empty_cluster(deployment, client)
        deployment.start_tls_replica("restored")
        assert lock.wait_until_ended(TIMEOUT)
        with pytest.raises(quorate.ClusterChangedError):
            lock.commit_operations()
        client.acquire_lock("job").commit_operations(quorate.Put("config/new", "2"))
        wait_until(lambda: cache.get_snapshot().values == {"config/new": b"2"})


def test_barrier_participant_arrives_again_in_restored_cluster(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    client = deployment.open_client()
    waiter = futures.ThreadPoolExecutor(1).submit(client.wait_at_barrier, "step", "a", 2, timeout=TIMEOUT)
    wait_until(lambda: client.list_keys("step/"))
    stop_replica(replica)
    restore_empty_cluster(deployment, client)
    deployment.start_replica(data_directory="restored")
    deployment.open_client().wait_at_barrier("step", "b", 2, timeout=TIMEOUT)
    assert waiter.result() is None


def test_client_does_not_follow_unrelated_cluster(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    client = deployment.open_client()
    client.put_key("config/mode", "own")
    cache = client.open_cache("config/")
    stop_replica(replica)
    unrelated = deployment.start_replica()
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as other:
        wait_until(lambda: "was not restored" in client._connection.selector.last_failure)
        with pytest.raises(quorate.DeadlineExceededError, match="was not restored from this client's cluster"):
            client.acquire_lock("job", timeout=2)
        assert other.list_keys("") == []
    assert cache.get_value("config/mode") == b"own"
    stop_replica(unrelated)
    deployment.restart_replica(replica)
    assert client.acquire_lock("job", TIMEOUT).commit_operations(quorate.Get("config/mode")).keys


def test_write_after_reconnection_does_not_reach_other_cluster(
    deployment: Deployment, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def ignore_disconnection(_: Link) -> None:
        """In a process that was paused, a call can precede the notice that the connection has ended."""

    monkeypatch.setattr(Link, "_detect_disconnection", ignore_disconnection)
    replica = deployment.start_replica()
    client = deployment.open_client()
    bound = client._bind_connection()
    stop_replica(replica)
    restore_empty_cluster(deployment, client)
    deployment.start_replica(data_directory="restored")
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as other:
        put = pb.Operation(put=pb.PutRequest(key=b"result"))
        with pytest.raises(quorate.ClusterChangedError):
            run_in_loop(client, lambda context: bound.send_transaction(context, [], [put]))
        assert other.list_keys("") == []
    client.close()


def test_lock_and_leased_key_wait_for_restore_delay(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    client = deployment.open_client()
    stop_replica(replica)
    delay_seconds = 4
    restore_empty_cluster(deployment, client, delay_seconds)
    start_time = time.monotonic()
    deployment.start_replica(data_directory="restored")
    assert client.get_key("worker") is None
    # A write with an unknown outcome would not be repeated.
    client.put_key("worker", "", client.open_session().lease_id)
    assert time.monotonic() - start_time >= delay_seconds
    client.close()


def test_acquisition_waits_for_restore_delay(deployment: Deployment) -> None:
    delay_seconds = 4
    deployment.run_program(f"quorate snapshot restore --empty --former-cluster-id 1 --restore-delay {delay_seconds}s")
    start_time = time.monotonic()
    deployment.start_replica(data_directory="quorate-data")
    lock = deployment.open_client().acquire_lock("job", TIMEOUT)
    assert time.monotonic() - start_time >= delay_seconds
    assert lock._contender._lease.epoch == 1


def test_renewal_below_highest_revision_does_not_count(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    async def block_probe(_: Link, context: Context) -> None:
        await context.sleep_unless_ended()

    deployment.start_replica()
    client = deployment.open_client(ttl=3)
    monkeypatch.setattr(Link, "verify_server", block_probe)
    client._connection.selector.current.cluster.highest_revision = 1000
    assert client.open_session().wait_until_ended(3)


def test_rollback_that_password_client_notices_raises_alarm(deployment: Deployment) -> None:
    replica = deployment.start_replica(data_directory="data")
    for arguments in ("user add root:password", "user grant-role root root", "auth enable"):
        deployment.run_plain_etcdctl(arguments)
    with quorate.Client(deployment.address, username="root", password="password", ttl=60) as client:
        lock = client.acquire_lock("job", TIMEOUT)
        client._connection.selector.current.cluster.highest_revision = 1000
        stop_replica(replica)
        deployment.restart_replica(replica)
        assert lock.wait_until_ended(TIMEOUT)
    with urllib.request.urlopen(f"http://{deployment.address}/metrics", timeout=TIMEOUT) as response:
        assert re.search(rb"^quorate_rollback_refusals_total [1-9]", response.read(), re.MULTILINE)


def test_client_refuses_rolled_back_cluster_until_restore(deployment: Deployment) -> None:
    replica = deployment.start_replica(data_directory="data")
    assert isinstance(replica.args, list)
    directories = [deployment.directory / "data", replica.args[replica.args.index("--witness-dir") + 1]]
    client = deployment.open_client()
    stop_replica(replica)
    for index, directory in enumerate(directories):
        shutil.copytree(directory, deployment.directory / f"copy{index}", ignore=shutil.ignore_patterns("*.sock"))
    replica = deployment.restart_replica(replica)
    lock = client.acquire_lock("job", TIMEOUT)
    highest_revision = max(client.put_key("config/mode", "lost") for _ in range(5))
    cache = client.open_cache("config/")
    stop_replica(replica)
    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        shutil.copytree(deployment.directory / f"copy{index}", directory)
    replica = deployment.restart_replica(replica)

    assert lock.wait_until_ended(TIMEOUT)
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as other:
        wait_until(lambda: other.put_key("other", "") > highest_revision)
    for call in (lock.raise_if_ended, lambda: client.get_key("key"), lambda: client.acquire_lock("job")):
        with pytest.raises(quorate.HistoryRolledBackError):
            call()
    wait_until(lambda: isinstance(cache.get_status().error, quorate.HistoryRolledBackError))

    stop_replica(replica)
    restore_empty_cluster(deployment, client)
    deployment.start_replica(data_directory="restored")
    wait_until(lambda: cache.get_status().is_current and cache.get_value("config/mode") is None)
    assert client.acquire_lock("job", TIMEOUT).token > highest_revision
    client.close()
