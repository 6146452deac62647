"""An upgrade while viewers watch, and then the manual's way from one region to three."""
import argparse
import asyncio
import subprocess
from dataclasses import replace
from pathlib import Path
from typing import Callable

from ..cluster import Cluster, Node
from ..record import Spell, now_ms
from ..recorder import lineups, recording
from ..recorder.ladder import LadderPublisher
from . import billing, launch
from .driver import RECOVERY_S, Driver, names
from .fronts import Fronts
from .machines import Machines, until_healthy
from .network import Network

_LEAVE_S = 15  # etcd ends by itself once it is no longer a member.
_FIRST_PORT = 8100
_AFTER_UPGRADE_S = 40  # Time for an ad break and a blackout.


class _Operator:
    def __init__(self, driver: Driver, options: argparse.Namespace) -> None:
        self._driver, self._cluster, self._machines = driver, driver.cluster, driver.machines
        self._program, self._rtt_ms = str(options.program.resolve()), options.origin_rtt_ms
        self._options = options
        self._folder = str(self._cluster.path.parent)
        self._old = list(self._cluster.nodes)
        self._old_release = subprocess.check_output([options.old, "--version"], text=True).strip()
        self._regions = [self._cluster.origins + self._cluster.etcd]

    async def upgrade(self) -> None:
        for node in self._cluster.nodes:
            node.argv[0] = self._program
        if self._options.by_changelog:
            await self._follow_changelog()
        else:
            await self._restart(self._origin_machines() + [[edge] for edge in self._cluster.edges])
        for publisher in self._driver.day.publishers:
            if isinstance(publisher, LadderPublisher):
                async with self._driver.spell(f"the encoder of {publisher.match} is upgraded", "outage"):
                    publisher.upgrade_encoder(self._options.program)

    async def relocate(self) -> None:
        """The first region is lost for good at the end."""
        for step in ("start", "switch", "finish"):
            await self._run("rotate", "etcd", step, "--cluster", self._folder)
            await self._restart(self._origin_machines())
        await self._replace("origin1", "us=127.0.0.2")
        await self._replace("origin2", "asia=127.0.0.3")
        last = self._origin_machines()[0]
        async with self._driver.spell(f"the first region is lost: {names(last)}"):
            self._machines.kill(last)
            await asyncio.sleep(8)
            await self._remove(last)
        async with self._driver.spell("its successor joins"):
            await self._add("eu=127.0.0.4")
        for machine in self._origin_machines():
            async with self._driver.spell(f"wipe: {names(machine)}"), self._driver.broken("wipe", machine):
                await asyncio.sleep(3)

    async def _follow_changelog(self) -> None:
        cluster = ("--cluster", self._folder)
        await self._run("backup", *cluster, f"{self._folder}/backup", program=self._options.old)
        # This stands in for systemd, and restarts the node whose file appears.
        wish = f"{self._folder}/{{name}}.restart"
        command = f"touch {wish}; while test -e {wish}; do sleep 0.1; done"
        restart = asyncio.create_task(self._run("restart", *cluster, "--with", command))
        while not restart.done():
            await asyncio.sleep(0.1)
            for node in self._cluster.nodes:
                if (path := Path(wish.format(name=node.name))).exists():
                    await self._restart([[node]], path.unlink)
        await restart
        await self._run("keys", "--dir", self._folder)

    def _origin_machines(self) -> list[list[Node]]:
        return [list(machine) for machine in zip(self._cluster.origins, self._cluster.etcd)]

    async def _run(self, *words: str, program: Path | None = None) -> None:
        process = await asyncio.create_subprocess_exec(program or self._program, *words)
        if await process.wait() != 0:
            raise RuntimeError(f"touchline {' '.join(words)} failed")

    async def _restart(self, machines: list[list[Node]], stopped: Callable[[], None] = lambda: None) -> None:
        for machine in machines:
            async with self._driver.spell(f"restart: {names(machine)}"), self._driver.broken("kill", machine):
                for node in (node for node in machine if node in self._old):
                    self._note_upgrade(node)
                stopped()

    def _note_upgrade(self, node: Node) -> None:
        self._old.remove(node)
        sink = self._driver.day.stage.sink
        if node.role == "edge":
            sink(Spell("old_edge", node.address, 0, now_ms()))
        if node.role == "edge" and self._old_release == "0.5.0":
            sink(Spell("reworded", node.address, now_ms(), now_ms()))
        elif node.role == "origin":
            sink(Spell("old_origins", node.name, 0, now_ms()))

    async def _replace(self, name: str, successor: str) -> None:
        machine = next(machine for machine in self._origin_machines() if machine[0].name == name)
        async with self._driver.spell(f"{successor} joins"):
            # With the third region, the first has half of the origins, and its newest gives up its vote.
            steps = [self._start_again(machine[1])] if len(self._regions) == 2 else []
            await asyncio.gather(self._add(successor), *steps)
        async with self._driver.spell(f"{name} leaves"):
            await self._remove(machine)

    async def _start_again(self, member: Node) -> None:
        """As `touchline start` would, once it has ended."""
        async with asyncio.timeout(RECOVERY_S):
            await self._machines.until_ended(member)
        self._machines.start([member])

    async def _add(self, origin: str) -> None:
        where = ["--origins", origin, "--origin-rtt-ms", str(self._rtt_ms), "--shared-hosts"]
        await self._run("init", "--dir", self._folder, "--add", *where)
        listed = Cluster(self._cluster.path)
        machine = [listed.origins[-1], listed.etcd[-1]]
        self._regions.append(machine)
        assert self._machines.network
        self._machines.network.add(machine)
        self._machines.network.set_regions([(region, []) for region in self._regions])
        self._machines.start(machine)
        await self._run("add", "--cluster", self._folder, "--timeout", "90")
        self._cluster.nodes += machine
        self._cluster.origins.append(machine[0])
        self._cluster.etcd.append(machine[1])

    async def _remove(self, machine: list[Node]) -> None:
        await self._run("remove", machine[0].name, "--cluster", self._folder, "--timeout", "90")
        async with asyncio.timeout(_LEAVE_S):
            await self._machines.until_ended(machine[1])
        self._machines.kill(machine)
        for nodes in (self._cluster.nodes, self._cluster.origins, self._cluster.etcd):
            nodes[:] = [node for node in nodes if node not in machine]


