"""Starts a cluster of the check's own with `touchline up`."""
import atexit
import socket
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

_START_S = 180


def reserve_ports() -> int:
    """The first of 100 unused ports, below the ephemeral ones, that are this process's until it ends.

    Tests run side by side, and a cluster takes a while to bind its ports, so finding them unused is not
    enough. The reservation is an abstract socket's name, which only one process can hold.
    """
    used = {
        int(line.split()[1].rsplit(":", 1)[1], 16)
        for line in Path("/proc/net/tcp").read_text().splitlines()[1:]
    }
    for first in range(19_000, 28_000, 100):
        if used.isdisjoint(range(first, first + 100)):
            reservation = socket.socket(socket.AF_UNIX)
            try:
                reservation.bind(f"\0touchline-test-ports-{first}")
            except OSError:
                reservation.close()
                continue
            atexit.register(reservation.close)
            return first
    raise RuntimeError("every block of ports from 19,000 to 28,000 is in use")


@contextmanager
def up(program: Path, folder: Path, *options: str) -> Iterator["subprocess.Popen[bytes]"]:
    """Yields once cluster.json is there, and stops the cluster afterwards."""
    (folder / "cluster.json").unlink(missing_ok=True)
    with subprocess.Popen(
        [program.resolve(), "up", "--dir", folder.resolve(), *options], stdout=subprocess.DEVNULL
    ) as process:
        try:
            deadline = time.monotonic() + _START_S
            while not (folder / "cluster.json").exists():
                if process.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"the cluster did not start: see {folder}/logs")
                time.sleep(0.1)
            yield process
        finally:
            process.terminate()
