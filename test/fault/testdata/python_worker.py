"""Uses the Python package until its standard input ends, and reports what it was told to python_test.go."""

import contextlib
import itertools
import json
import logging
import os
import random
import sys
import threading
import time
from collections.abc import Callable

import quorate

config = json.loads(sys.argv[1])
worker_name: str = config.pop("name")
prefix: str = config.pop("prefix")
lock_name: str = config.pop("lock_name")
pipe_mutex = threading.Lock()


def send_report(**records: object) -> int:
    """Return the history's time at which the records were received."""
    with pipe_mutex:
        print(json.dumps(records), flush=True)
        if not (reply := sys.stdin.readline()):
            os._exit(0)
        return int(reply)


def hold_shared_lock(_: int) -> None:
    with client.acquire_lock(lock_name, timeout=8) as lock:
        acquisition = {
            "Lock": lock_name + "/",
            "Key": lock.key,
            "Style": worker_name,
            "Token": lock.token,
            "HoldStart": send_report(IsHolder=True),
        }
        time.sleep(random.uniform(0, 0.04))
        now = send_report()
        send_report(Acquisition=acquisition | {"HoldEnd": now if lock.get_remaining_ttl() > 0 else 0})
        # The checkers find the write among the changes, if it took effect.
        with contextlib.suppress(quorate.SessionEndedError, quorate.OutcomeUnknownError, TimeoutError):
            lock.commit_operations(quorate.Put(lock_name + ".guarded", str(lock.token)))


def run_lock_round(index: int) -> None:
    """Half of the timeouts can fall before, during or after the call's writes."""
    name, token = f"{prefix}round/{worker_name}-{index}", 0
    with contextlib.suppress(TimeoutError):
        lock = client.acquire_leadership(name, name, random.choice([2, 0.0002 * 2 ** random.randrange(10)]))
        token = lock.token
        lock.close()
    send_report(LockRound={"Worker": worker_name, "Value": name, "Token": token, "End": send_report()})


def write_register(index: int) -> None:
    key, value = f"{prefix}python/{index % 3}", f"{worker_name}-{index}"
    operation = {"Kind": "put", "Endpoint": worker_name, "Key": key, "Value": value, "Start": send_report()}
    # If the process ends during the call, this record stands for it.
    send_report(Operation=operation)
    try:
        result = client.run_transaction(quorate.Get(key), quorate.Put(key, value))
    except TimeoutError:
        send_report(RefusedValue=value)
        return
    observed = (
        {"Value": previous.value.decode(), "Revision": previous.mod_revision}
        if (previous := result.keys.get(key))
        else {}
    )
    send_report(
        Operation=operation
        | {
            "End": send_report(),
            "IsAcknowledged": True,
            "HasChanged": True,
            "Revision": result.revision,
            "Observed": observed,
        }
    )


def report_cache(_: int) -> None:
    snapshot = cache.get_snapshot()
    send_report(
        Cache={
            "Revision": snapshot.status.revision,
            "Values": {key: value.decode() for key, value in snapshot.values.items()},
        }
    )


def repeat_step(run_step: Callable[[int], None]) -> None:
    for index in itertools.count():
        with contextlib.suppress(quorate.SessionEndedError, quorate.OutcomeUnknownError, TimeoutError):
            run_step(index)
        time.sleep(0.05)


class FailureHandler(logging.Handler):
    """Reports what the package logs: a background task or a callback has failed."""

    def emit(self, record: logging.LogRecord) -> None:
        send_report(Failure=self.format(record))


logging.getLogger().addHandler(FailureHandler(logging.ERROR))
threading.excepthook = lambda failure: send_report(Failure=repr(failure.exc_value))
client = quorate.Client(request_timeout=60, **config)
cache = client.open_cache(prefix + "python/")
client.open_session().add_end_callback(lambda cause: send_report(SessionEnd=repr(cause)))
for step in (hold_shared_lock, run_lock_round, write_register, report_cache):
    threading.Thread(target=repeat_step, args=[step]).start()
# Python starts no thread once the main one has ended.
threading.Event().wait()
