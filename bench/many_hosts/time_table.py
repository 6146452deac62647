#!/usr/bin/env python3
"""Prints where the time of one or more runs of play.py went, as tables in Markdown.

A run's name is the last part of its --out. Its report and records may be anywhere under the folder.
"""

import argparse
import gzip
import json
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from statistics import fmean
from typing import Any

from host_record import STEP_S, STEPS
from host_usage import CPU_STATES
from phases import LENGTH_S, PERIOD_S, Phase, phases_of

Json = dict[str, Any]
Rows = Iterator[tuple[str, str]]
SHARES = (0.5, 0.9, 0.99, 1)
KEY = (
    "Figures with slashes are when half, 90%, 99% and the last had finished, unless their row says otherwise."
)


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def mean(values: Iterable[float]) -> float:
    return fmean([value for value in values if not math.isnan(value)] or [math.nan])


def ratio(part: float, whole: float) -> float:
    return part / whole if whole else math.nan


def shown(*values: float, digits: int = 0, between: str = ", ") -> str:
    """Empty if nothing is known. A wait that never ended, or a plain segment's, is endless."""
    words = ("-" if math.isnan(v) else "never" if math.isinf(v) else f"{v:,.{digits}f}" for v in values)
    return "" if all(map(math.isnan, values)) else between.join(words)


def spread(values: list[float]) -> str:
    return shown(*(rank(values, share) for share in SHARES), between=" / ")


def within(readings: Json, phase: Phase, name: str) -> list[tuple[int, float]]:
    return [(at, readings[str(at)][name]) for at in phase.seconds if name in readings.get(str(at), {})]


def rate(readings: Json, phase: Phase, name: str) -> float:
    found = within(readings, phase, name)
    return ratio(found[-1][1] - found[0][1], found[-1][0] - found[0][0]) if found else math.nan


@dataclass
class Edge:
    name: str
    host: Json
    phase: Phase
    feed_ms: float

    def gauge(self, name: str, share: float = 0.5) -> float:
        """Its first reading is left out, since that is of the burst before the phase."""
        return rank(
            (value for _, value in within(self.host["nodes"][self.name], self.phase, name)[1:]), share
        )

    def rate(self, name: str) -> float:
        return rate(self.host["nodes"][self.name], self.phase, name)

    @property
    def burst_ms(self) -> float:
        """The median of a calm phase's bursts, and the worst of any other's."""
        return 1000 * self.gauge("delay_seconds", 0.5 if self.phase.name in ("calm", "end") else 1)

    @property
    def profile(self) -> dict[str, list[int]]:
        return dict(self.host["profiles"][str(self.phase.begin)])

    def percent(self, kind: str, steps: int, of: Iterable[str] = ("wall",)) -> float:
        """Of the first steps after each upload."""
        whole = sum(sum(self.profile.get(each, [])[:steps]) for each in of)
        return 100 * ratio(sum(self.profile.get(kind, [])[:steps]), whole)


class Run:
    def __init__(self, folder: Path, name: str) -> None:
        self.name = name
        reports = list(folder.rglob(f"{name}.json"))
        if len(reports) != 1:
            raise SystemExit(f"{folder} has {len(reports)} reports named {name}.json, and needs one")
        self.report: Json = json.loads(reports[0].read_text())
        self.records = [
            json.loads(gzip.decompress(f.read_bytes())) for f in folder.rglob(f"{name}.record.gz")
        ]
        self.hosts = [record for record in self.records if record["sites"]]
        self.phases = [p for p in phases_of(self.report["scenario"]) if p.begin < self.report["played_s"]]
        network = self.report["scenario"]["network"]
        self.edge_count: int = network["sites"] * network["machines_per_site"]

    def edges(self, phase: Phase) -> list[Edge]:
        origins = [readings for r in self.records if not r["sites"] for readings in r["nodes"].values()]
        sites = {site for host in self.hosts for site in host["sites"].values()}
        feed_ms = {
            site: rank((ms for each in origins for _, ms in within(each, phase, f"feed_ms:{site}")), 0.5)
            for site in sites
        }
        return [Edge(name, h, phase, feed_ms[site]) for h in self.hosts for name, site in h["sites"].items()]

    def each_second(self, name: str, phase: Phase) -> list[float]:
        return [
            value for value in self.report["by_second"][name][phase.begin : phase.end] if value is not None
        ]

    def each_segment(self, name: str, phase: Phase) -> list[float]:
        series = self.report["by_segment"]
        found = zip(series["at_s"], series["due"], series[name])
        return [math.inf if v is None else v for at, due, v in found if due and phase.begin < at < phase.end]


