#!/usr/bin/env python3
"""Counts a rehearsal's packets for each segment sent, by kind and by time within the period.

Usage: count_packets.py LAYOUT CAPTURE
LAYOUT is from bench/many_hosts/lay_out.py. CAPTURE is from `tcpdump -s 80 -w` on a bridge that joins all its
hosts, with an MTU that a response fits in. Time 0 is where the burst begins.
"""

import re
import subprocess
import sys
import tomllib
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path
from typing import Any

PERIOD_MS = 2000
COLUMN_MS = 250
SEGMENT_BYTES = 4000
PACKET = re.compile(r"([\d.]+) IP ([\d.]+)\.(\d+) > ([\d.]+)\.(\d+): Flags \[(.*?)\].* length (\d+)")
Address = tuple[str, int]


class Network:
    def __init__(self, nodes: list[dict[str, Any]]) -> None:
        self.edges = {(node["host"], node["port"]) for node in nodes if "site" in node}
        self.peers = {(node["host"], node["peer_port"]) for node in nodes}
        self.sites = {node["host"]: node.get("site") for node in nodes}

    def path(self, source: Address, target: Address) -> str | None:
        if source in self.edges:
            return "to a viewer"
        if target in self.edges:
            return "from a viewer"
        sites = {self.sites.get(source[0]), self.sites.get(target[0])}
        if not {source, target} & self.peers or sites == {None}:
            return None
        if None in sites:
            return "with origins"
        return "within a site" if len(sites) == 1 else "between sites"


def content(flags: str, length: int) -> str:
    if set(flags) & set("SFR"):
        return "SYN, FIN, RST"
    if length == 0:
        return "bare ACK"
    return "large" if length >= SEGMENT_BYTES else "small"


def packets(network: Network, capture: str) -> Iterator[tuple[str, int, int]]:
    """Each one's kind, Unix milliseconds and bytes of payload."""
    with subprocess.Popen(["tcpdump", "-ttnSr", capture], stdout=subprocess.PIPE, text=True) as reader:
        for found in filter(None, map(PACKET.match, reader.stdout or [])):
            time_s, source, source_port, target, target_port, flags, length = found.groups()
            if path := network.path((source, int(source_port)), (target, int(target_port))):
                yield f"{path}, {content(flags, int(length))}", int(float(time_s) * 1000), int(length)


def burst_start_ms(segments: Counter[int]) -> int:
    """The last moment before which segments were no more frequent than on average."""
    mean = segments.total() / PERIOD_MS
    surplus = list(accumulate(segments[at] - mean for at in range(PERIOD_MS)))
    return surplus.index(min(surplus))


def main() -> None:
    network = Network(tomllib.loads(Path(sys.argv[1], "touchline.toml").read_text())["node"])
    seen = list(packets(network, sys.argv[2]))
    end_ms = seen[0][1] + (seen[-1][1] - seen[0][1]) // PERIOD_MS * PERIOD_MS
    phases: defaultdict[str, Counter[int]] = defaultdict(Counter)
    sizes: Counter[str] = Counter()
    for kind, time_ms, length in seen:
        for row in (kind, "~ all") if time_ms < end_ms else ():
            phases[row][time_ms % PERIOD_MS] += 1
            sizes[row] += length
    segments = phases["to a viewer, large"]
    start_ms, sent, columns = burst_start_ms(segments), segments.total(), range(0, PERIOD_MS, COLUMN_MS)
    print(f"{f'{sent} segments':32}{'packets':>8}{'bytes':>7}" + "".join(f"{at:6}" for at in columns))
    for kind, counts in sorted(phases.items()):
        shares = (sum(counts[(start_ms + at + ms) % PERIOD_MS] for ms in range(COLUMN_MS)) for at in columns)
        print(
            f"{kind:32}{counts.total() / sent:8.3f}{sizes[kind] / sent:7.0f}"
            + "".join(f"{share / sent:6.2f}" for share in shares)
        )


if __name__ == "__main__":
    main()
