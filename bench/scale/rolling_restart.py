#!/usr/bin/env python3
"""Runs `touchline restart` in the middle of a rehearsal, which checks every answer."""

import argparse
import json
import subprocess
import time
from pathlib import Path

from harness import running_cluster, started

SCENARIO = """
name = "rolling-restart"
seed = {seed}
duration_s = {duration}
[network]
sites = {sites}
machines_per_site = {machines}
capacity = 1500
[match]
cost = {cost}
[audience]
viewers = [[0, 0], [8, {viewers}]]
"""
SHOWN = ("worst_window_p99_ms", "wait_ms", "from_publish_p99_ms", "on_time_share", "plain_share", "moves")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dir", type=Path, help="a new folder, for logs and report.json")
    parser.add_argument("--program", default="build/release/touchline")
    for name, default in dict(sites=6, machines=3, viewers=9000, cost=1000, duration=200, seed=1).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    shape = ["--sites", str(args.sites), "--machines", str(args.machines), "--capacity", "1500"]
    where = ["--cluster", str(args.dir)]
    with running_cluster(args.program, args.dir, *shape, "--emulate-distance"):
        (args.dir / "scenario.toml").write_text(SCENARIO.format(**vars(args)))
        command = [args.program, "rehearse", str(args.dir / "scenario.toml"), *where]
        with started(
            [*command, "--report", str(args.dir / "report.json")], args.dir / "logs/rehearse.log"
        ) as rehearsal:
            time.sleep(15)
            began = time.monotonic()
            subprocess.run([args.program, "restart", *where, "--at-once", "3"], check=True)
            print(f"The restart took {time.monotonic() - began:.0f} s.")
            within_the_match = rehearsal.poll() is None
            passed = rehearsal.wait() == 0 and within_the_match
    report = json.loads((args.dir / "report.json").read_text())
    print(json.dumps({key: report[key] for key in (*SHOWN, "other_answers", "impressions", "violations")}))
    return 0 if passed else 1


if __name__ == "__main__":
    raise SystemExit(main())
