"""Publishes one match by the publisher's rules, with repeats, and with rivals that race at two origins.

Every request is repeated until it is settled (not 503 and not silence), so the record says what was stored.
"""
import asyncio
import itertools
import json

from ..client import Upload
from ..record import Exchange, Json, now_ms
from .events import EventMaker
from .stage import Stage, sleep_until

SEGMENT_MS = 2000
_SILENCE_S = 0.5
CATALOGUE: Json = {
    "languages": ["en", "es", "de", "ja", "cy"],
    "stats": ["none", "score", "radar", "player:h9", "possession"],
    "sponsors": ["aurora", "kestrel", "marlin", "quince"],
    "cost": 100,
}


class Publisher:
    catalogue = CATALOGUE
    _history_ms = 0  # How long ago the match began.
    _next_own_time = 0

    def __init__(self, stage: Stage, match: str, event_lag_ms: int, phase_ms: int = 0) -> None:
        """With an event lag near 2 s, stamps run level with the video, so events race the seal."""
        self.match = match
        self.stalled_until = 0
        self._stage, self._event_lag_ms, self._phase_ms = stage, event_lag_ms, phase_ms
        self._client = stage.client(f"publisher of {match}", "publisher")
        self._dice = stage.dice(f"publisher {event_lag_ms}")
        self._playing = True

    def finish(self) -> None:
        self._playing = False

    async def create(self) -> None:
        await self._settle(
            "PUT", "", json.dumps(self.catalogue).encode(), 0, token=self._stage.cluster.operator_token
        )

    async def withdraw(self, sponsor: str) -> None:
        await self._settle("DELETE", f"/sponsors/{sponsor}", b"", 0, token=self._stage.cluster.operator_token)

    async def play(self) -> None:
        await asyncio.gather(self._video(), self._events())
        await self._settle("POST", "/end", b"", 0)
        self._client.close()

    async def _video(self) -> None:
        start = now_ms() // SEGMENT_MS * SEGMENT_MS + self._phase_ms - self._history_ms
        stored: list[bytes] = []
        while self._playing:
            number = len(stored)
            self._next_own_time = start + number * SEGMENT_MS
            await sleep_until(self._next_own_time + SEGMENT_MS)
            await sleep_until(self.stalled_until)
            rivals = [self._base(number) for _ in range(2 if self._dice.random() < 0.15 else 1)]
            winner = await self._race("PUT", f"/segments/{number}", rivals, start + number * SEGMENT_MS)
            stored.append(rivals[winner])
            if self._dice.random() < 0.3:
                old = self._dice.randrange(len(stored))
                await self._race("PUT", f"/segments/{old}", [stored[old]], start + old * SEGMENT_MS)

    def _base(self, number: int) -> bytes:
        return self._dice.randbytes(self._dice.randrange(200, 900))

    def _match_time(self) -> int:
        return now_ms()

    async def _events(self) -> None:
        maker = EventMaker(self._dice)
        feed: list[Json] = []
        while self._playing:
            await asyncio.sleep(self._dice.uniform(0.05, 0.35))
            seq, stamp = len(feed) + 1, self._match_time() - self._event_lag_ms
            rivals = [maker.batch(seq, stamp)]
            if self._dice.random() < 0.1:
                rivals.append([maker.incident(seq, stamp), maker.incident(seq + 1, stamp)])
            overlap = feed[-self._dice.randrange(1, 30) :] if self._dice.random() < 0.2 else []
            bodies = ["\n".join(map(json.dumps, overlap + batch)).encode() for batch in rivals]
            won = rivals[await self._race("POST", "/events", bodies)]
            maker.stored(won)
            feed += won

    async def _race(self, method: str, path: str, rivals: list[bytes], own_time: int = 0) -> int:
        """Sends each rival to an origin of its own, a lone one sometimes to two. Returns the winner."""
        first = self._dice.randrange(len(self._stage.cluster.origins))
        bodies = rivals * 2 if len(rivals) == 1 and self._dice.random() < 0.2 else rivals
        answers = await asyncio.gather(
            *(self._settle(method, path, body, first + place, own_time) for place, body in enumerate(bodies))
        )
        return next((place for place, answer in enumerate(answers) if answer.ok), 0) % len(rivals)

    async def _settle(
        self,
        method: str,
        path: str,
        body: bytes | Upload,
        first: int,
        own_time: int = 0,
        token: str = "",
        headers: dict[str, str] | None = None,
    ) -> Exchange:
        origins = self._stage.cluster.origins
        headers = (headers or {}) | ({"Touchline-Time": str(own_time)} if own_time else {})
        attempts: set[asyncio.Task[Exchange]] = set()
        for turn in itertools.count():
            url = f"{origins[(first + turn) % len(origins)].url}/v1/matches/{self.match}{path}"
            attempts.add(
                self._stage.spawn(
                    self._client.ask(
                        method, url, body, token or self._stage.cluster.publisher_token, 3000, headers
                    )
                )
            )
            done, attempts = await asyncio.wait(attempts, timeout=_SILENCE_S, return_when="FIRST_COMPLETED")
            if settled := [task.result() for task in done if task.result().status not in (0, 503)]:
                break
            if done and turn >= len(origins):
                await asyncio.sleep(0.1)
        return settled[0]
