"""Watches, caches, large reads and leaders."""

import socket
import time
from collections.abc import Iterator
from concurrent import futures

import grpc
import pytest
from conftest import HOST, TIMEOUT, Deployment, run_in_loop, wait_until

import quorate
from quorate import _etcd_pb2 as pb
from quorate._context import Context
from quorate._key_watcher import KeyWatch, KeyWatcher


class StreamServer:
    """Answers reads at store_revision, and sends progress notices of watch_revision, as if those were queued."""

    def __init__(self, deployment: Deployment) -> None:
        self.store_revision, self.watch_revision, self.range_count = 1, 1, 0
        self.cancel_reason = ""
        self.start_revisions: list[int] = []
        self.has_more = self.truncates_stream = False
        self.answers_only_first_watch, self.watch_request_count = False, 0
        methods = {
            "Range": grpc.unary_unary_rpc_method_handler(self._answer_read, pb.RangeRequest.FromString),
            "Probe": grpc.unary_unary_rpc_method_handler(lambda *_: b""),
            "ListContenders": grpc.unary_unary_rpc_method_handler(lambda *_: b""),
            "Watch": grpc.stream_stream_rpc_method_handler(self._answer_watch, pb.WatchRequest.FromString),
        }
        names = ("etcdserverpb.KV", "etcdserverpb.Watch", "quorate.v1.Proxy", "quorate.v1.Coordination")
        services = [grpc.method_handlers_generic_handler(name, methods) for name in names]
        server = grpc.server(futures.ThreadPoolExecutor(32), services)
        self.address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        deployment.callback(lambda: server.stop(None).wait())

    def _answer_read(self, request: pb.RangeRequest, _context: grpc.ServicerContext) -> bytes:
        self.range_count += request.key == b"config/" and not request.count_only
        key_values = [pb.KeyValue(key=request.key)] if self.has_more else []
        return pb.RangeResponse(
            header=pb.Header(revision=self.store_revision), key_values=key_values, has_more=self.has_more
        ).SerializeToString()

    def _answer_watch(self, requests: Iterator[pb.WatchRequest], context: grpc.ServicerContext) -> Iterator[bytes]:
        for request in requests:
            self.watch_request_count += 1
            if request.HasField("creation"):
                self.start_revisions.append(request.creation.start_revision)
            if self.answers_only_first_watch and self.watch_request_count > 1:
                continue
            if self.truncates_stream:
                self.truncates_stream = False
                context.abort(grpc.StatusCode.INTERNAL, "unexpected EOF")
            if self.cancel_reason:
                yield pb.WatchResponse(
                    created=True, canceled=True, watch_id=-1, cancel_reason=self.cancel_reason
                ).SerializeToString()
                continue
            header = pb.Header(revision=self.watch_revision)
            yield pb.WatchResponse(header=header, created=request.HasField("creation"), watch_id=0).SerializeToString()


def test_lagging_cache_is_not_current(deployment: Deployment) -> None:
    server = StreamServer(deployment)
    with quorate.Client(server.address, request_timeout=TIMEOUT) as client, client.open_cache("config/") as cache:
        server.store_revision = 2
        time.sleep(3)
        assert not cache.get_status().is_current
        server.watch_revision = 2
        wait_until(lambda: cache.get_status() == quorate.CacheStatus(2, True, None))


def test_watch_resumes_after_truncated_message(deployment: Deployment) -> None:
    server = StreamServer(deployment)
    server.truncates_stream, server.watch_revision = True, 2
    with quorate.Client(server.address, request_timeout=TIMEOUT) as client, client.open_cache("config/") as cache:
        wait_until(lambda: cache.get_status().revision == 2)
        assert not server.truncates_stream
        assert server.range_count == 1


def test_request_timeout_bounds_all_pages(deployment: Deployment) -> None:
    server = StreamServer(deployment)
    server.has_more = True
    with futures.ThreadPoolExecutor(1) as worker, quorate.Client(server.address, request_timeout=TIMEOUT) as client:
        client._request_timeout = 0.2
        for call in (client.list_keys, client.open_cache):
            assert isinstance(worker.submit(call, "config/").exception(TIMEOUT / 4), quorate.DeadlineExceededError)


