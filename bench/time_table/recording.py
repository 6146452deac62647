"""Reads a running cluster from outside: the kernel's account of its cores, and the nodes' own figures."""

import bisect
import json
import os
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any

STEP_S = 0.005
TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


@dataclass
class Series:
    """Readings of named figures, by the scenario's second."""

    seconds: list[float] = field(default_factory=list)
    readings: list[dict[str, float]] = field(default_factory=list)

    def add(self, second: float, reading: dict[str, float]) -> None:
        self.seconds.append(second)
        self.readings.append(reading)

    def at(self, name: str, second: float) -> float:
        """On the straight line between the two nearest readings."""
        after = min(max(bisect.bisect(self.seconds, second), 1), len(self.seconds) - 1)
        begin, end = self.seconds[after - 1 : after + 1]
        was, now = (reading.get(name, 0) for reading in self.readings[after - 1 : after + 1])
        return was + (now - was) * min(max((second - begin) / (end - begin), 0), 1)

    def growth(self, name: str, begin: float, end: float) -> float:
        return self.at(name, end) - self.at(name, begin)

    def between(self, name: str, begin: float, end: float) -> list[tuple[float, float]]:
        pairs = zip(self.seconds, self.readings)
        return [(second, reading.get(name, 0)) for second, reading in pairs if begin <= second <= end]


@dataclass
class Edge:
    name: str
    site: str
    core: int
    threads: Series = field(default_factory=Series)  # seconds for which they ran, and the loop was queued
    metrics: Series = field(default_factory=Series)


@dataclass
class Recording:
    edges: list[Edge]
    layout: dict[str, range]  # the cores of the servers, origins and workers
    cores: Series = field(default_factory=Series)  # seconds by kind and core, such as "user3"
    feed_lag_ms: Series = field(default_factory=Series)  # by site


def core_seconds() -> dict[str, float]:
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines()[1:] if line[:3] == "cpu")
    hertz = os.sysconf("SC_CLK_TCK")
    return {kind + row[0][3:]: int(ticks) / hertz for row in rows for kind, ticks in zip(TICKS, row[1:])}


def pin(pid: int, core: int) -> list[tuple[str, int]]:
    """Returns each thread's job, and its open `schedstat`."""
    threads = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), {core})
        name = "loop" if int(task.name) == pid else (task / "comm").read_text().strip()
        threads.append((name, os.open(task / "schedstat", os.O_RDONLY)))
    return threads


def thread_seconds(threads: list[tuple[str, int]]) -> dict[str, float]:
    sums = dict.fromkeys(("ran", "composite", "queued"), 0.0)
    for name, file in threads:
        ran, queued = (int(ns) / 1e9 for ns in os.pread(file, 99, 0).split()[:2])
        sums["ran"] += ran
        sums["composite"] += ran if name == "composite" else 0
        sums["queued"] += queued if name == "loop" else 0
    return sums


def parse_metrics(text: str, pid: int) -> dict[str, float]:
    """Each metric is summed over its labels."""
    figures: dict[str, float] = {}
    for line in text.splitlines():
        if line.startswith("touchline_") and "_bucket{" not in line:
            series, _, value = line.removeprefix("touchline_").rpartition(" ")
            name = series.partition("{")[0]
            figures[name] = figures.get(name, 0) + float(value)
    figures["disk_bytes"] = float(Path(f"/proc/{pid}/io").read_text().split("\nwrite_bytes:")[1].split()[0])
    return figures


def record(folder: Path, zero_s: float, layout: dict[str, range], scrapes: list[float]) -> Recording:
    """Gives each edge a core, and records until the last of `scrapes`. A dead edge's series just end."""
    cluster = json.loads((folder / "cluster.json").read_text())
    tls = ssl.create_default_context(cafile=folder / "keys/ca.pem")
    nodes = [node for node in cluster["nodes"] if node["role"] == "edge"]
    origin = next(node for node in cluster["nodes"] if node["role"] == "origin")
    found = Recording([Edge(n["name"], n["site"], core) for n, core in zip(nodes, layout["server"])], layout)
    threads = [pin(node["pid"], edge.core) for node, edge in zip(nodes, found.edges)]

    def now() -> float:
        return time.time() - zero_s

    def poll(node: dict[str, Any], path: str, into: Series) -> None:
        link = HTTPSConnection(node["url"].removeprefix("https://"), context=tls, timeout=5)
        for second in scrapes:
            time.sleep(max(second - now(), 0))
            try:
                link.request("GET", path, headers={"Authorization": f"Bearer {cluster['monitor_token']}"})
                text = link.getresponse().read().decode()
                if node is origin:
                    sites = json.loads(text)["sites"]
                    into.add(now(), {site["name"]: site["feed_lag_ms"] or 0 for site in sites})
                else:
                    into.add(now(), parse_metrics(text, node["pid"]))
            except (OSError, HTTPException):
                link.close()

    with ThreadPoolExecutor(len(nodes) + 1) as pool:
        polls = [pool.submit(poll, node, "/metrics", edge.metrics) for node, edge in zip(nodes, found.edges)]
        polls.append(pool.submit(poll, origin, "/v1/status", found.feed_lag_ms))
        while now() < scrapes[-1]:
            found.cores.add(now(), core_seconds())
            for edge, its_threads in zip(found.edges, threads):
                try:
                    edge.threads.add(now(), thread_seconds(its_threads))
                except ProcessLookupError:
                    continue
            time.sleep(STEP_S - now() % STEP_S)
        for each in polls:
            each.result()
    return found
