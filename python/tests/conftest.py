"""Real servers from ../bin, which `make test-python` builds."""

import asyncio
import contextlib
import copy
import functools
import logging
import pathlib
import random
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator
from concurrent import futures
from typing import Any, ParamSpec, TypeVar

import pytest
from google.protobuf.message import Message

import quorate
from quorate import _coordination_pb2 as coordination
from quorate._context import Context
from quorate._key_watcher import KeyWatcher
from quorate._link import COORDINATION_SERVICE, Link, Metadata, Response
from quorate.lock import BaseHolder

BIN_DIRECTORY = pathlib.Path(__file__).resolve().parents[2] / "bin"
TIMEOUT = 60
# The leases outlast every wait, so only a release can free a lock in time.
LONG_TTL = 600
# No outgoing connection has this source address, so a free port stays free.
HOST = f"127.0.{random.randint(1, 254)}.{random.randint(1, 254)}"
WORKER_TLS_FLAGS = "--cacert ca.crt --cert worker-client.crt --key worker-client.key"

OpenClient = Callable[[], quorate.Client]
Result = TypeVar("Result")
Parameters = ParamSpec("Parameters")
#: It gets the context and the request of a unary call, and the function that sends it. It returns the response.
Interceptor = Callable[[Context, Message, Callable[[], Awaitable[object]]], Awaitable[object]]
Interceptors = dict[str, Interceptor]
Send = Callable[[], Awaitable[object]]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT} s"
        time.sleep(0.01)


def run_async(test: Callable[Parameters, Coroutine[Any, Any, None]]) -> Callable[Parameters, None]:
    @functools.wraps(test)
    def run_test(*args: Parameters.args, **kwargs: Parameters.kwargs) -> None:
        asyncio.run(test(*args, **kwargs))

    return run_test


def run_in_loop(client: quorate.Client, operation: Callable[[Context], Awaitable[Result]]) -> Result:
    return client._runtime.run_call(client._context, operation, timeout=TIMEOUT)


def send_request(client: quorate.Client, method: str, request: Message, response_type: type[Response]) -> Response:
    return run_in_loop(client, lambda context: client._connection.send_request(context, method, request, response_type))


def start_acquisition(client: quorate.Client, name: str, expected_contender_count: int) -> futures.Future[quorate.Lock]:
    acquisition = futures.ThreadPoolExecutor(1).submit(client.acquire_lock, name, TIMEOUT)
    wait_until(lambda: len(client.list_keys(name + "/")) == expected_contender_count)
    return acquisition


def break_lock(client: quorate.Client, lock: BaseHolder, immediately: bool = False) -> None:
    request = coordination.BreakRequest(name=lock.name.encode(), token=lock.token, immediately=immediately)
    assert send_request(client, COORDINATION_SERVICE + "Break", request, coordination.BreakResponse).HasField("holder")


def lose_next_call(
    interceptors: Interceptors, method: str, is_executed: bool, is_silent: bool = False
) -> list[Message]:
    """Fail the next call of method with an unknown outcome. The result gets its request, to be sent late."""
    requests: list[Message] = []

    async def lose_call(context: Context, request: Message, send: Send) -> object:
        del interceptors[method]
        requests.append(copy.deepcopy(request))
        if is_executed:
            await send()
        if is_silent:
            await context.sleep_unless_ended()
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    interceptors[method] = lose_call
    return requests


