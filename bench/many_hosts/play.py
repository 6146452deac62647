#!/usr/bin/env python3
"""Plays one host's part in a rehearsal on a cluster from lay_out.py, from empty disks to the report.

Run it on every host with the same options, within a few minutes. The hosts' clocks must agree. It applies the
scenario's `isolate` happenings, of sites and of origins, and no other fault.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import host_record
import limit
import node_metrics
import servers
from host_faults import isolate, leads_etcd, sleep_until, take_cpu

AUDIT_TIMEOUT_S = 360  # longer than all the coordinator's own limits together
FAULT_NOTICE_S = 10
LEADER_CHECK_S = 0.5


def parse_options() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to `touchline rehearse`.", allow_abbrev=False
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--host", required=True, help="this host, as the layout names it")
    parser.add_argument("--out", required=True, help="the path of the report and record, without a suffix")
    parser.add_argument("--logs", help="the same for the logs, if they belong elsewhere")
    parser.add_argument("--scratch", type=Path, help="where the nodes' data goes, until the end")
    parser.add_argument("--port", type=int, default=7900, help="the coordinator's")
    parser.add_argument(
        "--control", type=float, metavar="MBIT_S", help="the lean server, paced so for each edge"
    )
    parser.add_argument("--metrics", action="store_true", help="also record all metrics once a segment")
    parser.add_argument("--hog-at", type=float, help="the second when a real-time process takes hosts' CPU")
    parser.add_argument("--hog-for", type=float, default=60, help="seconds")
    parser.add_argument("--hog-share", type=float, default=0.5, help="of each core")
    parser.add_argument("--hog-every", type=int, default=4, help="one in this many hosts of edges")
    return parser.parse_known_args()


def ask_for_start(coordinator: str) -> float:
    """Second 0 in Unix seconds, or 0 if it is not yet known."""
    with urlopen(f"{coordinator}/start", timeout=5) as answer:
        return int(answer.read()) / 1000


def wait_for_start(coordinator: str) -> float:
    deadline_s = time.time() + servers.START_TIMEOUT_S + 60
    while time.time() < deadline_s:
        try:
            if start_s := ask_for_start(coordinator):
                return start_s
        except OSError:
            pass
        time.sleep(0.5)
    raise SystemExit("the rehearsal did not begin; see the coordinator's log")


def wait_for_end(coordinator: str) -> None:
    """The coordinator reads the totals after the play, so the nodes must run until it has gone."""
    deadline_s = time.time() + AUDIT_TIMEOUT_S
    while time.time() < deadline_s:
        try:
            ask_for_start(coordinator)
        except OSError as error:
            if isinstance(getattr(error, "reason", None), ConnectionRefusedError):
                return
        time.sleep(1)


def apply_fault(options: argparse.Namespace, nodes: list[dict[str, Any]], fault: dict[str, Any]) -> None:
    """A fault that names no node is for whichever origin machine then has etcd's leader."""
    at_s = fault["at_ms"] / 1000
    lost = [node for node in nodes if node["name"] in fault["nodes"]]
    own = [node for node in nodes if node["host"] == options.host]
    if not lost and (member := next((node for node in own if node.get("role") == "etcd"), None)):
        sleep_until(at_s - LEADER_CHECK_S)
        lost = own if leads_etcd(member, options.folder / "keys") else []
    if any(node in own for node in lost):
        sleep_until(at_s)
        isolate(lost, nodes, fault["undo_at_ms"] / 1000)


def ask_for_faults(coordinator: str) -> list[dict[str, Any]]:
    deadline_s = time.time() + FAULT_NOTICE_S
    while True:
        try:
            with urlopen(f"{coordinator}/faults", timeout=FAULT_NOTICE_S / 4) as answer:
                return list(json.load(answer))
        except OSError:
            if time.time() > deadline_s:
                raise
            time.sleep(0.5)


