"""What every actor of one recording shares."""
import asyncio
import random
from dataclasses import dataclass, field
from typing import Any, Coroutine

from ..client import Client, Sink
from ..cluster import Cluster
from ..record import now_ms


async def sleep_until(time_ms: int) -> None:
    await asyncio.sleep(max(0, time_ms - now_ms()) / 1000)


@dataclass
class Stage:
    cluster: Cluster
    sink: Sink
    seed: int
    tasks: asyncio.TaskGroup
    countries: tuple[str, ...] = ("",)  # Each viewer is in one of these.
    packages: tuple[str, ...] = ()  # Viewers choose these as they do sponsors.
    lists_allowed: bool = False  # Rules name the countries that may watch, which every release reads alike.
    _turns: dict[str, asyncio.Lock] = field(default_factory=dict)

    def client(self, actor: str, role: str, member: str = "", country: str = "") -> Client:
        return Client(actor, role, self.sink, self.cluster.trust, member, country)

    def turn_at(self, match: str) -> asyncio.Lock:
        """Held by whoever is changing the match's territories."""
        return self._turns.setdefault(match, asyncio.Lock())

    def dice(self, actor: str) -> random.Random:
        return random.Random(f"{self.seed} {actor}")

    def spawn(self, work: Coroutine[Any, Any, Any]) -> asyncio.Task[Any]:
        return self.tasks.create_task(work)