def waits(run: Run, phase: Phase, edges: list[Edge]) -> Rows:
    yield "Viewers", shown(rank(run.each_second("viewers", phase), 1))
    bursts = [edge.burst_ms for edge in edges]
    yield "**A burst, from the site to 99% of an edge's viewers, ms**", spread(bursts)
    cost = next((record["limit"] for record in run.records if "limit" in record), None)
    sends = sum(run.each_second("answers", phase)) / LENGTH_S * PERIOD_S / run.edge_count
    made = mean(run.each_segment("combinations", phase)) / run.edge_count
    limit_ms = 1000 * (sends * cost["send_s"] + made * cost["composite_s"]) if cost else math.nan
    yield "**The limit: an edge's sends and composites on one core, ms**", shown(limit_ms, digits=1)
    yield "Times the limit, for the middle edge", shown(ratio(rank(bursts, 0.5), limit_ms), digits=1)
    yield "Upload to seal, ms", shown(rank(run.each_segment("publish_ms", phase), 0.5))
    yield "Seal to site, ms", spread([edge.feed_ms for edge in edges if not math.isnan(edge.feed_ms)])
    typical, slowest = run.each_segment("wait_p50_ms", phase), run.each_segment("wait_p99_ms", phase)
    yield "A segment: typical and slowest 1%, ms", shown(rank(typical, 0.5), rank(slowest, 1))
    yield "A first segment: slowest 1%, ms", shown(rank(run.each_second("first_segment_p99_ms", phase), 1))
    ages = [ms / 1000 for ms in run.each_second("totals_lag_ms", phase)]
    yield "Age of the totals: typical and worst, s", shown(rank(ages, 0.5), rank(ages, 1), digits=1)
    counts = (sum(run.each_second(name, phase)) for name in ("late", "late_at_viewer", "plain"))
    yield "Segments late, late at the viewer, and plain", shown(*counts)


