#!/usr/bin/env python3
"""Times `touchline report` on a match of 105 minutes, before and after its bill is final.

The cluster is real, with three edges. The sessions are invented, and are put into the edges' ledgers while
they are stopped. A million take about 30 GB of memory.

    bench/report_speed.py build/release OUT_FOLDER [SESSIONS]
"""
import json
import os
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

SHARDS = 12
ROUNDS = 3
PORT = 23_100
SETTLED_AFTER_S = 3660


class Cluster:
    def __init__(self, build: Path, folder: Path) -> None:
        self.program = build / "touchline"
        self.folder = folder

    def command(self, *words: str) -> str:
        done = subprocess.run(
            [self.program, *words, "--cluster", self.folder], capture_output=True, text=True
        )
        print(done.stderr if words[0] == "report" and done.returncode else "", end="", file=sys.stderr)
        return done.stdout if done.returncode == 0 else ""

    @contextmanager
    def running(self) -> Iterator[None]:
        (self.folder / "cluster.json").unlink(missing_ok=True)
        options = f"up --sites 3 --machines 1 --no-feed --no-balancer --steppable-clocks --port {PORT} --dir"
        with subprocess.Popen([self.program, *options.split(), self.folder], stdout=subprocess.DEVNULL) as up:
            try:
                while not (self.folder / "cluster.json").exists() and up.poll() is None:
                    time.sleep(0.2)
                yield
            finally:
                up.terminate()

    def play_match(self) -> None:
        """It has a package, since the origins then allow its bill more time."""
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        package = urllib.request.Request(
            next(node["url"] for node in nodes if node["role"] == "origin")
            + "/v1/matches/final/packages/all",
            json.dumps({"sponsors": [{"sponsor": "aurora"}]}).encode(),
            {"Authorization": "Bearer " + self.command("token", "operator").strip()},
            method="PUT",
        )
        threading.Timer(5, urllib.request.urlopen, [package]).start()
        self.command("feed", "--match", "final", "--duration", "6300", "--speed", "300")

    def await_totals(self, wanted: Callable[[Any], bool]) -> float:
        began = time.monotonic()
        while not wanted(json.loads(self.command("impressions", "final", "--format", "json") or "{}")):
            if time.monotonic() - began > 900:
                sys.exit("the totals did not come")
            time.sleep(1)
        return time.monotonic() - began

    def watch_bill(self) -> None:
        """Asks the first origin until the totals are final, and says how long it went without giving any."""
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        request = urllib.request.Request(
            next(node["url"] for node in nodes if node["role"] == "origin") + "/v1/matches/final/impressions",
            headers={"Authorization": "Bearer " + self.command("token", "operator").strip()},
        )
        began = read = time.monotonic()
        longest, is_final = 0.0, False
        while not is_final and time.monotonic() - began < 900:
            time.sleep(0.25)
            with suppress(OSError), urllib.request.urlopen(request, timeout=30) as answer:
                is_final = json.load(answer)["final"]
                longest, read = max(longest, time.monotonic() - read), time.monotonic()
        if not is_final:
            sys.exit("the bill did not come")
        print(f"final after {read - began:.0f} s, and no totals for at most {longest:.1f} s", flush=True)

    def time_reports(self, out: str) -> None:
        for _ in range(ROUNDS):
            began = time.monotonic()
            lines = self.command(
                "report", "final", "--sponsor", "aurora", "--format", "csv", "--out", out
            ).splitlines()
            print(f"{time.monotonic() - began:5.1f} s  {lines[1] if lines else 'failed'}", flush=True)


def main() -> None:
    build, out, sessions = Path(sys.argv[1]).resolve(), sys.argv[2], [*sys.argv, "1000000"][3]
    os.environ["TOUCHLINE_TUNABLES"] = "clock_step_hold_ms=0"
    with tempfile.TemporaryDirectory() as scratch:
        cluster = Cluster(build, Path(scratch))
        with cluster.running():
            cluster.play_match()
            ended = time.time()
        for ledger in cluster.folder.rglob("ledger.db"):
            subprocess.run([build / "touchline_fill_ledger", ledger, str(SHARDS), sessions], check=True)
        with cluster.running():
            cluster.await_totals(lambda totals: bool(totals.get("total")))
            cluster.time_reports(out)
            # To 5 s before the totals settle, so that the time for which they are held back counts.
            step_s = round(ended + SETTLED_AFTER_S - 5 - time.time())
            for clock in (cluster.folder / "clocks").iterdir():
                clock.write_text(f"+{step_s}\n")
            cluster.watch_bill()
            cluster.time_reports(out)


main()
