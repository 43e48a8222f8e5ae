#!/usr/bin/env python3
"""Runs fleet on local replicas, freezes some of them, and samples their memory and disk writes.

Usage: measure.py BENCH_PATH SYSTEM OUTPUT_DIRECTORY FREEZES [RUN_LOCAL_FLAG...] -- [WORKLOAD... +] fleet [FLAG...]
FREEZES is "-" or a list such as leader:20:12,follower:50:30 of role, start and duration in seconds from fleet's warm-up.
A sample is the second, and each replica's resident and written MiB.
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
    """Returns the process ID of each replica, by name."""
    replicas = {}
    for path in glob.glob(f"/proc/{parent_pid}/task/*/children"):
        for pid in read_text(path).split():
            if name := re.search(r"--name\0(n\d)", read_text(f"/proc/{pid}/cmdline")):
                replicas[name[1]] = int(pid)
    return dict(sorted(replicas.items()))


def read_counter(pid, file_name, field):
    match = re.search(rf"^{field}:\s*(\d+)", read_text(f"/proc/{pid}/{file_name}"), re.M)
    return int(match[1]) if match else 0


def is_leader(log):
    return re.findall(r"leader elected.*member=(\w+)", log)[-1] == re.search(r"serving clients.*member=(\w+)", log)[1]


def run_fleet(bench_path, system, output_directory, freeze_list, *bench_arguments):
    freezes = [item.split(":") for item in freeze_list.split(",") if item != "-"]
    os.makedirs(output_directory, exist_ok=True)
    progress_path = f"{output_directory}/progress"
    with open(progress_path, "w") as progress:
        process = subprocess.Popen(
            [bench_path, "run-local", "--system", f"q={system}", "--output-dir", output_directory, *bench_arguments],
            stdout=progress, stderr=subprocess.STDOUT, env={**os.environ, "GODEBUG": "gctrace=1"})
    while process.poll() is None and "deliveries/s |" not in read_text(progress_path):
        time.sleep(0.1)
    replicas, start_time, resume_seconds, second = find_replicas(process.pid), time.monotonic(), {}, 0
    peaks, cycle_counts = {}, []
    try:
        while process.poll() is None:
            for role, start, duration in freezes:
                if int(start) == second:
                    name = next(name for name in replicas if is_leader(read_text(f"{output_directory}/q-run1-{name}.log")) == (role == "leader"))
                    print("freezing", name)
                    os.kill(replicas[name], signal.SIGSTOP)
                    resume_seconds[second + int(duration)] = replicas[name]
            if second in resume_seconds:
                os.kill(resume_seconds.pop(second), signal.SIGCONT)
            if second % 5 == 0:
                print(second, *(f"{read_counter(pid, 'status', 'VmRSS') >> 10}/{read_counter(pid, 'io', 'write_bytes') >> 20}" for pid in replicas.values()), flush=True)
            peaks.update({name: read_counter(pid, "status", "VmHWM") >> 10 or peaks.get(name) for name, pid in replicas.items()})
            cycle_counts.append(sum(read_text(f"{output_directory}/q-run1-{name}.log").count("\ngc ") for name in replicas))
            second += 1
            time.sleep(max(start_time + second - time.monotonic(), 0))
    finally:
        for pid in resume_seconds.values():
            os.kill(pid, signal.SIGCONT)
    for name, peak_mib in peaks.items():
        log = read_text(f"{output_directory}/q-run1-{name}.log")
        print(name, "peak", peak_mib, "installs", log.count("installing a snapshot"), "saves", log.count("snapshot saved"))
    print("collections:", *(later - earlier for earlier, later in zip(cycle_counts, cycle_counts[1:])))
    timeline = json.loads(read_text(f"{output_directory}/q-run1-workload{1 + bench_arguments.count('+')}.json"))["timeline"]
    for name in ("lock", "read"):
        print(name, "p99:", *(f"{interval['p99_ms'].get(name, 0):.0f}" for interval in timeline))


if __name__ == "__main__":
    run_fleet(*sys.argv[1:])
