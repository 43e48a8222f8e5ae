#!/usr/bin/env python3
"""Freezes the leader of three local replicas under direct clients of the packages. Run it in the repository's root.

Each round prints, per package and loop, the longest gap in ms over all clients, and the number of failed calls if any.
For a renewal that is its delay.
"""
import argparse
import contextlib
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--port", type=int, default=28600)
parser.add_argument("--rounds", type=int, default=3)
parser.add_argument("--go-clients", type=int, default=12)
parser.add_argument("--python-clients", type=int, default=6)
options = parser.parse_args()
script_directory = pathlib.Path(__file__).parent
# A client connects its spare within 10 s.
WARM_UP_SECONDS = 11
FREEZE_SECONDS = 3


def get_address(index: int, offset: int = 0) -> str:
    return f"127.0.0.1:{options.port + 10 * index + offset}"


def start_process(command: list[str], **arguments) -> subprocess.Popen[str]:
    process = stack.enter_context(subprocess.Popen(command, text=True, **arguments))
    stack.callback(process.kill)
    return process


def find_leader() -> int:
    for index in range(3):
        with urllib.request.urlopen(f"http://{get_address(index)}/v3/maintenance/status", b"{}") as response:
            status = json.load(response)
        if status["leader"] == status["header"]["member_id"]:
            return index
    raise RuntimeError("no replica is the leader")


def collect_results(processes: list[subprocess.Popen[str]]) -> str:
    totals: dict[str, tuple[int, int]] = {}
    for process in processes:
        print(file=process.stdin, flush=True)
        results = json.loads(process.stdout.readline())
        if len(results) != 7:
            raise RuntimeError(f"only these loops have completed a call: {list(results)}")
        for name, (gap, failure_count, _) in results.items():
            previous_gap, previous_count = totals.get(name, (0, 0))
            totals[name] = max(gap, previous_gap), failure_count + previous_count
    return ", ".join(f"{name} {gap}" + f" ({count} failed)" * bool(count) for name, (gap, count) in sorted(totals.items()))


with contextlib.ExitStack() as stack:
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    witness_directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    subprocess.run(["go", "build", "-o", f"{directory}/clients", script_directory / "clients.go"], check=True)
    cluster = ",".join(f"n{index}={get_address(index, 1)}" for index in range(3))
    replicas = [
        start_process(["bin/quorate", "serve", "--name", f"n{index}", "--cluster", cluster,
                       "--data-dir", f"{directory}/n{index}", "--witness-dir", witness_directory,
                       "--listen-client", get_address(index), "--listen-peer", get_address(index, 1)],
                      stderr=subprocess.DEVNULL) for index in range(3)]
    time.sleep(2)
    endpoints = ",".join(map(get_address, range(3)))
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": os.environ | {"PYTHONPATH": "python/src"}}
    clients = {
        "go": [start_process([f"{directory}/clients", endpoints, str(options.go_clients)], **pipes)],
        "python": [start_process([sys.executable, str(script_directory / "clients.py"), endpoints], **pipes)
                   for _ in range(options.python_clients)],
    }
    for _ in range(options.rounds):
        time.sleep(WARM_UP_SECONDS)
        for processes in clients.values():
            collect_results(processes)
        leader = replicas[find_leader()]
        leader.send_signal(signal.SIGSTOP)
        time.sleep(FREEZE_SECONDS)
        leader.send_signal(signal.SIGCONT)
        time.sleep(1)
        for language, processes in clients.items():
            print(f"{language}: {collect_results(processes)}", flush=True)
