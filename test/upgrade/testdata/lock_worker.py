"""Take one lock in a loop, and record each critical section. This runs with every release since 0.4.

Usage: lock_worker.py ENDPOINTS LOCK TTL_SECONDS SECTION_LOG WORKER_NAME. See lockJournal in test/upgrade.
"""

import os
import sys
import time
from pathlib import Path

import quorate

endpoints, lock_name, ttl_seconds, log_path, worker_name = sys.argv[1:]
client = quorate.Client(
    endpoints,
    ttl=float(ttl_seconds),
    owner=worker_name,
    ca_file=os.environ.get("QUORATE_CACERT"),
    cert_file=os.environ.get("QUORATE_CERT"),
    key_file=os.environ.get("QUORATE_KEY"),
)
with open(log_path, "ab", buffering=0) as sections:
    while True:
        try:
            with client.acquire_lock(lock_name) as lock:
                sections.write(f"enter {worker_name} {lock.token}\n".encode())
                time.sleep(0.01)
                while os.path.exists(f"{log_path}.{worker_name}"):
                    Path(f"{log_path}.{worker_name}.seen").touch()
                    time.sleep(0.02)
                sections.write(f"exit {worker_name} {lock.token}\n".encode())
        except quorate.QuorateError as error:
            print("lock:", error, file=sys.stderr, flush=True)
        time.sleep(0.05)
