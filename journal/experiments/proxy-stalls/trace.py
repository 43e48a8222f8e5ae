#!/usr/bin/env python3
"""Usage, as root: trace.py SECONDS [FLAG OF run-local...] [-- FLAG OF fleet...]

Runs the deployed fleet under a system-wide profile. Prints each second's read p99, and what ran in the busiest intervals.
"""
import collections
import glob
import json
import os
import re
import subprocess
import sys
import tempfile
import time

INTERVAL_SECONDS = 0.05
FREQUENCY = 997
KINDS = {
    "gc": r"^runtime\.(scan|grey|findObj|mark|gc[BDA]|\(\*gcWork|\(\*sweep|sweep|tryDefer|typePointers|\(\*mspan\)\.typeP|\(\*span)",
    "tls": r"p256|P256|mlkem|sha512|sha3|keccak|edwards|bigmod|ecdh",
    "fault": r"clear_page|clear_highpage|page_fault|exc_page|copy_mc|copy_page|anonymous_page|mm_fault|addr_fault|rep_stos",
}


def read_tiers(root_pid: int) -> dict[int, str]:
    tiers = {root_pid: "gen"}
    parents, commands = {}, {}
    for path in glob.glob("/proc/[0-9]*"):
        try:
            with open(path + "/stat") as stat, open(path + "/cmdline") as command:
                pid = int(path[6:])
                parents[pid], commands[pid] = int(stat.read().rsplit(")", 1)[1].split()[1]), command.read()
        except OSError:
            continue
    for pid, command in commands.items():
        if root_pid in (parents[pid], parents.get(parents[pid])):
            tiers[pid] = "rep" if "\0serve\0" in command else "gen" if "\0proxy\0" not in command else "host" if "unix:" in command else "rack"
    return tiers


def main() -> None:
    seconds, flags = int(sys.argv[1]), sys.argv[2:] + ["--"]
    cluster_flags, fleet_flags = flags[: flags.index("--")], flags[flags.index("--") + 1 : -1]
    with tempfile.TemporaryDirectory() as directory:
        bench = subprocess.Popen(
            [os.environ.get("BENCH", "bin/quorate-bench"), "run-local", "-q", "--topology", "deployed", "--output-dir", directory, *cluster_flags,
             "--", "fleet", "--scale", "0.1", "--duration", f"{seconds}s", *fleet_flags], stdout=subprocess.PIPE, text=True)
        cores = ["-C", os.environ["PERF_CORES"]] if "PERF_CORES" in os.environ else ["-a"]
        # The servers run a temporary copy of the program.
        subprocess.run(["perf", "buildid-cache", "-a", "bin/quorate"], check=True)
        perf = subprocess.Popen(["perf", "record", "-q", "--buildid-mmap", *cores, "-e", "cpu-clock:I", "-k", "CLOCK_MONOTONIC", "-F", str(FREQUENCY), "-o", directory + "/perf"])
        tiers: dict[int, str] = {}
        while bench.poll() is None:
            if len(tiers) < 30:
                time.sleep(6)
                tiers |= read_tiers(bench.pid)
            time.sleep(0.2)
        perf.terminate()
        perf.wait()
        assert bench.stdout
        for line in bench.stdout:
            if re.match(r"  (read|write|send_lag|steal|rack|host)", line):
                print(re.sub(r" +", " ", re.sub(r"cores were.*|CPU per.*|, busiest [0-9.]+", "", line.strip())), end="; ")
        with open(glob.glob(directory + "/*workload1.json")[0]) as file:
            timeline = json.load(file)["timeline"]
        print("\np99", *(f"{interval['p99_ms'].get('read', 0):.0f}" for interval in timeline))
        print("lag", *(f"{interval['p99_ms'].get('send_lag', 0):.0f}" for interval in timeline))
        logs = "".join(open(path).read() for path in glob.glob(directory + "/*-host-*.log"))
        print(dict(collections.Counter(re.findall(r'using upstream.*reason\W+([\w ]{,20})', logs))))
        samples = subprocess.run(["perf", "script", "-i", directory + "/perf", "-F", "pid,time,ip,sym"], capture_output=True, text=True, check=True).stdout
    intervals: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for pid, sample_time, symbol in re.findall(r"(\d+) +([\d.]+): +\w+ (.*)", samples):
        if tier := tiers.get(int(pid)):
            counts = intervals[int(float(sample_time) / INTERVAL_SECONDS)]
            counts[tier] += 1
            for kind, pattern in KINDS.items():
                if re.search(pattern, symbol):
                    counts[tier[:2] + "." + kind] += 1
    loaded = [index for index in sorted(intervals) if all(intervals.get(index - step, {}).get("rack", 0) > 8 for step in range(6))]
    measured = range(loaded[-1] - int(seconds / INTERVAL_SECONDS), loaded[-1] - 15)
    total = sum((intervals[index] for index in measured), collections.Counter())
    print("mean ms per interval", *(f"{name}{count / len(measured):.1f}" for name, count in total.most_common() if count > 0.2 * len(measured)))
    deviation = {index: sum(abs(intervals[index][name] - total[name] / len(measured)) for name in total if name != "gen") for index in measured}
    for index in sorted(sorted(measured, key=deviation.__getitem__)[-int(os.environ.get("ROW_COUNT", "16")):]):
        print(f"{(index - measured[0]) * INTERVAL_SECONDS:.2f}", *(f"{name}{count}" for name, count in sorted(intervals[index].items()) if count > 5))


if __name__ == "__main__":
    main()
