#!/usr/bin/env python3
"""Measures the CLI, the client package, idle connections, a restart and a rebuild, on five replicas with TLS and auth.

Usage: lifecycle.py CHECKOUT SCALE. CHECKOUT holds bin/quorate and bin/client_latency. SCALE 0 skips the restart and the rebuild.
"""
import os
import re
import shutil
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request

from measure import BENCH_PATH

CHECKOUT, SCALE = sys.argv[1:3]
PROGRAM = f"{CHECKOUT}/bin/quorate"
HOSTS = [f"127.0.77.{index + 1}" for index in range(5)]
ENDPOINTS = [f"{host}:12379" for host in HOSTS]
CORES = sorted(os.sched_getaffinity(0))
CORES_PER_REPLICA = min(3, len(CORES) // 7)
directory = tempfile.mkdtemp()
os.chmod(directory, 0o755)
CA = f"{directory}/ca"
DEPLOYMENT_FLAGS = f"--program {PROGRAM} --ca-dir {CA}"
ROOT_FLAGS = f"--cacert {CA}/ca.crt --cert {CA}/root-client.crt --key {CA}/root-client.key"
processes = {}


def start_process(name, cores, arguments):
    command = ["taskset", "-c", ",".join(map(str, cores)), BENCH_PATH, *arguments.split()]
    processes[name] = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return processes[name]


def stop_process(name):
    process = processes.pop(name)
    process.terminate()
    return process.communicate()[0]


def start_replica(index):
    cores = CORES[index * CORES_PER_REPLICA:(index + 1) * CORES_PER_REPLICA]
    start_process(index, cores, f"replica --machines {','.join(HOSTS)} --port 12379 --index {index} --data-dir {directory} --log {directory}/{index}.log {DEPLOYMENT_FLAGS}")


def start_load(arguments):
    """Returns after the first second of load."""
    process = start_process("load", CORES[5 * CORES_PER_REPLICA:], arguments)
    for line in process.stdout:
        if "req/s" in line:
            return
    raise RuntimeError(f"{arguments} ended with {line}")


def fetch_page(index, path):
    return urllib.request.urlopen(f"https://{ENDPOINTS[index]}{path}", context=tls_context, timeout=5).read().decode()


def wait_until_ready(index):
    start_time = time.monotonic()
    while time.monotonic() - start_time < 90:
        try:
            fetch_page(index, "/readyz")
            return time.monotonic() - start_time
        except OSError:
            time.sleep(0.05)
    raise TimeoutError(f"replica {index} is not ready after 90 s")


def get_resident_bytes(index):
    return float(re.search(r"^process_resident_memory_bytes (\S+)", fetch_page(index, "/metrics"), re.MULTILINE)[1])


def measure_commands():
    flags = f"--endpoints {','.join(ENDPOINTS)} {ROOT_FLAGS}".split()
    for name, *arguments in (["put", "latency/key", "value"], ["get", "latency/key"], ["lock", "latency/job", "--", "true"]):
        latencies = []
        for _ in range(20):
            start_time = time.monotonic()
            subprocess.run([PROGRAM, name, *flags, *arguments], check=True, capture_output=True)
            latencies.append((time.monotonic() - start_time) * 1000)
        print(f"cli-{name} {statistics.median(latencies):.1f}", end=" ", flush=True)
    subprocess.run([f"{CHECKOUT}/bin/client_latency", ",".join(ENDPOINTS), CA], check=True)


def measure_idle_connections():
    """The growth of the resident set includes the handshakes' garbage."""
    connection_count, initial_bytes = 15000, get_resident_bytes(0)
    start_load(f"get --endpoints {ENDPOINTS[0]} --connections {connection_count} --keys 100 --requests-per-second 100 --duration 1m {ROOT_FLAGS}")
    print(f"KiB/connection {(get_resident_bytes(0) - initial_bytes) / connection_count / 1024:.1f}", end=" ", flush=True)
    stop_process("load")


def measure_recovery():
    start_load(f"fleet --endpoints {','.join(ENDPOINTS)} --scale {SCALE} --duration 10m --topology direct {DEPLOYMENT_FLAGS}")
    time.sleep(3)
    with open(f"{directory}/0.log") as log:
        follower_index = int(re.findall(r'"leader elected" leader=n(\d)', log.read())[-1]) % 5
    for name in ("restart", "rebuild"):
        stop_process(follower_index)
        if name == "rebuild":
            shutil.rmtree(f"{directory}/n{follower_index + 1}/data")
        time.sleep(2)
        start_replica(follower_index)
        print(f"{name} {wait_until_ready(follower_index):.1f}s", end=" ", flush=True)
    print(*re.findall(r"leases_lost \d+|checks: .*", stop_process("load"))[-2:], end="")


try:
    subprocess.run([PROGRAM, "tls", "--output-dir", CA, "--replica", "n1=127.0.0.1", "--client", "root"], check=True, capture_output=True)
    tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls_context.load_verify_locations(f"{CA}/ca.crt")
    tls_context.load_cert_chain(f"{CA}/root-client.crt", f"{CA}/root-client.key")
    for replica_index in range(5):
        start_replica(replica_index)
    for replica_index in range(5):
        wait_until_ready(replica_index)
    # The generator enables auth.
    start_load(f"get --endpoints {ENDPOINTS[0]} --connections 1 --keys 100 --requests-per-second 100 --topology direct {DEPLOYMENT_FLAGS}")
    stop_process("load")
    measure_commands()
    measure_idle_connections()
    if float(SCALE):
        measure_recovery()
    print()
finally:
    for process_name in reversed(list(processes)):
        stop_process(process_name)
    shutil.rmtree(directory)
