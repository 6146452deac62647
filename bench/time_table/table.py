#!/usr/bin/env python3
"""Plays a short final on this machine, and prints where its time went.

Each edge has a core of its own. The origins share the next two, this script has one, and the viewers have the
rest. It all runs over HTTPS, in a network namespace whose MTU is 1,500. journal/where-the-time-goes.md
explains the output.
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from statistics import mean, median
from typing import Any

import limit
from recording import Edge, Recording, record

PRIVATE_NETWORK = ["unshare", "-rn", "sh", "-c", 'ip link set lo up mtu 1500 && exec "$@"', "--"]
STAND_IN_BYTES, HD_BYTES = 4096, 1_500_000
FINAL_COST, FINAL_MACHINES = 1000, 25
# Seconds of the scenario. Segments come at the odd ones.
JOINED, STEADY, GOAL, KILL, SETTLED, END = 28, 38, 48, 52, 60, 66

Report = dict[str, Any]
Window = tuple[Edge, float, float]


def cost(options: argparse.Namespace) -> int:
    """A smaller site has as much compositing for each edge as one of the final's."""
    return int(FINAL_COST * options.machines // FINAL_MACHINES)


def scenario(options: argparse.Namespace) -> str:
    viewers = options.viewers * options.sites * options.machines
    hd = f'ladder = ["1080:6000"], pixels = true, parts = {options.parts}'
    return f"""name = "time_table"
seed = {options.seed}
duration_s = {END}
match = {{ {hd if options.hd else f"cost = {cost(options)}, parts = {options.parts}"} }}
happening = [
  {{ at_s = {GOAL}, do = "goal", share = 0.1 }},
  {{ at_s = {KILL}, do = "{options.fault}", target = "site:0" }},
]
[network]
sites = {options.sites}
machines_per_site = {options.machines}
capacity = {2 * options.viewers}
https = true
[audience]
viewers = [[0, 0], [6, {viewers // 4}], [{JOINED - options.surge_s}, {viewers // 4}], [{JOINED}, {viewers}]]
site_skew = 0.1
local_taste = 0.3
playlist_share = {options.stock_share}
slow_share = 0.005
"""


def play(options: argparse.Namespace, folder: Path, cores: dict[str, range]) -> tuple[Recording, Report]:
    (folder / "scenario.toml").write_text(scenario(options))
    command = [options.build / "touchline", "rehearse", folder / "scenario.toml", "--threads=1"]
    command += [f"--dir={folder}/cluster", f"--report={folder}/report.json"]
    command += [f"--{who}-cpus={its[0]}-{its[-1]}" for who, its in cores.items()]
    command += [f"--workers={len(cores['worker']) * (2 if options.viewers > 5000 else 1)}"]
    close = [begin + step / 4 for begin in (JOINED - 1, KILL) for step in range(16)]
    scrapes = sorted({*range(0, END, 2), *close})
    os.sched_setaffinity(0, cores["worker"])  # for the publisher
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as run:
        assert run.stdout
        os.sched_setaffinity(0, {cores["origin"][-1] + 1})
        zero_ms = next(int(line.split()[-1]) for line in run.stdout if "second 0 is at" in line)
        found = record(folder / "cluster", zero_ms / 1000, cores, scrapes)
        run.communicate()
    return found, json.loads((folder / "report.json").read_text())


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1] if ordered else math.nan


def spread(values: list[float], digits: int = 0) -> str:
    return "/".join(f"{rank(values, share):.{digits}f}" for share in (0.5, 0.9, 1))


def segments(report: Report, name: str, begin: float, end: float) -> list[float]:
    """A wait that never ended, or a plain segment's, is endless."""
    pairs = zip(report["by_segment"]["at_s"], report["by_segment"][name])
    return [math.inf if value is None else value for at_s, value in pairs if begin < at_s < end]


def shares(found: Recording, windows: list[Window]) -> str:
    """Running time is exact. Its division between user and kernel is by the clock's ticks."""
    whole = sum(end - begin for _, begin, end in windows) / 100

    def threads(name: str) -> float:
        return sum(edge.threads.growth(name, begin, end) for edge, begin, end in windows) / whole

    def ticks(name: str) -> float:
        return sum(found.cores.growth(f"{name}{e.core}", begin, end) for e, begin, end in windows) / whole

    ran, busy = threads("ran"), {kind: ticks(kind) for kind in ("user", "system", "softirq")}
    parts = " ".join(f"{kind} {ran * part / (sum(busy.values()) or 1):.0f}" for kind, part in busy.items())
    return (
        f"{parts} idle {100 - ran:.0f} (comp {threads('composite'):.0f} runq {threads('queued'):.0f}"
        f" io {ticks('iowait'):.0f} steal {ticks('steal'):.0f})"
    )


