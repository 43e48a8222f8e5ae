"""The host proxy revokes the leases of a killed process."""

import subprocess
import sys

import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment, Interceptors, Send, wait_until
from google.protobuf.message import Message

import quorate
from quorate._context import Context


def start_proxy(deployment: Deployment) -> str:
    deployment.start_replica()
    endpoint = f"unix:{deployment.directory}/socket"
    deployment.start_program(f"quorate proxy --listen {endpoint} --endpoints {deployment.address}")
    return endpoint


def test_lock_of_killed_process_passes_on_before_ttl(deployment: Deployment) -> None:
    program = f"""
import quorate
client = quorate.Client({start_proxy(deployment)!r}, ttl={LONG_TTL}, request_timeout={TIMEOUT}, releases_at_exit=True)
print(client.acquire_lock("job").token, flush=True)
input()
"""
    with subprocess.Popen([sys.executable, "-c", program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder:
        assert holder.stdout
        token = int(holder.stdout.readline())
        holder.kill()
    assert deployment.open_client().acquire_lock("job", TIMEOUT).token > token


def test_binding_is_repeated(deployment: Deployment, interceptors: Interceptors) -> None:
    responses = []

    async def record_response(_context: Context, _request: Message, send: Send) -> object:
        responses.append(await send())
        return responses[-1]

    interceptors["BindLease"] = record_response
    with quorate.Client(start_proxy(deployment), ttl=3, request_timeout=TIMEOUT, releases_at_exit=True) as client:
        client.open_session()
        wait_until(lambda: len(responses) > 1)


def test_acquisition_fails_without_host_proxy(deployment: Deployment) -> None:
    deployment.start_replica()
    with quorate.Client(deployment.address, request_timeout=TIMEOUT, releases_at_exit=True) as client:
        with pytest.raises(quorate.RequestError) as refusal:
            client.acquire_lock("job", TIMEOUT)
        assert refusal.value.reason == "REASON_PROCESS_NOT_VISIBLE"
        assert client.list_keys("") == []
