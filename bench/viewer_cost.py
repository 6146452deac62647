#!/usr/bin/env python3
"""Prints what a viewer costs an edge over HTTPS: its burst, CPU over the period, memory, and a join.

It rehearses five sites, each with a core of its own, at cost 1 so that compositing is left out, in a
network namespace whose MTU is 1,500. CPU time is read from outside, so any build can be measured. The burst
is the wait of the slowest 1% of the median segment, divided by an edge's viewers.
"""

import argparse
import json
import math
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

SITES = 5
PERIOD_S = 2
STARTING_S = 10
IDLE_S = 4
SETTLING_S = 6
TWO_COMBINATIONS = "languages = 2\nstats = 1\nsponsors = 1"
PRIVATE_NETWORK = ["unshare", "-rn", "sh", "-c", 'ip link set lo up mtu 1500 && exec "$@"', "--"]


@dataclass
class Schedule:
    """In seconds of the scenario. Each stretch is whole periods, and ends between two bursts."""

    joined: int
    steady: int
    end: int


def schedule_for(options: argparse.Namespace) -> Schedule:
    joined = IDLE_S + PERIOD_S * max(2, options.viewers // options.join_rate // PERIOD_S)
    return Schedule(joined, joined + SETTLING_S, joined + SETTLING_S + options.seconds)


def scenario(options: argparse.Namespace, when: Schedule) -> str:
    edges = SITES * options.machines
    return f"""name = "viewer_cost"
seed = {options.seed}
duration_s = {when.end + 3}
[network]
sites = {SITES}
machines_per_site = {options.machines}
capacity = {options.viewers * 21 // 20}
https = {json.dumps(not options.plain)}
[match]
cost = 1
segment_bytes = {options.segment_bytes}
{TWO_COMBINATIONS if options.two_combinations else ""}
[audience]
viewers = [[0, 0], [{IDLE_S + 1}, {edges}], [{when.joined}, {edges * options.viewers}]]
"""


def cpu_us(pids: list[int]) -> float:
    threads = (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir())
    return sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1000


def resident_mib(pid: int) -> float:
    return int(Path(f"/proc/{pid}/status").read_text().split("VmRSS:")[1].split()[0]) / 1024


def measure(options: argparse.Namespace, folder: Path) -> str:
    when, start = schedule_for(options), int(time.time()) + STARTING_S
    (folder / "scenario.toml").write_text(scenario(options, when))
    first = options.first_core
    command = [options.build / "touchline", "rehearse", folder / "scenario.toml", f"--dir={folder}/cluster"]
    command += [
        f"--report={folder}/report.json",
        f"--start-at={start * 1000}",
        f"--workers={2 * options.cores}",
    ]
    command += [f"--server-cpus={first}-{first + SITES - 1}"]
    command += [f"--worker-cpus={first + SITES}-{first + options.cores - 1}"]
    with (folder / "log").open("w") as log, subprocess.Popen(
        PRIVATE_NETWORK + command, stdout=log, stderr=log
    ):
        time.sleep(start - time.time())
        nodes = json.loads((folder / "cluster/cluster.json").read_text())["nodes"]
        pids = [node["pid"] for node in nodes if node["role"] == "edge"]

        def cpu_us_by(second: int) -> float:
            time.sleep(start + second + PERIOD_S / 2 - time.time())
            return cpu_us(pids)

        began, idle, steady, end = map(cpu_us_by, (0, IDLE_S, when.steady, when.end))
        memory = statistics.mean(map(resident_mib, pids))
    report = json.loads((folder / "report.json").read_text())

    if options.report:
        options.report.write_text(json.dumps(report))

    viewers = report["peak_viewers"]
    idle_us_a_second, full_us_a_second = (idle - began) / IDLE_S, (end - steady) / options.seconds
    watching = (idle_us_a_second + full_us_a_second) / 2 * (
        when.joined - IDLE_S
    ) + full_us_a_second * SETTLING_S
    period = full_us_a_second * PERIOD_S / viewers
    waits = report["by_segment"]["wait_p99_ms"][when.steady // PERIOD_S :]
    wait_ms = statistics.median(math.inf if wait is None else wait for wait in waits)
    return (
        f"{viewers // len(pids)} an edge: burst {wait_ms * 1000 * len(pids) / viewers:.1f} us,"
        f" period {period:.1f} us,"
        f" {options.segment_bytes * 8 / period / 1000:.1f} Gbit/s a core, {memory:.0f} MiB,"
        f" join {(steady - idle - watching) / viewers:.0f} us,"
        f" {report['connections'] / viewers:.2f} connections a viewer,"
        f" violations {sum(report['violations'].values())}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="the folder of `touchline`")
    parser.add_argument("--viewers", type=int, default=9000, help="for each edge")
    parser.add_argument("--machines", type=int, default=1, help="edges in each site")
    parser.add_argument("--join-rate", type=int, default=250, help="for each edge and second")
    parser.add_argument("--segment-bytes", type=int, default=4096)
    parser.add_argument("--two-combinations", action="store_true", help="in place of 4,800")
    parser.add_argument("--plain", action="store_true", help="without TLS")
    parser.add_argument("--seconds", type=int, default=16, help="measured once everyone has joined")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--first-core", type=int, default=0)
    parser.add_argument("--cores", type=int, default=16, help="in all; five serve and the others watch")
    parser.add_argument("--report", type=Path, help="keep the rehearsal's report here")
    with tempfile.TemporaryDirectory() as folder:
        print(measure(parser.parse_args(), Path(folder)))


if __name__ == "__main__":
    main()
