#!/usr/bin/env python3
"""Plays one host's part in a rehearsal on a cluster from lay_out.py, whose nodes are already running.

Run it on every host with the same options, at least 20 s before the start. The hosts' clocks must agree. It
applies the scenario's `isolate` happenings, which must name their sites by number, and no other fault.
"""

import argparse
import json
import subprocess
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import host_usage
from host_faults import isolate, sleep_until, take_half_the_cpu

GATHERING_S = 20
HALF_CPU_S = 60
Task = tuple[float, Callable[[], object]]


def run_touchline(arguments: list[str], log: Path) -> None:
    with log.open("w") as output:
        subprocess.run(["touchline", *arguments], stdout=output, stderr=output, check=True)


def rehearsal_tasks(
    options: argparse.Namespace, layout: dict[str, Any], for_rehearse: list[str]
) -> list[Task]:
    cluster, partners = f"--cluster={options.folder}", layout["plays_viewers_of"]
    commands = {}
    if options.host == layout["coordinator"]:
        commands["log"] = ["rehearse", str(options.scenario), cluster, f"--listen=0.0.0.0:{options.port}"]
        commands["log"] += [f"--workers={layout['workers'] * len(partners)}", f"--report={options.out}.json"]
        commands["log"] += [f"--start-at={options.start_at * 1000}", *for_rehearse]
    if options.host in partners:
        commands["workers.log"] = ["rehearse-worker", cluster, f"--host={partners[options.host]}"]
        commands["workers.log"] += [f"--coordinator=http://{layout['coordinator']}:{options.port}"]
        commands["workers.log"] += [f"--processes={layout['workers']}"]
    return [
        (options.start_at - GATHERING_S, partial(run_touchline, command, Path(f"{options.out}.{suffix}")))
        for suffix, command in commands.items()
    ]


def isolation_tasks(options: argparse.Namespace, scenario: dict[str, Any]) -> list[Task]:
    settings = tomllib.loads((options.folder / "touchline.toml").read_text())
    tasks: list[Task] = []
    for happening in scenario.get("happening", []):
        if happening["do"] == "isolate":
            site = settings["site"][int(happening["target"].removeprefix("site:"))]["name"]
            edges = [node for node in settings["node"] if node.get("site") == site]
            at_s = options.start_at + happening["at_s"]
            if any(edge["host"] == options.host for edge in edges):
                tasks.append((at_s, partial(isolate, edges, settings["node"], at_s + happening["for_s"])))
    return tasks


def run_on_time(task: Task) -> None:
    at_s, action = task
    sleep_until(at_s)
    action()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `touchline rehearse`.")
    parser.add_argument("folder", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--host", required=True, help="this host, as the layout names it")
    parser.add_argument("--start-at", type=int, required=True, help="second 0, in Unix seconds")
    parser.add_argument("--out", required=True, help="the path of the report and logs, without a suffix")
    parser.add_argument("--port", type=int, default=7900, help="the coordinator's")
    parser.add_argument(
        "--half-cpu-at", type=int, help="the second when every fourth host loses half its CPU"
    )
    options, for_rehearse = parser.parse_known_args()
    layout = json.loads((options.folder / "layout.json").read_text())
    scenario = tomllib.loads(options.scenario.read_text())

    usage = Path(f"{options.out}.usage")
    tasks = rehearsal_tasks(options, layout, for_rehearse) + isolation_tasks(options, scenario)
    tasks.append((0, partial(host_usage.record, usage, options.start_at, scenario["duration_s"])))
    if options.half_cpu_at is not None and options.host in list(layout["plays_viewers_of"])[::4]:
        at_s = options.start_at + options.half_cpu_at
        tasks.append((at_s, partial(take_half_the_cpu, at_s + HALF_CPU_S)))
    with ThreadPoolExecutor(len(tasks)) as threads:
        list(threads.map(run_on_time, tasks))


if __name__ == "__main__":
    main()
