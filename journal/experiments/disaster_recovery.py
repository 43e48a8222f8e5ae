"""Measures the archiver's effect on `fleet`, the writes lost with a site, and the time of a promotion.

Run it in the repository's root after `make build`. All processes use loopback.
"""
import argparse
import base64
import http.client
import json
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--replica-cores", default="0-2 3-5 6-8 9-11 12-14", help="one list per replica")
parser.add_argument("--site-cores", default="0-4 5-9 10-14", help="one list per member of the promoted cluster")
parser.add_argument("--generator-cores", default="15-27")
parser.add_argument("--archiver-cores", default="28-29")
parser.add_argument("--standby-cores", default="30-31")
parser.add_argument("--archive-parent", default="/dev/shm", help="a disk that no replica uses")
parser.add_argument("--fleet", default="--scale 1")
parser.add_argument("--phases", default="without with", help="the order of the runs that compare the p99")
parser.add_argument("--seconds", type=int, default=12)
parser.add_argument("--operator-seconds", type=float, default=3, help="from the destruction to the command")
parser.add_argument("--port", type=int, default=22100)
options = parser.parse_args()
work_directory = Path(tempfile.mkdtemp())
memory_directory = Path(tempfile.mkdtemp(dir="/dev/shm"))
archive_parent = Path(tempfile.mkdtemp(dir=options.archive_parent))
processes: list[subprocess.Popen[bytes]] = []


def start_process(name: str, cores: str, *arguments: str) -> subprocess.Popen[bytes]:
    with open(work_directory / f"{name}.log", "wb") as log:
        processes.append(subprocess.Popen(["taskset", "-c", cores, *arguments], stdout=log, stderr=log))
    return processes[-1]


def start_members(prefix: str, first_port: int, core_lists: list[str], *flags: str) -> list[subprocess.Popen[bytes]]:
    seeds = ",".join(f"{prefix}{index}=127.0.0.1:{first_port + 50 + index}" for index in range(len(core_lists)))
    return [
        start_process(f"{prefix}{index}", cores, "bin/quorate", "serve", "--name", f"{prefix}{index}", "--cluster", seeds,
                      "--data-dir", f"{work_directory}/{prefix}{index}", "--witness-dir", f"{memory_directory}/{prefix}{index}",
                      "--listen-client", f"127.0.0.1:{first_port + index}",
                      "--listen-peer", f"127.0.0.1:{first_port + 50 + index}", *flags)
        for index, cores in enumerate(core_lists)
    ]


def call_method(port: int, method: str, request: dict[str, str]) -> dict[str, list[dict[str, str]]] | None:
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=2)
    try:
        encoded = {name: base64.b64encode(text.encode()).decode() for name, text in request.items()}
        connection.request("POST", f"/v3/kv/{method}", json.dumps(encoded))
        response = connection.getresponse()
        return json.load(response) if response.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def wait_until(condition, timeout_seconds: float = 90) -> float:
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout_seconds:
            raise TimeoutError(f"no result within {timeout_seconds} s")
        time.sleep(0.02)
    return time.monotonic() - start_time


def wait_for_log(name: str, text: str) -> float:
    return wait_until(lambda: text in (work_directory / f"{name}.log").read_text())


