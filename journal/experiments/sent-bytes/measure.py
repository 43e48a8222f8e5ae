#!/usr/bin/env python3
"""Runs a quorate-bench command line, and adds what the replicas and rack proxies sent during SECONDS of its measurement.

usage: measure.py DELAY SECONDS quorate-bench run-local ...
"""
import collections, re, subprocess, sys, threading, time

HEADER_BYTES = 66


def read_arguments(pid):
    try:
        return open(f"/proc/{pid}/cmdline").read().replace("\0", " ")
    except OSError:
        return ""


def is_descendant(pid):
    while pid > 1 and pid != bench.pid:
        pid = int(open(f"/proc/{pid}/stat").read().rsplit(")")[-1].split()[1])
    return pid == bench.pid


def read_counters():
    counters = collections.Counter()
    for line in subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines():
        pid, sent = re.search(r"pid=(\d+)", line), re.search(r"bytes_sent:(\d+).* segs_out:(\d+).* data_segs_out:(\d+)", line)
        if not pid or not sent or not (arguments := read_arguments(pid[1])) or not is_descendant(int(pid[1])):
            continue
        is_accepted = re.search(r"--listen(-client)?[ =]" + re.escape(line.split()[3]) + " ", arguments)
        if " serve " in arguments:
            name = "replicas to clients" if is_accepted else "replicas to peers"
        elif " proxy " in arguments:
            name = "proxies to clients" if is_accepted else "proxies to upstreams"
        else:
            name = "generator"
        for index in range(3):
            counters[name, index] += int(sent[index + 1])
    return time.time(), counters


bench = subprocess.Popen(sys.argv[3:], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
samples, output = [], []


def take_samples():
    for delay in sys.argv[1:3]:
        time.sleep(float(delay))
        samples.append(read_counters())


sampler = threading.Thread(target=take_samples)
for line in bench.stdout:
    output.append(line)
    if "req/s" in line and not sampler.ident:
        sampler.start()
rate = re.search(r"(\d+) requests/s", "".join(output))
if not rate:
    sys.exit("".join(output[-10:]))
print("".join(line for line in output if re.search(r"requests/s,|^  (read|write|watch|refusals|generator|servers|rack|host|checks)", line)), end="")
(start_time, first), (end_time, last) = samples
for name in sorted({name for name, _ in last}):
    payload, packets, data_packets = ((last[name, index] - first[name, index]) / (end_time - start_time) / int(rate[1]) for index in range(3))
    print(f"  {name}: {payload:.1f} B + {packets * HEADER_BYTES:.1f} B of headers, {data_packets:.3f} data packets per request")
