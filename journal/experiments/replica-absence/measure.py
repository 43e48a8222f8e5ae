#!/usr/bin/env python3
"""Runs the writes of fleet on three local replicas, freezes some of them, and samples their memory and disk writes.

Usage: measure.py BENCH_PATH SYSTEM OUTPUT_DIRECTORY FREEZES [FLEET_FLAG...]
FREEZES is "-" or a list such as leader:20:12,follower:50:30 of role, start and duration in seconds of the measurement.
"""
import glob
import json
import os
import re
import signal
import subprocess
import sys
import time


def read_text(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:
        return ""


def find_replicas(parent_pid):
    """Returns the process ID and the data directory of each replica, by name."""
    replicas = {}
    for path in glob.glob(f"/proc/{parent_pid}/task/*/children"):
        for pid in read_text(path).split():
            command = read_text(f"/proc/{pid}/cmdline")
            name, directory = re.search(r"--name[=\0](n\d)", command), re.search(r"--data-dir[=\0]([^\0]+)", command)
            if name and directory:
                replicas[name[1]] = (int(pid), directory[1])
    return dict(sorted(replicas.items()))


def read_counter(pid, file_name, field):
    match = re.search(rf"^{field}:\s*(\d+)", read_text(f"/proc/{pid}/{file_name}"), re.M)
    return int(match[1]) if match else 0


def count_directory_mib(directory):
    return (subprocess.run(["du", "-sm", directory], capture_output=True, text=True).stdout.split() or ["0"])[0]


def is_leader(log):
    return re.findall(r"leader elected.*member=(\w+)", log)[-1] == re.search(r"serving clients.*member=(\w+)", log)[1]


def run_fleet(bench_path, system, output_directory, freeze_list, *fleet_flags):
    freezes = [item.split(":") for item in freeze_list.split(",") if item != "-"]
    os.makedirs(output_directory, exist_ok=True)
    progress_path = f"{output_directory}/progress"
    with open(progress_path, "w") as progress:
        process = subprocess.Popen(
            [bench_path, "run-local", *"--topology direct --replicas 3 --server-cores 18-26 --client-cores 27-31".split(),
             "--system", f"q={system}", "--output-dir", output_directory, "--", "fleet", "--client", "batch", *fleet_flags],
            stdout=progress, stderr=subprocess.STDOUT, env={**os.environ, "GODEBUG": "gctrace=1"})
    while process.poll() is None and "p99" not in read_text(progress_path):
        time.sleep(0.1)
    replicas, start_time, resume_seconds, second = find_replicas(process.pid), time.monotonic(), {}, 0
    try:
        while process.poll() is None:
            for role, start, duration in freezes:
                if int(start) == second:
                    name = next(name for name in replicas if is_leader(read_text(f"{output_directory}/q-run1-{name}.log")) == (role == "leader"))
                    print("freezing", name)
                    os.kill(replicas[name][0], signal.SIGSTOP)
                    resume_seconds[second + int(duration)] = replicas[name][0]
            if second in resume_seconds:
                os.kill(resume_seconds.pop(second), signal.SIGCONT)
            if second % 3 == 0:
                print(second, time.strftime("%T"), " | ".join(
                    f"rss {read_counter(pid, 'status', 'VmRSS') >> 10} peak {read_counter(pid, 'status', 'VmHWM') >> 10} "
                    f"written {read_counter(pid, 'io', 'write_bytes') >> 20} wal {count_directory_mib(directory + '/wal')}"
                    for pid, directory in replicas.values()), flush=True)
            second += 1
            time.sleep(max(start_time + second - time.monotonic(), 0))
    finally:
        for pid in resume_seconds.values():
            os.kill(pid, signal.SIGCONT)
    timeline = json.loads(read_text(f"{output_directory}/q-run1-workload1.json"))["timeline"]
    for name in ("lock", "send_lag"):
        print(name, "p99:", *(f"{interval['p99_ms'].get(name, 0):.0f}" for interval in timeline))


if __name__ == "__main__":
    run_fleet(*sys.argv[1:])
