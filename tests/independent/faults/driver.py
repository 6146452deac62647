"""What the fault cases are made of: targets within the fault model, ways to break them, and the record."""
import asyncio
import random
from collections import Counter
from contextlib import asynccontextmanager, contextmanager, suppress
from typing import AsyncIterator, Iterable, Iterator

from ..cluster import Node
from ..record import Spell, now_ms
from ..recorder.players import Player
from ..recorder.recording import MatchDay
from .machines import Machines, until_healthy

PROCESS_FAULTS = ("kill", "freeze", "wipe", "rollback", "corrupt")
NETWORK_FAULTS = ("cut", "isolate")
RECOVERY_S = 90
_CALM_S = 3


class Driver:
    def __init__(self, day: MatchDay, machines: Machines) -> None:
        self.day, self.machines, self.cluster = day, machines, day.stage.cluster
        self.dice = day.stage.dice("faults")
        self.healthy_at = 0  # When the last spell ended.
        self._hurt: list[Node] = []  # In the present spell.

    def site(self) -> list[Node]:
        """One site, or one machine in a network too small to lose a site."""
        sites = list(self.cluster.sites.values())
        return self.dice.choice(sites) if len(sites) >= 3 else [self.dice.choice(self.cluster.edges)]

    def neighbours(self) -> list[Node]:
        """A site and its viewers' commonest first fallback, if the network is large enough to lose two."""
        site = self.site()
        fallbacks = Counter(
            self.cluster.edge_at(player.session.urls[1]).site for player in self.players_at(site)
        )
        del fallbacks[site[0].site]
        if len(self.cluster.sites) < 5:
            return site
        other = fallbacks.most_common(1)[0][0] if fallbacks else self.dice.choice(self.others(site)).site
        return site + self.cluster.sites[other]

    def origin_machine(self) -> list[Node]:
        return list(self.dice.choice(list(zip(self.cluster.origins, self.cluster.etcd))))

    def origin_region(self) -> list[Node]:
        """One origin machine, if there are no regions."""
        return self.dice.choice(self.machines.regions) if self.machines.regions else self.origin_machine()

    def others(self, nodes: list[Node]) -> list[Node]:
        return [edge for edge in self.cluster.edges if edge not in nodes]

    def players_at(self, nodes: list[Node]) -> list[Player]:
        return [player for player in self.day.audience.watching if player.session.machine in nodes]

    @asynccontextmanager
    async def spell(self, name: str, kind: str = "fault", slowed: Iterable[Node] = ()) -> AsyncIterator[None]:
        """Records the spell, which lasts until every node is healthy again, and the edges that it hurt."""
        began, self._hurt = now_ms(), list(slowed)
        print(f"{began} {name}", flush=True)
        yield
        with suppress(TimeoutError):
            async with asyncio.timeout(RECOVERY_S) as limit:
                await until_healthy(self.cluster)
        if limit.expired():
            self.day.stage.sink(Spell("no_recovery", name, began, now_ms()))
        self.healthy_at = now_ms()
        edges = [edge.name for edge in self.cluster.edges if edge in self._hurt]
        self.day.stage.sink(Spell(kind, name, began, self.healthy_at, edges=edges))
        await asyncio.sleep(_CALM_S + self.dice.uniform(0, 2))

    @contextmanager
    def _held(self, nodes: list[Node]) -> Iterator[None]:
        began = now_ms()
        yield
        self.day.stage.sink(Spell("held", " ".join(node.address for node in nodes), began, now_ms()))

    @asynccontextmanager
    async def broken(self, how: str, nodes: list[Node]) -> AsyncIterator[None]:
        machines = self.machines
        self._hurt += nodes
        if how == "freeze":
            machines.freeze(nodes)
            with self._held(nodes):
                yield
            machines.wake(nodes)
        elif how in NETWORK_FAULTS:
            assert machines.network
            machines.network.cut(nodes, [node for node in self.cluster.nodes if node not in nodes])
            if how == "isolate":
                machines.network.cut_clients_from(nodes)
            with self._held(nodes):
                yield
            machines.network.heal()
        elif how == "lose_origins":
            assert machines.network
            machines.network.cut(nodes, self.cluster.origins)
            yield
            machines.network.heal()
        else:
            if how == "rollback":
                await machines.copy_disks(nodes)
                await asyncio.sleep(6)
            machines.kill(nodes)
            self.day.stage.sink(Spell("killed", " ".join(node.address for node in nodes), now_ms(), now_ms()))
            if how == "wipe":
                await machines.empty_disks(nodes)
            elif how == "rollback":
                await machines.restore_disks(nodes)
            elif how == "corrupt":
                machines.corrupt_disks(nodes, random.Random(self.dice.random()))
            yield
            machines.start(nodes)


def names(nodes: list[Node]) -> str:
    return " ".join(node.name for node in nodes)
