"""Every call, against a replica with TLS and auth, and a proxy's Unix socket."""

import contextlib
import queue
from collections.abc import Awaitable
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, OpenClient, Send, start_acquisition, wait_until

import quorate
from quorate import Delete, Get, HasRevision, HasValue, Put
from quorate import _etcd_pb2 as pb
from quorate.transactions import decode_key_value


def take_try_lock(client: quorate.Client) -> quorate.TransactionResult:
    return client.run_transaction(
        Put("jobs/a", "", client.open_session().lease_id), conditions=[HasRevision("jobs/a", 0)]
    )


def test_transactions_are_conditional(client: quorate.Client) -> None:
    assert client.get_key("jobs/k") is None
    revision = client.put_key("jobs/k", b"\0\xff")
    assert client.get_key("jobs/k") == quorate.KeyValue("jobs/k", b"\0\xff", revision, revision, 1, 0)
    assert not client.run_transaction(Delete("jobs/k"), conditions=[HasRevision("jobs/k", 0)]).succeeded
    assert not client.run_transaction(Delete("jobs/k"), conditions=[HasValue("jobs/k", "")]).succeeded
    result = client.run_transaction(
        Put("jobs/\udcff", "é"), Get("jobs/\udcff"), conditions=[HasRevision("jobs/k", revision)]
    )
    assert result.keys["jobs/\udcff"].value == "é".encode()
    client.delete_key("jobs/k")
    assert [stored.key for stored in client.list_keys("jobs/")] == ["jobs/\udcff"]
    with pytest.raises(quorate.RequestError, match=r"too large|larger than"):
        client.put_key("jobs/k", bytes(1700 << 10))


def test_lock_loses_no_increment(client: quorate.Client) -> None:
    def increment_counter(_: int) -> int:
        with client.acquire_lock("jobs/a", TIMEOUT) as lock:
            counter = client.get_key("jobs/counter")
            client.put_key("jobs/counter", str(int(counter.value if counter else 0) + 1))
            return lock.token

    with futures.ThreadPoolExecutor(8) as workers:
        assert len(set(workers.map(increment_counter, range(40)))) == 40
    assert [stored.value for stored in client.list_keys("jobs/")] == [b"40"]


def test_lock_excludes_try_lock(client: quorate.Client) -> None:
    holder = client.acquire_lock("jobs/a")
    assert not take_try_lock(client).succeeded
    holder.close()

    try_lock = take_try_lock(client)
    assert try_lock.succeeded
    waiter = start_acquisition(client, "jobs/a", 1)
    with pytest.raises(quorate.LockHeldError):
        client.try_lock("jobs/a")
    assert not futures.wait([waiter], 0.2).done
    client.delete_key("jobs/a")
    assert waiter.result().token > try_lock.revision
    assert [stored.key for stored in client.list_keys("jobs/")] == [waiter.result().key]


def test_try_lock_does_not_overtake_waiter(client: quorate.Client) -> None:
    stock_holder = client.open_session()
    client.put_key(f"jobs/a/{stock_holder.lease_id:x}", "", stock_holder.lease_id)
    waiter = start_acquisition(client, "jobs/a", 2)
    with pytest.raises(quorate.RequestError) as refusal:
        take_try_lock(client)
    assert refusal.value.reason == "REASON_LOCK_IN_USE"
    assert not futures.wait([waiter], 0.2).done
    stock_holder.close()
    assert waiter.result().is_valid()


def test_lock_leaves_key_with_its_name_alone(client: quorate.Client) -> None:
    with client.acquire_lock("jobs/counter") as lock:
        assert client.get_key("jobs/counter") is None
        assert client.run_transaction(Put("jobs/counter", "1"), conditions=[HasRevision("jobs/counter", 0)]).succeeded
        revision = lock.commit_operations(Delete("jobs/counter")).revision
        assert lock.commit_operations(Get("jobs/counter")) == quorate.TransactionResult(True, revision, {})


def test_data_that_replaces_guard_outlives_lock(client: quorate.Client) -> None:
    with client.acquire_lock("jobs/a") as lock:
        assert not take_try_lock(client).succeeded
        lock.commit_operations(Put("jobs/a", "data"))
    assert [(stored.key, stored.value, stored.lease_id) for stored in client.list_keys("jobs/")] == [
        ("jobs/a", b"data", 0)
    ]


def test_lock_ignores_data_and_nested_locks(client: quorate.Client) -> None:
    for index in range(10):
        client.acquire_lock(f"jobs/a/{index}")
    for value in (b"creates data", b"replaces data"):
        with client.try_lock("jobs/a") as lock:
            lock.commit_operations(Put("jobs/a", value))
            with pytest.raises(quorate.LockHeldError):
                client.try_lock("jobs/a")
        assert client.list_keys("jobs/a")[0].value == value


