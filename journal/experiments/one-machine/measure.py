#!/usr/bin/env python3
"""Runs the workloads of docs/performance.md on a 32-core machine and prints one line per workload.

Usage: measure.py SEED GROUP[,GROUP...] NAME=PATH...
Each group gets a new cluster per system. Systems named "237f258" or "etcd" log in with passwords behind a proxy.
PRINT_TIMELINE=1 adds the p99s of each second of fleet.
"""
import json
import os
import subprocess
import sys
import tempfile
import time

BENCH_PATH = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../../bin/quorate-bench")
DIRECT = "--topology direct --server-cores 0-14 --client-cores 15-31"
# The remaining layouts use only the last 14 cores.
PROXY_CORES = "--replicas 3 --server-cores 18-23 --proxy-cores 24-26 --client-cores 27-31"
# One proxy, with TLS on both sides.
RACK = f"--topology aggregated --proxies 1 {PROXY_CORES}"
# A proxy per connection, on a Unix socket.
HOST = f"--topology deployed --proxies 0 {PROXY_CORES}"
SHARED_CORE = "--replicas 3 --server-cores 18 --client-cores 19-31"
ONE_REPLICA = "--topology direct --replicas 1 --client-cores 16-31 --server-cores"
SATURATING_GET = "get --keys 20000 --connections 195 --clients 8000"
OVERLOAD = "--scale 0.2 --data-scale 0.01 --warmup 1s"
HALF_READS = "--read-factor 0.5 --data-scale 0.02 --warmup 2s --duration 14s"
SHORT = "--duration 0.7s --warmup 0.2s"
MEDIUM = "--value-size 65536 --clients 100 --keys 200"
LARGE = "--value-size 1048576 --clients 16 --keys 16"
LONE = "--clients 1 --connections 1 --keys 1000 --duration 0.5s --warmup 0.1s"
SMALL = "--keys 20000"
OPERATIONS = {
    "get1": f"get {LONE}", "put1": f"put {LONE}",
    "get": f"get {SMALL}", "range": f"range {SMALL}", "put": f"put {SMALL}", "txn": f"txn {SMALL}",
    "renew": "keepalive", "watch": "watch-catch-up --events 5000", "lock": "lock --clients 100",
    "get64K": f"get {MEDIUM}", "get1M": f"get {LARGE}", "put64K": f"put {MEDIUM}", "put1M": f"put {LARGE}",
}
CLIENTS = {
    "renew1": f"keepalive {LONE}", "lock1": f"lock {LONE}",
    "getStock": f"get {SMALL} --client stock", "putStock": f"put {SMALL} --client stock",
    "getJSON": f"get {SMALL} --client json --clients 200", "putJSON": f"put {SMALL} --client json --clients 200",
}
SUSTAINED = "--duration 2s --warmup 0.5s"
SMALL_OPERATIONS = {"get": f"get {SMALL}", "put": f"put {SMALL}", "txn16": "txn --value-size 16 --clients 8000", "renew": "keepalive"}
HERD = "--server-cores 0-9 --client-cores 16-31 --processes 2"
# Each group is (flags of run-local, flags of every workload, workloads by label).
GROUPS = {
    "fleetMinute": (DIRECT, "", {"fleet": "fleet --duration 60s"}),
    "fleetRates": (DIRECT, "--client batch", {
        f"rate{rate}": f"fleet --rate {rate} --duration {seconds}s" for rate, seconds in ((2, 60), (3, 60), (5, 10), (10, 4))
    }),
    "fleetLight": (DIRECT, "", {"0.02": "fleet --scale 0.02 --duration 8s --warmup 2s"}),
    "smallDirect": (DIRECT, SUSTAINED, SMALL_OPERATIONS),
    "smallRack": ("--topology aggregated", SUSTAINED, {**SMALL_OPERATIONS, "txn16": f"txn --value-size 16 {SMALL}"}),
    "smallRackEtcd": ("--topology aggregated", SUSTAINED, {"get": f"get {SMALL}", "put": f"put {SMALL}", "txn16": f"txn --value-size 16 {SMALL}"}),
    "herdDirect": (f"--topology direct {HERD}", "", {"herd": "herd --duration 13s"}),
    "herdDeployed": (f"--topology deployed --proxy-cores 10-15 {HERD}", "", {"herd": "herd --duration 13s"}),
    "direct": (DIRECT, SHORT, OPERATIONS),
    "rack": (RACK, SHORT + " --connections 12", OPERATIONS),
    # Behind etcd's proxy, renewals fail with auth.
    "rackEtcd": (RACK, SHORT + " --connections 12", {label: OPERATIONS[label] for label in ("get", "range", "put", "txn", "watch", "lock")}),
    "host": (HOST, SHORT + " --connections 4", OPERATIONS),
    "clients": (DIRECT, SHORT, CLIENTS),
    "txn": (DIRECT, "--duration 3s --warmup 0.5s", {"txn": "txn --value-size 16 --clients 8000"}),
    "fleet": (DIRECT, "", {"fleet": "fleet --duration 10s --warmup 3s"}),
    "expiry": (DIRECT, "", {"expiry": "fleet --data-scale 0.01 --duration 13s --scenario mass-expiry --scenario-delay 1s --warmup 1s"}),
    # The system needs --watch-stall-timeout 8s.
    "stalled": (DIRECT, HALF_READS, {"stalled": "fleet --scenario stalled-streams --scenario-delay 1s --stall-duration 11s"}),
    "stalledBaseline": (DIRECT, HALF_READS, {"baseline": "fleet"}),
    "workers": (DIRECT + " --processes 4", "", {"workers": "fleet --connection-per-worker --data-scale 0.01 --duration 5s --warmup 2s"}),
    # The system is echo-server.
    "echo": ("--server-cores 0-14 --client-cores 15-31 --processes 4", "", {"echo": "echo --connections 60000 --requests-per-second 344000 --duration 3s"}),
    **{f"cores{core_count}": (f"{ONE_REPLICA} 0-{core_count - 1}", "--duration 1.5s --warmup 0.5s", {
        "get": SATURATING_GET, "broadcast": f"broadcast --hosts {70 * core_count}",
    }) for core_count in (2, 16)},
    **{f"batch{core_count}": (f"{ONE_REPLICA} 0-{core_count - 1}", "--duration 1.5s --warmup 0.5s", {
        "get": f"{SATURATING_GET} --client batch --clients 30000",
    }) for core_count in (2, 16)},
    "light": (DIRECT, "--client stock --data-scale 0.002 --duration 5s", {"0.02": "fleet --scale 0.02"}),
    "tenth": (DIRECT, "--client stock --data-scale 0.01 --duration 5s", {"0.1": "fleet --scale 0.1"}),
    "tenthProxies": ("--topology deployed --server-cores 0-14 --client-cores 15-31", "--client stock --data-scale 0.01 --duration 4s --warmup 1s", {"0.1": "fleet --scale 0.1"}),
    "fleetSmall": (DIRECT, "", {"fleet": "fleet --data-scale 0.005 --duration 5s --warmup 1s"}),
    "fleetBatch": (DIRECT, "", {"fleet": "fleet --client batch --rate 3 --data-scale 0.05 --duration 12s --warmup 2s"}),
    "overload": (f"--topology direct {SHARED_CORE}", OVERLOAD, {
        f"reads{factor}x": f"fleet --read-factor {factor} --duration {seconds}s" for factor, seconds in ((2, 2), (3, 2), (4, 2), (12, 12))
    }),
    "overload3x": (f"--topology direct {SHARED_CORE}", OVERLOAD, {"reads6x": "fleet --read-factor 6 --duration 12s"}),
    "rackOverload": (RACK, OVERLOAD, {
        f"reads{factor}x": f"fleet --read-factor {factor} --duration {seconds}s" for factor, seconds in ((2, 2), (3, 2), (4, 2), (12, 12))
    }),
}


