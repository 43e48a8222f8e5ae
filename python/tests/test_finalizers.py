"""Calls from finalizers and signal handlers, and a package whose event loop is blocked."""

import asyncio
import contextlib
import queue
import subprocess
import sys
import threading
import types
from collections.abc import Iterator
from concurrent import futures
from typing import Any

import pytest
from conftest import TIMEOUT, Deployment, run_async, wait_until

import quorate


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


@contextlib.contextmanager
def block_event_loop(client: quorate.Client) -> Iterator[None]:
    may_continue = threading.Event()
    client._runtime.call_soon(may_continue.wait)
    try:
        yield
    finally:
        may_continue.set()


def test_finalizer_on_event_loop_closes_without_waiting(deployment: Deployment, client: quorate.Client) -> None:
    other = deployment.open_client()
    resources = [client.acquire_lock("job"), client.open_watch("key"), client.open_cache("config/"), other]
    other.acquire_lock("other")
    errors: queue.SimpleQueue[quorate.QuorateError] = queue.SimpleQueue()

    def run_finalizer() -> None:
        for resource in resources:
            resource.close()
        try:
            client.get_key("key")
        except quorate.QuorateError as error:
            errors.put(error)

    client._runtime.call_soon(run_finalizer)
    assert "finalizer" in str(errors.get(timeout=TIMEOUT))
    wait_until(lambda: not client.list_keys(""))


def test_process_exits_with_open_generator_and_finalizer(deployment: Deployment) -> None:
    deployment.start_replica()
    program = f"""
import quorate

client = quorate.Client("{deployment.address}", request_timeout={TIMEOUT})

def hold_lock():
    with client.acquire_lock("job"):
        yield

class Owner:
    def __del__(self, client=client, print=print, error_type=quorate.ClosedError):
        client.close()
        try:
            client.get_key("key")
        except error_type:
            print("finalized", flush=True)

generator, owner = hold_lock(), Owner()
next(generator)
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True, timeout=TIMEOUT) == "finalized\n"


@pytest.mark.parametrize("method", ["get_value", "get_status", "get_snapshot"])
def test_signal_handler_inside_read_of_cache_delays_no_update(client: quorate.Client, method: str) -> None:
    """A trace function runs between the same lines as a signal handler."""
    cache = client.open_cache("config/")
    revisions: list[int] = []

    def write_and_wait(frame: types.FrameType, event: str, _argument: object) -> Any:
        if event == "line" and frame.f_globals["__name__"] == "quorate.cache":
            previous = cache.get_snapshot()
            value = str(len(revisions))
            revisions.append(client.run_transaction(*(quorate.Put(f"config/{key}", value) for key in "ab")).revision)
            cache.wait_for_change(previous)
        return write_and_wait

    def read_cache() -> object:
        sys.settrace(write_and_wait)
        return getattr(cache, method)(*["config/a"] * (method == "get_value"))

    result = futures.ThreadPoolExecutor(1).submit(read_cache).result(TIMEOUT)
    if isinstance(result, quorate.Snapshot):
        expected = b"%d" % revisions.index(result.status.revision)
        assert result.values == {"config/a": expected, "config/b": expected}


@run_async
async def test_locks_end_while_event_loop_is_blocked(deployment: Deployment, client: quorate.Client) -> None:
    # A session that a slow machine has ended earlier reports that at once.
    session = deployment.open_client(ttl=2).open_session()
    causes: queue.SimpleQueue[quorate.QuorateError] = queue.SimpleQueue()
    async with deployment.create_async_client(ttl=2) as tasks:
        lock = await tasks.acquire_lock("job")
        with pytest.raises(quorate.LeaseUnconfirmedError):  # noqa: PT012
            async with lock:
                with block_event_loop(client):
                    session.add_end_callback(causes.put)
                    assert session.wait_until_ended(TIMEOUT)
                    assert isinstance(causes.get(timeout=TIMEOUT), quorate.LeaseUnconfirmedError)
                    await asyncio.sleep(TIMEOUT)
                    pytest.fail("the block has continued")


def test_calls_return_while_event_loop_is_blocked(client: quorate.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    lock = client.acquire_lock("job")
    with block_event_loop(client), monkeypatch.context() as patches:
        patches.setattr("quorate._runtime.STALL_TIMEOUT", 0.01)
        patches.setattr("quorate._runtime._MAX_INTERRUPTION_WAIT", 0.01)
        with pytest.raises(quorate.OutcomeUnknownError, match="blocked"):
            client.acquire_lock("other", timeout=0.01)
        lock.close()
    wait_until(lambda: not client.list_keys(""))