def test_timeout_leaves_no_key(client: quorate.Client) -> None:
    # The deadlines fall before, during and after each of the call's writes.
    for step in range(30):
        with contextlib.suppress(quorate.DeadlineExceededError):
            client.acquire_lock("jobs/a", 0.0001 * 1.2**step).close()
    with client.acquire_lock("jobs/a", TIMEOUT), pytest.raises(TimeoutError, match="'jobs/a' was not acquired"):
        client.acquire_lock("jobs/a", 0.1)
    wait_until(lambda: not client.list_keys("jobs/"))


def test_deleted_holder_is_told_and_fenced(client: quorate.Client) -> None:
    holder, causes = client.acquire_lock("jobs/a"), queue.Queue[quorate.QuorateError]()
    holder.add_end_callback(causes.put)
    waiter = start_acquisition(client, "jobs/a", 2)
    client.delete_key(holder.key)
    assert isinstance(causes.get(timeout=TIMEOUT), quorate.LockLostError)
    assert waiter.result().token > holder.token
    with pytest.raises(quorate.LockLostError):
        holder.commit_operations(Put("jobs/result", ""))
    assert waiter.result().commit_operations(Get("jobs/result")).keys == {}
    with pytest.raises(quorate.LockLostError), holder:
        assert not holder.is_valid()


def test_try_lock_takes_each_free_lock_once(client: quorate.Client) -> None:
    names = [f"jobs/{index}" for index in range(34)]
    assert {client.try_lock(*names).name for _ in names} == set(names)
    with pytest.raises(quorate.LockHeldError, match="all 34"):
        client.try_lock(*names)


def test_election_has_one_leader_at_a_time(client: quorate.Client) -> None:
    def get_leader() -> tuple[int, bytes] | None:
        return (leader.create_revision, leader.value) if (leader := client.get_leader("jobs/a")) else None

    assert get_leader() is None
    with client.acquire_leadership("jobs/a", "first") as first:
        second = start_acquisition(client, "jobs/a", 2)
        assert get_leader() == (first.token, b"first")
    second.result().proclaim_value("second")
    assert get_leader() == (second.result().token, b"second")


def test_close_ends_sessions_locks_and_caches(client: quorate.Client, open_client: OpenClient) -> None:
    with open_client() as other:
        other.put_key("jobs/worker", "", other.open_session().lease_id)
        lock, cache = other.acquire_lock("jobs/a"), other.open_cache("jobs/other/")
        waiter = start_acquisition(other, "jobs/a", 2)
    assert client.list_keys("jobs/") == []
    for call in (
        lock.raise_if_ended,
        waiter.result,
        other.open_session,
        lambda: cache.wait_for_change(cache.get_snapshot()),
    ):
        with pytest.raises(quorate.ClosedError):
            call()


def test_cache_follows_changes(client: quorate.Client) -> None:
    # The keys fill two pages.
    for start in range(0, 1100, 100):
        client.run_transaction(*(Put(f"jobs/config/{index}", "old") for index in range(start, start + 100)))
    expected = {f"jobs/config/{index}": b"old" for index in range(1100)}
    with client.open_cache("jobs/config/") as cache:
        snapshot = cache.get_snapshot()
        assert snapshot.values == expected
        client.run_transaction(Put("jobs/config/1", "new"), Delete("jobs/config/2"))
        del expected["jobs/config/2"]
        assert cache.wait_for_change(snapshot, TIMEOUT).values == expected | {"jobs/config/1": b"new"}
        assert cache.get_value("jobs/config/1") == b"new"
        # Only a progress notice carries the revision of a key outside the prefix.
        revision = client.put_key("jobs/other", "")
        wait_until(lambda: cache.get_status() == quorate.CacheStatus(revision, True, None))


def test_large_lists_are_decoded_page_by_page(
    deployment: Deployment, interceptors: Interceptors, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Renewals run between two pages, but not during one step of the event loop."""
    decoded_keys: list[bytes] = []
    counts_before_pages: list[int] = []

    def record_key(stored: pb.KeyValue) -> quorate.KeyValue:
        decoded_keys.append(stored.key)
        return decode_key_value(stored)

    def record_page(_context: object, _request: object, send: Send) -> Awaitable[object]:
        counts_before_pages.append(len(decoded_keys))
        return send()

    deployment.start_replica()
    client = deployment.open_client()
    client.run_transaction(*(quorate.Put(f"keys/{index}", "") for index in range(5)))
    monkeypatch.setattr("quorate._connection._PAGE_KEY_COUNT", 2)
    for module in ("client", "watch"):
        monkeypatch.setattr(f"quorate.{module}.decode_key_value", record_key)
    interceptors["Range"] = record_page
    assert len(client.list_keys("keys/")) == 5
    assert len(next(client.open_watch("keys/", is_prefix=True, include_existing=True)).written_keys) == 5
    assert counts_before_pages == [0, 2, 4, 5, 7, 9]