def format_number(value):
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def format_result(path, label):
    """Returns thousands per second and the p99s in ms, and where relevant the replicas' cores, the largest RSS in MiB and the cores of steal."""
    if not os.path.exists(path):
        return "failed"
    with open(path) as file:
        result = json.load(file)
    counters, latencies, seconds = result["counters"], result["latencies"], result["duration_seconds"]
    counter_name = {"watch": "deliveries", "broadcast": "deliveries", "lock": "acquisitions", "lock1": "acquisitions"}.get(label, "requests")
    text = format_number(counters[counter_name] / seconds / 1000)
    replica_cores = sum(server["cpu_seconds"] for server in result["servers"]) / seconds
    if label == "herd" and "scenario" in latencies:
        text = f"lists {latencies['scenario']['count']} last {latencies['scenario']['max_ms']:.0f} {text}"
    if result["has_objective"]:
        text += f" p50re{format_number(latencies['read']['p50_ms'])}"
        for name in ("read", "write", "lock", "watch", "expiry_delay", "send_lag"):
            if name in latencies:
                text += f" {name[:2]}{format_number(latencies[name]['p99_ms'])}"
        text += f" cpu{replica_cores:.2f}"
        text += f" rss{max(server['resident_bytes'] for server in result['servers']) >> 20} st{result['steal_seconds'] / seconds:.2f}"
        text += " missed" if result["objective_misses"] else " met"
        if os.environ.get("PRINT_TIMELINE"):
            for name in ("read", "lock", "send_lag"):
                text += f"\n {name} " + " ".join(f"{interval['p99_ms'].get(name, 0):.1f}" for interval in result["timeline"])
    else:
        text += "/" + format_number(max((value["p99_ms"] for name, value in latencies.items() if name != "send_lag"), default=0))
        if len(result["servers"]) == 1 or label == "echo":
            text += f" cpu{replica_cores:.1f}"
        text += f" st{result['steal_seconds'] / seconds:.1f}"
    for name in ("refusals", "timeouts", "errors", "dropped", "leases_lost", "stalled_cutoffs"):
        if counters[name]:
            text += f" {name}={counters[name]}"
    return text + (f" VIOLATIONS {result['violations']}" if result["violations"] else "")


