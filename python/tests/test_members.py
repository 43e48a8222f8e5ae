"""The client follows the members that replace its endpoints."""

from __future__ import annotations

import subprocess
import tempfile

from conftest import TIMEOUT, Deployment, find_free_address, wait_until

import quorate


def start_member(deployment: Deployment, name: str, address: str, peers: dict[str, str]) -> subprocess.Popen[bytes]:
    witness_directory = deployment.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    seeds = ",".join(f"{peer_name}={peer_address}" for peer_name, peer_address in peers.items())
    return deployment.start_program(
        f"quorate serve --name {name} --data-dir {name} --witness-dir {witness_directory} --cluster {seeds}"
        f" --listen-client {address} --listen-peer {peers[name]}"
    )


def test_lock_outlasts_replacement_of_all_endpoints(deployment: Deployment) -> None:
    peers = {name: find_free_address() for name in ("n1", "n2", "n3")}
    addresses = {name: find_free_address() for name in peers}
    replicas = {name: start_member(deployment, name, addresses[name], peers) for name in peers}
    with quorate.Client(",".join(addresses.values()), ttl=60, request_timeout=TIMEOUT) as client:
        lock = client.acquire_lock("job")
        for name, replica in replicas.items():
            new_name = f"new-{name}"
            peers[new_name] = find_free_address()
            addresses[new_name] = find_free_address()
            start_member(deployment, new_name, addresses[new_name], peers)
            flags = f"--endpoints {','.join(addresses.values())} --timeout {TIMEOUT}s"
            deployment.run_program(f"quorate member add {new_name} {peers[new_name]} {flags}")
            deployment.run_program(f"quorate member remove {name} {flags}")
            replica.wait(TIMEOUT)
            del peers[name], addresses[name]
        client.put_key("key", "value")
        lock.commit_operations()


def test_idle_client_follows_members_after_its_replica_has_left(deployment: Deployment) -> None:
    peers = {name: find_free_address() for name in ("n1", "n2", "n3")}
    addresses = {name: find_free_address() for name in peers}
    replicas = {name: start_member(deployment, name, addresses[name], peers) for name in peers}
    with quorate.Client(addresses["n1"], request_timeout=TIMEOUT) as client:
        client.put_key("key", "value")
        members = client._connection.selector.members
        wait_until(lambda: bool(members._initial_addresses))
        deployment.restart_replica(replicas["n1"])
        peers["n4"] = find_free_address()
        new_address = find_free_address()
        start_member(deployment, "n4", new_address, peers)
        flags = f"--endpoints {','.join(addresses.values())} --timeout {TIMEOUT}s"
        deployment.run_program(f"quorate member add n4 {peers['n4']} {flags}")
        wait_until(lambda: new_address in members.joined_addresses)
