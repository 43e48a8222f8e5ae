#!/usr/bin/env python3
"""Loads three local replicas, and times a follower's restart, its rebuild and a backup.

Each step prints its seconds until a linearizable read, and the peak resident memory of the replica that it concerns.
"""
import argparse
import concurrent.futures
import glob
import json
import mmap
import os
import pathlib
import re
import shutil
import subprocess
import time
import urllib.request

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--quorate", default="bin/quorate")
parser.add_argument("--bench", default="bin/quorate-bench")
parser.add_argument("--directory", required=True)
parser.add_argument("--cores", default="0-3/4-7/8-11/12-19", help="of each replica, then of the clients")
parser.add_argument("--port", type=int, default=28500)
parser.add_argument("--data-scale", default="1", help="multiplier of 2 GB")
parser.add_argument("--load", default="--scale 0.2 --rate 5", help="flags of fleet for the steps under load")
parser.add_argument("--flags", default="", help="further flags of the replicas")
parser.add_argument("steps", nargs="+", choices=["restart", "rebuild", "lag", "backup", "load", "wait"])
options = parser.parse_args()
cores = options.cores.split("/")
processes: dict[int, subprocess.Popen[bytes]] = {}


def get_address(index: int, offset: int = 0) -> str:
    return f"127.0.0.1:{options.port + 10 * index + offset}"


def start_replica(index: int) -> None:
    cluster = ",".join(f"n{other}={get_address(other, 1)}" for other in range(3))
    with open(f"{options.directory}/n{index}.log", "a") as log:
        processes[index] = subprocess.Popen(
            ["taskset", "-c", cores[index], options.quorate, "serve", "--name", f"n{index}", "--cluster", cluster,
             "--data-dir", f"{options.directory}/n{index}", "--witness-dir", f"/dev/shm/witness-{options.port}",
             "--listen-client", get_address(index), "--listen-peer", get_address(index, 1), "--pprof",
             *options.flags.split()], stdout=log, stderr=log)


def stop_process(index: int) -> None:
    processes[index].kill()
    processes[index].wait()


def post_request(index: int, path: str, body: bytes) -> dict:
    with urllib.request.urlopen(f"http://{get_address(index)}/v3/{path}", body, timeout=60) as response:
        return json.load(response)


def wait_until_readable(index: int) -> None:
    while processes[index].poll() is None:
        try:
            post_request(index, "kv/range", b'{"key": "eA=="}')
            return
        except OSError:
            time.sleep(0.02)
    raise RuntimeError(f"n{index} has exited")


def find_leader() -> int:
    statuses = [post_request(index, "maintenance/status", b"{}") for index in range(3)]
    return next(index for index, status in enumerate(statuses) if status["leader"] == status["header"]["member_id"])


def read_peak_mib(index: int) -> int:
    status = pathlib.Path(f"/proc/{processes[index].pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10


def build_fleet_command(endpoints: list[int], flags: str) -> list[str]:
    return ["taskset", "-c", cores[3], options.bench, "fleet", "--data-scale", options.data_scale,
            "--endpoints", ",".join(map(get_address, endpoints)), *flags.split()]


def read_files(index: int) -> tuple[float, int]:
    """Returns the seconds and bytes of a direct read of the snapshot, on eight threads that each reuse a buffer."""
    paths = glob.glob(f"{options.directory}/n{index}/snapshot/*")

    def read_share(first: int) -> int:
        buffer = mmap.mmap(-1, 4 << 20)
        total_bytes = 0
        for path in paths[first::8]:
            descriptor = os.open(path, os.O_RDONLY | os.O_DIRECT)
            while byte_count := os.readv(descriptor, [buffer]):
                total_bytes += byte_count
            os.close(descriptor)
        return total_bytes

    start_time = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        total_bytes = sum(pool.map(read_share, range(8)))
    return time.monotonic() - start_time, total_bytes


def run_step(step: str) -> None:
    leader = find_leader()
    follower = (leader + 1) % 3
    others = [index for index in range(3) if index != follower]
    if step == "wait":
        input("press Enter to continue\n")
        return
    if step == "load":
        with open(f"{options.directory}/load.log", "w") as log:
            command = build_fleet_command(others, options.load + " --duration 10m")
            processes[3] = subprocess.Popen(command, stdout=log, stderr=log)
        while "deliveries/s" not in pathlib.Path(log.name).read_text() and processes[3].poll() is None:
            time.sleep(0.1)
        return
    if step == "backup":
        path = f"{options.directory}/backup"
        start_time = time.monotonic()
        subprocess.run(["taskset", "-c", cores[3], options.quorate, "snapshot", "save", path,
                        "--endpoints", get_address(follower)], check=True, capture_output=True)
        rate = os.path.getsize(path) / 1e6 / (time.monotonic() - start_time)
        print(f"backup {rate:.0f} MB/s, peak {read_peak_mib(follower)} MiB", flush=True)
        os.remove(path)
        return
    stop_process(follower)
    note = ""
    if step == "restart":
        read_seconds, total_bytes = read_files(follower)
        note = f", plain read of {total_bytes / 1e9:.2f} GB {read_seconds:.2f} s"
    elif step == "rebuild":
        shutil.rmtree(f"{options.directory}/n{follower}")
    else:
        # The follower keeps its data, and falls behind the leader's WAL.
        subprocess.run(["taskset", "-c", cores[3], options.bench, "put", "--endpoints", get_address(leader),
                        "--value-size", "65536", "--keys", "100", "--duration", "8s"], check=True, capture_output=True)
    start_time = time.monotonic()
    start_replica(follower)
    wait_until_readable(follower)
    print(f"{step} {time.monotonic() - start_time:.2f} s, peak {read_peak_mib(follower)} MiB, "
          f"leader {read_peak_mib(leader)} MiB{note}", flush=True)


os.makedirs(options.directory)
try:
    for replica_index in range(3):
        start_replica(replica_index)
    wait_until_readable(0)
    load_time = time.monotonic()
    subprocess.run(build_fleet_command([0, 1, 2], "--scale 0.001 --duration 1s --warmup 0s"), capture_output=True)
    data_bytes = int(post_request(0, "maintenance/status", b"{}")["dbSizeInUse"])
    usage = pathlib.Path(f"/proc/{processes[0].pid}/smaps_rollup").read_text()
    resident_kib, huge_kib = map(int, re.findall(r"^(?:Rss|AnonHugePages):\s*(\d+)", usage, re.M))
    print(f"loaded {data_bytes / 1e9:.2f} GB in {time.monotonic() - load_time:.0f} s, "
          f"{huge_kib >> 10} of {resident_kib >> 10} MiB in huge pages", flush=True)
    for step_name in options.steps:
        run_step(step_name)
finally:
    for process_index in processes:
        stop_process(process_index)
    for replica_index in range(3):
        shutil.rmtree(f"{options.directory}/n{replica_index}", ignore_errors=True)
    shutil.rmtree(f"/dev/shm/witness-{options.port}", ignore_errors=True)
