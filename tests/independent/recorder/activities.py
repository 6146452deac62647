"""What members and the operator do beside watching. None of it breaks a node, so it suits any cluster."""
import asyncio
import itertools
from contextlib import suppress
from typing import Iterable
from typing import Awaitable, Callable

from ..record import Json, now_ms
from .publisher import Publisher
from .recording import MatchDay
from .session import Session

_OLD_SEGMENTS = 40
_WIND_DOWN_S = 60
_serials = itertools.count()


async def all_for(day: MatchDay, seconds: int) -> None:
    """Repeats them side by side. The round that is under way at the end is finished."""
    end = now_ms() + 1000 * seconds

    async def repeat(activity: Callable[[MatchDay], Awaitable[None]], pause_s: int) -> None:
        while now_ms() < end:
            await activity(day)
            await asyncio.sleep(min(pause_s, max(0, end - now_ms()) / 1000))

    async def withdraw_halfway() -> None:
        await asyncio.sleep(seconds / 2)
        await withdraw_sponsors(day)

    await asyncio.gather(
        repeat(join_too_often, 5),
        repeat(hold_changes_in_a_proxy, 5),
        repeat(play_short_matches, 120),
        withdraw_halfway(),
    )


async def withdraw_sponsors(day: MatchDay) -> None:
    """The first of one match's sponsors, and a later one of another's."""
    await asyncio.gather(day.publishers[0].withdraw("aurora"), day.publishers[1].withdraw("marlin"))


async def hold_changes_in_a_proxy(day: MatchDay, hold_s: int = 10) -> None:
    """Each viewer's first attempt reaches an edge long after its repeat and a further change."""
    sender = f"behind proxy {next(_serials)}"

    async def change(session: Session) -> None:
        attempts = itertools.count(1)

        def numbered(choices: Json) -> Json:
            return choices | {"sender": sender, "attempt": next(attempts)}

        async def send(body: Json) -> bool:
            return (await session.aside.ask("PUT", f"{session.any_url()}/preferences", body, "", 2000)).ok

        first = session.choices()
        held = numbered(first)
        for choices in (first, session.choices()):
            for _ in range(3):
                if await send(numbered(choices)):
                    break
        await asyncio.sleep(hold_s)
        await send(held)
        await session.aside.ask("GET", f"{session.any_url()}/preferences", patience_ms=2000)

    await asyncio.gather(*(change(player.session) for player in day.audience.watching[::4]))


async def join_too_often(day: MatchDay) -> None:
    """One member joins eight times in turn and seven at once, and claims all it can in every session."""
    member, sessions = f"greedy member {next(_serials)}", []

    async def claim(session: Session, numbers: Iterable[int]) -> None:
        receipts = await asyncio.gather(
            *(session.fetch_aside(session.urls[0], n, redirects=5) for n in numbers if n >= 0)
        )
        if any(receipts):
            await session.acknowledge(session.any_url(), list(filter(None, receipts)))

    async def join(turn: int) -> None:
        session = Session(day.stage, f"{member}.{turn}", day.matches[0], member)
        if (await session.join_at(session.dice.choice(day.stage.cluster.edges).url)).ok:
            sessions.append(session)
            day.audience.sessions.append(session)
            await claim(session, range(session.next_segment - 8, session.next_segment + 1))
            if session.next_segment > _OLD_SEGMENTS and day.publishers[0].catalogue.get("rewind_s"):
                await claim(session, session.dice.sample(range(_OLD_SEGMENTS), _OLD_SEGMENTS // 2))
                await claim(session, [_OLD_SEGMENTS + turn])

    for turn in range(8):
        await join(turn)
    await asyncio.gather(*map(join, range(8, 15)))
    await asyncio.sleep(4.1)
    newest = max((session.next_segment for session in sessions), default=0)
    await asyncio.gather(*(claim(session, range(newest - 3, newest + 2)) for session in sessions))
    for session in sessions:
        session.aside.close()


async def play_short_matches(day: MatchDay) -> None:
    """Five more, whose segments come at other moments of the 2 s, and which start and end in turn."""

    async def play(turn: int) -> None:
        await asyncio.sleep(2 * turn)
        name = f"short-{now_ms()}-{turn}"
        publisher = Publisher(day.stage, name, 100 + turn, phase_ms=330 * (turn + 1))
        await publisher.create()
        day.matches.append(name)
        playing = asyncio.gather(publisher.play(), day.audience.watch(10, [name], f"viewer of {name}"))
        await asyncio.sleep(14)
        publisher.finish()
        with suppress(TimeoutError):  # The judge then says what held them up.
            await asyncio.wait_for(playing, _WIND_DOWN_S)

    await asyncio.gather(*map(play, range(5)))
