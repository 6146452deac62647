"""Players that use a CDN, a shared URL or DASH, take sound and keys, and go back in the match."""
import asyncio
from dataclasses import replace

from .. import cenc, dash, segment
from ..client import Silence
from ..record import Exchange, now_ms
from .players import LivePlayer, StockPlayer
from .session import Session, receipt_in

_CDN_SILENCE_MS = 1200
_CDN_SHUNNED_MS = 5000
_SILENCE_MS = 500


class CdnPlayer(LivePlayer):
    """An app that can fetch its video from the CDN. It takes any byte for life."""

    _cdn_failed = 0

    async def _fetch(self, wait_ms: int, query: str) -> Exchange:
        cdn = "failed" if now_ms() < self._cdn_failed + _CDN_SHUNNED_MS else "1"
        url = f"{self.session.urls[0]}/{self.session.next_segment}.m4s?wait={wait_ms}&cdn={cdn}{query}"
        answer = await self.client.ask(
            "GET", url, patience_ms=_SILENCE_MS, silence=Silence(wait_ms, _SILENCE_MS)
        )
        if "touchline-video" not in answer.headers:
            return answer
        video = await self.client.ask("GET", answer.headers["touchline-video"], patience_ms=_CDN_SILENCE_MS)
        if not video.ok:
            self._cdn_failed = now_ms()
            await asyncio.sleep(0.5 if cdn == "failed" else 0)
            return replace(answer, status=204)
        return replace(answer, body=segment.joined(answer.content, video.content).decode("latin-1"))


class FullStockPlayer(StockPlayer):
    """It also takes each segment's key and sound, and now and then its first frame."""

    silence: Silence | None = Silence(0, 2600)

    def __init__(self, session: Session) -> None:
        super().__init__(session)
        self._keys: set[str] = set()

    async def _get_segment(self, number: int) -> Exchange:
        answer = await super()._get_segment(number)
        if answer.status == 200:
            for key in cenc.key_ids(answer.content) - self._keys:
                self._keys |= {key} if (await self._get(f"keys/{key}")).ok else set()
            if b'"compositor":"pixels"' in answer.content:  # Only the ladders have sound.
                await self._get(f"tracks/2/{number}.m4s")
            if self.session.dice.random() < 0.2:
                await self._get(f"iframes/{number}.mp4")
        return answer


class NativePlayer(FullStockPlayer):
    """Knows only the shared URL, as a television does."""

    role = "native"
    _patience_ms = 12_000
    silence = None

    @property
    def _url(self) -> str:
        return self.session.playlist.removesuffix("/master.m3u8")


class DashPlayer(FullStockPlayer):
    async def _reload(self) -> Exchange:
        answer = await self._get("manifest.mpd")
        if answer.status == 200:
            self._newest = max([self._newest, *dash.starts(answer.body)[0]])
            self._ended = 'type="static"' in answer.body
            await asyncio.sleep(1)
        return answer


class RewindingPlayer(FullStockPlayer):
    """Jumps to any moment, plays a few segments at twice their speed, and jumps again."""

    role = "rewound"

    async def step(self) -> bool:
        session, answer = self.session, await self._get("timeline")
        if not answer.ok:
            await self._fail_over()
            return True
        timeline = answer.json()
        start = session.dice.randint(timeline["first"], timeline["newest"])
        await self._get(f"live.m3u8?start={start}{session.dice.choice(['', '&_HLS_skip=YES'])}")
        for number in range(start, min(start + 6, timeline["newest"] + 1)):
            await self._watch(number)
            await asyncio.sleep(1)
        return not timeline["ended"]

    async def _watch(self, number: int) -> None:
        session = self.session
        while not (answer := await self._get_segment(number)).ok and answer.status != 410:
            await self._fail_over()
        self._failures = 0
        if receipt := receipt_in(answer):
            session.unconfirmed[number] = receipt
            await session.acknowledge(session.urls[0], list(session.unconfirmed.values()))

    async def watch_replay(self) -> None:
        """All of it, so the record also has every key."""
        while not (answer := await self._get("live.m3u8?start=0")).ok:
            await self._fail_over()
        for number in segment.listed_numbers(answer.body):
            await self._watch(number)
        await self.session.settle_receipts()
