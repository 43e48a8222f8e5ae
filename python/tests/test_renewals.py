"""Renewals have a connection of their own, and move to another when it is late."""

import contextlib
import signal
import threading

from conftest import TIMEOUT, Deployment, find_free_address

import quorate

TTL = 5


def disable_failover(client: quorate.Client) -> None:
    """Keep the client's other requests on their connection, so that its failover cannot rescue the renewals."""
    client._connection.selector._search_requested.set = lambda: None  # type: ignore[method-assign]


def test_renewals_do_not_wait_behind_large_reads(deployment: Deployment) -> None:
    deployment.start_replica()
    deployment.open_client().put_key("large", bytes(1400 << 10))
    # Each connection passes 64 KiB of responses in 0.5 s, so one read takes twice the TTL.
    address = deployment.start_relay(lambda byte_count: 0.5 * byte_count / (1 << 16))
    with quorate.Client(address, ttl=TTL, request_timeout=TIMEOUT) as client:

        def read_value() -> None:
            with contextlib.suppress(quorate.ClosedError):
                client.get_key("large")

        lock = client.acquire_lock("job")
        disable_failover(client)
        readers = [threading.Thread(target=read_value) for _ in range(8)]
        for reader in readers:
            reader.start()
        assert not lock.wait_until_ended(TTL)
        assert all(reader.is_alive() for reader in readers)


def test_renewals_leave_frozen_proxy(deployment: Deployment) -> None:
    deployment.start_replica()
    addresses = [find_free_address() for _ in range(2)]
    proxies = {
        address: deployment.start_program(f"quorate proxy --listen {address} --endpoints {deployment.address}")
        for address in addresses
    }
    for address in addresses:
        quorate.Client(address, request_timeout=TIMEOUT).close()
    with quorate.Client(addresses, ttl=TTL, request_timeout=TIMEOUT) as client:
        lock = client.acquire_lock("job")
        disable_failover(client)
        frozen = proxies[client._connection.selector.current.address]
        frozen.send_signal(signal.SIGSTOP)
        assert not lock.wait_until_ended(TTL)
        frozen.send_signal(signal.SIGCONT)
