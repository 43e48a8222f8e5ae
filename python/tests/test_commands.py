"""Lost and late commands, and interrupted calls. None may orphan a lock or release another's."""

import itertools
import signal
import sys
import threading
import types
from collections.abc import Awaitable, Callable
from typing import Any

import pytest
from conftest import (
    TIMEOUT,
    Deployment,
    Interceptors,
    Send,
    break_lock,
    lose_next_call,
    send_request,
    start_acquisition,
    wait_until,
)
from google.protobuf.message import Message

import quorate
from quorate import _coordination_pb2 as coordination
from quorate._context import Context
from quorate._link import COORDINATION_SERVICE
from quorate.transactions import encode_operation


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


def assert_is_fenced(client: quorate.Client, method: str, request: Message) -> None:
    with pytest.raises(quorate.RequestError) as refusal:
        send_request(client, COORDINATION_SERVICE + method, request, coordination.ReleaseResponse)
    assert refusal.value.reason == "REASON_STALE_EPOCH"


def test_uncontended_lock_takes_two_calls(client: quorate.Client, interceptors: Interceptors) -> None:
    client.acquire_lock("job").close()
    calls = []

    def record_call(_: Context, request: Message, send: Send) -> Awaitable[object]:
        calls.append(type(request).__name__)
        return send()

    methods = ("Acquire", "Release", "RaiseEpoch", "ListContenders", "LeaseGrant", "LeaseRevoke", "Txn", "Range")
    interceptors.update(dict.fromkeys(methods, record_call))
    with client.acquire_lock("job"):
        pass
    assert calls == ["AcquireRequest", "ReleaseRequest"]


@pytest.mark.parametrize("is_executed", [True, False])
def test_lost_acquire_is_repeated(client: quorate.Client, interceptors: Interceptors, is_executed: bool) -> None:
    requests = lose_next_call(interceptors, "Acquire", is_executed)
    with client.acquire_lock("job", TIMEOUT) as lock:
        assert [(stored.key, stored.create_revision) for stored in client.list_keys("")] == [(lock.key, lock.token)]
    assert_is_fenced(client, "Acquire", requests[0])
    assert client.list_keys("") == []


@pytest.mark.parametrize("is_executed", [True, False])
def test_timed_out_acquire_leaves_no_key(client: quorate.Client, interceptors: Interceptors, is_executed: bool) -> None:
    other = client.acquire_lock("other")
    requests = lose_next_call(interceptors, "Acquire", is_executed, is_silent=True)
    with pytest.raises(quorate.DeadlineExceededError):
        client.acquire_lock("job", 0.5)
    wait_until(lambda: len(other._contender._lease.contenders) == 1)
    assert_is_fenced(client, "Acquire", requests[0])
    assert [stored.key for stored in client.list_keys("")] == [other.key]
    assert other.commit_operations().succeeded


def test_repeated_acquire_queues_behind_later_holder(
    deployment: Deployment, client: quorate.Client, interceptors: Interceptors
) -> None:
    """The first attempt is granted, but its key is deleted before the second."""
    is_executed = threading.Event()
    may_continue = threading.Event()

    async def delay_failure(context: Context, _: Message, send: Send) -> object:
        del interceptors["Acquire"]
        await send()
        is_executed.set()
        while not may_continue.is_set():
            await context.sleep_unless_ended(0.01)
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    interceptors["Acquire"] = delay_failure
    waiter = start_acquisition(client, "job", 1)
    assert is_executed.wait(TIMEOUT)
    client.run_transaction(quorate.Delete("job/", is_prefix=True))
    with deployment.open_client().acquire_lock("job", TIMEOUT) as holder:
        may_continue.set()
        wait_until(lambda: len(client.list_keys("job/")) == 2)
        assert not holder.wait_until_ended(0.2)
        assert not waiter.done()
    assert waiter.result().token > holder.token


@pytest.mark.parametrize("is_executed", [True, False])
def test_lost_release_frees_only_its_grant(
    client: quorate.Client, interceptors: Interceptors, is_executed: bool
) -> None:
    with client.acquire_lock("job") as first:
        requests = lose_next_call(interceptors, "Release", is_executed)
    with client.acquire_lock("job", TIMEOUT) as second:
        assert second.key == first.key
        assert_is_fenced(client, "Release", requests[0])


