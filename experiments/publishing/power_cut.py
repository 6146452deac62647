#!/usr/bin/env python3
"""Kills every node under live feeds, starts them again on busy cores, and times the return of publishing.

Each origin shares one core with its etcd member and some busy loops. Each etcd member finds that its host has
rebooted. It prints when every match had a new segment, and when every match had caught up.
"""

import argparse
import json
import os
import signal
import ssl
import subprocess
import tempfile
import time
import urllib.request
from contextlib import ExitStack
from pathlib import Path
from typing import Any

SEGMENT_S = 2
OUTAGE_S = 10
LIMIT_S = 90


class Run(ExitStack):
    def __init__(self, options: argparse.Namespace, folder: Path) -> None:
        super().__init__()
        self.options, self.folder = options, folder
        self.cluster: Any = None

    def start(self, command: list[str], log: str, core: int | None = None) -> None:
        pinned = [] if core is None else ["taskset", "-c", str(core)]
        output = self.enter_context((self.folder / f"{log}.log").open("a"))
        process = self.enter_context(subprocess.Popen(pinned + command, stdout=output, stderr=output))
        self.callback(process.terminate)

    def ask(self, node: Any, path: str) -> str:
        request = urllib.request.Request(node["url"] + path)
        request.add_header("Authorization", f"Bearer {self.cluster['operator_token']}")
        trust = ssl.create_default_context(cafile=self.folder / "keys/ca.pem")
        try:
            with urllib.request.urlopen(request, timeout=3, context=trust) as response:
                return str(response.read().decode())
        except OSError:
            return ""

    def nodes(self, role: str) -> list[Any]:
        return [node for node in self.cluster["nodes"] if node["role"] == role]

    def segments(self) -> list[int]:
        """Of each match, or none if no origin can say."""
        for origin in self.nodes("origin"):
            if listing := self.ask(origin, "/v1/matches"):
                return [match["segments"] for match in json.loads(listing)["matches"]]
        return []

    def count(self, metric: str) -> float:
        lines = (
            line for origin in self.nodes("origin") for line in self.ask(origin, "/metrics").splitlines()
        )
        return sum(float(line.split()[-1]) for line in lines if line.startswith(metric))

    def warm_up(self) -> list[int]:
        program, folder = self.options.program, str(self.folder)
        layout = ["--sites=3", "--machines=1", "--threads=1", "--https", f"--port={self.options.port}"]
        self.start([program, "up", "--no-feed", "--dir", folder, *layout], "up")
        deadline = time.monotonic() + LIMIT_S
        while not (self.folder / "cluster.json").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        self.cluster = json.loads((self.folder / "cluster.json").read_text())
        for match in range(self.options.matches):
            self.start([program, "feed", "--cluster", folder, "--match", f"m{match}"], "feeds")
        time.sleep(4 * SEGMENT_S)
        return self.segments()

    def cut_power(self) -> None:
        for node in self.cluster["nodes"]:
            os.kill(node["pid"], signal.SIGKILL)
        time.sleep(OUTAGE_S)
        for member in self.nodes("etcd"):
            Path(member["data_dir"] + ".enrolled").write_text("another boot")

    def restart(self) -> None:
        for core, origin, member in zip(self.options.cores, self.nodes("origin"), self.nodes("etcd")):
            for _ in range(self.options.busy_loops):
                self.start(["timeout", str(2 * LIMIT_S), "sh", "-c", "while :; do :; done"], "busy", core)
            for node in (member, origin):
                self.start(node["argv"], node["name"], core)
        for edge in self.nodes("edge"):
            self.start(edge["argv"], edge["name"])

    def measure(self) -> dict[str, Any]:
        before = self.warm_up()
        assert len(before) == self.options.matches, f"see {self.folder}"
        self.cut_power()
        began = time.monotonic()
        self.restart()
        found: dict[str, Any] = {}
        while "caught_up_s" not in found and time.monotonic() - began < LIMIT_S:
            time.sleep(0.5)
            gained = min((new - old for new, old in zip(self.segments(), before)), default=0)
            elapsed_s = time.monotonic() - began
            if gained > 1:  # one may have been stored just before the cut
                found.setdefault("resumed_s", round(elapsed_s, 1))
            if gained >= (OUTAGE_S + elapsed_s) // SEGMENT_S - 1:
                found["caught_up_s"] = round(elapsed_s, 1)
        return found | {name: self.count(f"touchline_etcd_{name}_total") for name in ("repeats", "failures")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("--port", type=int, default=18100)
    parser.add_argument("--cores", type=int, nargs=3, default=[0, 1, 2])
    parser.add_argument("--busy-loops", type=int, default=1, help="on each of those cores")
    parser.add_argument("--matches", type=int, default=12)
    parser.add_argument("--keep", type=Path, help="a new folder for the cluster and its logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = options.keep or Path(scratch)
        folder.mkdir(exist_ok=True)
        with Run(options, folder) as run:
            print(json.dumps(run.measure()), flush=True)


if __name__ == "__main__":
    main()