def read_cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    fields = Path(f"/proc/{process.pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / 100


def start_fleet(seconds: int) -> subprocess.Popen[bytes]:
    return start_process("fleet", options.generator_cores, "bin/quorate-bench", "fleet", *options.fleet.split(),
                         "--endpoints", endpoints, "--duration", f"{seconds}s", "--json", f"{work_directory}/fleet.json")


def start_archiver(location: str) -> subprocess.Popen[bytes]:
    shutil.rmtree(location, ignore_errors=True)
    archiver = start_process("archiver", options.archiver_cores, "bin/quorate", "archive", "run",
                             "--archive", location, "--endpoints", endpoints)
    print(f"base in {wait_for_log('archiver', 'archived a base'):.1f} s")
    return archiver


def write_markers(acknowledged_times: list[float]) -> None:
    while True:
        now = time.time()
        if call_method(options.port, "put", {"key": "marker", "value": str(now)}) is None:
            return
        acknowledged_times.append(now)
        time.sleep(0.01)


try:
    replicas = start_members("n", options.port, options.replica_cores.split())
    endpoints = ",".join(f"127.0.0.1:{options.port + index}" for index in range(len(replicas)))
    wait_until(lambda: call_method(options.port, "put", {"key": "marker", "value": "0"}))
    start_fleet(1).wait()
    location = f"{archive_parent}/archive"
    archiver = None
    for phase in options.phases.split():
        if phase == "with" and archiver is None:
            archiver = start_archiver(location)
        elif phase == "without" and archiver is not None:
            archiver.kill()
            archiver = None
        cpu_seconds = read_cpu_seconds(archiver) if archiver else 0
        start_fleet(options.seconds).wait()
        result = json.loads((work_directory / "fleet.json").read_text())
        p99s = {name: result["latencies"][name]["p99_ms"] for name in ["read", "write", "lock", "watch"]}
        print(f"{phase} archiver: {result['requests_per_second']:.0f} requests/s, p99 {p99s}", end="")
        print(f"; archiver CPU {read_cpu_seconds(archiver) - cpu_seconds:.1f} s" if archiver else "")

    archiver = archiver or start_archiver(location)
    site_port, site_cores = options.port + 10, options.site_cores.split()
    site = start_members("s", site_port, site_cores, "--standby-of", location, "--standby-member", "s0")
    # Until the promotion, the standby must not use the cores of the replicas.
    pin_standby = ["taskset", "--all-tasks", "-cp"]
    wait_for_log("s0", "standing by")
    subprocess.run([*pin_standby, options.standby_cores, str(site[0].pid)], stdout=subprocess.DEVNULL)
    wait_for_log("s0", "loaded a base")
    fleet, acknowledged_times = start_fleet(60), []
    wait_for_log("fleet", "    0s ")
    writer = threading.Thread(target=write_markers, args=(acknowledged_times,))
    writer.start()
    time.sleep(4 + time.time() % 1)
    for process in [archiver, *replicas, fleet]:
        process.kill()
    writer.join()
    subprocess.run([*pin_standby, site_cores[0], str(site[0].pid)], stdout=subprocess.DEVNULL)
    time.sleep(options.operator_seconds)

    command_time = time.monotonic()
    promoted = json.loads(subprocess.check_output(
        ["bin/quorate", "standby", "promote", "--json", "--data-dir", f"{work_directory}/s0"]))
    written_seconds = time.monotonic() - command_time
    wait_for_log("s0", "serving clients")
    loaded_seconds = time.monotonic() - command_time
    wait_until(lambda: call_method(site_port, "put", {"key": "promoted", "value": "true"}))
    marker = float(base64.b64decode(call_method(site_port, "range", {"key": "marker"})["kvs"][0]["value"]))
    print(f"promotion of {promoted['restored']['key_count']} keys: written at {written_seconds:.1f} s, "
          f"loaded at {loaded_seconds:.1f} s, read and write at {time.monotonic() - command_time:.1f} s")
    print(f"lost {acknowledged_times[-1] - marker:.2f} s of writes")
    for directory in ["base", "log"]:
        sizes = [path.stat().st_size for path in Path(location, directory).iterdir()]
        print(f"{directory}: {len(sizes)} objects, the largest {max(sizes) / 1e6:.1f} MB")
except BaseException:
    subprocess.run(f"tail -n 4 {work_directory}/[asf]*.log | cut -c 1-200", shell=True)
    raise
finally:
    for process in processes:
        process.kill()
        process.wait()
    for directory in [work_directory, memory_directory, archive_parent]:
        shutil.rmtree(directory)
