"""Usage: pause.py PID SHARE MEAN_PAUSE DURATION FIRST_PAUSE. Lets a process run for SHARE of the time, in seconds."""

import os
import random
import signal
import sys
import time

pid = int(sys.argv[1])
share, mean_pause, duration, pause = map(float, sys.argv[2:])
random.seed(f"{os.environ.get('SEED')} {pause}")
end_time = time.monotonic() + duration
while time.monotonic() < end_time:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(pause)
    os.kill(pid, signal.SIGCONT)
    time.sleep(random.expovariate(1 / mean_pause) * share / (1 - share))
    pause = random.expovariate(1 / mean_pause)
