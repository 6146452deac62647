"""One viewer's session: the join, preferences, and receipts that wait to be confirmed."""
import asyncio
import itertools
from contextlib import suppress
from urllib.parse import urljoin, urlsplit

from .. import segment
from ..cluster import Node
from ..record import Exchange, Json
from .publisher import CATALOGUE
from .stage import Stage


class Session:
    def __init__(
        self, stage: Stage, name: str, match: str, member: str = "", numbered: bool = False, country: str = ""
    ) -> None:
        self.stage, self.name, self.match = stage, name, match
        self.dice = stage.dice(name)
        self.member = member or name
        self.country = country or stage.dice(f"home of {name}").choice(stage.countries)
        self.aside = stage.client(name, "aside", self.member, self.country)
        self.id = self.playlist = ""
        self.urls: list[str] = []  # The first is where the viewer is now.
        self.next_segment, self.is_replay = 0, False
        self.unconfirmed: dict[int, str] = {}
        self._numbered, self._attempts = numbered, itertools.count(1)

    @property
    def machine(self) -> Node:
        return self.stage.cluster.edge_at(self.urls[0])

    def url_at(self, edge: Node) -> str:
        return edge.url + urlsplit(self.urls[0]).path

    def any_url(self) -> str:
        return self.url_at(self.dice.choice(self.stage.cluster.edges))

    def choices(self) -> Json:
        return {
            "language": self.dice.choice(CATALOGUE["languages"]),
            "stats": self.dice.choice(CATALOGUE["stats"]),
            "sponsor": self.dice.choice([*CATALOGUE["sponsors"], *self.stage.packages]),
        }

    async def join(self) -> None:
        while not (answer := await self.join_at(self.dice.choice(self.stage.cluster.edges).url)).ok:
            await asyncio.sleep(int(answer.headers.get("retry-after", 1)))

    async def join_at(self, edge_url: str, choices: Json = None) -> Exchange:
        url, token = f"{edge_url}/v1/matches/{self.match}/sessions", self.stage.cluster.member_token(
            self.member, self.country
        )
        answer = await self.aside.ask("POST", url, choices or self.choices(), token, 2500)
        if answer.status == 201:
            joined = answer.json()
            self.id, self.urls, self.next_segment = joined["session"], joined["urls"], joined["next_segment"]
            self.playlist, self.is_replay = joined["playlist"], joined.get("replay", False)
        return answer

    def attempt_at(self, choices: Json) -> Json:
        """The body of the next attempt at a change."""
        return choices | {"sender": "player", "attempt": next(self._attempts)} if self._numbered else choices

    async def change_preferences(self, url: str, choices: Json = None) -> None:
        """Tries at `url`, and then at two other edges. What stays unconfirmed is left in doubt."""
        choices = choices or self.choices()
        for place in (url, self.any_url(), self.any_url()):
            if (
                await self.aside.ask(
                    "PUT", f"{place}/preferences", self.attempt_at(choices), patience_ms=2000
                )
            ).ok:
                return

    async def acknowledge(self, url: str, receipts: list[str]) -> None:
        answer = await self.aside.ask("POST", f"{url}/acks", {"receipts": receipts}, patience_ms=2000)
        if answer.ok:
            self.confirm(answer.json()["acked"])

    def confirm(self, numbers: list[int]) -> None:
        for number in numbers:
            self.unconfirmed.pop(number, None)

    async def settle_receipts(self) -> None:
        while self.unconfirmed:
            await self.acknowledge(self.any_url(), list(self.unconfirmed.values()))
            await asyncio.sleep(0.5 if self.unconfirmed else 0)

    async def fetch_aside(self, url: str, number: int, patience_ms: int = 2500, redirects: int = 0) -> str:
        """Asks for a segment outside playback, and returns its receipt, if any."""
        wait_ms = min(patience_ms - 500, 25_000)
        answer = await self.aside.ask("GET", f"{url}/{number}.m4s?wait={wait_ms}", patience_ms=patience_ms)
        if answer.status == 307 and redirects:
            moved = session_url_of(urljoin(answer.url, answer.headers["location"]))
            return await self.fetch_aside(moved, number, patience_ms, redirects - 1)
        return receipt_in(answer)


def session_url_of(segment_url: str) -> str:
    return segment_url.split("?")[0].rsplit("/", 1)[0].split("/tracks/")[0]


def receipt_in(answer: Exchange) -> str:
    with suppress(segment.Malformed):  # The judge reports it.
        if answer.status == 200:
            return str(segment.parse(answer.content, pixels=None).viewer.get("receipt") or "")
    return ""
