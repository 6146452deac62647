"""Records what clients send and get back while nodes fail, and judges the record. See PROMISES.md."""
import argparse
import asyncio
import json
import resource
import shutil
import signal
import sys
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path
from typing import ContextManager

from . import record
from .cluster import Cluster
from .faults import launch, relocation
from .faults.cases import CASES, SUITES
from .faults.driver import RECOVERY_S, Driver
from .faults.fronts import Fronts
from .faults.machines import Machines, until_healthy
from .faults.network import Network
from .judge import verdict
from .judge.history import History
from .recorder import activities, crowd, lineups, recording

_REGIONS = 3


def judge(options: argparse.Namespace) -> bool:
    history = History(record.read(options.records), options.clock_slack_ms)
    leniency = verdict.Leniency(options.excuse_busy_host, options.known_issue, tuple(options.unjudged))
    decided = verdict.decide(history, leniency)
    print(verdict.report(history, decided))
    return not decided.violations


def record_only(options: argparse.Namespace) -> bool:
    asyncio.run(
        recording.record(
            Cluster(options.cluster),
            options.out,
            options.seed,
            options.viewers or lineups.WHOLE.viewers,
            lambda day: activities.all_for(day, options.seconds),
        )
    )
    return True


def record_crowd(options: argparse.Namespace) -> bool:
    async def watch(day: recording.MatchDay) -> None:
        await crowd.watch(day.stage, day.audience, day.matches[0], options.viewers, options.seconds)

    asyncio.run(
        recording.record(Cluster(options.cluster), options.out, options.seed, 0, watch, lineups.CROWD)
    )
    return True


def note_fault(options: argparse.Namespace) -> bool:
    began = record.now_ms()
    time.sleep(options.seconds)
    kind = "outage" if options.outage else "fault"
    try:
        asyncio.run(asyncio.wait_for(until_healthy(Cluster(options.cluster)), RECOVERY_S))
    except TimeoutError:
        kind = "no_recovery"
    print(json.dumps(vars(record.Spell(kind, options.name, began, record.now_ms(), edges=options.edges))))
    return True


def run(options: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"touchline-check-{options.seed}-"))
    print(f"The record and the logs are in {folder}, which is kept if the check fails.", flush=True)
    special = {
        "parts": lineups.PARTS,
        "ladders": lineups.ladders(options.program),
        "contract": lineups.contract(options.program),
        "rights": lineups.contract(options.program),
        "overflow": lineups.overflow(options.program),
        "overload": lineups.CROWD,
        "quotas": lineups.CROWD_ON_ALL_THREADS,
    }
    options.lineup = special.get(options.suite, lineups.WHOLE)
    options.viewers = options.viewers or options.lineup.viewers
    options.partitions |= options.origin_rtt_ms > 0
    if options.partitions:
        Network.prepare()
    apart = [f"--regions={_REGIONS}", f"--origin-rtt-ms={options.origin_rtt_ms}"]
    port = options.port or launch.reserve_ports()
    fronts = Fronts(options.program, folder, port)
    with launch.up(
        options.program,
        folder,
        "--no-feed",
        f"--sites={options.sites}",
        f"--machines={options.machines}",
        *(options.lineup.settings or [f"--capacity={options.viewers}"]),
        *([f"--origins={options.origins}"] if options.origins != 3 else []),
        *(apart if options.origin_rtt_ms else []),
        *(fronts.options if options.lineup.under_contract else ()),
        f"--port={port}",
    ):
        cluster = Cluster(folder)
    for edge, offset in zip(cluster.edges, ("+2h", "-2h") if options.faketime else ()):
        preload = f"LD_PRELOAD={options.faketime}"
        edge.argv = ["env", preload, f"FAKETIME={offset}", "FAKETIME_DONT_FAKE_MONOTONIC=1", *edge.argv]
    machines = Machines(folder, Network(cluster) if options.partitions else None)
    if options.faketime:
        machines.give_own_clocks([cluster.origins[0], *cluster.edges[2:4]], options.faketime)
    options.records = [folder / "record.jsonl.gz"]
    try:
        with _distance(options.origin_rtt_ms, cluster, machines):
            machines.start(cluster.nodes)
            if options.lineup.under_contract:
                machines.fronts = fronts
                fronts.start()
            asyncio.run(_record_faults(options, cluster, machines))
    finally:
        machines.kill(cluster.nodes)
        fronts.stop()
    passed = judge(options)
    if passed and not options.keep:
        shutil.rmtree(folder)
    return passed


def relocate(options: argparse.Namespace) -> bool:
    folder = Path(tempfile.mkdtemp(prefix=f"touchline-check-{options.seed}-"))
    print(f"The record and the logs are in {folder}, which is kept if the check fails.", flush=True)
    options.records = [folder / "record.jsonl.gz"]
    relocation.record_it(options, folder)
    passed = judge(options)
    if passed and not options.keep:
        shutil.rmtree(folder)
    return passed


def _distance(rtt_ms: int, cluster: Cluster, machines: Machines) -> ContextManager[None]:
    """Each site stands beside one region of origins, and is that far from the other regions' origins."""
    if not rtt_ms or not machines.network:
        return nullcontext()
    machines.regions = cluster.origin_regions(_REGIONS)
    sites = list(cluster.sites.values())
    beside = [[edge for site in sites[first::_REGIONS] for edge in site] for first in range(_REGIONS)]
    machines.network.set_regions(list(zip(machines.regions, beside)))
    return machines.network.distance(rtt_ms)