def test_lost_release_does_not_hide_lost_lock(client: quorate.Client, interceptors: Interceptors) -> None:
    lose_next_call(interceptors, "Release", is_executed=True)
    with pytest.raises((quorate.LockLostError, quorate.LeaseUnconfirmedError)), client.acquire_lock("job") as lock:
        client.delete_key(lock.key)


def test_lost_release_beside_lost_lock_is_confirmed(client: quorate.Client, interceptors: Interceptors) -> None:
    other = client.acquire_lock("other")
    with client.acquire_lock("job"):
        lose_next_call(interceptors, "Release", is_executed=True)
        client.run_transaction(quorate.Delete(other.key))


@pytest.mark.usefixtures("_without_watches")
@pytest.mark.parametrize("is_marked", [True, False])
def test_lost_release_beside_lost_lock_does_not_hide_own_loss(
    client: quorate.Client, interceptors: Interceptors, is_marked: bool
) -> None:
    other = client.acquire_lock("other")
    lock = client.acquire_lock("job")
    break_lock(client, lock, immediately=not is_marked)
    client.delete_key(other.key)
    lose_next_call(interceptors, "Release", is_executed=True)
    with pytest.raises(quorate.LockLostError), lock:
        pass


@pytest.mark.usefixtures("_without_watches")
def test_lost_release_does_not_hide_break_of_only_lock(client: quorate.Client, interceptors: Interceptors) -> None:
    """No listing precedes the release of a lease's only lock."""
    lock = client.acquire_lock("job")
    break_lock(client, lock)
    lose_next_call(interceptors, "Release", is_executed=True)
    with pytest.raises(quorate.LeaseUnconfirmedError), lock:
        pass


def test_lock_that_is_lost_after_lost_release_is_not_reported(
    client: quorate.Client, interceptors: Interceptors
) -> None:
    async def lose_response(context: Context, _: Message, send: Send) -> object:
        del interceptors["Release"]
        await send()
        await client._connection.send_transaction(context, [], [encode_operation(quorate.Delete(other.key))])
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    other = client.acquire_lock("other")
    with client.acquire_lock("job"):
        interceptors["Release"] = lose_response


@pytest.mark.parametrize("method", ["LeaseGrant", "Acquire", "Release"])
def test_command_on_slow_link_is_repeated_after_failover(
    client: quorate.Client, interceptors: Interceptors, method: str
) -> None:
    async def leave_link(context: Context, _: Message, send: Send) -> object:
        del interceptors[method]
        selector = client._connection.selector
        link = selector.open_link(selector.current.address, selector.current.cluster)
        assert await link.probe_server(TIMEOUT) is None
        selector._move_to_link(link)
        # The former link answers probes, but not this call.
        await context.sleep_unless_ended()
        raise quorate.RequestError("CANCELLED", "the client has canceled the call")

    interceptors[method] = leave_link
    with client.acquire_lock("job", TIMEOUT):
        pass
    assert method not in interceptors
    assert client.list_keys("") == []


def test_rejected_release_ends_with_its_lease(client: quorate.Client, interceptors: Interceptors) -> None:
    async def deny_call(*_: object) -> object:
        raise quorate.RequestError("PERMISSION_DENIED", "etcdserver: permission denied")

    interceptors["Release"] = deny_call
    client.acquire_lock("job").close()
    wait_until(lambda: not client.list_keys(""))
    with pytest.raises(quorate.LeaseUnconfirmedError, match="permission denied"), client.acquire_lock("job"):
        pass
    wait_until(lambda: not client.list_keys(""))


