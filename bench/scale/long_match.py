#!/usr/bin/env python3
"""Plays a long match through a small cluster, and records memory, disk and restart time as it goes.

With --speed, the feed and a simple audience run faster than real time. With --scenario, `touchline rehearse`
plays it in real time and checks every answer.
"""

import argparse
import json
import subprocess
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from audience import Show, watch_together
from harness import Cluster, Node, running_cluster, seconds_until, started

Sample = dict[str, Any]
ROLES = ("edge", "origin", "etcd")
AUDIENCE_PROCESSES = 6


def restart_s(cluster: Cluster, node: Node) -> float:
    cluster.kill([node])
    return cluster.restart([node])


def observe(cluster: Cluster, speed: float, period_s: float, finished: Callable[[], bool]) -> list[Sample]:
    """The first edge and the last origin are killed and timed. Memory and disk are those of the others."""
    victims = {"edge": cluster.having("edge")[0], "origin": cluster.having("origin")[-1]}
    others = {role: [node for node in cluster.having(role) if node not in victims.values()] for role in ROLES}
    began = time.monotonic()
    samples: list[Sample] = []
    while not finished():
        sample: Sample = {
            "minute": (time.monotonic() - began) * speed / 60,
            "rss_mib": {role: max(node.rss_mib() for node in nodes) for role, nodes in others.items()},
            "disk_mib": {role: max(node.disk_mib() for node in nodes) for role, nodes in others.items()},
            "restart_s": {},
        }
        role = {2: "edge", 5: "origin"}.get(len(samples) % 6)
        if role:
            sample["restart_s"][role] = restart_s(cluster, victims[role])
        samples.append(sample)
        print(json.dumps(sample), flush=True)
        time.sleep(period_s)
    return samples


def play_fast(cluster: Cluster, args: argparse.Namespace) -> dict[str, Any]:
    where = ["--cluster", str(cluster.folder)]
    origin = cluster.having("origin")[0]
    token = subprocess.check_output([args.program, "token", *where], text=True).strip()
    length = ["--duration", str(args.minutes * 60), "--speed", str(args.speed)]
    with (
        ProcessPoolExecutor(AUDIENCE_PROCESSES) as pool,
        started(
            [args.program, "feed", *where, "--match", "final", *length], cluster.folder / "logs/feed.log"
        ),
    ):
        seconds_until(lambda: cluster.get(origin, "/v1/matches/final") is not None)
        edges = [node.url for node in cluster.having("edge")]
        show = Show(edges, token, cluster.get(origin, "/v1/matches/final"), args.minutes * 30)
        shares = [range(first, args.viewers, AUDIENCE_PROCESSES) for first in range(AUDIENCE_PROCESSES)]
        watching = [pool.submit(watch_together, show, seeds) for seeds in shares]
        samples = observe(
            cluster, args.speed, 180 / args.speed, lambda: all(each.done() for each in watching)
        )
        counts = sum((each.result() for each in watching), Counter[str]())
    ended_ms = time.time() * 1000

    def totals() -> dict[str, Any]:
        return dict(cluster.get(origin, "/v1/matches/final/impressions") or {"complete_as_of": 0})

    seconds_until(lambda: int(totals()["complete_as_of"]) > ended_ms)
    counted = totals()["total"]
    passed = counts["delivered"] == args.viewers * show.segments and counts["acknowledged"] == counted
    return {"passed": passed, "audience": {**counts, "counted": counted}, "samples": samples}


def play_scenario(cluster: Cluster, args: argparse.Namespace) -> dict[str, Any]:
    report = cluster.folder / "report.json"
    command = [
        args.program,
        "rehearse",
        args.scenario,
        "--cluster",
        str(cluster.folder),
        "--report",
        str(report),
    ]
    with started(command, cluster.folder / "logs/rehearse.log") as rehearsal:
        samples = observe(cluster, 1, 45, lambda: rehearsal.poll() is not None)
    return {"passed": rehearsal.returncode == 0, "report": json.loads(report.read_text()), "samples": samples}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder, for logs and result.json")
    parser.add_argument("--program", default="build/release/touchline")
    parser.add_argument("--sites", default="5")
    parser.add_argument("--machines", default="2")
    parser.add_argument("--minutes", type=int, default=180)
    parser.add_argument("--speed", type=float, default=30)
    parser.add_argument("--viewers", type=int, default=240)
    parser.add_argument("--scenario", help="play this in real time instead")
    args = parser.parse_args()
    shape = ["--sites", args.sites, "--machines", args.machines, "--capacity", "1500", "--threads", "1"]
    with running_cluster(args.program, args.dir, *shape) as cluster:
        result = play_scenario(cluster, args) if args.scenario else play_fast(cluster, args)
    (args.dir / "result.json").write_text(json.dumps(result, indent=1))
    del result["samples"]
    print(json.dumps(result, indent=1))
    return 0 if result["passed"] else 1


if __name__ == "__main__":
    raise SystemExit(main())
