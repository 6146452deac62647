"""Plays light viewers against one server, and measures its processes from outside."""

import json
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from contenders import PERIOD_MS, Server, Stage, listed, now_ms

SETTLING_MS = 5000


@dataclass
class Audience:
    viewers: int
    joins_a_second: int
    http2: bool = False
    browsers: bool = False


@dataclass
class Figures:
    burst_ms: float  # the wait of the slowest 1% in the median segment
    worst_burst_ms: float
    cpu_us: float  # for each viewer and period
    busiest_thread_us: float
    shared_thread_us: float  # the busiest that is not one of an edge's viewer loops
    delivered: float  # the share of the segments that were due
    joins_a_second: float
    errors: int
    resident_mib: float


def sleep_until(wall_ms: float) -> None:
    time.sleep(max(wall_ms - now_ms(), 0) / 1000)


def cpu_us_by_thread(pids: list[int]) -> dict[Path, float]:
    threads = (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir())
    return {thread: int((thread / "schedstat").read_text().split()[0]) / 1000 for thread in threads}


def resident_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024


def slowest_percent(waits: list[int], audience: int) -> float:
    """A viewer who never got the segment waited for ever."""
    rank = round((audience - 1) * 0.99)
    return sorted(waits)[rank] if rank < len(waits) else float("inf")


def play(stage: Stage, server: Server, audience: Audience, segments: int) -> Figures:
    began_ms = now_ms() + 1000 + audience.viewers // 10  # time enough to write the plans
    times_ms = [began_ms + index * 1000 // audience.joins_a_second for index in range(audience.viewers)]
    from_ms = times_ms[-1] + SETTLING_MS
    to_ms = from_ms + segments * PERIOD_MS
    plan = {
        "ca_file": str(server.ca_file),
        "parts": stage.parts,
        "end_ms": to_ms + PERIOD_MS,
        **vars(audience),
    }
    viewers = [{"at_ms": at_ms, **server.viewer(index, at_ms)} for index, at_ms in enumerate(times_ms)]
    players = []
    for share, core in enumerate(stage.viewer_cores):
        # In runs, or a process would have only one of the server's ports.
        own = [each for index, each in enumerate(viewers) if index // 16 % len(stage.viewer_cores) == share]
        (file := stage.folder / f"plan-{share}.json").write_text(json.dumps({**plan, "viewers": own}))
        command = ["taskset", "-c", listed([core]), str(stage.build / "touchline_bench_viewers"), str(file)]
        players.append(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))

    sleep_until(from_ms)
    before = cpu_us_by_thread(server.pids)
    sleep_until(to_ms)
    spent = {thread: us - before.get(thread, 0) for thread, us in cpu_us_by_thread(server.pids).items()}
    shared = [us for thread, us in spent.items() if not (thread / "comm").read_text().startswith("viewers")]
    memory = sum(map(resident_mib, server.pids))

    events: dict[str, list[list[int]]] = defaultdict(list)
    for player in players:
        for kind, *numbers in map(str.split, player.communicate()[0].splitlines()):
            events[kind].append(list(map(int, numbers)))
    if not events["joined"]:
        raise RuntimeError(f"nobody joined. The first answers were {events['error'][:3]}")
    if events["error"]:
        print("errors by status:", dict(Counter(each[0] for each in events["error"])), file=sys.stderr)
    waits = defaultdict(list)
    for arrived_ms, done_ms in events["segment"]:
        if from_ms <= arrived_ms < to_ms:
            waits[arrived_ms].append(done_ms - arrived_ms)
    bursts = [slowest_percent(each, audience.viewers) for each in waits.values()] or [float("inf")]
    due = audience.viewers * segments
    return Figures(
        burst_ms=statistics.median(bursts),
        worst_burst_ms=max(bursts),
        cpu_us=sum(spent.values()) / due,
        busiest_thread_us=max(spent.values()) / due,
        shared_thread_us=max(shared) / due,
        delivered=sum(map(len, waits.values())) / (audience.viewers * max(len(waits), 1)),
        joins_a_second=len(events["joined"]) * 1000 / (max(events["joined"])[0] - began_ms),
        errors=len(events["error"]),
        resident_mib=memory,
    )
