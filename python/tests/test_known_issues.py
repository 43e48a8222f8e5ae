"""Bugs in the README's known issues. Each test asserts the correct behavior."""

import time

import pytest
from conftest import LONG_TTL, TIMEOUT, Deployment

import quorate


@pytest.mark.xfail(reason="each compacted watch is restored by a call of its own")
def test_broken_lock_among_many_ends_promptly_after_compaction(deployment: Deployment) -> None:
    lock_count, max_delay = 1000, 1.0
    replica = deployment.start_replica()
    with quorate.Client(deployment.address, ttl=LONG_TTL, request_timeout=TIMEOUT) as client:
        locks = [client.acquire_lock(f"jobs/{index}") for index in range(lock_count)]
        for _ in range(3):
            revision = client.put_key("other", "")
        deployment.run_program(f"etcdctl --endpoints {deployment.address} compact {revision}")
        replica.kill()
        replica.wait()
        assert isinstance(replica.args, list)
        deployment.start_program(" ".join(["quorate", *replica.args[1:]]))
        deployment.run_program(
            f"etcdctl --endpoints {deployment.address} --dial-timeout {TIMEOUT}s --command-timeout {TIMEOUT}s del {locks[-1].key}"
        )
        start_time = time.monotonic()
        assert locks[-1].wait_until_ended(TIMEOUT)
        assert time.monotonic() - start_time < max_delay
