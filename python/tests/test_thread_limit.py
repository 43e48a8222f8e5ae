"""Locks in a process that briefly cannot start threads."""

import os
import time
from unittest import mock

import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment

import quorate
from quorate import _key_watcher, _renewer


def fail_call(monkeypatch: pytest.MonkeyPatch, module: object, function_name: str, call_number: int) -> mock.Mock:
    function = mock.Mock(wraps=getattr(module, function_name))

    def raise_thread_error(*_: object, **__: object) -> object:
        if function.call_count == call_number:
            raise RuntimeError("can't start new thread")
        return mock.DEFAULT

    function.side_effect = raise_thread_error
    monkeypatch.setattr(module, function_name, function)
    return function


@pytest.mark.parametrize(("function_name", "call_number"), [("open_watch_stream", 1), ("start_thread", 2)])
def test_broken_lock_ends_after_thread_shortage(
    deployment: Deployment, monkeypatch: pytest.MonkeyPatch, function_name: str, call_number: int
) -> None:
    deployment.start_replica()
    function = fail_call(monkeypatch, _key_watcher, function_name, call_number)
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        lock = client.acquire_lock("job")
        deployment.run_program(f"etcdctl --endpoints {deployment.address} --command-timeout {TIMEOUT}s del {lock.key}")
        assert lock.wait_until_ended(TIMEOUT)
        assert function.call_count > call_number


@pytest.mark.xfail(reason="journal/python-thread-limit.md", run=bool(os.environ.get("QUORATE_KNOWN_ISSUES")))
def test_known_issue_renewals_stop_after_thread_shortage(deployment: Deployment, monkeypatch: pytest.MonkeyPatch) -> None:
    deployment.start_replica()
    fail_call(monkeypatch, _renewer, "start_thread", call_number=2)
    with quorate.Client(deployment.address, ttl=3, request_timeout=TIMEOUT) as client:
        lock = client.acquire_lock("job")
        time.sleep(3)
        assert lock.is_valid()
