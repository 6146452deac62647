"""Keeps a number of seats filled with viewers, who change their minds, repeat themselves and leave."""
import asyncio
import itertools
from typing import Callable

from ..record import now_ms
from .contract_players import RewindingPlayer
from .hedging import HedgingPlayer
from .players import Player
from .session import Session
from .stage import Stage


class Audience:
    def __init__(self, stage: Stage, player: Callable[[Session, int], Player]) -> None:
        self.watching: list[Player] = []
        self.sessions: list[Session] = []
        self._stage, self._player = stage, player

    async def watch(self, seats: int, matches: list[str], name: str = "viewer", hedgers: bool = True) -> None:
        """Returns when every match has ended and every acknowledgement is confirmed.

        Hedgers are a fifth as many again, who also number their changes, as the project's players do.
        """
        await asyncio.gather(
            *(
                self._fill(seat, name, matches[seat % len(matches)], hedges=seat >= seats)
                for seat in range(seats + (seats // 5 if hedgers else 0))
            )
        )

    async def admit(self, session: Session, seat: int, leaves_at: int) -> None:
        """Plays a session that has joined already."""
        self.sessions.append(session)
        await self._play(self._player(session, seat), leaves_at)

    async def watch_replay(self, match: str) -> None:
        session = Session(self._stage, f"viewer of the replay of {match}", match, country="GB")
        await session.join()
        self.sessions.append(session)
        await RewindingPlayer(session).watch_replay()

    async def _fill(self, seat: int, name: str, match: str, hedges: bool) -> None:
        for turn in itertools.count():
            session = Session(self._stage, f"{name} {seat}.{turn}", match, numbered=hedges)
            await asyncio.sleep(session.dice.uniform(0, 3))
            await session.join()
            self.sessions.append(session)
            leaves_at = now_ms() + session.dice.uniform(3000, 30_000) if seat % 7 == 0 else float("inf")
            player = HedgingPlayer(session) if hedges else self._player(session, seat)
            if await self._play(player, leaves_at) or session.is_replay:
                return

    async def _play(self, player: Player, leaves_at: float) -> bool:
        """Returns whether the viewer stayed to the end of the match."""
        session = player.session
        self.watching.append(player)
        fidgeting = self._stage.spawn(_fidget(session))
        try:
            while (more := await player.step()) and now_ms() < leaves_at:
                pass
        finally:
            self.watching.remove(player)
            fidgeting.cancel()
        await session.settle_receipts()
        if session.dice.random() < 0.5:
            await session.aside.ask("DELETE", session.urls[0], patience_ms=1000)
        player.client.close()
        session.aside.close()
        return not more


async def _fidget(session: Session) -> None:
    habits = [
        _change_here,
        _change_elsewhere,
        _change_on_two_devices,
        _read_preferences,
        _repeat_receipts,
        _acknowledge_under_two_sponsors,
    ]
    while True:
        await asyncio.sleep(session.dice.expovariate(1 / 10))
        await session.dice.choice(habits)(session)
        session.aside.close()


async def _change_here(session: Session) -> None:
    await session.change_preferences(session.urls[0])


async def _change_elsewhere(session: Session) -> None:
    await session.change_preferences(session.any_url())
    await _read_preferences(session)


async def _change_on_two_devices(session: Session) -> None:
    await asyncio.gather(_change_here(session), _change_elsewhere(session))


async def _read_preferences(session: Session) -> None:
    await session.aside.ask("GET", f"{session.any_url()}/preferences", patience_ms=2000)


async def _repeat_receipts(session: Session) -> None:
    if receipts := list(session.unconfirmed.values()):
        await asyncio.gather(*(session.acknowledge(session.any_url(), receipts) for _ in range(2)))


async def _acknowledge_under_two_sponsors(session: Session) -> None:
    """Gets one old number before and after a change, and sends the two receipts in either order."""
    number = max(0, session.next_segment - session.dice.randrange(1, 20))
    before = await session.fetch_aside(session.urls[0], number)
    await session.change_preferences(session.any_url())
    await asyncio.sleep(4)
    after = await session.fetch_aside(session.urls[0], number)
    for receipt in filter(None, session.dice.sample([before, after], 2)):
        session.unconfirmed.setdefault(number, receipt)
        await session.acknowledge(session.any_url(), [receipt])
