#!/usr/bin/env python3
"""Runs sites of 25 edges on this host, and measures what each node's traffic does as sites are added.

A rehearsal with a light audience and a low cost plays throughout and checks every answer. After the measured
window one site is killed and started again; after the rehearsal, so is every edge at once.
"""

import argparse
import json
import statistics
import time
from pathlib import Path
from typing import Any

from harness import Cluster, Metrics, Node, on_each, running_cluster, seconds_until, started, total

MACHINES = 25
WINDOW_S = 20
CHANNELS = ("feed", "ledger", "assembly", "placement")
SCENARIO = """
name = "light"
seed = {seed}
duration_s = 80
[network]
sites = {sites}
machines_per_site = 25
capacity = 100
[match]
cost = 10
[audience]
viewers = [[0, 0], [8, {viewers}]]
"""


def read(cluster: Cluster, node: Node) -> Metrics:
    return {
        **cluster.metrics(node),
        "cpu_s": node.cpu_s(),
        "rss_mib": node.rss_mib(),
        "at_s": time.monotonic(),
    }


def figures(before: Metrics, after: Metrics) -> dict[str, float]:
    def rate(name: str, *labels: str) -> float:
        return (total(after, name, *labels) - total(before, name, *labels)) / (after["at_s"] - before["at_s"])

    return {
        "connections": total(after, "touchline_mesh_links"),
        "messages_a_s": rate("touchline_mesh_messages_total"),
        "kb_a_s": rate("touchline_mesh_bytes_total") / 1000,
        **{
            f"{name}_messages_a_s": rate("touchline_mesh_messages_total", f'channel="{name}')
            for name in CHANNELS
        },
        "feed_kb_a_s": rate("touchline_mesh_bytes_total", 'channel="feed"') / 1000,
        "cpu_percent": rate("cpu_s") * 100,
        "rss_mib": after["rss_mib"],
    }


def measure(cluster: Cluster, window_s: float) -> dict[str, Any]:
    """For each role and figure: the median node and the highest. Traffic counts both directions."""
    nodes = cluster.having("edge") + cluster.having("origin")
    before = on_each(nodes, lambda node: read(cluster, node))
    time.sleep(window_s)
    after = on_each(nodes, lambda node: read(cluster, node))
    summary: dict[str, Any] = {}
    for role in ("edge", "origin"):
        rows = [figures(old, new) for node, old, new in zip(nodes, before, after) if node.role == role]
        columns = {key: [row[key] for row in rows] for key in rows[0]}
        summary[role] = {
            key: [round(statistics.median(v), 2), round(max(v), 2)] for key, v in columns.items()
        }
    return summary


def copies_of_each_base(cluster: Cluster) -> dict[str, float]:
    """Since the start: bases that entered a site from outside, against the segments that there are."""

    def counts(node: Node) -> tuple[float, float, float]:
        metrics, name = cluster.metrics(node), "touchline_base_segments_received_total"
        outside = total(metrics, name) - total(metrics, name, 'from="site"')
        return outside, total(metrics, name), total(metrics, "touchline_feed_lost_total")

    edges = cluster.having("edge")
    rows = on_each(edges, counts)
    segments = statistics.median(row[1] for row in rows)
    by_site = [
        sum(row[0] for row in rows[first : first + MACHINES]) for first in range(0, len(rows), MACHINES)
    ]
    return {
        "segments": segments,
        "least_into_a_site": min(by_site),
        "most_into_a_site": max(by_site),
        "lapses_of_the_feed": sum(row[2] for row in rows),
    }


def kill_a_site(cluster: Cluster) -> dict[str, float]:
    site = cluster.having("edge")[:MACHINES]
    names = {node.name for node in site}

    def repaired() -> bool:
        nodes = cluster.get(cluster.having("origin")[0], "/v1/cluster")["nodes"]
        return all(node["shards"] == 0 for node in nodes if node["name"] in names)

    cluster.kill(site)
    return {"repaired_after_s": seconds_until(repaired, poll_s=0.5), "site_restart_s": cluster.restart(site)}


def run(args: argparse.Namespace, sites: int) -> dict[str, Any]:
    folder = args.dir / f"{sites}-sites"
    shape = ["--sites", str(sites), "--machines", str(MACHINES), "--capacity", "100", "--threads", "1"]
    with running_cluster(args.program, folder, *shape) as cluster:
        result: dict[str, Any] = {"sites": sites, "start_s": cluster.start_s}
        time.sleep(5)
        result["idle"] = measure(cluster, WINDOW_S / 2)
        viewers = sites * MACHINES * args.viewers
        (folder / "light.toml").write_text(SCENARIO.format(seed=args.seed, sites=sites, viewers=viewers))
        command = [args.program, "rehearse", str(folder / "light.toml"), "--cluster", str(folder)]
        with started(
            [*command, "--report", str(folder / "report.json")], folder / "logs/rehearse.log"
        ) as rehearsal:
            time.sleep(15)
            result["playing"] = measure(cluster, WINDOW_S)
            result["bases"] = copies_of_each_base(cluster)
            result |= kill_a_site(cluster)
            result["passed"] = rehearsal.wait() == 0
        report = json.loads((folder / "report.json").read_text())
        result["report"] = {key: report[key] for key in ("worst_window_p99_ms", "impressions", "violations")}
        cluster.kill(cluster.having("edge"))
        result["restart_of_all_s"] = cluster.restart(cluster.having("edge"))
    return result


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a folder for logs and results")
    parser.add_argument("--program", default="build/release/touchline")
    parser.add_argument("--sites", type=int, nargs="+", default=[4, 10, 20, 40])
    parser.add_argument("--viewers", type=int, default=10, help="a machine")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    passed = True
    for sites in args.sites:
        result = run(args, sites)
        (args.dir / f"{sites}-sites.json").write_text(json.dumps(result, indent=1))
        print(json.dumps(result), flush=True)
        passed &= result["passed"]
    return 0 if passed else 1


if __name__ == "__main__":
    raise SystemExit(main())
