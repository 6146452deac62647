#!/usr/bin/env python3
"""Counts what each of a thousand edges on this host sends to other nodes, and the links that it keeps.

A rehearsal plays throughout. After a calm window some edges are frozen for 4 s, so that their viewers bring
foreign shards to others. It prints a row for each window: the mean edge's rates, and the links at its end.
"""

import argparse
import os
import random
import signal
import statistics
import time
from pathlib import Path

from harness import Cluster, Metrics, on_each, running_cluster, seconds_until, started, total

MACHINES = 25
FROZEN_S = 4
CHANNELS = ("health", "ledger", "placement", "assembly", "feed")
SCENARIO = """
name = "mesh-traffic"
seed = {seed}
duration_s = 200
[network]
sites = {sites}
machines_per_site = 25
capacity = {capacity}
[match]
cost = 10
[audience]
viewers = [[0, 0], [16, {viewers}]]
site_skew = 0.1
local_taste = 0.3
playlist_share = 0.667
"""


def sample(cluster: Cluster) -> list[Metrics]:
    return on_each(cluster.having("edge"), lambda node: {**cluster.metrics(node), "at_s": time.monotonic()})


def figures(before: list[Metrics], after: list[Metrics]) -> dict[str, float]:
    read = [(old, new) for old, new in zip(before, after) if len(old) > 1 and len(new) > 1]

    def rate(name: str, *labels: str) -> float:
        return statistics.mean(
            (total(new, name, *labels) - total(old, name, *labels)) / (new["at_s"] - old["at_s"])
            for old, new in read
        )

    links = [total(new, "touchline_mesh_links") for _, new in read]
    messages = "touchline_mesh_messages_total"
    return {
        "edges": len(read),
        "seconds": after[0]["at_s"] - before[0]["at_s"],
        "segments": rate("touchline_segments_sent_total"),
        "messages": rate(messages, '"sent"'),
        **{name: rate(messages, '"sent"', f'channel="{name}') for name in CHANNELS},
        "displaced": rate("touchline_displaced_total"),
        "failures": rate("touchline_mesh_failures_total"),
        "links": statistics.median(links),
        "most_links": max(links),
        "cores": rate("process_cpu_seconds_total") * len(read),
    }


def freeze(cluster: Cluster, count: int, seed: int) -> None:
    chosen = random.Random(seed).sample(cluster.having("edge"), count)
    try:
        for node in chosen:
            os.kill(node.pid, signal.SIGSTOP)
        time.sleep(FROZEN_S)
    finally:
        for node in chosen:
            os.kill(node.pid, signal.SIGCONT)


def measure(cluster: Cluster, args: argparse.Namespace) -> None:
    before = sample(cluster)
    for window, seconds in (("calm", 10), ("fault", 6), ("after", 40), ("later", 10)):
        if window == "fault":
            freeze(cluster, args.frozen, args.seed)
        time.sleep(seconds)
        after = sample(cluster)
        row = figures(before, after)
        print(window, *(f"{name}={value:.1f}" for name, value in row.items()), flush=True)
        before = after


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder for data and logs")
    parser.add_argument("--program", default="build/release/touchline")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--viewers", type=int, default=30, help="a machine")
    parser.add_argument("--frozen", type=int, default=50, help="edges")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    capacity, viewers = args.viewers * 2, args.sites * MACHINES * args.viewers
    shape = [f"--sites={args.sites}", f"--machines={MACHINES}", f"--capacity={capacity}", "--threads=1"]
    with running_cluster(args.program, args.dir, *shape) as cluster:
        scenario, log = args.dir / "scenario.toml", args.dir / "logs/rehearse.log"
        scenario.write_text(
            SCENARIO.format(seed=args.seed, sites=args.sites, capacity=capacity, viewers=viewers)
        )
        with started([args.program, "rehearse", str(scenario), "--cluster", str(args.dir)], log):
            seconds_until(lambda: "second 0 is at" in log.read_text(), limit_s=90)
            time.sleep(24)
            measure(cluster, args)
            print([line for line in log.read_text().splitlines() if " violations " in line][-1])


if __name__ == "__main__":
    main()