async def _record_faults(options: argparse.Namespace, cluster: Cluster, machines: Machines) -> None:
    async def break_things(day: recording.MatchDay) -> None:
        driver = Driver(day, machines)
        cases = [case.__name__ for case in SUITES[options.suite]] if options.cases is None else options.cases
        cases += ["random_fault"] * options.random
        for case in driver.dice.sample(cases, len(cases)):
            await CASES[case](driver)
        for name in machines.crashed():
            day.stage.sink(record.Spell("crash", f"{name} ended by itself", record.now_ms(), record.now_ms()))

    await asyncio.wait_for(until_healthy(cluster), 120)
    await recording.record(
        cluster, options.records[0], options.seed, options.viewers, break_things, options.lineup
    )


def _parser() -> argparse.ArgumentParser:
    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--seed", type=int, default=1)
    load.add_argument("--viewers", type=int, help="300, or fewer for parts and ladders")
    judging = argparse.ArgumentParser(add_help=False)
    judging.add_argument("--clock-slack-ms", type=int, default=5, help="how far the nodes' clocks may be off")
    judging.add_argument(
        "--excuse-busy-host",
        action="store_true",
        help="do not judge slowness while the record shows that this host was overloaded",
    )
    judging.add_argument("--known-issue", default="", metavar="RULE", help="fail unless this rule is broken")
    judging.add_argument("--unjudged", nargs="*", default=[], metavar="RULE", help="only count these")
    parser = argparse.ArgumentParser("python3 -m independent", description=__doc__)
    commands = parser.add_subparsers(required=True)

    command = commands.add_parser("run", parents=[load, judging], help="start a cluster, break it and judge")
    command.set_defaults(command=run)
    command.add_argument("program", type=Path)
    command.add_argument("--sites", type=int, default=6)
    command.add_argument("--machines", type=int, default=2)
    command.add_argument("--port", type=int, help="the first of the cluster's ports; by default free ones")
    command.add_argument("--suite", choices=SUITES, default="sites")
    command.add_argument(
        "--cases",
        nargs="*",
        choices=CASES,
        metavar="CASE",
        help=f"instead of a suite, some of: {', '.join(CASES)}",
    )
    command.add_argument("--random", type=int, default=0, help="how many more faults to draw from the seed")
    command.add_argument("--partitions", action="store_true", help="as root, under `unshare --net`")
    command.add_argument("--origins", type=int, choices=(3, 5), default=3)
    command.add_argument(
        "--origin-rtt-ms", type=int, default=0, help="three regions, that far apart. It implies --partitions"
    )
    command.add_argument("--faketime", metavar="LIBRARY", help="libfaketimeMT.so.1, to set clocks wrong")
    command.add_argument("--keep", action="store_true", help="keep the record and the logs of a pass too")

    command = commands.add_parser(
        "relocate", parents=[load, judging], help="upgrade a cluster, and move it from one region to three"
    )
    command.set_defaults(command=relocate)
    command.add_argument("old", type=Path, help="the program that the cluster starts with")
    command.add_argument("program", type=Path)
    command.add_argument("--origin-rtt-ms", type=int, default=80)
    command.add_argument(
        "--by-changelog",
        action="store_true",
        help="upgrade by its steps, instead of killing each node in turn",
    )
    command.add_argument("--upgrade-only", action="store_true", help="stay in one region")
    command.add_argument("--lineup", choices=("ladders", "contract"), help="real video, as in that suite")
    command.add_argument("--faketime", metavar="LIBRARY", help="libfaketimeMT.so.1, to reach the final bills")
    command.add_argument("--keep", action="store_true", help="keep the record and the logs of a pass too")

    command = commands.add_parser("record", parents=[load], help="record a cluster that others break")
    command.set_defaults(command=record_only)
    command.add_argument("cluster", type=Path, help="cluster.json, or its folder")
    command.add_argument("out", type=Path)
    command.add_argument("--seconds", type=int, default=120)

    command = commands.add_parser("crowd", help="record a crowd, on a cluster that others overload")
    command.set_defaults(command=record_crowd)
    command.add_argument("cluster", type=Path, help="cluster.json, or its folder")
    command.add_argument("out", type=Path)
    command.add_argument("--seed", type=int, default=1)
    command.add_argument("--viewers", type=int, default=crowd.SIZE)
    command.add_argument("--seconds", type=int, default=120)

    command = commands.add_parser("note", help="print the line for a fault that others are about to apply")
    command.set_defaults(command=note_fault)
    command.add_argument("cluster", type=Path, help="cluster.json, or its folder")
    command.add_argument("name")
    command.add_argument(
        "--seconds", type=int, default=5, help="when to start waiting for every node's health"
    )
    command.add_argument("--edges", nargs="*", default=[], metavar="NAME", help="the edges that it hurts")
    command.add_argument("--outage", action="store_true", help="it is beyond the fault model")

    command = commands.add_parser("judge", parents=[judging], help="judge a record in one or more files")
    command.set_defaults(command=judge)
    command.add_argument("records", type=Path, nargs="+")
    return parser


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is stopped.
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    arguments = _parser().parse_args()
    sys.exit(0 if arguments.command(arguments) else 1)