def find_free_address() -> str:
    """Leave the port in TIME_WAIT: a server with SO_REUSEADDR can use it, but for 60 s no bind to port 0 gets it."""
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

    def start_replica(self, flags: str = "", data_directory: str = "") -> subprocess.Popen[bytes]:
        """Start a cluster of one replica. Without data_directory, it is a new one."""
        witness_directory = self.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        paths = f"--data-dir {data_directory or tempfile.mkdtemp(dir=self.directory)} --witness-dir {witness_directory}"
        return self.start_program(
            f"quorate serve {paths} --listen-client {self.address} --listen-peer {find_free_address()} {flags}"
        )

    def restart_replica(self, replica: subprocess.Popen[bytes]) -> subprocess.Popen[bytes]:
        replica.kill()
        replica.wait()
        assert isinstance(replica.args, list)
        return self.start_program(" ".join(["quorate", *replica.args[1:]]))

    def open_client(self, ttl: float = LONG_TTL) -> quorate.Client:
        return self.enter_context(quorate.Client(self.address, ttl=ttl, request_timeout=TIMEOUT))

    def create_async_client(self, ttl: float = LONG_TTL) -> quorate.aio.Client:
        return quorate.aio.Client(self.address, ttl=ttl, request_timeout=TIMEOUT)

    def run_plain_etcdctl(self, arguments: str) -> None:
        flags = f"--dial-timeout {TIMEOUT}s --command-timeout {TIMEOUT}s"
        self.run_program(f"etcdctl --endpoints {self.address} {flags} {arguments}")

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

    def start_tls_replica(self, data_directory: str = "") -> subprocess.Popen[bytes]:
        self.run_program(f"quorate tls --output-dir . --replica n1={HOST} --client root --client worker")
        return self.start_replica(
            "--cert-file n1-server.crt --key-file n1-server.key --trusted-ca-file ca.crt", data_directory
        )

    def run_etcdctl(self, arguments: str) -> None:
        flags = "--cacert ca.crt --cert root-client.crt --key root-client.key"
        flags += f" --dial-timeout {TIMEOUT}s --command-timeout {TIMEOUT}s"
        self.run_program(f"etcdctl --endpoints https://{self.address} {flags} {arguments}")

    def enable_auth(self) -> None:
        """Create root, and the user worker with all permissions under jobs/."""
        for user in ("root", "worker"):
            for arguments in (f"role add {user}", f"user add {user}:password", f"user grant-role {user} {user}"):
                self.run_etcdctl(arguments)
        self.run_etcdctl("role grant-permission worker --prefix readwrite jobs/")
        self.run_etcdctl("auth enable")

    def open_tls_client(self, user: str, username: str = "", password: str = "", ttl: int = LONG_TTL) -> quorate.Client:
        ca_file, cert_file, key_file = (
            self.directory / name for name in ("ca.crt", f"{user}-client.crt", f"{user}-client.key")
        )
        return quorate.Client(
            self.address,
            ca_file=ca_file,
            cert_file=cert_file,
            key_file=key_file,
            username=username,
            password=password,
            ttl=ttl,
            request_timeout=TIMEOUT,
        )


@pytest.fixture(autouse=True)
def _reject_logged_errors(caplog: pytest.LogCaptureFixture) -> Iterator[None]:
    """Fail a test in which a background task or a callback has raised an exception."""
    yield
    assert not [record.getMessage() for record in caplog.get_records("call") if record.levelno >= logging.ERROR]


@pytest.fixture
def interceptors(monkeypatch: pytest.MonkeyPatch) -> dict[str, Interceptor]:
    """Return the interceptors of the package's unary calls by method name, such as Acquire."""
    by_method: dict[str, Interceptor] = {}
    call_method = Link.call_method

    async def intercept_call(
        link: Link, context: Context, method: str, request: Message, response_type: type[Response], metadata: Metadata
    ) -> object:
        def send_call() -> Awaitable[Response]:
            return call_method(link, context, method, request, response_type, metadata)

        interceptor = by_method.get(method.rpartition("/")[2])
        return await (interceptor(context, request, send_call) if interceptor else send_call())

    monkeypatch.setattr(Link, "call_method", intercept_call)
    return by_method


@pytest.fixture
def _without_watches(monkeypatch: pytest.MonkeyPatch) -> None:
    """A watch that waits behind a proxy's writes reports nothing either."""
    monkeypatch.setattr(KeyWatcher, "add_watch", lambda *_: None)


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


@pytest.fixture(scope="session", params=["certificate", "password", "proxy socket"])
def open_client(request: pytest.FixtureRequest, secured_deployment: Deployment) -> OpenClient:
    if request.param == "certificate":
        return lambda: secured_deployment.open_tls_client("worker")
    if request.param == "password":
        return lambda: secured_deployment.open_tls_client("root", "worker", "password")
    endpoint = f"unix:{secured_deployment.directory}/socket"
    upstream_flags = f"--endpoints {secured_deployment.address} {WORKER_TLS_FLAGS}"
    secured_deployment.start_program(f"quorate proxy --listen {endpoint} --lend-identity {upstream_flags}")
    return lambda: quorate.Client(endpoint, ttl=LONG_TTL, request_timeout=TIMEOUT)


@pytest.fixture
def client(open_client: OpenClient) -> Iterator[quorate.Client]:
    with open_client() as opened:
        opened.run_transaction(quorate.Delete("jobs/", is_prefix=True))
        yield opened
