"""Matches with a rights contract: encrypted and rewindable, with a package, ad breaks and blackouts."""
import asyncio
from pathlib import Path

from .. import media
from ..record import Json, now_ms
from . import ad_server
from .ladder import LadderPublisher
from .publisher import CATALOGUE, SEGMENT_MS, Publisher
from .stage import Stage

PACKAGE = "rota"
_TERMS = {"rewind_s": 14_400, "protection": {"scheme": "cbcs", "rotate_s": 10}}
_PACKAGE_TERMS = {
    "rotate_s": 4,
    "sponsors": [
        {"sponsor": "aurora"},
        {"sponsor": "kestrel", "countries": ["GB"]},
        {"sponsor": "marlin", "cap_s": 12},
    ],
}
_CREATIVES = {"boots": "magenta", "cola": "cyan", "tea": "orange"}
_PLAN = {"ads": [{"creative": "boots"}, {"creative": "cola"}, {"creative": "tea", "countries": ["GB"]}]}
_AD_S = 4
_SERVER_ASKED_AFTER_S = 30  # From the end of a break.
_LONGEST_S = 3600


async def operate(stage: Stage, match: str, method: str, route: str, body: Json = b"") -> None:
    """Repeats an operator's request until some origin confirms it."""
    client = stage.client(f"operator of {match}", "operator")
    dice, cluster = stage.dice(f"{route} {now_ms()}"), stage.cluster
    # An ad takes long to encode, and only its own answer tells the judge of a break.
    patience_ms = 300_000 if route.startswith(("creatives/", "breaks")) else 1500
    while True:
        url = f"{dice.choice(cluster.origins).url}/v1/matches/{match}/{route}"
        if (await client.ask(method, url, body, cluster.operator_token, patience_ms)).ok:
            return client.close()
        await asyncio.sleep(0.3)


async def set_blackout(stage: Stage, match: str, on: bool) -> None:
    barred = ["US"] if on else []
    allowed = [country for country in stage.countries if country not in barred]
    rule: Json = {"allow": allowed} if stage.lists_allowed else {"deny": barred, "unknown": "allow"}
    await operate(stage, match, "PUT", "rights", rule)


class _Contract(Publisher):
    """The match is under way by the time that it has been created, since ads need its video."""

    async def create(self) -> None:
        await super().create()
        await operate(self._stage, self.match, "PUT", f"packages/{PACKAGE}", _PACKAGE_TERMS)
        self._publishing = self._stage.spawn(super().play())
        self._chores = [self._stage.spawn(self._change_territories()), self._stage.spawn(self._read_totals())]

    async def play(self) -> None:
        await self._publishing
        await set_blackout(self._stage, self.match, False)  # Some viewers may be waiting to join.

    def finish(self) -> None:
        for chore in self._chores:
            chore.cancel()
        super().finish()

    async def _read_totals(self) -> None:
        """The auditor starts only once every match has been created."""
        while True:
            await asyncio.sleep(10)
            await operate(self._stage, self.match, "GET", "impressions")

    async def _change_territories(self) -> None:
        while True:
            await asyncio.sleep(self._dice.uniform(20, 30))
            async with self._stage.turn_at(self.match):
                await set_blackout(self._stage, self.match, True)
                await asyncio.sleep(self._dice.uniform(8, 16))
                await set_blackout(self._stage, self.match, False)


class ArchivedPublisher(_Contract):
    """Uploads its own H.264, so the judge knows the clear bytes. Its start is already in the archive."""

    catalogue = CATALOGUE | _TERMS
    _history_ms = 400_000

    async def create(self) -> None:
        self._init, self._segments = await asyncio.to_thread(media.small_video, _LONGEST_S)
        await super().create()
        while self._next_own_time < now_ms() - 2 * SEGMENT_MS:
            await asyncio.sleep(0.1)

    async def _video(self) -> None:
        await self._settle("PUT", "/init", self._init, 0, headers={"Touchline-Segment": "0"})
        await super()._video()

    def _base(self, number: int) -> bytes:
        self.stalled_until = max(self.stalled_until, now_ms() + 40)  # So that the past gets events too.
        return self._segments[number]

    def _match_time(self) -> int:
        return min(now_ms(), (self._next_own_time or now_ms() - self._history_ms) + SEGMENT_MS)


class AdvertisingPublisher(_Contract, LadderPublisher):
    catalogue = LadderPublisher.catalogue | _TERMS
    _source = f"testsrc=size=640x360:rate=10,realtime[out0];sine={media.MATCH_HZ}:r=48000[out1]"

    def __init__(
        self, stage: Stage, event_lag_ms: int, program: Path, parts: int, has_server: bool = False
    ) -> None:
        self._has_server = has_server
        super().__init__(stage, f"ladder-{now_ms()}-{parts}", event_lag_ms, program, parts)

    async def create(self) -> None:
        await super().create()
        for name, colour in _CREATIVES.items():
            file = await asyncio.to_thread(media.advert, colour, _AD_S)
            await operate(self._stage, self.match, "PUT", f"creatives/{name}", file)
        plan: Json = _PLAN
        if self._has_server:
            self._server, url = await ad_server.start(self._stage.dice("ad server"))
            plan = plan | {"vast": {"url": url, "requests_per_s": 200}}
        await operate(self._stage, self.match, "PUT", "ads", plan)
        self._chores.append(self._stage.spawn(self._run_breaks()))

    async def _run_breaks(self) -> None:
        while True:
            await asyncio.sleep(self._dice.uniform(14, 26))
            # Its answer must be in the record, even if the match is about to end.
            await asyncio.shield(
                operate(self._stage, self.match, "POST", "breaks", {"duration_s": 2 * _AD_S})
            )
            await asyncio.sleep(_SERVER_ASKED_AFTER_S if self._has_server else 0)
