"""A listing shows the state at one revision, even if the history is compacted between its pages."""

import asyncio

import pytest
from conftest import Deployment, Interceptors, Send, wait_until
from google.protobuf.message import Message

import quorate
from quorate import _etcd_pb2 as pb
from quorate._context import Context

KEY_COUNT = 60
PAGE_KEY_COUNT = 25


@pytest.mark.parametrize("method", ["list_keys", "open_watch", "open_cache"])
def test_listing_is_exact_after_compactions_between_pages(
    deployment: Deployment, interceptors: Interceptors, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    deployment.start_replica()
    # The two clients share an event loop, which change_keys must not block.
    writer, reader = deployment.open_client(), deployment.open_client()
    values = {f"list/{index:02}": b"" for index in range(KEY_COUNT)}
    writer.run_transaction(*(quorate.Put(key, value) for key, value in values.items()))
    states: list[list[tuple[str, bytes]]] = []

    def change_keys() -> None:
        change_count = len(states) + 1
        operations: list[quorate.Put | quorate.Delete] = []
        for index in range(0, KEY_COUNT, 20):
            deleted_key = f"list/{index + 1 + change_count % 19:02}"
            values.pop(deleted_key, None)
            puts = {f"list/{index:02}": b"%d" % change_count, f"list/{index:02}/{change_count}": b""}
            values.update(puts)
            operations += [quorate.Delete(deleted_key), *(quorate.Put(key, value) for key, value in puts.items())]
        revision = writer.run_transaction(*operations).revision
        states.append(sorted(values.items()))
        deployment.run_plain_etcdctl(f"compaction {revision}")

    async def change_before_page(_: Context, request: Message, send: Send) -> object:
        if isinstance(request, pb.RangeRequest) and request.limit == PAGE_KEY_COUNT:
            await asyncio.to_thread(change_keys)
        return await send()

    monkeypatch.setattr("quorate._connection._PAGE_KEY_COUNT", PAGE_KEY_COUNT)
    interceptors["Range"] = change_before_page
    if method == "open_cache":
        assert sorted(reader.open_cache("list/").get_snapshot().values.items()) == states[-1]
        return
    if method == "list_keys":
        key_values = reader.list_keys("list/")
    else:
        key_values = list(next(reader.open_watch("list/", is_prefix=True, include_existing=True)).written_keys)
    assert [(stored.key, stored.value) for stored in key_values] == states[-1]


def test_large_cache_keeps_its_pages_after_compacted_watch(
    deployment: Deployment, interceptors: Interceptors, monkeypatch: pytest.MonkeyPatch
) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    client.run_transaction(*(quorate.Put(f"list/{index:02}", "") for index in range(KEY_COUNT)))
    page_revisions: list[int] = []

    async def change_before_page(_: Context, request: Message, send: Send) -> object:
        if not isinstance(request, pb.RangeRequest) or request.limit != PAGE_KEY_COUNT:
            return await send()
        page_revisions.append(request.revision)
        response = await send()
        if len(page_revisions) == 3:
            revisions = [await asyncio.to_thread(client.put_key, "list/00", value) for value in ("old", "new")]
            await asyncio.to_thread(deployment.run_plain_etcdctl, f"compaction {revisions[-1]}")
        return response

    monkeypatch.setattr("quorate._connection._PAGE_KEY_COUNT", PAGE_KEY_COUNT)
    monkeypatch.setattr("quorate.cache._MAX_SMALL_KEY_COUNT", PAGE_KEY_COUNT)
    interceptors["Range"] = change_before_page
    cache = client.open_cache("list/")
    wait_until(lambda: cache.get_value("list/00") == b"new")
    assert page_revisions[3:] == [0, 0, 0]
