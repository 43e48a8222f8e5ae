"""Reads `perf script -F comm,ip,sym` and prints the replicas' cores by loop and by kind of work.

Usage: summarize.py SAMPLES_PER_CORE [LOOP]. With LOOP it prints that loop's costliest functions instead.
"""

import collections
import sys

LOOPS = {
    "runOnThread": "poller", "startWriterLoop": "writer", "runConsensus": "consensus", "stepStorage": "storage",
    "stepApply": "apply", "Run.func1": "stagewait", "gcBgMarkWorker": "gc", "sysmon": "sysmon", "mcall": "sched",
}
KINDS = {
    "sysvec": "irq", "common_interrupt": "irq", "sys_sendto": "send", "sys_sendmsg": "send", "sys_recvfrom": "recv",
    "epoll_pwait": "epoll", "nanosleep": "sleep", "futex": "futex", "sys_pwrite": "disk", "page_fault": "fault",
    "do_syscall_64": "syscall", "crypto/": "tls",
}


def classify_stack(frames: list[str], names: dict[str, str], default: str) -> str:
    text = " ".join(frames)
    return next((name for pattern, name in names.items() if pattern in text), default)


samples_per_core = float(sys.argv[1])
table = collections.defaultdict(collections.Counter)
functions = collections.Counter()
for block in sys.stdin.read().split("\n\n"):
    lines = block.strip().split("\n")
    frames = [line.split(None, 1)[-1] for line in lines[1:]]
    command = lines[0].strip()
    loop = classify_stack(frames, LOOPS, "other") if command == "quorate" else command[:7]
    table[loop][classify_stack(frames, KINDS, "user")] += 1
    if [loop] == sys.argv[2:]:
        functions.update({frame.rsplit("/", 1)[-1].split(".")[-1][:24] for frame in frames if "/" in frame})
if functions:
    print(" ".join(f"{name}:{count / samples_per_core:.2f}" for name, count in functions.most_common(65)))
else:
    for loop, kinds in sorted(table.items(), key=lambda item: -item[1].total())[:12]:
        parts = [f"{kind} {count / samples_per_core:.2f}" for kind, count in kinds.most_common(7)]
        print(f"{loop} {kinds.total() / samples_per_core:.2f}:", *(part for part in parts if part[-4:] != "0.00"))