def test_large_responses_arrive_over_narrow_link(deployment: Deployment) -> None:
    deployment.start_replica()
    value = bytes(1400 << 10)
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as writer:
        # Each connection passes 64 KiB of responses in 0.15 s.
        address = deployment.start_relay(lambda byte_count: 0.15 * byte_count / (1 << 16))
        with (
            quorate.Client(address, request_timeout=TIMEOUT / 2) as reader,
            quorate.Client(address, request_timeout=TIMEOUT) as watcher,
        ):
            cache = watcher.open_cache("config/")
            writer.put_key("config/large", value)
            assert [stored.value for stored in reader.list_keys("config/")] == [value]
            wait_until(lambda: cache.get_value("config/large") == value)


def test_waiter_is_no_leader(client: quorate.Client) -> None:
    client.put_key("jobs/a", "", client.open_session().lease_id)
    candidate = futures.ThreadPoolExecutor(1).submit(client.acquire_leadership, "jobs/a", "candidate", TIMEOUT)
    wait_until(lambda: client.list_keys("jobs/a/"))
    assert client.get_leader("jobs/a") is None
    client.delete_key("jobs/a")
    token, leader = candidate.result().token, client.get_leader("jobs/a")
    assert leader
    assert leader.create_revision == token


def test_client_logs_in_beside_certificate_when_auth_is_enabled(deployment: Deployment) -> None:
    deployment.start_tls_replica()
    deployment.run_program("quorate tls --output-dir . --client host")
    with deployment.open_tls_client("host", "worker", "password") as client:
        client.put_key("jobs/a", "1")
        deployment.enable_auth()
        client.put_key("jobs/a", "2")
        with pytest.raises(quorate.RequestError, match="permission denied"):
            client.put_key("other", "")


def test_client_reaches_every_address_of_host_name(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    deployment.start_replica()
    port, resolve_name = int(deployment.address.split(":")[1]), socket.getaddrinfo
    # Nothing listens on the addresses that grpcio itself finds for the name.
    monkeypatch.setattr(
        socket,
        "getaddrinfo",
        lambda _, *rest, **options: [
            *resolve_name("127.0.0.1", *rest, **options),
            *resolve_name(HOST, *rest, **options),
        ],
    )
    for variable in ("grpc_proxy", "https_proxy", "http_proxy"):
        monkeypatch.delenv(variable, raising=False)
    with quorate.Client(f"localhost:{port}", request_timeout=TIMEOUT / 4) as client:
        assert client.get_key("key") is None


@pytest.mark.parametrize(
    "cancel_reason", ["", "etcdserver: too many requests: the limit of 16384 watches per process is reached"]
)
def test_watches_of_locks_are_created_after_one_round_trip(deployment: Deployment, cancel_reason: str) -> None:
    server = StreamServer(deployment)
    server.answers_only_first_watch, server.cancel_reason = True, cancel_reason
    with quorate.Client(server.address, request_timeout=TIMEOUT) as client:

        async def add_watches(_: Context) -> None:
            watcher = KeyWatcher(client._connection, client._context)
            for index in range(10):
                watcher.add_watch(KeyWatch(client._context, b"%d" % index, 1, lambda _: None, lambda _: None), 0)

        run_in_loop(client, add_watches)
        wait_until(lambda: server.watch_request_count >= 10)


@pytest.mark.parametrize("listed_revision", [1, 7])
def test_watch_of_cache_is_anchored_at_its_listing(deployment: Deployment, listed_revision: int) -> None:
    """A stream that fails before its first event must not resume at the next server's current revision."""
    server = StreamServer(deployment)
    server.store_revision = listed_revision
    server.watch_revision = 20
    server.truncates_stream = True
    with quorate.Client(server.address, request_timeout=TIMEOUT) as client, client.open_cache("config/"):
        wait_until(lambda: len(server.start_revisions) >= 2)
    assert server.start_revisions[:2] == [listed_revision + 1] * 2
