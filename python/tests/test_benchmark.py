"""The benchmark runs, and its checks can fail."""

import time

from conftest import Deployment
from lock_handover import Hold, find_violations, run_process


def test_benchmark_finds_no_violation(deployment: Deployment) -> None:
    deployment.start_replica()
    deployment.open_client()
    holds = run_process(deployment.address, "job", 4, time.monotonic(), time.monotonic() + 2)
    assert len(holds) > 1
    assert find_violations(holds) == []


def test_checks_find_overlap_and_falling_token() -> None:
    assert len(find_violations([Hold(0, 2, 1), Hold(1, 3, 2)])) == 1
    assert len(find_violations([Hold(0, 1, 2), Hold(2, 3, 2)])) == 1
