"""Ways to play a session: by the player rules, whole or in parts, and as a stock HLS player does."""
import asyncio
from abc import ABC, abstractmethod
from contextlib import suppress
from urllib.parse import urljoin

from .. import segment
from ..client import Silence
from ..record import Exchange, now_ms
from .publisher import SEGMENT_MS
from .session import Session, receipt_in, session_url_of

_SILENCE_MS = 500
_LEAST_WAIT_MS = 200
_PART_WAIT_MS = 600
_CONNECT_MS = 3000
_STOCK_PATIENCE_MS = 2600


class Player(ABC):
    role: str

    def __init__(self, session: Session) -> None:
        self.session = session
        self.client = session.stage.client(session.name, self.role)
        self.hoard: list[tuple[int, str]] | None = None  # If set, receipts go here and are not sent.
        self._failures = 0

    @abstractmethod
    async def step(self) -> bool:
        """Makes one attempt at the next segment. False means that there will be no more."""

    def _played(self, answer: Exchange) -> None:
        self._keep_receipt(answer)
        self.session.next_segment += 1

    def _keep_receipt(self, answer: Exchange) -> None:
        session = self.session
        receipt = receipt_in(answer)
        if receipt and self.hoard is not None:
            self.hoard.append((session.next_segment, receipt))
        elif receipt and session.dice.random() > 0.03:  # The rest are fetched only, and must not count.
            session.unconfirmed[session.next_segment] = receipt

    async def _fail_over(self) -> None:
        urls = self.session.urls
        urls.append(urls.pop(0))
        self._failures += 1
        rounds, tried = divmod(self._failures, len(urls))
        if tried == 0:
            await asyncio.sleep(self.session.dice.uniform(0.5, 1) * min(4, 0.25 * 2 ** min(rounds, 4)))


class LivePlayer(Player):
    role = "live"
    _track = ""
    _due = 0
    _least_lag_ms = 1 << 60

    async def step(self) -> bool:
        session = self.session
        wait_ms = min(max(self._due + 100 - now_ms(), _LEAST_WAIT_MS), SEGMENT_MS + 100)
        acks = ",".join(list(session.unconfirmed.values())[:50])
        answer = await self._fetch(wait_ms, acks and f"&ack={acks}")
        if answer.ok:
            self._failures = 0
            session.confirm([int(n) for n in answer.headers.get("touchline-acked", "").split(",") if n])
        if answer.status == 200:
            self._expect_next(answer)
            self._played(answer)
        elif answer.status == 307:
            self._move_to(urljoin(answer.url, answer.headers["location"]))
        elif answer.status not in (204, 410):
            await self._refused(answer)
        return answer.status != 410

    async def _refused(self, answer: Exchange) -> None:
        await self._fail_over()

    async def _fetch(self, wait_ms: int, query: str) -> Exchange:
        url = f"{self.session.urls[0]}/{self._track}{self.session.next_segment}.m4s?wait={wait_ms}{query}"
        return await self.client.ask("GET", url, patience_ms=wait_ms + _SILENCE_MS)

    def _move_to(self, segment_url: str) -> None:
        moved = session_url_of(segment_url)
        self.session.urls = [moved, *(other for other in self.session.urls if other != moved)]

    def _expect_next(self, answer: Exchange) -> None:
        with suppress(segment.Malformed, KeyError):
            own_time = segment.parse(answer.content, pixels=None).overlay["time"]
            self._least_lag_ms = min(self._least_lag_ms, int(answer.headers["touchline-arrived"]) - own_time)
            self._due = own_time + self._least_lag_ms + SEGMENT_MS


class SimplestPlayer(LivePlayer):
    """Takes any byte for life, as a full network needs. `LivePlayer` gives the whole answer that long."""

    async def _fetch(self, wait_ms: int, query: str) -> Exchange:
        url = f"{self.session.urls[0]}/{self.session.next_segment}.m4s?wait={wait_ms}{query}"
        return await self.client.ask(
            "GET", url, patience_ms=_CONNECT_MS, silence=Silence(wait_ms, _SILENCE_MS)
        )


class RenditionPlayer(LivePlayer):
    """Changes between a ladder's two renditions."""

    def _played(self, answer: Exchange) -> None:
        super()._played(answer)
        self._track = self.session.dice.choice(["", "tracks/1/", "tracks/1/"])


class PartsPlayer(LivePlayer):
    """Asks for each segment's parts in turn, until it is told that there is no further one."""

    _part: int | None = 0  # None for a segment that came in one piece.

    async def _fetch(self, wait_ms: int, query: str) -> Exchange:
        return await super()._fetch(
            _PART_WAIT_MS, query if self._part is None else f"&part={self._part}{query}"
        )

    def _played(self, answer: Exchange) -> None:
        self._keep_receipt(answer)
        if self._part is None:
            self._go_on()
        else:
            self._part += 1

    async def _refused(self, answer: Exchange) -> None:
        if answer.status != 404 or self._part is None:
            await self._fail_over()
        elif self._part:
            self._go_on()
        else:
            self._part = None

    def _go_on(self) -> None:
        self.session.next_segment, self._part = self.session.next_segment + 1, 0


class StockPlayer(Player):
    """Follows the playlist three segments behind, forgets redirects, and acknowledges by POST."""

    role = "stock"
    _newest = -1
    _ended = False
    _patience_ms = _STOCK_PATIENCE_MS
    silence: Silence | None = None

    def __init__(self, session: Session) -> None:
        super().__init__(session)
        self._listed: dict[int, tuple[str, str]] = {}

    async def step(self) -> bool:
        session = self.session
        if session.next_segment <= self._newest - (0 if self._ended else 3):
            answer = await self._get_segment(session.next_segment)
            if answer.status == 200:
                self._played(answer)
                if session.unconfirmed:
                    await session.acknowledge(self._url, list(session.unconfirmed.values()))
        else:
            answer = await self._reload()
        if answer.status == 200:
            self._failures = 0
        else:
            await self._fail_over()
        return answer.status != 410 and not (self._ended and session.next_segment > self._newest)

    @property
    def _url(self) -> str:
        return self.session.urls[0]

    async def _reload(self) -> Exchange:
        blocking = self._newest >= 0 and self._failures == 0
        answer = await self._get(f"live.m3u8?_HLS_msn={self._newest + 1}" if blocking else "live.m3u8")
        if answer.status == 200:
            self._newest = max([self._newest, *segment.listed_numbers(answer.body)])
            self._listed |= segment.listed(answer.body)
            self._ended = "#EXT-X-ENDLIST" in answer.body
            await asyncio.sleep(0 if blocking else 0.2)
        return answer

    async def _get_segment(self, number: int) -> Exchange:
        return await self._get(self._listed[number][1] if number in self._listed else f"{number}.m4s")

    async def _get(self, name: str) -> Exchange:
        url = urljoin(f"{self._url}/", name)
        for _ in range(5):
            answer = await self.client.ask("GET", url, patience_ms=self._patience_ms, silence=self.silence)
            if answer.status != 307:
                break
            url = urljoin(url, answer.headers["location"])
        return answer


class PatientStockPlayer(StockPlayer):
    """For a full link, on which a segment takes about its own length to come. It fetches inits too."""

    _patience_ms = 10_000
    _init = ""

    async def _get_segment(self, number: int) -> Exchange:
        init = self._listed[number][0] if number in self._listed else self._init
        if init != self._init and (await self._get(init)).ok:
            self._init = init
        return await super()._get_segment(number)
