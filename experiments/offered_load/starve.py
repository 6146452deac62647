#!/usr/bin/env python3
"""Takes most of the processor from one server whose viewers are already watching, and prints what they got.

The server is an edge, or the benchmark's bare server, which only writes a file that was ready beforehand.
Both are stopped and woken in the same way, under the same viewers. `touchline`, `touchline_bench_backend` and
`touchline_bench_bare` must be on PATH.
"""
import argparse
import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

RAMP_S, FROM_S, FOR_S, DURATION_S = 10, 16, 30, 66
CYCLE_S = 0.02


def start(stack: contextlib.ExitStack, *argv: object) -> subprocess.Popen[bytes]:
    process = stack.enter_context(subprocess.Popen([str(each) for each in argv], stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)
    return process


def start_edge(stack: contextlib.ExitStack, folder: Path, port: int) -> int:
    start(
        stack,
        "touchline",
        "up",
        "--sites",
        1,
        "--machines",
        1,
        "--dir",
        folder,
        "--capacity",
        1_000_000,
        "--threads",
        1,
        "--no-feed",
        "--port",
        port,
    )
    for _ in range(300):
        if (folder / "cluster.json").exists():
            break
        time.sleep(0.1)
    nodes = json.loads((folder / "cluster.json").read_text())["nodes"]
    return next(int(node["pid"]) for node in nodes if node["role"] == "edge")


def start_bare(stack: contextlib.ExitStack, folder: Path, port: int) -> int:
    origin, edge = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}"
    (folder / "segments").mkdir()
    start(stack, "touchline_bench_backend", origin, "--folder", folder / "segments")
    (folder / "cluster.json").write_text(
        json.dumps(
            {
                "publisher_token": "unused",
                "operator_token": "unused",
                "member_secret": "unused",
                "sites": [{"name": "s0", "x": 0, "y": 0}],
                "nodes": [
                    {"name": "origin0", "role": "origin", "url": f"http://{origin}"},
                    {"name": "s0-m0", "role": "edge", "site": "s0", "url": f"http://{edge}"},
                ],
            }
        )
    )
    return start(stack, "touchline_bench_bare", edge, folder / "segments").pid


def starve(pid: int, share: float, until: float) -> None:
    """Spins while the server runs, since a sleep of a millisecond overshoots by a tenth or more."""
    while time.time() < until:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(CYCLE_S * (1 - share))
        os.kill(pid, signal.SIGCONT)
        stop_at = time.monotonic() + CYCLE_S * share
        while time.monotonic() < stop_at:
            pass


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server", choices=["edge", "bare"])
    parser.add_argument("viewers", type=int)
    parser.add_argument("--share", type=float, default=0.05)
    parser.add_argument("--port", type=int, default=8100)
    options, for_rehearse = parser.parse_known_args()
    bare = options.server == "bare"
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (folder / "starve.toml").write_text(
            f'name = "starve"\nseed = {options.viewers}\nduration_s = {DURATION_S}\n'
            "[network]\nsites = 1\nmachines_per_site = 1\ncapacity = 1000000\nviewer_rtt_ms = 30\n"
            + ("[match]\nlanguages = 1\nstats = 1\nsponsors = 1\n" if bare else "[match]\ncost = 100\n")
            + f"[audience]\nviewers = [[0, 0], [{RAMP_S}, {options.viewers}]]\n"
        )
        pid = (start_bare if bare else start_edge)(stack, folder, options.port)
        begins = time.time() + 4
        rehearsal = start(
            stack,
            "touchline",
            "rehearse",
            folder / "starve.toml",
            "--cluster",
            folder / "cluster.json",
            "--start-at",
            round(begins * 1000),
            "--report",
            folder / "report.json",
            *(["--peer"] if bare else []),
            *for_rehearse,
        )
        time.sleep(begins + FROM_S - time.time())
        starve(pid, options.share, begins + FROM_S + FOR_S)
        rehearsal.wait()
        report = json.loads((folder / "report.json").read_text())
    late = report["violations"]["delay"]
    plain = report["by_second"]["plain"]
    print(
        json.dumps(
            {
                "server": options.server,
                "viewers": report["peak_viewers"],
                "late": late,
                # Segments that were late after the relief are taken off too.
                "on_time_a_period": max(0, round(report["peak_viewers"] - late / (FOR_S / 2))),
                "last_plain_s_after_relief": max((s for s, count in enumerate(plain) if count), default=0)
                - FROM_S
                - FOR_S,
                "answers_by_second": report["by_second"]["answers"],
            }
        )
    )


if __name__ == "__main__":
    main()
