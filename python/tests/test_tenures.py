"""Fences across transfers, and across other changes of a holder's keys."""

import contextlib
import threading
from collections.abc import Callable
from concurrent import futures

import pytest
from conftest import TIMEOUT, Deployment, Interceptors, Send, wait_until
from google.protobuf.message import Message

import quorate
from quorate._context import Context


@pytest.fixture
def client(deployment: Deployment) -> quorate.Client:
    deployment.start_replica()
    return deployment.open_client()


def build_write(client: quorate.Client, method: str) -> Callable[[quorate.Lock], object]:
    """Return a function that writes under late/ by method, fenced by its argument."""

    def complete_job(lock: quorate.Lock) -> None:
        client.get_queue("q").submit_items("scene")
        client.get_queue("q").claim_job().complete_item(quorate.Put("late/key", ""), fences=[lock])

    writes: dict[str, Callable[[quorate.Lock], object]] = {
        "Txn": lambda lock: lock.commit_operations(quorate.Put("late/key", "")),
        "Submit": lambda lock: client.get_queue("late/q").submit_items("scene", fences=[lock]),
        "Complete": complete_job,
    }
    return writes[method]


@pytest.mark.parametrize("method", ["Txn", "Submit", "Complete"])
def test_former_holder_writes_nothing(client: quorate.Client, interceptors: Interceptors, method: str) -> None:
    """The lock returns to the lease of the former holder, so only the tenure differs."""
    may_continue = threading.Event()

    async def delay_request(context: Context, _: Message, send: Send) -> object:
        del interceptors[method]
        while not may_continue.is_set():
            await context.sleep_unless_ended(0.01)
        return await send()

    def transfer_lock(lock: quorate.Lock, session: quorate.Session) -> quorate.Lock:
        lock.transfer_to_lease(session.lease_id)
        lock.close()
        return client.adopt_lock("a", session, TIMEOUT)

    write = build_write(client, method)
    with client.open_session() as first, client.open_session() as second:
        former = transfer_lock(client.acquire_all_locks(["a", "b"]), first)
        interceptors[method] = delay_request
        late_write = futures.ThreadPoolExecutor(1).submit(write, former)
        wait_until(lambda: method not in interceptors)
        successor = transfer_lock(transfer_lock(former, second), first)
        may_continue.set()
        with pytest.raises(quorate.LockLostError):
            late_write.result()
        with pytest.raises(quorate.LockLostError):
            write(former)
        assert not client.list_keys("late/")
        assert successor.tenure > former.tenure
        write(successor)


@pytest.mark.parametrize("method", ["Txn", "Submit", "Complete"])
def test_fence_outlasts_changes_within_tenure(client: quorate.Client, method: str) -> None:
    def proclaim_continuously() -> None:
        with contextlib.suppress(quorate.SessionEndedError):
            while True:
                lock.proclaim_value("value")

    write = build_write(client, method)
    with client.acquire_lock("other"), client.acquire_lock("job") as lock:
        lease_id = lock.lease_id
        write(lock)
        client.put_key(lock.key, "value", lease_id)
        write(lock)
        threading.Thread(target=proclaim_continuously).start()
        for _ in range(5):
            write(lock)


def test_holder_learns_that_any_key_has_left_its_lease(deployment: Deployment, client: quorate.Client) -> None:
    holder = deployment.open_client(ttl=5)
    group, any_lock = holder.acquire_all_locks(["a", "b"]), holder.acquire_any_lock(["c", "d"])
    session = client.open_session()
    for lock in (group, any_lock):
        # On a busy machine, the lock's deadline can precede the listing.
        lock.allow_suspension()
        client.put_key(
            client.list_keys(lock.names[-1] + "/")[0].key if lock is group else lock.key, "", session.lease_id
        )
    # A later event of the first key must not hide the loss. The call fails if the lock has ended already.
    with contextlib.suppress(quorate.LockLostError):
        group.proclaim_value("value")
    for lock in (group, any_lock):
        wait_until(lock._contender.context.has_ended)
