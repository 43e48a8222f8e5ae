"""A proxy answers reads only after its earlier writes, but renewals at once."""

import contextlib
import os
import socket
import time
from collections.abc import Callable, Iterator
from concurrent import futures

from conftest import HOST, TIMEOUT, Deployment, find_free_address

import quorate
from quorate._runtime import start_thread

TTL = 10


class Relay:
    """A TCP relay that limits each direction of each connection to bytes_per_second."""

    def __init__(self, deployment: Deployment, server_address: str) -> None:
        self.bytes_per_second = float("inf")
        self.client_sockets: list[socket.socket] = []
        listener = deployment.enter_context(socket.create_server((HOST, 0)))
        self.address = f"{HOST}:{listener.getsockname()[1]}"
        start_thread(lambda: self._accept_connections(listener, int(server_address.split(":")[1])))

    def _accept_connections(self, listener: socket.socket, server_port: int) -> None:
        with contextlib.suppress(OSError):
            while True:
                self._relay_connection(listener.accept()[0], socket.create_connection((HOST, server_port)))

    def _relay_connection(self, client_socket: socket.socket, server_socket: socket.socket) -> None:
        self.client_sockets.append(client_socket)
        start_thread(lambda: self._copy_bytes(client_socket, server_socket))
        start_thread(lambda: self._copy_bytes(server_socket, client_socket))

    def _copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError), source:
            while chunk := source.recv(1500):
                time.sleep(len(chunk) / self.bytes_per_second)
                target.sendall(chunk)
            target.shutdown(socket.SHUT_RDWR)


@contextlib.contextmanager
def reconnect_during_write(
    deployment: Deployment, open_session: Callable[[quorate.Client], quorate.Session]
) -> Iterator[quorate.Session]:
    """Yield the result of open_session after its connection was closed, while a write occupies its proxy's uplink."""
    rack_address, proxy_address = find_free_address(), find_free_address()
    deployment.start_replica()
    deployment.start_program(f"quorate proxy --listen {rack_address} --endpoints {deployment.address}")
    quorate.Client(rack_address, request_timeout=TIMEOUT).close()
    uplink, client_relay = Relay(deployment, rack_address), Relay(deployment, proxy_address)
    deployment.start_program(f"quorate proxy --listen {proxy_address} --endpoints {uplink.address}")
    with (
        futures.ThreadPoolExecutor() as executor,
        quorate.Client(proxy_address, request_timeout=TIMEOUT) as writer,
        quorate.Client(client_relay.address, ttl=TTL, request_timeout=TIMEOUT) as client,
    ):
        session = open_session(client)
        uplink.bytes_per_second = 50_000
        write = executor.submit(writer.put_key, "large", os.urandom(1_400_000))
        time.sleep(0.5)
        for client_socket in client_relay.client_sockets.copy():
            with contextlib.suppress(OSError):
                client_socket.shutdown(socket.SHUT_RDWR)
        yield session
        assert not write.done()
        uplink.bytes_per_second = float("inf")


def test_session_survives_reconnection_to_proxy_with_write_backlog(deployment: Deployment) -> None:
    with reconnect_during_write(deployment, quorate.Client.open_session) as session:
        time.sleep(TTL)
        assert session.is_valid()


def test_broken_lock_ends_after_reconnection_to_proxy_with_write_backlog(deployment: Deployment) -> None:
    with (
        reconnect_during_write(deployment, lambda client: client.acquire_lock("job")) as lock,
        quorate.Client(deployment.address, request_timeout=TIMEOUT) as direct_client,
    ):
        assert isinstance(lock, quorate.Lock)
        direct_client.delete_key(lock.key)
        assert lock.wait_until_ended(TTL)
