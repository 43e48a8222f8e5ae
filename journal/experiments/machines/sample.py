#!/usr/bin/env python3
"""Prints one JSON line a second: this machine's CPU, disk and network counters, and round trips to echo servers.

Usage: sample.py [HOST:PORT...]
"""

import json
import socket
import sys
import threading
import time
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

round_trips: list[float] = []


def time_echoes(address: str) -> None:
    host, port = address.split(":")
    while True:
        with suppress(OSError), socket.create_connection((host, int(port))) as connection:
            while True:
                start_time = time.monotonic()
                connection.sendall(bytes(100))
                if not connection.recv(100, socket.MSG_WAITALL):
                    break
                round_trips.append(round(1000 * (time.monotonic() - start_time), 2))
                time.sleep(0.1)
        time.sleep(1)


def classify_process(directory: Path) -> str:
    arguments = (directory / "cmdline").read_text()
    if "\0proxy\0" in arguments:
        return "host" if "unix:" in arguments else "rack"
    return "replica" if "\0serve\0" in arguments else (directory / "comm").read_text().strip()


def read_process_ticks() -> dict[str, list[int]]:
    """Returns the user and system ticks and the resident pages of each kind of process."""
    totals: dict[str, list[int]] = defaultdict(lambda: [0, 0, 0])
    for directory in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            fields = (directory / "stat").read_text().rpartition(")")[2].split()
            if int(fields[11]) + int(fields[12]) >= 50:
                total = totals[classify_process(directory)]
                for index, field_index in enumerate((11, 12, 21)):
                    total[index] += int(fields[field_index])
    return totals


for echo_address in sys.argv[1:]:
    threading.Thread(target=time_echoes, args=(echo_address,), daemon=True).start()
while True:
    time.sleep(1 - time.time() % 1)
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    interfaces = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    sample = {
        "time": time.time(),
        "cpu": [int(field) for field in Path("/proc/stat").read_text().split()[1:9]],
        "processes": read_process_ticks(),
        "disk_busy_ms": max(int(disk[12]) for disk in disks),
        "sent": {fields[0]: [int(fields[9]), int(fields[10])] for fields in interfaces},
        "round_trips": round_trips[:],
    }
    round_trips.clear()
    print(json.dumps(sample), flush=True)
