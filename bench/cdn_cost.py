#!/usr/bin/env python3
"""What a viewer costs an edge when its video comes from a CDN, beside one who gets 4 KB from the edge.

One edge has the first of this process's cores to itself, and that core's idle time is read. Each row is one
rehearsal. The viewers' waits are not compared, since one nginx on the same host decides those.
If nginx is so short of time that it fails viewers, the edge sends their video, and the row counts that too.

    bench/cdn_cost.py build/release/touchline
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

VIEWERS = 1500  # the one nginx must send them 9 Gbit/s of HD
ROUNDS = 3
ROWS = (("", 4096), ('cdn = "video"', 4096), ('cdn = "video"', 1_500_000))
SCENARIO = """name = "cdn-cost"
seed = {seed}
duration_s = 16
[network]
sites = 1
machines_per_site = 1
capacity = 100000
{cdn}
[match]
segment_bytes = {size}
[audience]
viewers = [[0, 0], [5, {viewers}]]
"""


def idle_s(core: int) -> float:
    line = next(
        each for each in Path("/proc/stat").read_text().splitlines() if each.startswith(f"cpu{core} ")
    )
    return int(line.split()[4]) / os.sysconf("SC_CLK_TCK")


def measure(program: str, folder: Path, scenario: str) -> str:
    own, *others = sorted(os.sched_getaffinity(0))
    rest = ",".join(map(str, others))
    (folder / "scenario.toml").write_text(scenario)
    command = (
        f"taskset -c {rest} {program} rehearse {folder}/scenario.toml --report {folder}/report.json "
        f"--server-cpus {own} --origin-cpus {rest} --worker-cpus {rest} --workers 8"
    )
    with subprocess.Popen(command.split(), stdout=subprocess.PIPE, text=True) as rehearsal:
        assert rehearsal.stdout
        start_s = next(int(line.split()[-1]) for line in rehearsal.stdout if "second 0 is at" in line) / 1000
        time.sleep(start_s + 7 - time.time())
        before_s = idle_s(own)
        time.sleep(8)
        busy_s = 8 - (idle_s(own) - before_s)
        rehearsal.communicate()
    report = json.loads((folder / "report.json").read_text())
    cdn = report["cdn"] or {}
    return (
        f"{busy_s / 4 / VIEWERS * 1e6:.0f} us a viewer a segment, {report['peak_viewers']} viewers, "
        f"{cdn.get('answers', 0)} of {report['answers']} answers by CDN, "
        f"{cdn.get('failures', 0)} failed there, {report['joins_refused']} refused, "
        f"{report['plain_answers']} plain, {sum(report['violations'].values())} violations"
    )


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        for seed in range(ROUNDS):
            for cdn, size in ROWS:
                scenario = SCENARIO.format(seed=390 + seed, cdn=cdn, size=size, viewers=VIEWERS)
                print(
                    f"{size} bytes from the {'CDN' if cdn else 'edge'}:",
                    measure(sys.argv[1], Path(folder), scenario),
                    flush=True,
                )


main()
