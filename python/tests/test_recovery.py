"""Recovery of watches after a compaction or a restore."""

import itertools
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, find_free_address, wait_until

import quorate
from quorate import _etcd_pb2 as pb


def test_broken_lock_among_many_ends_promptly_after_compaction(deployment: Deployment) -> None:
    lock_count, max_delay = 1000, 1.0
    replica = deployment.start_replica()
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        locks = [client.acquire_lock(f"jobs/{index}") for index in range(lock_count)]
        for _ in range(3):
            revision = client.put_key("other", "")
        deployment.run_program(f"etcdctl --endpoints {deployment.address} compact {revision}")
        replica.kill()
        replica.wait()
        assert isinstance(replica.args, list)
        deployment.start_program(" ".join(["quorate", *replica.args[1:]]))
        deployment.run_program(
            f"etcdctl --endpoints {deployment.address} --dial-timeout {TIMEOUT}s --command-timeout {TIMEOUT}s del {locks[-1].key}"
        )
        start_time = time.monotonic()
        assert locks[-1].wait_until_ended(TIMEOUT)
        assert time.monotonic() - start_time < max_delay


def test_waiter_keeps_position_after_compaction(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    with ThreadPoolExecutor() as executor, quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        holder = client.acquire_lock("job")
        waiter = executor.submit(client.acquire_lock, "job")
        with client.open_cache("job/") as cache:
            wait_until(lambda: len(cache.get_snapshot().values) > 1)
        for _ in range(3):
            revision = client.put_key("other", "")
        deployment.run_program(f"etcdctl --endpoints {deployment.address} --command-timeout {TIMEOUT}s compact {revision}")
        replica.kill()
        replica.wait()
        assert isinstance(replica.args, list)
        deployment.start_program(" ".join(["quorate", *replica.args[1:]]))
        client.get_key("other")
        # The watches resume within MAX_RETRY_DELAY, which no API reports.
        time.sleep(4)
        holder.close()
        assert waiter.result(TIMEOUT).token == holder.token + 1


def test_cache_reloads_after_etcd_revision_decreases(deployment: Deployment) -> None:
    endpoint, peer_url = f"http://{deployment.address}", f"http://{find_free_address()}"
    peer_flags = f"--listen-peer-urls {peer_url} --initial-advertise-peer-urls {peer_url} --initial-cluster default={peer_url}"
    command_line = f"etcd --unsafe-no-fsync --listen-client-urls {endpoint} --advertise-client-urls {endpoint} {peer_flags}"
    etcd = deployment.start_program(f"{command_line} --data-dir first")
    with quorate.Client(endpoint, request_timeout=TIMEOUT) as client:
        client.put_key("config/mode", "lost")
        cache = client.open_cache("config/")
        etcd.kill()
        etcd.wait()
        # Equal flags give an equal cluster ID.
        deployment.start_program(f"{command_line} --data-dir second")
        wait_until(lambda: cache.get_value("config/mode") is None and cache.get_status().is_current)


def test_cache_reloads_after_etcd_restore_at_higher_revision(deployment: Deployment) -> None:
    peer_url = f"http://{find_free_address()}"

    def start_etcd(data_directory: str, address: str) -> subprocess.Popen[bytes]:
        peer_flags = f"--listen-peer-urls {peer_url} --initial-advertise-peer-urls {peer_url} --initial-cluster default={peer_url}"
        client_flags = f"--listen-client-urls http://{address} --advertise-client-urls http://{address}"
        return deployment.start_program(f"etcd --unsafe-no-fsync --data-dir {data_directory} {client_flags} {peer_flags}")

    etcd = start_etcd("restored", other_address := find_free_address())
    with quorate.Client(other_address, request_timeout=TIMEOUT) as client:
        client.put_key("config/mode", "restored")
        client.put_key("config/last", "1")
    etcd.terminate()
    etcd.wait()
    etcd = start_etcd("former", deployment.address)
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as client:
        client.put_key("config/mode", "lost")
        cache = client.open_cache("config/")
        etcd.kill()
        etcd.wait()
        start_etcd("restored", deployment.address)
        wait_until(lambda: cache.get_value("config/last"))
        assert cache.get_value("config/mode") == b"restored"


def test_client_tells_quorate_from_etcd(client: quorate.Client, request: pytest.FixtureRequest) -> None:
    assert client._connection.selector.current.detect_quorate(client._context) != request.node.name.endswith("[etcd]")


def test_locks_at_watch_limit(deployment: Deployment) -> None:
    deployment.start_replica("--memory-limit 128MiB")
    channel = deployment.enter_context(grpc.insecure_channel(deployment.address))
    creations = itertools.repeat(pb.WatchRequest(creation=pb.WatchCreation(key=b"key")), 16385)
    open_stream = channel.stream_stream("/etcdserverpb.Watch/Watch", pb.WatchRequest.SerializeToString, pb.WatchResponse.FromString)
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        responses = open_stream(creations, wait_for_ready=True)
        assert any(response.canceled for response in responses)
        client.acquire_lock("job")
        with pytest.raises(quorate.RequestError, match="watches per process"):
            client.acquire_lock("job", timeout=TIMEOUT / 4)
        wait_until(lambda: len(client.list_keys("job/")) == 1)
        locks = [client.acquire_lock(f"other{index}") for index in range(200)]
        client.delete_key(locks[-1].key)
        assert locks[-1].wait_until_ended(TIMEOUT / 2)
