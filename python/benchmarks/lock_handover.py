"""Measures the handovers of one lock a second, and checks that holders never overlap and that their tokens rise.

quorate dev --replicas 3 &
PYTHONPATH=src python benchmarks/lock_handover.py --endpoints 127.0.0.1:2379,127.0.0.1:2389,127.0.0.1:2399
"""

import argparse
import dataclasses
import itertools
import multiprocessing
import statistics
import sys
import time
import uuid
from concurrent import futures

import quorate

# The time for the processes to start and connect.
START_DELAY = 3.0


@dataclasses.dataclass(frozen=True, order=True)
class Hold:
    """The times are those of time.monotonic, which all processes of a host share."""

    start_time: float
    end_time: float
    token: int


def run_process(endpoints: str, name: str, thread_count: int, start_time: float, end_time: float) -> list[Hold]:
    def run_thread(_: int) -> list[Hold]:
        holds = []
        time.sleep(max(start_time - time.monotonic(), 0))
        while time.monotonic() < end_time:
            with client.acquire_lock(name, timeout=60) as lock:
                hold_start = time.monotonic()
                # It lets a second holder run, if there is one.
                time.sleep(0)
                holds.append(Hold(hold_start, time.monotonic(), lock.token))
        return holds

    with quorate.Client(endpoints) as client, futures.ThreadPoolExecutor(thread_count) as threads:
        return list(itertools.chain.from_iterable(threads.map(run_thread, range(thread_count))))


def find_violations(holds: list[Hold]) -> list[str]:
    violations = []
    for previous, current in itertools.pairwise(sorted(holds)):
        if current.start_time < previous.end_time:
            violations.append(f"{current} overlaps {previous}")
        if current.token <= previous.token:
            violations.append(f"{current} has no higher token than {previous}")
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--endpoints", default="127.0.0.1:2379")
    parser.add_argument("--processes", type=int, default=11, help="processes, each with one Client (default: 11)")
    parser.add_argument("--threads", type=int, default=1, help="contenders in each process (default: 1)")
    parser.add_argument("--duration", type=float, default=10, help="seconds (default: 10)")
    options = parser.parse_args()
    start_time = time.monotonic() + START_DELAY
    arguments = (
        options.endpoints,
        f"benchmark/{uuid.uuid4()}",
        options.threads,
        start_time,
        start_time + options.duration,
    )
    with futures.ProcessPoolExecutor(options.processes, multiprocessing.get_context("spawn")) as processes:
        calls = [processes.submit(run_process, *arguments) for _ in range(options.processes)]
        holds = sorted(hold for call in calls for hold in call.result())
    if violations := find_violations(holds):
        sys.exit("\n".join(violations))
    gaps = [1000 * (current.start_time - previous.end_time) for previous, current in itertools.pairwise(holds)]
    percentiles = statistics.quantiles(gaps, n=100)
    rate = len(gaps) / (holds[-1].start_time - holds[0].start_time)
    print(f"{rate:.0f} handovers/s, gap p50 {percentiles[49]:.2f} ms, p99 {percentiles[98]:.2f} ms")


if __name__ == "__main__":
    main()