def record_it(options: argparse.Namespace, folder: Path) -> None:
    named = {"ladders": lineups.ladders(options.old), "contract": lineups.contract(options.old)}
    lineup = replace(named.get(options.lineup, lineups.WHOLE), lists_allowed=True)
    viewers = options.viewers or lineup.viewers
    Network.prepare()
    fronts = Fronts(options.program, folder, _FIRST_PORT)
    settings = (
        *(lineup.settings or [f"--capacity={viewers}"]),
        *(fronts.options if lineup.under_contract else ()),
    )
    with launch.up(
        options.old, folder, "--no-feed", "--sites=5", "--machines=1", f"--port={_FIRST_PORT}", *settings
    ):
        cluster = Cluster(folder)
    network = Network(cluster)
    machines = Machines(folder, network)
    matches: list[str] = []

    async def move(day: recording.MatchDay) -> None:
        matches.extend(day.matches)
        operator = _Operator(Driver(day, machines), options)
        await operator.upgrade()
        await (asyncio.sleep(_AFTER_UPGRADE_S) if options.upgrade_only else operator.relocate())
        for name in machines.crashed():
            day.stage.sink(Spell("crash", f"{name} ended by itself", now_ms(), now_ms()))

    async def record() -> None:
        await asyncio.wait_for(until_healthy(cluster), 120)
        await recording.record(cluster, options.records[0], options.seed, viewers, move, lineup)
        if options.faketime:
            options.records.append(folder / "bills.jsonl.gz")
            await billing.record(cluster, machines, matches, options.faketime, options.records[-1])

    try:
        with network.distance(options.origin_rtt_ms):
            machines.start(cluster.nodes)
            if lineup.under_contract:
                fronts.start()
            asyncio.run(record())
    finally:
        fronts.stop()
        machines.kill_all()
