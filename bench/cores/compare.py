#!/usr/bin/env python3
"""Compares one edge of several cores with an edge for each core, the lean server, h2o and nginx.

Light viewers play over HTTPS and CUBIC, on a loopback of their own with an MTU of 1,500.
docs/benchmark.md describes the rows.
"""

import argparse
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import astuple, dataclass
from pathlib import Path

import contenders
from contenders import Server, Stage
from trial import Audience, Figures, play

SERVERS: dict[str, Callable[[Stage], AbstractContextManager[Server]]] = {
    "edge": lambda stage: contenders.touchline(stage, machines=1),
    "edges": lambda stage: contenders.touchline(stage, machines=len(stage.server_cores)),
    "lean": contenders.lean,
    "h2o": lambda stage: contenders.file_server(stage, "h2o"),
    "nginx": lambda stage: contenders.file_server(stage, "nginx"),
}
OWN = ("edge", "edges")
MOST_VIEWERS = 18_000  # for a process that may open 20,000 files
HEADINGS = (
    "burst ms",
    "worst ms",
    "CPU us",
    "busiest us",
    "shared us",
    "delivered",
    "joins/s",
    "errors",
    "MiB",
)
DIGITS = (0, 0, 1, 1, 1, 3, 0, 0, 0)


@dataclass
class Row:
    viewers_a_core: int
    joins_a_core_second: int
    hd: bool = False
    http2: bool = False
    browsers: bool = False
    servers: tuple[str, ...] = tuple(SERVERS)


ROWS = {
    "stand-ins": Row(3000, 500),
    "hd": Row(1000, 250, hd=True),
    "hd-http2": Row(1000, 250, hd=True, http2=True, servers=OWN),
    "browsers": Row(500, 100, hd=True, http2=True, browsers=True, servers=OWN),
    "joins": Row(3000, 2000, servers=OWN),
}


def enter_own_network() -> None:
    if "TOUCHLINE_BENCH_NETWORK" not in os.environ:
        os.environ["TOUCHLINE_BENCH_NETWORK"] = "own"
        as_user = ["--map-current-user", "--keep-caps"] if os.geteuid() != 0 else []
        os.execvp("unshare", ["unshare", "--net", *as_user, sys.executable, *sys.argv])
    subprocess.run("ip link set lo up mtu 1500".split(), check=True)
    subprocess.run(
        f"ip route replace table local local {contenders.HOST} dev lo congctl cubic".split(), check=True
    )


def cell(values: tuple[float, ...], digits: int) -> str:
    median = f"{statistics.median(values):.{digits}f}"
    return (
        median
        if min(values) == max(values)
        else f"{median} ({min(values):.{digits}f}-{max(values):.{digits}f})"
    )


def measure(options: argparse.Namespace, name: str, cores: int, cpus: list[int]) -> None:
    row = ROWS[name]
    viewers = options.viewers or min(row.viewers_a_core * cores, MOST_VIEWERS)
    audience = Audience(viewers, row.joins_a_core_second * cores, row.http2, row.browsers)
    runs: dict[str, list[Figures]] = {server: [] for server in row.servers if server in options.servers}
    for _ in range(options.rounds):
        for server, figures in runs.items():
            with tempfile.TemporaryDirectory() as folder:
                stage = Stage(options.build, Path(folder), cpus[:cores], cpus[cores:-2], cpus[-2:], row.hd)
                with SERVERS[server](stage) as running:
                    figures.append(play(stage, running, audience, options.segments))
    for server, figures in runs.items():
        cells = map(cell, zip(*map(astuple, figures)), DIGITS)
        print("|", " | ".join([name, str(cores), str(viewers), server, *cells]), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=lambda text: Path(text).resolve(), help="the folder of `touchline`")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=ROWS)
    parser.add_argument("--servers", nargs="+", choices=SERVERS, default=SERVERS)
    parser.add_argument(
        "--cores", nargs="+", type=int, help="of the server (6, or a third of a smaller machine)"
    )
    parser.add_argument("--viewers", type=int, help="in place of the row's own number")
    parser.add_argument("--segments", type=int, default=5, help="measured in each run")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    options.cores = options.cores or [max(min(6, len(cpus) // 3), 1)]
    if max(options.cores) + 3 > len(cpus):
        parser.error(
            f"this needs 3 cores beside the server's {max(options.cores)}, and has {len(cpus)} in all"
        )
    enter_own_network()
    os.sched_setaffinity(0, cpus[-2:])
    print("|", " | ".join(["row", "cores", "viewers", "server", *HEADINGS]), "|")
    print("|---" * (4 + len(HEADINGS)) + "|", flush=True)
    for name in options.rows:
        for cores in options.cores:
            measure(options, name, cores, cpus)


if __name__ == "__main__":
    main()
