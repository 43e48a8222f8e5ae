"""clients.go for one client of the Python package. Its argument is the endpoints."""
import json
import os
import sys
import threading
import time
from collections.abc import Callable

import quorate

CALL_INTERVAL = 0.01
TTL = 10
results: dict[str, list[int]] = {}


def record_call(name: str, gap: float, has_failed: bool) -> None:
    result = results.setdefault(name, [0, 0, 0])
    result[:] = max(result[0], int(gap * 1000)), result[1] + has_failed, result[2] + 1


def run_loop(name: str, call: Callable[[], object]) -> None:
    success_time = time.monotonic()
    while True:
        try:
            call()
            record_call(name, time.monotonic() - success_time, False)
            success_time = time.monotonic()
        except quorate.QuorateError as error:
            print(name, error, file=sys.stderr)
            record_call(name, time.monotonic() - success_time, True)
        time.sleep(CALL_INTERVAL)


def sample_renewals() -> None:
    while True:
        record_call("renewal", TTL * 0.8 - session.get_remaining_ttl(), not session.is_valid())
        time.sleep(CALL_INTERVAL)


def receive_events() -> None:
    event_time = time.monotonic()
    for _ in client.open_watch(prefix + "key"):
        record_call("watch", time.monotonic() - event_time, False)
        event_time = time.monotonic()


prefix = f"{os.getpid()}/"
client = quorate.Client(sys.argv[1], ttl=TTL)
held = client.acquire_lock(prefix + "held")
session = client.open_session()
calls: dict[str, Callable[[], object]] = {
    "get": lambda: client.get_key(prefix + "key"),
    "put": lambda: client.put_key(prefix + "key", "value"),
    "commit": lambda: held.commit_operations(quorate.Put(prefix + "result", "value")),
    "add": lambda: client.add_to_counter(prefix + "counter"),
    "lock": lambda: client.acquire_lock(prefix + "lock").close(),
}
for loop in calls.items():
    threading.Thread(target=run_loop, args=loop, daemon=True).start()
for function in (sample_renewals, receive_events):
    threading.Thread(target=function, daemon=True).start()
for _ in sys.stdin:
    previous_results, results = results, {}
    print(json.dumps(previous_results), flush=True)
