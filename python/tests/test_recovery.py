"""Recovery of watches after a compaction or a refusal."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, wait_until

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
        deployment.restart_replica(replica)
        deployment.run_plain_etcdctl(f"del {locks[-1].key}")
        start_time = time.monotonic()
        assert locks[-1].wait_until_ended(TIMEOUT)
        assert time.monotonic() - start_time < max_delay


def test_waiter_keeps_position_after_compaction(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    with (
        ThreadPoolExecutor() as executor,
        quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client,
    ):
        holder = client.acquire_lock("job")
        waiter = executor.submit(client.acquire_lock, "job")
        with client.open_cache("job/") as cache:
            wait_until(lambda: len(cache.get_snapshot().values) > 1)
        for _ in range(3):
            revision = client.put_key("other", "")
        deployment.run_plain_etcdctl(f"compact {revision}")
        deployment.restart_replica(replica)
        client.get_key("other")
        # The watches resume within MAX_RETRY_DELAY, which no API reports.
        time.sleep(4)
        holder.close()
        assert waiter.result(TIMEOUT).token == holder.token + 1


def test_locks_at_watch_limit(deployment: Deployment) -> None:
    deployment.start_replica("--memory-limit 128MiB")
    channel = deployment.enter_context(grpc.insecure_channel(deployment.address))
    creations = itertools.repeat(pb.WatchRequest(creation=pb.WatchCreation(key=b"key")), 16385)
    open_stream = channel.stream_stream(
        "/etcdserverpb.Watch/Watch", pb.WatchRequest.SerializeToString, pb.WatchResponse.FromString
    )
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
