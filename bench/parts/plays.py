"""Plays short steady rehearsals in turn, measures the edges meanwhile, and prints each case's range."""

import argparse
import json
import os
import re
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from harness import Cluster, seconds_until, started, total

# None stands for a wait that never ended.
Figures = dict[str, float | None]
SEGMENT_S = 2
STEADY_FROM_S = 8
SECOND_ZERO = re.compile(r"match (\S+): second 0 is at Unix ms (\d+)")


@dataclass
class Stage:
    """A rehearsal under way."""

    cluster: Cluster
    match: str
    start_s: float

    def sleep_until(self, second: float) -> None:
        time.sleep(max(0, self.start_s + second - time.time()))

    def edge_totals(self) -> dict[str, float]:
        edges = self.cluster.having("edge")
        metrics = [self.cluster.metrics(edge) for edge in edges]
        exchanged = ("touchline_mesh_bytes_total", 'channel="assembly_bulk"', 'direction="sent"')
        return {
            "composites": sum(total(each, "touchline_composites_total") for each in metrics),
            "exchanged_mb": sum(total(each, *exchanged) for each in metrics) / 1e6,
            "edge_cpu_ms": sum(edge.cpu_s() for edge in edges) * 1000,
        }

    def work_a_segment(self, segments: int = 5, from_s: int = STEADY_FROM_S) -> Figures:
        """Returns once that many segments of the steady state have passed."""
        self.sleep_until(from_s)
        before = self.edge_totals()
        self.sleep_until(from_s + segments * SEGMENT_S)
        return {name: (value - before[name]) / segments for name, value in self.edge_totals().items()}


@dataclass
class Play:
    program: str
    sites: int
    machines: int
    viewers: int
    server_cores: str = "0-5"
    worker_cores: str = "6-7"
    duration_s: int = 20
    match: dict[str, float] = field(default_factory=dict)
    audience: dict[str, float] = field(default_factory=dict)
    happenings: list[dict[str, float | str]] = field(default_factory=list)
    environment: dict[str, str] = field(default_factory=dict)

    def scenario(self, seed: int) -> str:
        network = {
            "sites": self.sites,
            "machines_per_site": self.machines,
            "capacity": self.viewers,
            "rtt_ms": [10, 10],
        }
        tables: list[tuple[str, dict[str, Any]]] = [
            ("", {"name": "parts", "seed": seed, "duration_s": self.duration_s}),
            ("[network]", network),
            ("[match]", self.match),
            ("[audience]", {"viewers": [[0, self.viewers]], **self.audience}),
            *(("[[happening]]", each) for each in self.happenings),
        ]
        return "".join(
            heading + "".join(f"\n{key} = {json.dumps(value)}" for key, value in table.items()) + "\n"
            for heading, table in tables
        )

    def perform(self, seed: int, meanwhile: Callable[[Stage], Figures]) -> tuple[Any, Figures]:
        """Gives the rehearsal's report, and what `meanwhile` found."""
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            (folder / "play.toml").write_text(self.scenario(seed))
            command = ["env", *(f"{key}={value}" for key, value in self.environment.items()), self.program]
            command += ["rehearse", f"{folder}/play.toml", "--report", f"{folder}/report.json"]
            command += ["--dir", f"{folder}/cluster", "--threads", "1"]
            command += ["--server-cpus", self.server_cores, "--worker-cpus", self.worker_cores]
            log = folder / "rehearse.log"
            with started(command, log) as rehearsal:
                seconds_until(
                    lambda: bool(SECOND_ZERO.search(log.read_text())) or rehearsal.poll() is not None
                )
                if not (begun := SECOND_ZERO.search(log.read_text())):
                    raise RuntimeError(log.read_text())
                found = meanwhile(Stage(Cluster(folder / "cluster", 0), begun[1], int(begun[2]) / 1000))
                if rehearsal.wait() != 0:
                    print(log.read_text())
            return json.loads((folder / "report.json").read_text()), found


def shortest_first(values: list[float | None]) -> list[float | None]:
    return sorted(values, key=lambda value: float("inf") if value is None else value)


def verdict(report: Any) -> Figures:
    """`usual_p99_ms` is the median segment's, once all have joined. The headline includes the joining."""
    series = report["by_segment"]
    steady = [
        p99_ms
        for at_s, due, p99_ms in zip(series["at_s"], series["due"], series["wait_p99_ms"])
        if at_s >= STEADY_FROM_S and due
    ]
    return {
        "p50_ms": report["wait_ms"]["p50"],
        "usual_p99_ms": shortest_first(steady)[len(steady) // 2],
        "headline_ms": report["worst_window_p99_ms"],
        "plain_%": 100 * report["plain_share"],
        "violations": sum(report["violations"].values()),
    }


def range_of(values: list[float | None]) -> str:
    ordered = shortest_first(values)
    ends = (
        "never" if end is None else f"{end:,.{0 if end >= 100 or end % 1 == 0 else 1}f}" for end in ordered
    )
    first, *others = ends
    return first if not others or first == others[-1] else f"{first} to {others[-1]}"


def print_ranges(results: dict[str, list[Figures]]) -> None:
    columns = list(dict.fromkeys(column for runs in results.values() for run in runs for column in run))
    print("| case | runs |", " | ".join(columns), "|\n|" + "---|" * (len(columns) + 2))
    for case, runs in results.items():
        cells = (range_of([run[column] for run in runs]) if column in runs[0] else "" for column in columns)
        print(f"| {case} | {len(runs)} |", " | ".join(cells), "|")


def parser(description: str | None) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description)
    options.add_argument("--only", default="", help="a regular expression that picks cases by name")
    options.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one round of cases each")
    return options


def compare(cases: dict[str, Callable[[int], Figures]], options: argparse.Namespace) -> None:
    """Cases alternate, so that a drift in the machine's speed falls on all alike."""
    if len(os.sched_getaffinity(0)) < 8:
        raise SystemExit("These measurements need cores 0 to 7.")
    results: dict[str, list[Figures]] = defaultdict(list)
    for seed in options.seeds:
        for name, measure in cases.items():
            if re.search(options.only, name):
                results[name].append(measure(seed))
                print(json.dumps({"case": name, "seed": seed, **results[name][-1]}))
    print_ranges(results)
