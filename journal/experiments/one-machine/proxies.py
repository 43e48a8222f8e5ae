#!/usr/bin/env python3
"""Runs the measurements of journal/proxy-failover.md and journal/large-responses.md on a 32-core machine.

Usage: proxies.py MEASUREMENT NAME=PATH...
MEASUREMENT is rack or host for large reads and the lock, idle for a host proxy's CPU, or failover.
"""
import os
import re
import signal
import subprocess
import sys
import tempfile
import threading

import measure

IDLE = "--topology deployed --replicas 3 --proxies 1 --server-cores 0-8 --proxy-cores 9-24 --client-cores 25-30"
# Each rack proxy carries 60,000 requests/s.
FAILOVER = "--topology aggregated --proxies 10 --server-cores 0-9 --proxy-cores 10-19 --client-cores 20-30"
FAILOVER_LOAD = "fleet --scale 0.25 --rate 7 --data-scale 0.01 --warmup 1s --duration 18s --max-outstanding 4000000"
PAUSE_SECONDS = 12


def start_bench(flags, system, workload):
    command = [measure.BENCH_PATH, "run-local", *flags.split(), "--system", system, "--", *workload.split()]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def measure_idle_proxy(system):
    for flags in ("", "--host-proxy relay --login password"):
        output = start_bench(f"{IDLE} {flags}", system, "fleet --scale 0.02 --data-scale 0.001 --warmup 1s --duration 3s").stdout.read()
        print(system, flags, re.findall(r"host prox.*; (.* µs)", output) or output[-300:])


def measure_failover(system):
    """Prints the p99 of reads, locks and send lag of each second in ms, and the counters."""
    with tempfile.TemporaryDirectory() as output_directory:
        for line in start_bench(f"{FAILOVER} --output-dir {output_directory}", system, FAILOVER_LOAD).stdout:
            if match := re.match(r"replicas \[(.*)\]", line):
                process_ids = [int(text) for text in match[1].split()]
            elif "p99 ms:" in line:
                print("/".join(re.findall(r"(?:read|lock|send_lag) (\d+)", line)), end=" ")
            elif re.search("refusals|checks|rror", line):
                print(line.strip())
            if line.split()[:1] == ["0s"]:
                with open(f"{output_directory}/{system.split('=')[0]}-run1-n1.log") as log:
                    leader_id = process_ids[int(re.findall(r"leader=n(\d)", log.read())[-1]) - 1]
                os.kill(leader_id, signal.SIGSTOP)
                threading.Timer(PAUSE_SECONDS, os.kill, (leader_id, signal.SIGCONT)).start()


if __name__ == "__main__":
    measurement, *systems = sys.argv[1:]
    if measurement in measure.GROUPS:
        operations = {label: measure.OPERATIONS[label] for label in ("range", "lock", "get64K", "get1M")}
        measure.GROUPS[measurement] = (*measure.GROUPS[measurement][:2], operations)
        measure.run_group(measurement, "1", systems)
    else:
        for system in systems:
            {"idle": measure_idle_proxy, "failover": measure_failover}[measurement](system)
