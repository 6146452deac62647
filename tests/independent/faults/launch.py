"""Starts a cluster of the check's own with `touchline up`."""
import random
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path
from typing import Iterator

_START_S = 180


def free_ports() -> int:
    """The first of 100 ports, below the ephemeral ones, of which no socket here uses any."""
    used = {
        int(line.split()[1].rsplit(":", 1)[1], 16)
        for line in Path("/proc/net/tcp").read_text().splitlines()[1:]
    }
    return random.choice(
        [first for first in range(19_000, 28_000, 100) if used.isdisjoint(range(first, first + 100))]
    )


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
