"""The public watch delivers every change once and in order, or raises an error."""

import itertools
import threading

import pytest
from conftest import TIMEOUT, Deployment, run_in_loop, wait_until

import quorate
from quorate import Delete, Put
from quorate.transactions import encode_operation


def test_watch_delivers_whole_revisions(client: quorate.Client) -> None:
    first_revision = client.put_key("jobs/a", "old")
    with (
        client.open_watch("jobs/", is_prefix=True, include_existing=True) as prefix_watch,
        client.open_watch("jobs/b") as key_watch,
    ):
        assert not key_watch.wait_for_change(0.01)
        revision = client.run_transaction(Delete("jobs/a"), Put("jobs/b", "1"), Put("jobs/bb", "2")).revision
        assert [stored.value for stored in next(prefix_watch).written_keys] == [b"old"]
        assert next(prefix_watch) == quorate.Change(revision, client.list_keys("jobs/"), ["jobs/a"])
        assert [stored.key for stored in next(key_watch).written_keys] == ["jobs/b"]
    assert list(prefix_watch) == []
    with client.open_watch("jobs/a", after_revision=first_revision - 1) as watch:
        assert [change.revision for change in itertools.islice(watch, 2)] == [first_revision, revision]


def test_watch_reports_denied_range_and_bad_revision(client: quorate.Client) -> None:
    with pytest.raises(quorate.RequestError, match="permission denied"):
        client.open_watch("forbidden")
    with pytest.raises(ValueError, match="the cluster's revision is"):
        client.open_watch("jobs/a", after_revision=1 << 40)
    with pytest.raises(ValueError, match="after_revision is -1"):
        client.open_watch("jobs/a", after_revision=-1)


def test_watch_resumes_after_restart(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    client = deployment.open_client()
    watch = client.open_watch("key")
    revisions = [client.put_key("key", "")]
    deployment.restart_replica(replica)
    writer = deployment.open_client()
    revisions += [writer.put_key("key", "") for _ in range(3)]
    assert [change.revision for change in itertools.islice(watch, 4)] == revisions
    threading.Timer(0.05, watch.close).start()
    assert list(watch) == []


@pytest.mark.parametrize("is_compacted", [True, False])
def test_slow_reader_has_bounded_buffer_and_no_gap(
    deployment: Deployment, monkeypatch: pytest.MonkeyPatch, is_compacted: bool
) -> None:
    monkeypatch.setattr("quorate.watch._MAX_BUFFER_BYTES", 1000)
    deployment.start_replica()
    client = deployment.open_client()
    watch = client.open_watch("key")
    revisions = [client.put_key("key", bytes(1000))]
    assert watch.wait_for_change(TIMEOUT)
    revisions += [client.put_key("key", bytes(1000)) for _ in range(20)]
    assert len(watch._buffer.changes) == 1
    if is_compacted:
        deployment.run_plain_etcdctl(f"compaction {revisions[-1]}")
        assert next(watch).revision == revisions[0]
        for _ in range(2):
            with pytest.raises(quorate.CompactedError):
                next(watch)
    else:
        assert [change.revision for change in itertools.islice(watch, len(revisions))] == revisions


def test_unreferenced_watch_is_closed(client: quorate.Client) -> None:
    context = client.open_watch("jobs/a")._buffer.context
    wait_until(context.has_ended)


@pytest.mark.parametrize("is_put_last", [True, False])
def test_change_has_last_event_of_key(deployment: Deployment, is_put_last: bool) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    client.put_key("z1", "old")
    put = encode_operation(quorate.Put("z1", "new"))
    deletion = encode_operation(quorate.Delete("z", is_prefix=True))
    deletion.delete.range_end = b"\0"
    operations = [deletion, put] if is_put_last else [put, deletion]
    with client.open_watch("z1") as watch:
        run_in_loop(client, lambda context: client._connection.send_transaction(context, [], operations))
        change = next(watch)
    assert (len(change.written_keys), change.deleted_keys) == ((1, []) if is_put_last else (0, ["z1"]))