def follow_faults(
    options: argparse.Namespace, scenario: dict[str, Any], coordinator: str, start_s: float
) -> None:
    """The coordinator chooses each fault's nodes, and announces them ahead."""
    nodes, seen = servers.read_nodes(options.folder), 0
    for at_s in sorted({each["at_s"] for each in scenario["happening"] if each["do"] == "isolate"}):
        sleep_until(start_s + at_s - FAULT_NOTICE_S)
        faults = ask_for_faults(coordinator)
        for fault in faults[seen:]:
            if fault["do"] == "isolate":
                apply_fault(options, nodes, fault)
        seen = len(faults)


def hog(options: argparse.Namespace, start_s: float) -> None:
    hosts = list(dict.fromkeys(node["host"] for node in servers.read_nodes(options.folder) if "site" in node))
    if options.host in hosts[:: options.hog_every]:
        sleep_until(start_s + options.hog_at)
        take_cpu(options.hog_share, start_s + options.hog_at + options.hog_for)


def follow_schedule(
    options: argparse.Namespace, scenario: dict[str, Any], coordinator: str, **noted: object
) -> None:
    """A task that fails leaves the host's programs running, so that there is still a report."""
    start_s, duration_s = wait_for_start(coordinator), scenario["duration_s"]
    scraper = node_metrics.Scraper(options.folder, options.host)
    tasks: list[Callable[[], None]] = [
        partial(follow_faults, options, scenario, coordinator, start_s),
        partial(host_record.record, Path(f"{options.out}.record.gz"), scraper, scenario, start_s, **noted),
    ]
    if options.hog_at is not None:
        tasks.append(partial(hog, options, start_s))
    if options.metrics:
        file = Path(f"{options.out}.metrics.gz")
        tasks.append(partial(node_metrics.record, file, scraper, start_s, duration_s))
    with ThreadPoolExecutor(len(tasks)) as threads:
        for begun in [threads.submit(task) for task in tasks]:
            if error := begun.exception():
                traceback.print_exception(error)
    wait_for_end(coordinator)


def play(options: argparse.Namespace, for_rehearse: list[str], scratch: Path, stack: ExitStack) -> int:
    folder, host = options.folder.resolve(), options.host
    layout = json.loads((folder / "layout.json").read_text())
    played, coordinator = layout["plays_viewers_of"], f"http://{layout['coordinator']}:{options.port}"
    if options.control is None:
        cluster, scenario_file = folder / "cluster.json", options.scenario
        commands = servers.cluster_commands(folder, host, scratch)
    else:
        cluster = servers.describe_control(folder, scratch)
        scenario_file = servers.control_scenario(options.scenario, scratch)
        commands = servers.control_commands(folder, host, options.control)
        for_rehearse = [*for_rehearse, "--peer"]
    rehearse = ["touchline", "rehearse", str(scenario_file), f"--cluster={cluster}", *for_rehearse]
    scenario = json.loads(subprocess.check_output([*rehearse, "--check", f"--sites={layout['sites']}"]))

    if host in played:
        commands["workers"] = ["touchline", "rehearse-worker", f"--cluster={cluster}"]
        commands["workers"] += [f"--coordinator={coordinator}", f"--processes={layout['workers']}"]
        commands["workers"] += [f"--host={','.join(played[host])}"]
    logs = options.logs or options.out
    for name, command in commands.items():
        stack.enter_context(servers.running(command, Path(f"{logs}.{name}.log")))
    if host != layout["coordinator"]:
        follow_schedule(options, scenario, coordinator)
        return 0
    costs = limit.costs(scenario["match"])  # while this host has nothing else to do
    servers.wait_until_healthy(cluster)
    rehearse += [f"--listen=0.0.0.0:{options.port}", f"--workers={layout['workers'] * len(played)}"]
    rehearse += [f"--report={options.out}.json"]
    process = stack.enter_context(servers.running(rehearse, Path(f"{options.out}.log")))
    follow_schedule(options, scenario, coordinator, limit=costs)
    return process.wait(AUDIT_TIMEOUT_S)


def main() -> None:
    options, for_rehearse = parse_options()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch, ExitStack() as stack:
        sys.exit(play(options, for_rehearse, Path(scratch), stack))


if __name__ == "__main__":
    main()
