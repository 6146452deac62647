"""hog.py SHARE SECONDS: takes that share of the core that it runs on, ahead of every ordinary process."""
import os
import sys
import time

_SLICE_S = 0.01

if __name__ == "__main__":
    share, seconds = map(float, sys.argv[1:])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    for _ in range(int(seconds / _SLICE_S)):
        busy_until = time.monotonic() + share * _SLICE_S
        while time.monotonic() < busy_until:
            pass
        time.sleep((1 - share) * _SLICE_S)
