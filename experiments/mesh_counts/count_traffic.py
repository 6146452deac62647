#!/usr/bin/env python3
"""Counts the links, messages and flushes of a running cluster's edges, from their metrics over plain HTTP.

Usage: count_traffic.py DIR START_S SPAN_S [START_S SPAN_S ...]
Times run from when DIR/cluster.json appears. Rates are for the mean edge, and a second.
`tcp` is every segment that this network namespace sends, the viewers' included.
"""
import collections
import json
import pathlib
import re
import statistics
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

COUNTED = re.compile(
    r'touchline_(?:mesh_messages_total\{channel="(\w+)",direction="sent"'
    r"|ledger_(flush)_seconds_count"
    r"|(moves|retries|mesh_opened|ledger_quorum_failures|ledger_roll_calls|ledger_repair_bytes)_total)"
)
Metrics = dict[str, float]


def scrape(url: str, token: str) -> Metrics:
    request = urllib.request.Request(url + "/metrics", headers={"Authorization": "Bearer " + token})
    try:
        with urllib.request.urlopen(request, timeout=5) as response:
            lines = response.read().decode().splitlines()
    except OSError:
        return {}
    samples = (line.rsplit(" ", 1) for line in lines if line.startswith("touchline_"))
    return {name: float(value) for name, value in samples} | {"time": time.monotonic()}


def tcp_segments() -> int:
    lines = pathlib.Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("OutSegs")])


def summary(pairs: list[tuple[Metrics, Metrics]], segments_a_second: float) -> str:
    rates: Metrics = collections.defaultdict(float)
    for before, after in pairs:
        for name, value in after.items():
            if counted := COUNTED.match(name):
                risen = max(value - before.get(name, 0), 0)
                rates["".join(counted.groups(""))] += risen / (after["time"] - before["time"]) / len(pairs)
    links = sorted(after["touchline_mesh_links"] for _, after in pairs)
    viewers = statistics.mean(after["touchline_viewers"] for _, after in pairs)
    return (
        f"viewers {viewers:.0f}, links median {statistics.median(links):.0f} most {links[-1]:.0f}, "
        f"tcp {segments_a_second / len(pairs):.0f}, "
        + ", ".join(f"{name} {rate:.1f}" for name, rate in sorted(rates.items()) if rate >= 0.05)
    )


def main() -> None:
    description = pathlib.Path(sys.argv[1], "cluster.json")
    given_up = time.monotonic() + 300
    while not description.exists() and time.monotonic() < given_up:
        time.sleep(0.1)
    began = time.monotonic()
    cluster = json.loads(description.read_text())
    urls = [node["url"] for node in cluster["nodes"] if node["role"] == "edge"]

    def scrape_all() -> list[Metrics]:
        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(lambda url: scrape(url, cluster["operator_token"]), urls))

    for start_s, span_s in zip(map(float, sys.argv[2::2]), map(float, sys.argv[3::2])):
        time.sleep(max(0, began + start_s - time.monotonic()))
        before = scrape_all()
        segments = tcp_segments()
        time.sleep(span_s)
        segments = tcp_segments() - segments
        pairs = [pair for pair in zip(before, scrape_all()) if all(pair)]
        print(f"from {start_s:.0f} s:", summary(pairs, segments / span_s), flush=True)


if __name__ == "__main__":
    main()
