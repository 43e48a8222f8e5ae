#!/usr/bin/env python3
"""Prints what each machine did during one run: summarize.py RESULT_JSON SAMPLE_FILE...

CPU figures are in cores. The round trips are those of sample.py's echoes, in ms.
"""

import json
import sys
from datetime import datetime
from pathlib import Path

result = json.loads(Path(sys.argv[1]).read_text())
start_time = datetime.fromisoformat(result["start_time"]).timestamp()
for path in sys.argv[2:]:
    samples = [json.loads(line) for line in Path(path).read_text().splitlines() if line.endswith("}")]
    samples = [sample for sample in samples if 0 <= sample["time"] - start_time <= result["duration_seconds"]]
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    cores = [(end - start) / seconds / 100 for start, end in zip(first["cpu"], last["cpu"], strict=True)]
    user, nice, system, idle, io_wait, interrupt, soft_interrupt, steal = cores
    columns = [
        f"user {user + nice:.2f} kernel {system + interrupt + soft_interrupt:.2f} idle {idle + io_wait:.2f} steal {steal:.2f}",
        f"disk {(last['disk_busy_ms'] - first['disk_busy_ms']) / seconds / 10:.0f}%",
    ]
    for name, end in last["processes"].items():
        start = first["processes"].get(name, end)
        user, system = ((end[index] - start[index]) / seconds / 100 for index in (0, 1))
        if user + system >= 0.1:
            columns.append(f"{name} {user:.2f}+{system:.2f} {end[2] / 2**18:.1f}G")
    for name, end in last["sent"].items():
        byte_rate, packet_rate = ((end[index] - first["sent"][name][index]) / seconds for index in (0, 1))
        if packet_rate >= 100:
            columns.append(f"{name} {byte_rate / 1e6:.0f}MB/s {packet_rate / 1e3:.0f}kpps")
    if round_trips := sorted(value for sample in samples for value in sample["round_trips"]):
        columns.append(f"echo {round_trips[len(round_trips) // 2]:.1f}/{round_trips[len(round_trips) * 99 // 100]:.1f}")
    print(" | ".join(columns))
