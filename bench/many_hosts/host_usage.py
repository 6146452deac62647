"""Records what a host spends, as it sees that itself."""

import json
import os
import time
from collections import Counter
from pathlib import Path

from host_faults import sleep_until

PERIOD_S = 10
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def cpu_ticks_by_program() -> Counter[str]:
    ticks: Counter[str] = Counter()
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            name, _, rest = stat.read_text().partition("(")[2].rpartition(")")
        except OSError:  # it has ended
            continue
        ticks[name] += sum(map(int, rest.split()[11:13]))
    return +ticks


def sample() -> dict[str, object]:
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    names, counts = (line.split() for line in snmp if line.startswith("Tcp:"))
    dropped = Path("/sys/class/net").glob("*/statistics/?x_dropped")
    return {
        "unix_s": time.time(),
        "cores": os.cpu_count(),
        "ticks": dict(zip(CPU_STATES, map(int, Path("/proc/stat").read_text().split()[1:]))),
        "programs": dict(cpu_ticks_by_program().most_common(20)),
        "sent": int(counts[names.index("OutSegs")]),
        "retransmitted": int(counts[names.index("RetransSegs")]),
        "dropped": sum(int(count.read_text()) for count in dropped),
    }


def record(file: Path, start_s: float, duration_s: float) -> None:
    """Writes a line of JSON every 10 s. All its counts run from the host's start."""
    with file.open("w") as lines:
        for second in range(0, int(duration_s) + 1, PERIOD_S):
            sleep_until(start_s + second)
            print(json.dumps(sample()), file=lines, flush=True)
