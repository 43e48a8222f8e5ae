"""Renewals have a connection of their own, and move to another when it is late."""

import contextlib
import signal
import subprocess
import threading
import time
from unittest import mock

import pytest
from conftest import TIMEOUT, Deployment, find_free_address, start_acquisition, wait_until

import quorate
from quorate._renewer import _RenewalLink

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


def start_proxies(deployment: Deployment) -> dict[str, subprocess.Popen[bytes]]:
    """Start a replica and two proxies, and return the proxies by address."""
    deployment.start_replica()
    proxies = {}
    for address in (find_free_address(), find_free_address()):
        proxies[address] = deployment.start_program(
            f"quorate proxy --listen {address} --endpoints {deployment.address}"
        )
        quorate.Client(address, request_timeout=TIMEOUT).close()
    return proxies


def test_renewals_leave_frozen_proxy(deployment: Deployment) -> None:
    proxies = start_proxies(deployment)
    with quorate.Client(list(proxies), ttl=TTL, request_timeout=TIMEOUT) as client:
        lock = client.acquire_lock("job")
        disable_failover(client)
        frozen = proxies[client._connection.selector.current.address]
        frozen.send_signal(signal.SIGSTOP)
        assert not lock.wait_until_ended(TTL)
        frozen.send_signal(signal.SIGCONT)


def test_waiter_leaves_frozen_proxy_while_renewals_succeed(
    deployment: Deployment, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Without gRPC's pings, only a probe detects the frozen proxy.
    monkeypatch.setattr("quorate._link._CHANNEL_OPTIONS", [("grpc.use_local_subchannel_pool", 1)])
    proxies = start_proxies(deployment)
    holder = deployment.open_client().acquire_lock("job")
    with quorate.Client(list(proxies), ttl=TTL, request_timeout=TIMEOUT) as client:
        waiter = start_acquisition(client, "job", 2)
        (services,) = client._registry._services.values()
        selector = client._connection.selector
        wait_until(lambda: services.renewer._preferred)
        link = selector.current
        (other_address,) = proxies.keys() - {link.address}
        client._runtime.call_soon(
            lambda: services.renewer._prefer_link(_RenewalLink(selector.open_link(other_address, link.cluster)))
        )
        proxies[link.address].send_signal(signal.SIGSTOP)
        holder.close()
        assert waiter.result().token == holder.token + 1
        proxies[link.address].send_signal(signal.SIGCONT)


def test_renewal_replaces_revoked_token(deployment: Deployment) -> None:
    deployment.start_tls_replica()
    deployment.enable_auth()
    with deployment.open_tls_client("root", "worker", "password", ttl=TTL) as client:
        session = client.open_session()
        cluster = client._connection.selector.current.cluster
        first_token = cluster.token
        flags = f"--endpoints {deployment.address} --cacert ca.crt --cert root-client.crt --key root-client.key"
        deployment.run_program(f"quorate revoke tokens {flags} --timeout {TIMEOUT}s")
        assert not session.wait_until_ended(TTL)
        assert cluster.token not in (None, first_token)


def test_leases_share_new_connections_during_outage(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    replica = deployment.start_replica()
    client = deployment.open_client(10)
    sessions = [client.open_session() for _ in range(300)]
    open_link = mock.Mock(wraps=_RenewalLink)
    monkeypatch.setattr("quorate._renewer._RenewalLink", open_link)
    replica.kill()
    start_time = time.monotonic()
    wait_until(lambda: not any(session.is_valid() for session in sessions))
    assert 0 < open_link.call_count < 20 * (time.monotonic() - start_time)


def test_slow_server_gets_no_further_connection(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    deployment.start_replica()
    # The relay needs a listening replica.
    deployment.open_client().close()
    open_link = mock.Mock(wraps=_RenewalLink)
    monkeypatch.setattr("quorate._renewer._RenewalLink", open_link)
    # Only a hedge could justify a connection.
    monkeypatch.setattr("quorate._renewer._HEDGE_FRACTION", 1)
    with quorate.Client(deployment.start_relay(lambda _: 0.2), ttl=10, request_timeout=TIMEOUT) as client:
        client.open_session()
        (services,) = client._registry._services.values()
        wait_until(lambda: services.renewer._latency)
        assert open_link.call_count == 0


def test_late_renewals_open_few_connections(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    replica = deployment.start_replica()
    # The 5 s between a renewal and its deadline then have 50 hedges.
    monkeypatch.setattr("quorate._renewer._HEDGE_FRACTION", 0.01)
    session = deployment.open_client(10).open_session()
    open_link = mock.Mock(wraps=_RenewalLink)
    monkeypatch.setattr("quorate._renewer._RenewalLink", open_link)
    replica.send_signal(signal.SIGSTOP)
    wait_until(lambda: not session.is_valid())
    replica.send_signal(signal.SIGCONT)
    assert open_link.call_count <= 12
