"""Invalid input and failing servers. test/fault runs the package under the history checker."""

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent import futures

import grpc
import pytest
from conftest import BIN_DIRECTORY, TIMEOUT, Deployment, find_free_address, wait_until

import quorate
from quorate import _etcd_pb2 as pb


class FakeServer:
    """Answers every unary call with only a header, whose revision identifies the server."""

    def __init__(self, deployment: Deployment, revision: int) -> None:
        self.header = pb.Header(cluster_id=1, revision=revision)
        self.delay = 0.0
        self.transaction_errors: list[tuple[grpc.StatusCode, str]] = []
        self.transaction_count = 0
        handlers = {"Txn": self._answer_transaction, "Range": self._answer_call, "Probe": self._answer_call}
        handlers["ListContenders"] = self._answer_call
        methods = {name: grpc.unary_unary_rpc_method_handler(handler) for name, handler in handlers.items()}
        names = ("etcdserverpb.KV", "quorate.v1.Proxy", "quorate.v1.Coordination")
        services = [grpc.method_handlers_generic_handler(name, methods) for name in names]
        self.server = grpc.server(futures.ThreadPoolExecutor(32), services)
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"
        self.server.start()
        deployment.callback(self.server.stop, None)

    def _answer_call(self, _request: bytes, _context: grpc.ServicerContext) -> bytes:
        time.sleep(self.delay)
        return pb.HeaderResponse(header=self.header).SerializeToString()

    def _answer_transaction(self, request: bytes, context: grpc.ServicerContext) -> bytes:
        self.transaction_count += 1
        if self.transaction_errors:
            context.abort(*self.transaction_errors.pop())
        return self._answer_call(request, context)


@pytest.mark.parametrize(
    ("code", "message", "is_refusal"),
    [
        ("RESOURCE_EXHAUSTED", "etcdserver: too many requests", True),
        ("UNAVAILABLE", "there is no connection available", True),
        ("UNAVAILABLE", "etcdserver: request timed out", False),
        (
            "RESOURCE_EXHAUSTED",
            "quorate: the revision of the response was compacted, and retaining it exceeds the output memory",
            False,
        ),
        (
            "RESOURCE_EXHAUSTED",
            "quorate: the request was applied, but its response was dropped: etcdserver: too many requests",
            False,
        ),
    ],
)
def test_only_refused_write_is_repeated(deployment: Deployment, code: str, message: str, is_refusal: bool) -> None:
    server = FakeServer(deployment, 7)
    server.transaction_errors.append((grpc.StatusCode[code], message))
    with quorate.Client(server.address, request_timeout=TIMEOUT) as client:
        if is_refusal:
            assert client.put_key("key", "") == 7
        else:
            with pytest.raises(quorate.OutcomeUnknownError):
                client.put_key("key", "")
            assert server.transaction_count == 1


def test_client_leaves_slow_server(deployment: Deployment) -> None:
    servers = [FakeServer(deployment, index) for index in range(3)]
    with quorate.Client([server.address for server in servers], request_timeout=TIMEOUT) as client:
        slow_index = client.run_transaction().revision
        servers[slow_index].delay = 0.05
        wait_until(lambda: client.run_transaction().revision != slow_index)


def test_client_ignores_other_cluster_at_one_endpoint(deployment: Deployment) -> None:
    servers = [FakeServer(deployment, index) for index in range(3)]
    with quorate.Client([server.address for server in servers], request_timeout=2) as client:
        foreign = servers.pop(client.run_transaction().revision - 1)
        foreign.header.cluster_id = 2
        for server in servers:
            server.server.stop(None).wait()
        with pytest.raises(quorate.DeadlineExceededError):
            client.run_transaction()
        assert foreign.transaction_count == 0


