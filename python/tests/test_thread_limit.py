"""Locks in a process that cannot start threads, or whose background work fails."""

import os
import queue
import subprocess
import sys
import threading

import pytest
from conftest import TIMEOUT, Deployment, wait_until

import quorate
from quorate._lock_lease import LockLease

# The kernel's limit also applies to the threads of grpcio's C core, but not to root.
WORKER_AT_THREAD_LIMIT = """
import os, queue, resource, sys, threading, time
import quorate

client = quorate.Client(sys.argv[1], ttl=int(sys.argv[2]), request_timeout=60)
resource.setrlimit(resource.RLIMIT_NPROC, (0, 0))
if os.getuid() == 0:
    os.setuid(65534)
try:
    threading.Thread().start()
    sys.exit("the thread limit has no effect")
except RuntimeError:
    pass
lock = client.acquire_lock("job")
cache = client.open_cache("config/")
causes = queue.SimpleQueue()
lock.add_end_callback(lambda _: 1 / 0)
lock.add_end_callback(causes.put)
print(lock.key, flush=True)
print(type(causes.get()).__name__, flush=True)
while cache.get_value("config/mode") != b"new":
    time.sleep(0.01)
"""


def start_worker(deployment: Deployment, ttl: int) -> subprocess.Popen[str]:
    command_line = [sys.executable, "-c", WORKER_AT_THREAD_LIMIT, deployment.address, str(ttl)]
    worker = deployment.enter_context(subprocess.Popen(command_line, stdout=subprocess.PIPE, text=True))
    deployment.callback(worker.kill)
    return worker


def check_loss_is_reported(deployment: Deployment, worker: subprocess.Popen[str], key: str) -> None:
    client = deployment.open_client()
    client.run_transaction(quorate.Delete(key), quorate.Put("config/mode", "new"))
    assert worker.communicate(timeout=TIMEOUT)[0] == "LockLostError\n"
    assert worker.returncode == 0


def test_broken_lock_ends_after_reconnection_at_thread_limit(deployment: Deployment) -> None:
    replica = deployment.start_replica()
    worker = start_worker(deployment, ttl=600)
    assert worker.stdout
    key = worker.stdout.readline().strip()
    deployment.restart_replica(replica)
    check_loss_is_reported(deployment, worker, key)


def test_renewals_continue_at_thread_limit(deployment: Deployment) -> None:
    deployment.start_replica()
    ttl = 4
    worker = start_worker(deployment, ttl)
    assert worker.stdout
    key = worker.stdout.readline().strip()
    with pytest.raises(quorate.DeadlineExceededError):
        deployment.open_client().acquire_lock("job", timeout=1.25 * ttl)
    check_loss_is_reported(deployment, worker, key)


@pytest.mark.parametrize("thread_number", [1, 2, 3, 4])
def test_client_fails_unless_all_threads_start(deployment: Deployment, thread_number: int) -> None:
    deployment.start_replica()
    program = f"""
import itertools, threading
import quorate

numbers, start = itertools.count(1), threading.Thread.start
def start_or_fail(thread):
    if next(numbers) == {thread_number}:
        raise RuntimeError("can't start new thread")
    start(thread)
threading.Thread.start = start_or_fail
for _ in range(2):
    try:
        quorate.Client("{deployment.address}", request_timeout={TIMEOUT}).close()
        print("connected")
    except RuntimeError:
        print("failed")
"""
    output = subprocess.check_output([sys.executable, "-c", program], text=True, timeout=2 * TIMEOUT)
    assert output.split() == ["failed", "connected"]


def test_failing_or_blocked_callback_delays_no_other(deployment: Deployment, caplog: pytest.LogCaptureFixture) -> None:
    deployment.start_replica()
    session = deployment.open_client().open_session()
    has_run = threading.Event()
    session.add_end_callback(lambda _: sys.exit())
    session.add_end_callback(lambda _: has_run.wait(2 * TIMEOUT))
    session.add_end_callback(lambda _: has_run.set())
    session.close()
    assert has_run.wait(TIMEOUT)
    wait_until(lambda: "a callback has failed" in caplog.text)
    caplog.clear()


@pytest.mark.parametrize("failure", ["task", "thread"])
def test_failed_background_work_ends_all_locks_and_releases_none(
    deployment: Deployment, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture, failure: str
) -> None:
    deployment.start_replica()
    client = deployment.open_client()
    lock = client.acquire_lock("job")
    causes: queue.SimpleQueue[quorate.QuorateError] = queue.SimpleQueue()
    for session in (lock, client.open_session()):
        session.add_end_callback(causes.put)
    if failure == "task":
        monkeypatch.setattr(LockLease, "_verify_contenders", lambda _: os.stat("\0"))
        client._runtime.call_soon(lock._contender._lease.request_listing)
    else:
        client._runtime.call_soon(client._runtime._loop.stop)
    assert [type(causes.get(timeout=TIMEOUT)) for _ in range(2)] == [quorate.LeaseUnconfirmedError] * 2
    assert not lock.is_valid()
    with pytest.raises(quorate.LeaseUnconfirmedError, match=r"background task|event loop"):
        client.get_key("key")
    assert deployment.open_client().get_key(lock.key)
    caplog.clear()
