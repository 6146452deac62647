"""What a host and the programs of its rehearsal have spent, by the kernel's account."""

import os
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICK_S = 1 / os.sysconf("SC_CLK_TCK")


def own_processes(node_names: list[str]) -> dict[int, str]:
    """Those that this one has started, each with its job: a node's name, "lean", "viewers" or "other"."""
    parents = {}
    for folder in Path("/proc").glob("[0-9]*"):
        if fields := stat_fields(int(folder.name)):
            parents[int(folder.name)] = int(fields[1])
    jobs, waiting = {}, [os.getpid()]
    while waiting:
        pid = waiting.pop()
        waiting += [child for child, parent in parents.items() if parent == pid]
        words = read(Path(f"/proc/{pid}/cmdline")).replace("=", "\0").split("\0")
        if "touchline" not in Path(words[0]).name:
            jobs[pid] = "other"
        elif "lean" in Path(words[0]).name:
            jobs[pid] = "lean"
        elif "rehearse-worker" in words:
            jobs[pid] = "viewers"
        else:
            jobs[pid] = next((name for name in node_names if name in words), "other")
    return jobs


def read(file: Path) -> str:
    """Empty if its process has ended."""
    try:
        return file.read_text(errors="replace")
    except OSError:
        return ""


def stat_fields(pid: int) -> list[str]:
    """Those after its name."""
    return read(Path(f"/proc/{pid}/stat")).rpartition(")")[2].split()


def core_seconds() -> dict[str, float]:
    with open("/proc/stat") as lines:
        return {state: int(ticks) * TICK_S for state, ticks in zip(CPU_STATES, lines.readline().split()[1:])}


def job_seconds(jobs: dict[int, str]) -> Iterator[tuple[str, float]]:
    for pid, job in jobs.items():
        if fields := stat_fields(pid):
            yield f"{job}:user", int(fields[11]) * TICK_S
            yield f"{job}:kernel", int(fields[12]) * TICK_S


def sample(jobs: dict[int, str]) -> dict[str, float]:
    """Running totals."""
    snmp = Path("/proc/net/snmp").read_text().splitlines()
    names, counts = (line.split() for line in snmp if line.startswith("Tcp:"))
    tcp = dict(zip(names, counts))
    totals = {"unix_s": time.time(), **core_seconds()}
    totals |= {name: int(tcp[name]) for name in ("OutSegs", "RetransSegs", "ActiveOpens")}
    for name, seconds in job_seconds(jobs):
        totals[name] = totals.get(name, 0) + seconds
    return {name: round(value, 2) for name, value in totals.items()}


def threads_of(jobs: dict[int, str]) -> list[tuple[str, Path]]:
    """Each thread's job and role, such as "s0-m1:composite", with its `schedstat`."""
    threads = []
    for pid, job in jobs.items():
        for task in Path(f"/proc/{pid}/task").glob("*") if job != "other" else []:
            name = read(task / "comm").strip().rstrip("-_ 0123456789")
            threads.append((f"{job}:{'loop' if task.name == str(pid) else name}", task / "schedstat"))
    return threads


def thread_microseconds(threads: list[tuple[str, Path]]) -> Counter[str]:
    """Running totals: how long they ran, and how long the loops waited for a core."""
    totals: Counter[str] = Counter()
    for role, file in threads:
        if fields := read(file).split():
            totals[role] += int(fields[0]) // 1000
            if role.endswith(":loop"):
                totals[role + "-queued"] += int(fields[1]) // 1000
    return totals