def busy(found: Recording, cores: range, spans: list[tuple[float, float]]) -> str:
    idle = sum(found.cores.growth(f"{k}{c}", *s) for k in ("idle", "iowait") for c in cores for s in spans)
    return f"{100 - 100 * idle / len(cores) / sum(end - begin for begin, end in spans):.0f}"


def finished_s(edge: Edge, counter: str, begin: float, end: float) -> float:
    """When the counter had made 99% of its growth."""
    mark = edge.metrics.at(counter, begin) + 0.99 * edge.metrics.growth(counter, begin, end)
    return next((at for at, value in edge.metrics.between(counter, begin, end) if value >= mark), end) - begin


def burst(found: Recording, report: Report, edges: list[Edge], begin: int, end: int) -> Iterator[str]:
    """An edge's gauge is up to a period old. Its median counts in the steady phase, and else its worst."""

    def pick(values: Iterable[float]) -> float:
        return rank(values, 0.5 if begin == STEADY else 1)

    span = (begin, end if begin == STEADY else begin + 2)
    uploads, upload_ms = segments(report, "at_s", *span), segments(report, "publish_ms", *span)
    seals = [at + min(ms / 1e3, 2) for at, ms in zip(uploads, upload_ms)]
    seconds = range(begin + 2, end + 1, 2)
    lag = {e.name: median(found.feed_lag_ms.at(e.site, at) for at in seconds) / 1e3 for e in edges}
    delay = {e.name: pick(e.metrics.at("delay_seconds", at) for at in seconds) for e in edges}
    done = {name: lag[name] + delay[name] for name in lag}
    most_s = rank(done.values(), 0.9)
    waits = (f"{pick(segments(report, f'wait_{p}_ms', begin, end)):.0f}" for p in ("p50", "p99", "max"))
    yield (
        f" edges {spread([1e3 * s for s in delay.values()])} feed {spread([1e3 * s for s in lag.values()])}"
        f" both {spread([1e3 * s for s in done.values()])} viewers {'/'.join(waits)}"
    )
    yield " to90 " + shares(found, [(e, at, at + most_s) for e in edges for at in seals])
    idle = []
    for stage in range(3):
        marks = {name: (0, lag[name], min(done[name], most_s), most_s)[stage : stage + 2] for name in lag}
        spans = [(e, at + marks[e.name][0], at + marks[e.name][1]) for e in edges for at in seals]
        idle.append(sum(to - since - e.threads.growth("ran", since, to) for e, since, to in spans))
    yield (
        f" idle feed/mid/done {'/'.join(f'{100 * s / most_s / len(edges) / len(seals):.0f}' for s in idle)}"
        f" viewers' cores {busy(found, found.layout['worker'], [(at, at + most_s) for at in seals])}"
    )
    step_s = (most_s + min(median(upload_ms) / 1e3, 2)) / 8
    steps = [[(at + n * step_s, at + (n + 1) * step_s) for at in uploads] for n in range(12)]
    profile = (mean(e.threads.growth("ran", *s) for e in edges for s in spans) / step_s for spans in steps)
    yield f" upload {median(upload_ms):.0f} by {1e3 * step_s:.0f}ms: " + " ".join(
        f"{100 * p:.0f}" for p in profile
    )
    order = sorted(edges, key=lambda e: done[e.name])
    for edge in (order[0], order[len(order) // 2], *order[-3:]):
        ran = mean(edge.threads.growth("ran", at, at + done[edge.name]) for at in seals)
        made = edge.metrics.growth("composites_total", begin, end) * 2 / (end - begin)
        yield (
            f"  {edge.name} {1e3 * lag[edge.name]:.0f}+{1e3 * delay[edge.name]:.0f}"
            f" v{edge.metrics.at('viewers', end):.0f} c{made:.0f} ran{1e3 * ran:.0f}"
        )


def outcome(report: Report) -> Iterator[str]:
    counts = report["impressions"]
    broken = {kind: count for kind, count in report["violations"].items() if count}
    yield (
        f"peak {report['peak_viewers']} head {report['worst_window_p99_ms']} good {report['good_share']:.5f}"
        f" late {report['late']} plain {report['plain_answers']} refused {report['joins_refused']}"
        f" broken {broken} complete {report['complete']}"
    )
    lags = [ms for ms in report["by_second"]["totals_lag_ms"] if ms]
    yield f"imp {counts['acknowledged']}/{counts['confirmed']}/{counts['counted']} age {spread(lags)}"
    waits = {name: report[f"{name}_ms"] for name in ("wait", "stock_wait", "join", "publish")}
    waits["lag"] = report["generator"]["loop_lag_ms"]
    yield " ".join(f"{name} {each['p50']}/{each['p99']}" for name, each in waits.items())
    for name in ("late", "plain", "joins_refused"):
        if seconds := [second for second, count in enumerate(report["by_second"][name]) if count]:
            yield f"{name} in {seconds[0]}-{seconds[-1]} s"
    yield from [each["detail"][:260] for each in report["findings"] if each["kind"] in broken][:1]


def phases(found: Recording, report: Report, surge_s: int) -> Iterator[str]:
    edges, left = found.edges, [edge for edge in found.edges if edge.site != "s0"]
    begin = JOINED - surge_s
    yield (
        f"SURGE s {spread([finished_s(e, 'joins_total', begin, STEADY) for e in edges], 1)}"
        f" first {report['first_segment_p99_ms']} p99 {max(segments(report, 'wait_p99_ms', begin, STEADY))}"
    )
    yield " " + shares(found, [(edge, begin, JOINED) for edge in edges])
    yield "STEADY " + shares(found, [(edge, STEADY, GOAL) for edge in edges])

    def rate(name: str) -> float:
        return mean(edge.metrics.growth(name, STEADY, GOAL) for edge in edges) / (GOAL - STEADY)

    flushing = rate("ledger_flush_seconds_sum")
    yield (
        f" flush {100 * flushing:.1f}% {1e3 * flushing / rate('ledger_flush_seconds_count'):.1f}ms"
        f" {rate('disk_bytes') / 1e3:.0f}kB/s"
        f" admits {mean(e.metrics.at('load_limit', GOAL) for e in edges):.0f}"
        + "".join(
            f" {who} {busy(found, found.layout[who], [(STEADY, GOAL)])}" for who in ("origin", "worker")
        )
    )
    yield from burst(found, report, edges, STEADY, GOAL)
    hosts = [edge for edge in left if edge.metrics.growth("displaced_total", KILL, SETTLED) > 0]
    displaced = (segments(report, f"displaced_{p}_ms", KILL, KILL + 2)[0] for p in ("p50", "max"))
    yield (
        f"LOSS s {spread([finished_s(e, 'displaced_total', KILL, SETTLED) for e in hosts], 2)}"
        f" of {len(hosts)}"
        f" moved {report['displaced_viewers']} {'/'.join(map(str, displaced))} {report['displaced_max_ms']}"
    )
    files = max(value for e in left for _, value in e.metrics.between("http_connections", 0, SETTLED))
    opened = report["by_second"]["connections"]
    yield (
        f" {shares(found, [(edge, KILL, KILL + 4) for edge in left])} most open {files:.0f}"
        f" opened {sum(opened[STEADY:GOAL])}/{sum(opened[KILL : KILL + 4])} hedges {report['hedges']}"
    )
    yield from burst(found, report, left, KILL, SETTLED)


def least(options: argparse.Namespace, found: Recording, report: Report) -> str:
    """The burst's sends and composites, spread evenly over the edges' cores."""
    os.sched_setaffinity(0, {found.edges[0].core})
    send_s = limit.send_s((HD_BYTES if options.hd else STAND_IN_BYTES) // options.parts)
    composite_s = 0 if options.hd else limit.composite_s(STAND_IN_BYTES, cost(options)) / options.parts
    sends, made = (
        median(segments(report, n, STEADY, GOAL)) / len(found.edges) for n in ("due", "combinations")
    )
    return (
        f"LIMIT {sends:.0f}x{1e6 * send_s:.1f}us + {made:.0f}x{1e6 * composite_s:.0f}us"
        f" = {1e3 * (sends * send_s + made * composite_s):.1f}ms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path, help="the folder of `touchline`")
    parser.add_argument("--viewers", type=int, default=1200, help="for each edge, at the peak")
    parser.add_argument("--sites", type=int, default=5)
    parser.add_argument("--machines", type=int, default=3, help="edges in each site")
    parser.add_argument("--hd", action="store_true", help="1080p at 6 Mbit/s, with overlays in the picture")
    parser.add_argument("--parts", type=int, default=1)
    parser.add_argument("--stock-share", type=float, default=0.05)
    parser.add_argument("--surge-s", type=int, default=20, help="in which three quarters join; up to 20")
    parser.add_argument("--fault", choices=("kill", "pause"), default="kill")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--private", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.private:
        os.execvp("unshare", [*PRIVATE_NETWORK, sys.executable, *sys.argv, "--private"])
    first, *_, last = sorted(os.sched_getaffinity(0))
    origins = first + options.sites * options.machines
    if origins + 3 > last:
        parser.error("it needs a core for each edge, and at least four more")
    cores = {
        "server": range(first, origins),
        "origin": range(origins, origins + 2),
        "worker": range(origins + 3, last + 1),
    }
    with tempfile.TemporaryDirectory() as folder:
        found, report = play(options, Path(folder), cores)
    print(*outcome(report), least(options, found, report), sep="\n")
    for line in phases(found, report, options.surge_s):
        print(line)


if __name__ == "__main__":
    main()