def until_most_had_finished(run: Run, phase: Phase, edges: list[Edge]) -> Rows:
    def done_ms(edge: Edge) -> float:
        return edge.burst_ms + (0 if math.isnan(edge.feed_ms) else edge.feed_ms)

    most_ms = rank(run.each_segment("publish_ms", phase) or [0], 0.5) + rank(map(done_ms, edges), 0.9)
    steps = max(math.ceil(min(most_ms / 1000 / STEP_S, STEPS)), 1) if edges else 0

    def percent(role: str, among: list[Edge]) -> float:
        return mean(edge.percent(f"{edge.name}:{role}", steps) for edge in among)

    yield "**From the upload until 90% of edges had finished, ms**", shown(most_ms)
    ran, queued = percent("loop", edges), percent("loop-queued", edges)
    yield "An edge's loops ran, % of a core", shown(ran)
    yield "They waited for a core, %", shown(queued)
    yield "They slept: for the feed, composites, the window, or having finished, %", shown(
        100 - min(ran + queued, 100) if edges else math.nan
    )
    roles = {
        kind.split(":")[1] for edge in edges for kind in edge.profile if kind.startswith(edge.name + ":")
    }
    others = {role: percent(role, edges) for role in sorted(roles - {"loop", "loop-queued"})}
    yield "Its other threads ran, %", ", ".join(f"{role} {v:.0f}" for role, v in others.items() if v >= 0.5)
    spent = (
        mean(rate(e.host["usage"], phase, f"{e.name}:{mode}") for e in edges) for mode in ("user", "kernel")
    )
    user, kernel = spent
    yield "The kernel's share of its processor time, mostly sending and reading, %", shown(
        100 * ratio(kernel, user + kernel)
    )
    order = sorted(edges, key=done_ms)
    groups = [order[: len(order) // 2], order[-len(order) // 10 :], order[-len(order) // 100 :]]
    yield "**Why the last were last:** the first half, the last tenth and the last 1%", ""
    stolen = (mean(edge.percent("steal", steps, CPU_STATES) for edge in group) for group in groups)
    yield "Time stolen from their hosts, %", shown(*stolen)
    yield "Their loops waited for a core, %", shown(*(percent("loop-queued", group) for group in groups))
    yield "Their viewers", shown(*(mean(edge.gauge("viewers") for edge in group) for group in groups))
    yield "The last three", ", ".join(edge.name for edge in order[-3:])


def hosts(run: Run, phase: Phase) -> Rows:
    def each(*names: str) -> list[float]:
        return [sum(rate(host["usage"], phase, name) for name in names) for host in run.hosts]

    def cores(host: Json, jobs: Iterable[str]) -> float:
        rates = (rate(host["usage"], phase, f"{job}:{mode}") for job in jobs for mode in ("user", "kernel"))
        return sum(value for value in rates if not math.isnan(value))

    servers = mean(cores(host, [*host["sites"], "lean"]) for host in run.hosts)
    viewers = mean(cores(host, ["viewers"]) for host in run.hosts)
    whole, idle, stolen = (mean(each(*names)) for names in (CPU_STATES, ("idle", "iowait"), ("steal",)))
    yield "**A host of edges, on average**", ""
    rest = whole - idle - stolen - servers - viewers
    yield "Servers, viewers and all else, in cores", shown(servers, viewers, rest, digits=2)
    yield "Idle and stolen, %", shown(100 * ratio(idle, whole), 100 * ratio(stolen, whole))
    starved = sum(part > 0.2 * all_of for part, all_of in zip(each("steal"), each(*CPU_STATES)))
    yield "Hosts that had over 20% stolen", f"{starved} of {len(run.hosts)}"
    tcp = (mean(each(name)) for name in ("OutSegs", "RetransSegs", "ActiveOpens"))
    yield "TCP segments sent and repeated, and connections begun, a second", shown(*tcp)


def traffic(run: Run, phase: Phase, edges: list[Edge]) -> Rows:
    def per_edge(name: str) -> float:
        return sum(run.each_second(name, phase)) / LENGTH_S / run.edge_count

    yield "**An edge, each second**", ""
    yield "Segments sent", shown(per_edge("answers"))
    yield "Messages to other nodes", shown(mean(edge.rate("messages") for edge in edges))
    series = {name for e in edges for reading in e.host["nodes"][e.name].values() for name in reading}
    rates = {name: mean(edge.rate(name) for edge in edges) for name in sorted(series) if ":" in name}
    yield "By channel", ", ".join(f"{name.split(':')[1]} {v:.0f}" for name, v in rates.items() if v >= 0.5)
    links = [most for edge in edges if not math.isnan(most := edge.gauge("mesh_links", 1))]
    yield "Links: the middle edge's, and the most", shown(rank(links, 0.5), rank(links, 1))
    yield "Viewers' dials, hedges and moves", shown(
        *map(per_edge, ("connections", "hedges", "moves")), digits=1
    )
    dials = ratio(sum(run.each_second("connections", phase)), sum(run.each_second("viewers", phase)))
    yield "Dials for each viewer", shown(dials, digits=3)


def column(run: Run, phase: Phase) -> Rows:
    edges = run.edges(phase)
    serving = [edge for edge in edges if edge.gauge("viewers") > 0 and not math.isnan(edge.burst_ms)]
    yield from waits(run, phase, serving)
    yield from until_most_had_finished(run, phase, serving)
    yield from hosts(run, phase)
    yield from traffic(run, phase, edges)


def outcome(run: Run) -> Rows:
    report, counts = run.report, run.report["impressions"]
    yield "Complete", report["failure"] or "Yes"
    yield "Edges whose host left a record", f"{sum(len(h['sites']) for h in run.hosts)} of {run.edge_count}"
    yield "Peak viewers", shown(report["peak_viewers"])
    headline = report["worst_window_p99_ms"]
    yield "Headline, ms", shown(math.inf if headline is None else headline)
    good = report["wanted"] - sum(report["shortfalls"].values())
    shares = (100 * ratio(good, report["wanted"] - left_out) for left_out in (0, report["late_at_viewer"]))
    yield "Good share, and apart from those late at the viewer, %", shown(*shares, digits=3)
    yield "Late, and of those at the viewer", shown(report["late"], report["late_at_viewer"])
    yield "Plain", shown(report["plain_answers"])
    yield "Joins refused", shown(report["joins_refused"])
    joins = (math.nan if report["join_ms"][p] is None else report["join_ms"][p] for p in ("p50", "p99"))
    yield "A join: typical and slowest 1%, ms", shown(*joins)
    totals = (
        math.nan if counts[name] is None else counts[name]
        for name in ("acknowledged", "confirmed", "counted")
    )
    yield "Impressions acknowledged, confirmed and counted", shown(*totals, between="; ")
    yield "Age of the totals at worst, s", shown(counts["lag_max_s"], digits=1)
    yield "Violations", ", ".join(f"{kind} {n:,}" for kind, n in report["violations"].items() if n) or "None"


def print_table(columns: dict[str, dict[str, str]]) -> None:
    print("\n| | " + " | ".join(columns) + " |\n" + "|---" * (len(columns) + 1) + "|")
    for row in next(iter(columns.values()), {}):
        print(f"| {row} | " + " | ".join(cells[row] for cells in columns.values()) + " |")


def print_tables(folder: Path, names: list[str]) -> None:
    runs = [Run(folder, name) for name in names]
    print(KEY)
    print_table(
        {
            f"{run.name}: {phase.name}, {phase.begin} to {phase.end} s": dict(column(run, phase))
            for run in runs
            for phase in run.phases
        }
    )
    print_table({run.name: dict(outcome(run)) for run in runs})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("names", nargs="+", help="of the runs")
    options = parser.parse_args()
    print_tables(options.folder, options.names)


if __name__ == "__main__":
    main()
