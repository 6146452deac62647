"""Kills, freezes and restarts the nodes of this host, and tampers with their disks."""
import asyncio
import os
import random
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

from ..client import Client
from ..cluster import Cluster, Node
from . import hog
from .fronts import Fronts
from .network import Network

_SLICE_S = 0.1


def _state(pid: int) -> str:
    """The kernel's letter for a process, or X once it has gone."""
    try:
        return Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[0]
    except (FileNotFoundError, ProcessLookupError):
        return "X"


def is_running(pid: int) -> bool:
    return _state(pid) not in "ZX"


class Machines:
    def __init__(self, folder: Path, network: Network | None) -> None:
        self.network = network
        self.fronts: Fronts | None = None
        self.own_clocks: list[Node] = []
        self.regions: list[list[Node]] = []  # Origins and etcd members that fail together.
        self._found_dead: list[str] = []
        self._folder = folder
        self._children: dict[Node, subprocess.Popen[bytes]] = {}

    def start(self, nodes: list[Node]) -> None:
        for node in nodes:
            with (self._folder / "logs" / f"{node.name}.log").open("ab") as log:
                self._children[node] = subprocess.Popen(
                    node.argv,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    group=self.network.group_of(node) if self.network else None,
                )
            node.pid = self._children[node].pid

    def kill(self, nodes: list[Node]) -> None:
        running = [node for node in nodes if node in self._children]
        self._found_dead += [node.name for node in running if not is_running(node.pid)]
        self._signal(running, signal.SIGKILL)
        for node in running:
            self._children.pop(node).wait()

    def kill_all(self) -> None:
        self.kill(list(self._children))

    async def until_ended(self, node: Node) -> None:
        """For a node that must end by itself."""
        while node in self._children and self._children[node].poll() is None:
            await asyncio.sleep(0.2)
        self._children.pop(node, None)

    def crashed(self) -> list[str]:
        """The nodes that have ended though nobody killed them."""
        return self._found_dead + [node.name for node in self._children if not is_running(node.pid)]

    def freeze(self, nodes: list[Node]) -> None:
        self._signal(nodes, signal.SIGSTOP)

    def wake(self, nodes: list[Node]) -> None:
        self._signal(nodes, signal.SIGCONT)

    def give_own_clocks(self, nodes: list[Node], library: str) -> None:
        """From their next start, these nodes' wall clocks follow `set_clock`."""
        self.own_clocks = nodes
        for node in nodes:
            self.set_clock(node, "+0")
            node.argv = [
                "env",
                f"LD_PRELOAD={library}",
                f"FAKETIME_TIMESTAMP_FILE={self._folder / node.name}.clock",
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                *node.argv,
            ]

    def set_clock(self, node: Node, offset: str) -> None:
        draft = self._folder / "next.clock"
        draft.write_text(offset + "\n")
        draft.replace(self._folder / f"{node.name}.clock")

    async def starve(self, nodes: list[Node], share: float, seconds: float) -> None:
        for _ in range(int(seconds / _SLICE_S)):
            self.freeze(nodes)
            await asyncio.sleep(_SLICE_S * (1 - share))
            self.wake(nodes)
            await asyncio.sleep(_SLICE_S * share)

    async def crowd_out(self, nodes: list[Node], share: float, seconds: float, turn: int) -> None:
        """The nodes move to one core, and a real-time process takes all but that share of it."""
        cores = os.sched_getaffinity(0)
        core = sorted(cores)[-turn % len(cores)]

        def pin(to: set[int]) -> None:
            for thread in (path for node in nodes for path in Path(f"/proc/{node.pid}/task").iterdir()):
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread.name), to)

        pin({core})
        command = ["taskset", "-c", core, sys.executable, hog.__file__, 1 - share, seconds]
        await asyncio.to_thread(subprocess.check_call, list(map(str, command)))
        pin(cores)

    async def replace_hosts(self, members: list[Node]) -> None:
        """A new host for an etcd member also lacks the file beside its data folder."""
        await self.empty_disks(members)
        for member in members:
            Path(f"{member.data_dir}.enrolled").unlink()

    async def empty_disks(self, nodes: list[Node]) -> None:
        for node in nodes:
            await asyncio.to_thread(shutil.rmtree, node.data_dir)
            Path(node.data_dir).mkdir()

    def corrupt_disks(self, nodes: list[Node], dice: random.Random) -> None:
        """Spoils a few short stretches of every file."""
        for path in sorted(path for node in nodes for path in Path(node.data_dir).rglob("*")):
            if path.is_file() and (size := path.stat().st_size):
                with path.open("r+b") as file:
                    for _ in range(dice.choice([1, 1, 20])):
                        file.seek(dice.randrange(size))
                        file.write(dice.randbytes(min(size - file.tell(), dice.choice([1, 64]))))

    async def copy_disks(self, nodes: list[Node]) -> None:
        """Each node is frozen while it is copied, so the copy is a state that its disk really had."""
        for node in nodes:
            self.freeze([node])
            while _state(node.pid) not in "TZX":
                await asyncio.sleep(0.002)
            await asyncio.to_thread(shutil.copytree, node.data_dir, self._folder / f"{node.name}.copy")
            self.wake([node])

    async def restore_disks(self, nodes: list[Node]) -> None:
        await self.empty_disks(nodes)
        for node in nodes:
            (self._folder / f"{node.name}.copy").replace(node.data_dir)

    def _signal(self, nodes: list[Node], number: signal.Signals) -> None:
        for node in nodes:
            os.kill(node.pid, number)  # It is a child and not yet reaped, so the pid is still its own.


async def until_healthy(cluster: Cluster) -> None:
    """An etcd member has no health route that an outsider may ask, so it only has to listen."""
    client = Client("fault driver", "operator", lambda entry: None, cluster.trust)
    for node in cluster.nodes:
        while not await (_listens(node) if node.role == "etcd" else _is_healthy(client, node)):
            await asyncio.sleep(0.2)
    origin = next(node for node in cluster.nodes if node.role == "origin")
    while not await _shards_are_whole(client, origin, cluster.operator_token):
        await asyncio.sleep(0.2)
    client.close()


async def _shards_are_whole(client: Client, origin: Node, token: str) -> bool:
    answer = await client.ask("GET", f"{origin.url}/v1/cluster", token=token)
    return answer.ok and answer.json()["short_shards"] == 0


async def _is_healthy(client: Client, node: Node) -> bool:
    return (await client.ask("GET", f"{node.url}/healthz")).ok


async def _listens(node: Node) -> bool:
    with suppress(OSError):
        (await asyncio.open_connection(urlsplit(node.url).hostname, node.port))[1].close()
        return True
    return False
