#!/usr/bin/env python3
"""Times an operator's commands on sites of 25 edges over HTTPS, once a light audience has watched a match."""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from harness import running_cluster

MACHINES = 25
SCENARIO = """
name = "light"
seed = 1
duration_s = 24
[network]
sites = {sites}
machines_per_site = {machines}
capacity = 1000
[match]
cost = 1
[audience]
viewers = [[0, 0], [16, {viewers}]]
"""


def seconds_for(*command: str | Path) -> float:
    began = time.monotonic()
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    return round(time.monotonic() - began, 2)


def measure(options: argparse.Namespace, scratch: Path) -> None:
    folder, scenario, report = scratch / "cluster", scratch / "light.toml", scratch / "report.json"
    viewers = options.sites * MACHINES * options.viewers
    scenario.write_text(SCENARIO.format(sites=options.sites, machines=MACHINES, viewers=viewers))
    shape = [f"--sites={options.sites}", f"--machines={MACHINES}", "--threads=1", "--https"]
    with running_cluster(options.programs[0], folder, *shape):
        where = f"--cluster={folder}"
        seconds_for(options.programs[0], "rehearse", scenario, where, f"--report={report}")
        match = json.loads(report.read_text())["match"]
        commands = {"status": ["status"]} | {
            f"impressions by {by}": ["impressions", match, f"--by={by}", "--format=csv"]
            for by in ("sponsor", "stretch", "session")
        }
        for turn, program in enumerate(options.programs * options.rounds):
            commands["backup"] = ["backup", str(scratch / f"backup{turn}")]
            seconds = {name: seconds_for(program, *command, where) for name, command in commands.items()}
            print(program, json.dumps(seconds), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", help="the first runs the cluster, and each gives the commands")
    parser.add_argument("--sites", type=int, default=40)
    parser.add_argument("--viewers", type=int, default=10, help="a machine")
    parser.add_argument("--rounds", type=int, default=3)
    with tempfile.TemporaryDirectory() as scratch:
        measure(parser.parse_args(), Path(scratch))


if __name__ == "__main__":
    main()