def test_late_proclaim_replaces_no_later_value(client: quorate.Client, interceptors: Interceptors) -> None:
    with client.acquire_leadership("job", "first") as lock:
        requests = lose_next_call(interceptors, "Proclaim", is_executed=False)
        lock.proclaim_value("second")
        assert [stored.value for stored in client.list_keys("")] == [b"second"]
        lock.proclaim_value("third")
        assert_is_fenced(client, "Proclaim", requests[0])
        assert [stored.value for stored in client.list_keys("")] == [b"third"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_unanswered_proclaim_is_applied_once(
    client: quorate.Client, interceptors: Interceptors, is_replaced: bool
) -> None:
    async def lose_response(context: Context, _: Message, send: Send) -> object:
        del interceptors["Proclaim"]
        await send()
        if is_replaced:
            await lock._contender.proclaim_value(context, b"third")
        raise quorate.RequestError("UNAVAILABLE", "the connection was reset")

    with client.acquire_leadership("job", "first") as lock:
        interceptors["Proclaim"] = lose_response
        lock.proclaim_value("second")
        expected = (b"third", 3) if is_replaced else (b"second", 2)
        assert [(stored.value, stored.version) for stored in client.list_keys("")] == [expected]
        lock.commit_operations(quorate.Put("result", ""))


@pytest.mark.parametrize("is_executed", [True, False])
def test_lost_transfer_is_completed(client: quorate.Client, interceptors: Interceptors, is_executed: bool) -> None:
    with client.acquire_lock("other"), client.acquire_lock("job") as lock:
        requests = lose_next_call(interceptors, "Transfer", is_executed)
        assert [lock.lease_id] == [stored.lease_id for stored in client.list_keys("job/")]
        assert len(requests) == 1
    wait_until(lambda: not client.list_keys(""))


@pytest.mark.parametrize("is_executed", [True, False])
def test_close_during_transfer_leaves_no_key(
    client: quorate.Client, interceptors: Interceptors, is_executed: bool
) -> None:
    with client.acquire_lock("other"):
        lock = client.acquire_lock("job")
        lock._request_timeout = 0.5
        lose_next_call(interceptors, "Transfer", is_executed, is_silent=True)
        with pytest.raises(quorate.DeadlineExceededError):
            client.put_key("key", "", lock.lease_id)
        lock.close()
        wait_until(lambda: not client.list_keys("job/"))


def test_with_block_that_ends_during_transfer_reports_no_loss(
    client: quorate.Client, interceptors: Interceptors
) -> None:
    is_executed = threading.Event()

    async def delay_response(context: Context, _: Message, send: Send) -> object:
        response = await send()
        is_executed.set()
        await context.sleep_unless_ended(0.5)
        return response

    interceptors["Transfer"] = delay_response
    with client.acquire_lock("other"):
        with client.acquire_lock("job") as lock:
            threading.Thread(target=lambda: lock.lease_id).start()
            assert is_executed.wait(TIMEOUT)
        assert not client.list_keys("job/")


def test_sigint_withdraws_waiter(client: quorate.Client) -> None:
    def interrupt_waiter() -> None:
        wait_until(lambda: len(client.list_keys("job/")) == 2)
        signal.pthread_kill(threading.main_thread().ident or 0, signal.SIGINT)

    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    with client.acquire_lock("job") as holder:
        threading.Thread(target=interrupt_waiter).start()
        with pytest.raises(KeyboardInterrupt):
            client.acquire_lock("job", TIMEOUT)
        wait_until(lambda: [stored.key for stored in client.list_keys("")] == [holder.key])
    signal.signal(signal.SIGINT, previous_handler)


def run_with_interruption(function: Callable[[], object], line_number: int) -> bool:
    """Raise KeyboardInterrupt before function executes its line_number-th line. Return False if it has fewer."""
    numbers = itertools.count(1)

    def trace_line(frame: types.FrameType, event: str, _argument: object) -> Any:
        # The garbage collector runs code of other modules, and ignores its exceptions.
        is_in_call = frame.f_globals.get("__package__") in ("quorate", "asyncio")
        if event == "line" and is_in_call and next(numbers) == line_number:
            raise KeyboardInterrupt
        return trace_line

    previous_tracer = sys.gettrace()
    try:
        sys.settrace(trace_line)
        function()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(previous_tracer)
    return False


@pytest.mark.parametrize("method", [quorate.Client.acquire_lock, quorate.Client.try_lock])
def test_interruption_at_any_line_orphans_no_lock(client: quorate.Client, method: Callable[..., quorate.Lock]) -> None:
    locks: list[quorate.Lock] = []
    for line_number in itertools.count(1):
        if not run_with_interruption(lambda: locks.append(method(client, "job")), line_number):
            break
        client.acquire_lock("job", TIMEOUT).close()
    assert line_number > 20
    assert [stored.key for stored in client.list_keys("")] == [lock.key for lock in locks]


def test_interrupted_close_releases_lock(client: quorate.Client) -> None:
    # Line 1 is the `try`, before which the call has not begun.
    for line_number in itertools.count(2):
        if not run_with_interruption(client.acquire_lock("job", TIMEOUT).close, line_number):
            break
    assert line_number > 20
