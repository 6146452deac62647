"""Records one host from outside its programs, for time_table.py. A record of the final is some tens of KB."""

import gzip
import json
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import host_usage
from host_faults import sleep_until
from node_metrics import Scraper
from phases import LENGTH_S, PERIOD_S, Phase, phases_of

STEP_S = 0.02
STEPS = round(PERIOD_S / STEP_S)
GAUGES = ("delay_seconds", "viewers", "standbys", "mesh_links", "load_limit")
COUNTERS = ("segments_sent_total", "composites_total")


def figures_of(scraper: Scraper, node: dict[str, Any]) -> dict[str, float]:
    """An edge's metrics, each summed over its labels, or an origin's view of the feed's lag at each site."""
    if "site" not in node:
        sites = json.loads(scraper.get(node, "/v1/status") or "{}").get("sites", [])
        return {f"feed_ms:{site['name']}": site["feed_lag_ms"] for site in sites if site["feed_lag_ms"]}
    figures: defaultdict[str, float] = defaultdict(float)
    for series, value in scraper.metrics(node).items():
        name, _, labels = series.removeprefix("touchline_").partition("{")
        if name in GAUGES + COUNTERS:
            figures[name] += round(value, 4)
        elif name == "mesh_messages_total" and 'direction="sent"' in labels:
            figures["messages"] += value
            figures["messages:" + labels.partition('channel="')[2].partition('"')[0]] += value
    return figures


def read_between_bursts(scraper: Scraper, start_s: float, seconds: list[int]) -> dict[str, Any]:
    """A host that was frozen leaves out the readings that it has missed."""
    names = [node["name"] for node in scraper.nodes]
    usage: dict[int, dict[str, float]] = {}
    nodes: dict[str, dict[int, dict[str, float]]] = {name: {} for name in names}
    with ThreadPoolExecutor(len(names) + 1) as threads:
        for second in seconds:
            sleep_until(start_s + second)
            if time.time() < start_s + second + PERIOD_S:
                usage[second] = host_usage.sample(host_usage.own_processes(names))
                for name, figures in zip(names, threads.map(lambda n: figures_of(scraper, n), scraper.nodes)):
                    nodes[name][second] = figures
    return {"usage": usage, "nodes": nodes}


def profile(phase: Phase, names: list[str], start_s: float) -> dict[str, list[int]]:
    """Microseconds of each kind in each 20 ms after an upload began, summed over the phase's segments."""
    sleep_until(start_s + phase.begin - STEP_S * 10)
    threads = host_usage.threads_of(host_usage.own_processes(names))

    def totals() -> dict[str, float]:
        cores = {state: 1e6 * seconds for state, seconds in host_usage.core_seconds().items()}
        return {"wall": 1e6 * (time.time() - start_s), **cores, **host_usage.thread_microseconds(threads)}

    sums: defaultdict[str, list[float]] = defaultdict(lambda: [0] * STEPS)
    sleep_until(start_s + phase.begin)
    before = totals()
    while (now_s := time.time() - start_s) < phase.begin + LENGTH_S:
        time.sleep(STEP_S - now_s % STEP_S)
        after = totals()
        # A reading that came late is shared among the steps that it spans.
        first, end = (round(each["wall"] / 1e6 / STEP_S) for each in (before, after))
        steps = range(first, max(end, first + 1))
        for kind, value in after.items():
            for step in steps:
                sums[kind][(step - STEPS // 2) % STEPS] += max(value - before.get(kind, value), 0) / len(
                    steps
                )
        before = after
    return {kind: [int(round(us, -2)) for us in values] for kind, values in sums.items() if any(values)}


def record(file: Path, scraper: Scraper, scenario: dict[str, Any], start_s: float, **more: object) -> None:
    phases, names = phases_of(scenario), [node["name"] for node in scraper.nodes]
    seconds = {second for phase in phases for second in phase.seconds}
    seconds |= set(range(0, int(scenario["duration_s"]), LENGTH_S))
    with ThreadPoolExecutor(len(phases)) as threads:
        profiles = {phase.begin: threads.submit(profile, phase, names, start_s) for phase in phases}
        found = read_between_bursts(scraper, start_s, sorted(seconds))
    found["profiles"] = {begin: each.result() for begin, each in profiles.items()}
    found["sites"] = {node["name"]: node["site"] for node in scraper.nodes if "site" in node}
    with gzip.open(file, "wt") as output:
        json.dump({**found, **more}, output, separators=(",", ":"))
