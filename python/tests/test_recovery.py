"""Recovery of watches after a compaction or a refusal."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import grpc
import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, wait_until

import quorate
from quorate import _etcd_pb2 as pb


@pytest.mark.parametrize("is_deleted_after_recovery", [True, False])
def test_broken_lock_among_many_ends_without_round_trip_per_lock(
    deployment: Deployment, monkeypatch: pytest.MonkeyPatch, is_deleted_after_recovery: bool
) -> None:
    """After a compaction and a reconnection, one listing and one further stream serve all locks."""
    lock_count = 1000
    # No step of the recovery may wait for a pause.
    monkeypatch.setattr("quorate._contender._REJECTION_DELAY", LONG_TTL)
    replica = deployment.start_replica()
    client = deployment.open_client()
    locks = [client.acquire_lock(f"jobs/{index}") for index in range(lock_count)]
    watcher = locks[0]._contender._key_watcher
    wait_until(lambda: watcher._stream and len(watcher._stream.watches) == lock_count)
    compact_revision = max(client.put_key("other", "") for _ in range(3))
    deployment.run_plain_etcdctl(f"compact {compact_revision}")
    handle_cancellation = mock.Mock(wraps=watcher._handle_cancellation)
    list_contenders = mock.Mock(wraps=watcher._connection.list_contenders)
    monkeypatch.setattr(watcher, "_handle_cancellation", handle_cancellation)
    monkeypatch.setattr(watcher._connection, "list_contenders", list_contenders)
    deployment.restart_replica(replica)
    if is_deleted_after_recovery:
        wait_until(lambda: locks[-1]._contender.verified_revision >= compact_revision)
    deployment.run_plain_etcdctl(f"del {locks[-1].key}")
    assert locks[-1].wait_until_ended(TIMEOUT)
    wait_until(lambda: watcher._stream and len(watcher._stream.watches) == lock_count - 1)
    assert (handle_cancellation.call_count, list_contenders.call_count) == (1, 1)
    assert all(lock.is_valid() for lock in locks[:-1])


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
