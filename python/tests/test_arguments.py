"""An argument of a wrong type is an error of its own call, and changes nothing."""

import decimal
import math
from collections.abc import Callable
from typing import Any

import pytest

import quorate


@pytest.mark.parametrize(("timeout", "error_type"), [(decimal.Decimal(1), TypeError), (math.nan, ValueError)])
def test_invalid_timeout_is_refused(client: quorate.Client, timeout: Any, error_type: type[Exception]) -> None:
    cache = client.open_cache("jobs/")
    with client.acquire_lock("jobs/a") as lock:
        calls: list[Callable[[float], object]] = [
            lock.allow_suspension,
            lock.wait_until_ended,
            lock.wait_until_resumed,
            client.open_watch("jobs/b").wait_for_change,
            client.get_queue("jobs/queue").claim_job,
            lambda timeout: cache.wait_for_change(cache.get_snapshot(), timeout),
            lambda timeout: client.acquire_lock("jobs/b", timeout),
            lambda timeout: client.wait_at_barrier("jobs/barrier", "a", 1, timeout=timeout),
            lambda timeout: quorate.Client(request_timeout=timeout),
        ]
        for call in calls:
            with pytest.raises(error_type, match="timeout"):
                call(timeout)
    assert client.list_keys("jobs/") == []


def test_wrong_type_is_not_taken_for_default(client: quorate.Client) -> None:
    work_queue = client.get_queue("jobs/queue")
    calls: list[tuple[Callable[[Any], object], object]] = [
        (lambda revision: client.open_watch("jobs/b", after_revision=revision), 1.0),
        (lambda capacity: client.acquire_semaphore("jobs/b", capacity), None),
        (lambda capacity: client.try_semaphore("jobs/b", capacity), None),
        (lambda delta: client.add_to_counter("jobs/b", delta), None),
        (lambda generation: client.wait_at_barrier("jobs/b", "a", 1, generation), None),
        (lambda item_id: work_queue.submit_items(quorate.Item("value", item_id)), 0),
        (lambda session: client.adopt_lock("jobs/b", session), 1),
    ]
    with client.acquire_lock("jobs/a"):
        for call, argument in calls:
            with pytest.raises(TypeError, match=f"has the type {type(argument).__name__}"):
                call(argument)
        with pytest.raises(ValueError, match="capacity is None"):
            client.acquire_all_locks([quorate.Share("jobs/b", weight=2)])
    assert client.list_keys("jobs/") == []
