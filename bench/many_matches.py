"""How many matches with tracking some cores carry, and how soon they catch up after an outage.

Three origin machines and three edges run on the cores that this program is given. Each match has a
`touchline feed` of its own, at 10 frames a second. Every origin machine is then killed for 10 s.

    PYTHONPATH=tests taskset -c 0-3 python3 bench/many_matches.py build/release/touchline 500 --feed-cores 4-7
"""
import argparse
import json
import os
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from independent.cluster import Cluster
from independent.faults import launch

_PERIOD_S = 2
_OUTAGE_S = 10
_MAX_CATCH_UP_S = 25


class Saturday(ExitStack):
    def __init__(self, program: Path, folder: Path) -> None:
        super().__init__()
        options = f"--no-feed --port={launch.reserve_ports()} --sites=3 --machines=1 --threads=1"
        with launch.up(program, folder, *options.split()):
            self.cluster = Cluster(folder)
        self.program, self.folder = program, folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, command: list[str]) -> None:
        with (self.folder / "logs" / f"{name}.log").open("ab") as log:
            self.processes[name] = self.enter_context(subprocess.Popen(command, stdout=log, stderr=log))
        self.callback(self.processes[name].kill)

    def feed(self, index: int, cores: str) -> None:
        command = f"{self.program} feed --cluster {self.folder} --match m{index} --seed {index + 1}"
        self.start(f"feed{index}", (f"taskset -c {cores} {command}" if cores else command).split())

    def ages_s(self) -> dict[str, float]:
        """For each match, the time less its video's length. That varies by one period if it keeps time."""
        token = {"Authorization": f"Bearer {self.cluster.operator_token}"}
        request = urllib.request.Request(self.cluster.origins[-1].url + "/v1/matches", headers=token)
        try:
            with urllib.request.urlopen(request, timeout=3) as answer:
                listed = json.load(answer)["matches"]
        except OSError:
            return {}
        return {each["match"]: time.monotonic() - _PERIOD_S * each["segments"] for each in listed}

    def processor_ticks(self) -> Counter[str]:
        """For each kind of process."""
        ticks: Counter[str] = Counter()
        for name, process in self.processes.items():
            fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
            ticks["edge" if "-" in name else name.rstrip("0123456789")] += int(fields[11]) + int(fields[12])
        return ticks


def watch(day: Saturday, seconds: float) -> dict[str, float]:
    """Gives each match's age just after a segment that came on time."""
    began, before = time.monotonic(), day.processor_ticks()
    seen: dict[str, list[float]] = {}
    while time.monotonic() < began + seconds:
        for match, age_s in day.ages_s().items():
            seen.setdefault(match, []).append(age_s)
        time.sleep(0.43)
    ticks = (time.monotonic() - began) * os.sysconf("SC_CLK_TCK")
    cores = {kind: round(used / ticks, 2) for kind, used in (day.processor_ticks() - before).items()}
    if not seen:
        raise SystemExit(f"The origins did not list their matches. Cores: {cores}")
    late_s = max(max(ages) - min(ages) - _PERIOD_S for ages in seen.values())
    print(f"{len(seen)} matches fell at most {max(late_s, 0):.1f} s behind. Cores: {cores}", flush=True)
    return {match: min(ages) for match, ages in seen.items()}


def lose_the_origins(day: Saturday, on_time_s: dict[str, float]) -> None:
    machines = day.cluster.origins + day.cluster.etcd
    for node in machines:
        day.processes[node.name].kill()
    time.sleep(_OUTAGE_S)
    for node in machines:
        day.start(node.name, node.argv)
    began = time.monotonic()
    while (waited_s := time.monotonic() - began) < _MAX_CATCH_UP_S:
        ages_s = day.ages_s()
        behind = sum(ages_s.get(match, 1e18) - age_s > _PERIOD_S + 0.5 for match, age_s in on_time_s.items())
        print(f"{waited_s:.1f}:{behind if ages_s else 'down'}", end=" ", flush=True)
        if not behind:
            print(f"\nAll had caught up {time.monotonic() - began:.1f} s after the origins were started.")
            return
        time.sleep(0.5)
    print("\nThey did not catch up.")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("matches", type=int)
    parser.add_argument("--feed-cores", default="", help="for the feeds, which otherwise share the cluster's")
    parser.add_argument("--seconds", type=float, default=15, help="for which to watch before the outage")
    parser.add_argument("--folder", type=Path, help="a new folder in which to keep the logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch, Saturday(
        options.program, options.folder or Path(scratch)
    ) as day:
        for node in day.cluster.nodes:
            day.start(node.name, node.argv)
        time.sleep(4)
        for index in range(options.matches):
            day.feed(index, options.feed_cores)
            time.sleep(0.03)
        time.sleep(4)
        lose_the_origins(day, watch(day, options.seconds))
        if ended := [name for name, process in day.processes.items() if process.poll() is not None]:
            print(f"These ended by themselves: {ended}")


main()
