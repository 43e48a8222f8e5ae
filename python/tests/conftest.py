"""Real servers from ../bin, which `make test-python` builds."""

import contextlib
import pathlib
import random
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator

import pytest

import quorate

BIN_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "bin"
TIMEOUT = 60
# The leases outlast every wait, so only a release can free a lock in time.
LONG_TTL = 600
# No outgoing connection has this source address, so a free port stays free.
HOST = f"127.0.{random.randint(1, 254)}.{random.randint(1, 254)}"

OpenClient = Callable[[], quorate.Client]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT} s"
        time.sleep(0.01)


def find_free_address() -> str:
    """Leave the port in TIME_WAIT. A server with SO_REUSEADDR can listen on it, but for 60 s no bind to port 0 selects it."""
    with socket.create_server((HOST, 0)) as listener, socket.socket() as connection:
        connection.connect(listener.getsockname())
        listener.accept()[0].close()
        return f"{HOST}:{listener.getsockname()[1]}"


class Deployment(contextlib.ExitStack):
    """Processes in a temporary directory, which are killed at the end."""

    def __init__(self) -> None:
        super().__init__()
        self.directory = pathlib.Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.address = find_free_address()

    def start_program(self, command_line: str) -> subprocess.Popen[bytes]:
        name, *arguments = command_line.split()
        process = self.enter_context(subprocess.Popen([BIN_DIRECTORY / name, *arguments], cwd=self.directory))
        self.callback(process.kill)
        return process

    def run_program(self, command_line: str) -> None:
        assert self.start_program(command_line).wait(TIMEOUT) == 0

    def start_replica(self, flags: str = "") -> subprocess.Popen[bytes]:
        """Start a new cluster of one replica."""
        witness_directory = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        paths = f"--data-dir {tempfile.mkdtemp(dir=self.directory)} --witness-dir {witness_directory}"
        return self.start_program(f"quorate serve {paths} --listen-client {self.address} --listen-peer {find_free_address()} {flags}")

    def start_relay(self, get_delay: Callable[[int], float]) -> str:
        """Return the address of a relay that delays each chunk of responses by get_delay of its length."""
        listener = self.enter_context(socket.create_server((HOST, 0)))

        def copy_bytes(source: socket.socket, target: socket.socket, is_delayed: bool) -> None:
            with contextlib.suppress(OSError), source:
                while chunk := source.recv(1 << 16):
                    time.sleep(get_delay(len(chunk)) if is_delayed else 0)
                    target.sendall(chunk)
                target.shutdown(socket.SHUT_RDWR)

        def accept_connections() -> None:
            with contextlib.suppress(OSError):
                while True:
                    client_socket, (host, port) = listener.accept()[0], self.address.split(":")
                    server_socket = socket.create_connection((host, int(port)))
                    for arguments in ((client_socket, server_socket, False), (server_socket, client_socket, True)):
                        threading.Thread(target=copy_bytes, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return f"{HOST}:{listener.getsockname()[1]}"

    def start_tls_replica(self) -> subprocess.Popen[bytes]:
        self.run_program(f"quorate tls --output-dir . --replica n1={HOST} --client root --client worker")
        return self.start_replica("--cert-file n1-server.crt --key-file n1-server.key --trusted-ca-file ca.crt")

    def run_etcdctl(self, arguments: str) -> None:
        flags = f"--cacert ca.crt --cert root-client.crt --key root-client.key --dial-timeout {TIMEOUT}s --command-timeout {TIMEOUT}s"
        self.run_program(f"etcdctl --endpoints https://{self.address} {flags} {arguments}")

    def enable_auth(self) -> None:
        """Create root, and the user worker with all permissions under jobs/."""
        for user in ("root", "worker"):
            for arguments in (f"role add {user}", f"user add {user}:password", f"user grant-role {user} {user}"):
                self.run_etcdctl(arguments)
        self.run_etcdctl("role grant-permission worker --prefix readwrite jobs/")
        self.run_etcdctl("auth enable")

    def open_tls_client(self, user: str, username: str = "", password: str = "") -> quorate.Client:
        ca_file, cert_file, key_file = (self.directory / name for name in ("ca.crt", f"{user}-client.crt", f"{user}-client.key"))
        return quorate.Client(
            self.address,
            ca_file=ca_file,
            cert_file=cert_file,
            key_file=key_file,
            username=username,
            password=password,
            ttl=LONG_TTL,
            request_timeout=TIMEOUT,
        )


@pytest.fixture
def deployment() -> Iterator[Deployment]:
    with Deployment() as processes:
        yield processes


@pytest.fixture(scope="session")
def secured_deployment() -> Iterator[Deployment]:
    with Deployment() as processes:
        processes.start_tls_replica()
        processes.open_tls_client("root").close()
        processes.enable_auth()
        yield processes


@pytest.fixture(scope="session", params=["certificate", "password", "proxy socket", "etcd"])
def open_client(request: pytest.FixtureRequest, secured_deployment: Deployment) -> OpenClient:
    if request.param == "certificate":
        return lambda: secured_deployment.open_tls_client("worker")
    if request.param == "password":
        return lambda: secured_deployment.open_tls_client("root", "worker", "password")
    if request.param == "etcd":
        endpoint, peer_url = f"http://{find_free_address()}", f"http://{find_free_address()}"
        peer_flags = f"--listen-peer-urls {peer_url} --initial-advertise-peer-urls {peer_url} --initial-cluster default={peer_url}"
        secured_deployment.start_program(
            f"etcd --unsafe-no-fsync --listen-client-urls {endpoint} --advertise-client-urls {endpoint} {peer_flags}"
        )
    else:
        endpoint = f"unix:{secured_deployment.directory}/socket"
        upstream_flags = f"--endpoints {secured_deployment.address} --cacert ca.crt --cert worker-client.crt --key worker-client.key"
        secured_deployment.start_program(f"quorate proxy --listen {endpoint} --lend-identity {upstream_flags}")
    return lambda: quorate.Client(endpoint, ttl=LONG_TTL, request_timeout=TIMEOUT)


@pytest.fixture
def client(open_client: OpenClient) -> Iterator[quorate.Client]:
    with open_client() as opened:
        opened.run_transaction(quorate.Delete("jobs/", is_prefix=True))
        yield opened
