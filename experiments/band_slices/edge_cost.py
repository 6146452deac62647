"""One edge's processor time for 300 viewers of 1080p over HTTPS, in a clear and an encrypted match.

The two run at once, so that a busy host slows both alike.

Usage: edge_cost.py PATH_OF_TOUCHLINE
"""

import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

SCENARIO = """name = "cost"
seed = {seed}
duration_s = 24
network = {{ sites = 1, machines_per_site = 1, capacity = 2000, https = true }}
match = {{ ladder = ["1080:6000"], commentaries = 1, pixels = true, encrypted = {encrypted} }}
audience = {{ viewers = [[0, 0], [4, 300]] }}
"""
REPORTED = ("violations", "answers ", "joins_refused ", "peak_viewers")
BUSY_S = 0.3
SETTLE_S = 8
MEASURED_S = 12


def descendants(pid: int) -> list[int]:
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for task in tasks for child in task.read_text().split()]
    return children + [below for child in children for below in descendants(child)]


def find_edge(pid: int) -> int:
    while True:
        time.sleep(0.5)
        try:
            for each in descendants(pid):
                if b"s0-m0" in Path(f"/proc/{each}/cmdline").read_bytes():
                    return each
        except FileNotFoundError:
            continue


def processor_s(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(program: str, seed: int, encrypted: str) -> None:
    with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
        file.write(SCENARIO.format(seed=seed, encrypted=encrypted))
        file.flush()
        with subprocess.Popen([program, "rehearse", file.name], stdout=subprocess.PIPE, text=True) as run:
            edge = find_edge(run.pid)
            while processor_s(edge) < BUSY_S:
                time.sleep(0.1)
            time.sleep(SETTLE_S)
            before_s = processor_s(edge)
            time.sleep(MEASURED_S)
            used_s = processor_s(edge) - before_s
            lines = run.communicate()[0].splitlines()
    verdict = [" ".join(line.split()) for line in lines if line.startswith(REPORTED)]
    print(f"encrypted = {encrypted}: {used_s:.2f} s in {MEASURED_S} s;", "; ".join(verdict), flush=True)


if __name__ == "__main__":
    for number in (71, 72, 73):
        with ThreadPoolExecutor() as pool:
            list(pool.map(partial(measure, sys.argv[1], number), ("false", "true")))