@pytest.mark.parametrize("server", ["etcd", "grpc-proxy"])
def test_client_refuses_other_servers(deployment: Deployment, server: str) -> None:
    url = f"http://{deployment.address}"
    if server == "etcd":
        peer_url = f"http://{find_free_address()}"
        peer_flags = f"--listen-peer-urls {peer_url} --initial-advertise-peer-urls {peer_url}"
        client_flags = f"--listen-client-urls {url} --advertise-client-urls {url}"
        deployment.start_program(f"etcd {client_flags} {peer_flags} --initial-cluster default={peer_url}")
    else:
        deployment.start_replica()
        url = find_free_address()
        deployment.start_program(f"etcd grpc-proxy start --endpoints {deployment.address} --listen-addr {url}")
    with pytest.raises(quorate.UnsupportedServerError, match=r"is not Quorate 0\.5 or later"):
        quorate.Client(url, request_timeout=TIMEOUT)


def test_lock_ends_without_renewals(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    with quorate.Client(f" HTTP://{deployment.address}/\r\n", ttl=4, request_timeout=TIMEOUT) as client:
        lock = client.acquire_lock("job")
        first_expiry = time.monotonic() + lock.get_remaining_ttl()
        wait_until(lambda: time.monotonic() + lock.get_remaining_ttl() > first_expiry + 1)
        replica.send_signal(signal.SIGSTOP)
        assert lock.wait_until_ended(TIMEOUT)
        replica.send_signal(signal.SIGCONT)
        assert client.acquire_lock("job", TIMEOUT).token > lock.token
        with pytest.raises(quorate.LeaseUnconfirmedError):
            lock.raise_if_ended()


def test_client_logs_in_when_needed(deployment: Deployment) -> None:
    deployment.start_tls_replica()
    with deployment.open_tls_client("root") as root:
        deployment.enable_auth()
        with deployment.open_tls_client("root", "worker", "password") as client:
            # The tokens of a deleted user are invalid for a new user of that name.
            deployment.run_etcdctl("user delete worker")
            deployment.run_etcdctl("user add worker:password")
            deployment.run_etcdctl("user grant-role worker worker")
            assert client.put_key("jobs/k", "") == root.list_keys("jobs/")[0].create_revision
            with pytest.raises(quorate.RequestError, match=r"permission denied: .* the prefix 'other/'"):
                client.acquire_lock("other")
            with pytest.raises(quorate.RequestError, match="permission denied"):
                client.open_cache("other/")
    with pytest.raises(quorate.RequestError, match="authentication failed"):
        deployment.open_tls_client("root", "worker", "wrong")


def test_forked_child_neither_uses_nor_closes_client(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    deployment.start_replica()
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as client, client.acquire_lock("job") as lock:
        with monkeypatch.context() as child:
            child.setattr(os, "getpid", lambda: 0)
            with pytest.raises(quorate.QuorateError, match="before a fork"):
                client.get_key("key")
            with pytest.raises(quorate.QuorateError, match="was forked"):
                quorate.Client(deployment.address)
            lock.close()
            client.close()
        assert lock.commit_operations().succeeded


def test_worker_of_manual_runs(deployment: Deployment) -> None:
    deployment.start_replica()
    program = re.findall(r"```python\n(.*?)```", (BIN_DIRECTORY.parent / "docs/python.md").read_text(), re.DOTALL)[0]
    program = program.replace("unix:/run/quorate/socket", deployment.address)
    with quorate.Client(deployment.address, request_timeout=TIMEOUT) as client:
        subprocess.run([sys.executable, "-c", program], check=True, timeout=TIMEOUT)
        assert [stored.key for stored in client.list_keys("")] == ["reports/latest"]


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda address: quorate.Client(" , "), "endpoints is empty"),
        (lambda address: quorate.Client(f"ftp://{address}"), "endpoint 'ftp://.*' is invalid"),
        (lambda address: quorate.Client(f"http://{address} https://{address}"), "mixes http and https"),
        (lambda address: quorate.Client(address, ttl=0), "ttl is 0"),
        (lambda address: quorate.Client(address, cert_file="a.crt"), "must be given together"),
        (lambda address: quorate.Client(address, ca_file="absent.crt"), "absent.crt"),
        (lambda address: quorate.Client(address, ca_file=__file__), "load ca_file"),
        (lambda address: quorate.Client(address, request_timeout=1), "failed to connect"),
    ],
)
def test_error_names_cause(deployment: Deployment, call: Callable[[str], object], message: str) -> None:
    with pytest.raises((ValueError, OSError), match=message):
        call(deployment.address)
