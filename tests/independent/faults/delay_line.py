"""A TUN device that hands each packet back that many milliseconds later, until its standard input closes."""
import fcntl
import os
import select
import struct
import sys
import time
from collections import deque
from contextlib import suppress

DEVICE = "far"
_TUNSETIFF = 0x400454CA
_TUN_WITHOUT_HEADER = 0x1001


def _run(delay_s: float) -> None:
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH22x", DEVICE.encode(), _TUN_WITHOUT_HEADER))
    os.setpriority(os.PRIO_PROCESS, 0, -20)  # A network does not wait for the hosts' processors.
    print("ready", flush=True)
    held: deque[tuple[float, bytes]] = deque()
    while True:
        wait_s = max(0.0, held[0][0] - time.monotonic()) if held else None
        if sys.stdin.fileno() in select.select([device, sys.stdin.fileno()], [], [], wait_s)[0]:
            return
        with suppress(BlockingIOError):
            while True:
                held.append((time.monotonic() + delay_s, os.read(device, 65536)))
        while held and held[0][0] <= time.monotonic():
            os.write(device, held.popleft()[1])


if __name__ == "__main__":
    _run(float(sys.argv[1]) / 1000)