def run_group(group_name, seed, systems):
    cluster_flags, shared_flags, workloads = GROUPS[group_name]
    arguments = []
    for workload in workloads.values():
        name, *flags = workload.split()
        arguments += ["+", name, "--seed", seed, *shared_flags.split(), *flags]
    cells, durations = {label: [] for label in workloads}, []
    for system in systems:
        system_name, start_time = system.split("=")[0], time.monotonic()
        login_flags = ["--login", "password"] if system_name in ("237f258", "etcd") and "direct" not in cluster_flags else []
        with tempfile.TemporaryDirectory() as output_directory:
            command = [BENCH_PATH, "run-local", "-q", *cluster_flags.split(), *login_flags, "--system", system, "--output-dir", output_directory]
            process = subprocess.run([*command, "--", *arguments[1:]], capture_output=True, text=True)
            if process.returncode:
                print(system_name, process.stderr[:200])
            for index, label in enumerate(workloads):
                cells[label].append(format_result(f"{output_directory}/{system_name}-run1-workload{index + 1}.json", label))
            with open(f"{output_directory}/{system_name}-run1-n1.log") as log:
                extra_election_count = log.read().count("leader elected") - 1
        durations.append(f"{system_name} {time.monotonic() - start_time:.0f}s" + (f" elections={extra_election_count}" if extra_election_count > 0 else ""))
    print(f"# {group_name}:", " | ".join(durations))
    for label, row in cells.items():
        print(label, " | ".join(row), flush=True)


if __name__ == "__main__":
    for group in sys.argv[2].split(","):
        run_group(group, sys.argv[1], sys.argv[3:])
