"""The operator, who reads the totals at every node all match long, and every session's count at the end."""
import asyncio
import itertools

from ..cluster import Node
from ..record import Exchange, now_ms
from .session import Session
from .stage import Stage

_READERS = 32  # A session's reading takes a round trip between sites, and there are thousands.


class Auditor:
    def __init__(self, stage: Stage, matches: list[str]) -> None:
        self._stage, self._matches = stage, matches
        self._client = stage.client("operator", "operator")
        self._dice = stage.dice("operator")

    async def watch(self, sessions: list[Session]) -> None:
        watched: set[str] = set()
        async with asyncio.TaskGroup() as watchers:
            while True:
                for node in self._nodes():
                    if node.url not in watched:
                        watched.add(node.url)
                        watchers.create_task(self._watch_at(node, sessions))
                await asyncio.sleep(1)

    async def close_books(self, sessions: list[Session]) -> None:
        """Call it once nobody acknowledges any more."""
        quiet_since = now_ms()
        for match in self._matches:
            while (await self._read_anywhere(f"{match}/impressions")).json()["complete_as_of"] < (
                quiet_since + 2000
            ):
                await asyncio.sleep(0.5)
        await asyncio.gather(*(self._read_each(sessions[first::_READERS]) for first in range(_READERS)))
        await asyncio.sleep(3)  # Every node is read once more.

    def _nodes(self) -> list[Node]:
        """Origins can be added and removed during a recording."""
        return self._stage.cluster.edges + self._stage.cluster.origins

    async def _read_each(self, sessions: list[Session]) -> None:
        for session in sessions:
            await self._read_anywhere(f"{session.match}/impressions/{session.id}")

    async def _watch_at(self, node: Node, sessions: list[Session]) -> None:
        for turn in itertools.count():
            match = self._matches[turn % len(self._matches)]  # More can start meanwhile.
            await asyncio.sleep(self._dice.uniform(0.2, 1))
            await self._read(node, f"{match}/impressions")
            if sessions and self._dice.random() < 0.2:
                session = self._dice.choice(sessions)
                await self._read(node, f"{session.match}/impressions/{session.id}")

    async def _read_anywhere(self, path: str) -> Exchange:
        while not (answer := await self._read(self._dice.choice(self._nodes()), path, 3000)).ok:
            await asyncio.sleep(0.2)
        return answer

    async def _read(self, node: Node, path: str, patience_ms: int = 60_000) -> Exchange:
        """Long patience keeps the connection through a freeze, which shows that the process is the same."""
        return await self._client.ask(
            "GET",
            f"{node.url}/v1/matches/{path}",
            token=self._stage.cluster.operator_token,
            patience_ms=patience_ms,
        )
