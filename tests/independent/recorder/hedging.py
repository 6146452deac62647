"""A player that keeps a slow request open and asks its fallbacks as well. It hedges sooner than it need."""
import asyncio
from urllib.parse import urlsplit

from ..client import Client
from ..record import Entry, Exchange, now_ms
from .players import LivePlayer
from .session import Session, session_url_of

_GRACE_MS = 100
_GAP_MS = 300
_DEADLINE_MS = 1000  # After `wait`. From then on it does not accept being told to stay.
_GIVE_UP_MS = 10_000
_LONGEST_PAUSE_MS = 1000


class HedgingPlayer(LivePlayer):
    _pause_ms = 0

    def __init__(self, session: Session) -> None:
        super().__init__(session)
        self._unrecorded: list[Entry] = []
        self.client = Client(session.name, self.role, self._unrecorded.append, session.stage.cluster.trust)

    async def step(self) -> bool:
        more = await super().step()
        await asyncio.sleep(self._pause_ms / 1000)
        self._pause_ms = 0
        return more

    def _played(self, answer: Exchange) -> None:
        super()._played(answer)
        self._pause_ms = min(int(answer.headers.get("touchline-pause", 0)), _LONGEST_PAUSE_MS)

    async def _fetch(self, wait_ms: int, query: str) -> Exchange:
        """The hedges that lose are recorded as asides, since nothing of them is played."""
        requests = [self._request(self.session.urls[0], f"wait={wait_ms}{query}")]
        try:
            winner = await self._race(requests, wait_ms, query)
        finally:
            for request in requests:
                request.cancel()
        await asyncio.wait(requests)
        for entry in self._unrecorded:
            assert isinstance(entry, Exchange)
            if entry is not winner and (entry.parameter("hedge") or entry.status == 200):
                entry.role = "aside"
            self.session.stage.sink(entry)
        self._unrecorded.clear()
        if winner.ok:
            self._move_to(winner.url)
        return winner

    async def _race(self, requests: list[asyncio.Task[Exchange]], wait_ms: int, query: str) -> Exchange:
        own, *fallbacks = self.session.urls
        first, pending, pause_ms = requests[0], set(requests), wait_ms + _GRACE_MS
        deadline = now_ms() + wait_ms + _DEADLINE_MS
        said_stay: list[str] = []
        while True:
            done, pending = await asyncio.wait(
                pending, timeout=pause_ms / 1000, return_when="FIRST_COMPLETED"
            )
            if first in done:
                return first.result()
            for answer in (request.result() for request in done):
                if "touchline-stay" in answer.headers:
                    said_stay.append(session_url_of(answer.url))
                elif answer.status in (200, 204, 307, 410):
                    return answer
            pause_ms, overdue = _GAP_MS, now_ms() >= deadline
            candidates = said_stay if overdue and said_stay else fallbacks
            if candidates and (overdue or not said_stay):
                hedge = f"wait=200{query}&hedge={2 if overdue else 1}&from={urlsplit(own).netloc}"
                requests.append(self._request(candidates.pop(0), hedge))
                pending.add(requests[-1])

    def _request(self, session_url: str, query: str) -> asyncio.Task[Exchange]:
        url = f"{session_url}/{self.session.next_segment}.m4s?{query}"
        return self.session.stage.spawn(self.client.ask("GET", url, patience_ms=_GIVE_UP_MS))
