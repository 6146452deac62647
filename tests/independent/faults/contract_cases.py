"""Cases for matches with a rights contract. Keys rotate, breaks run and territories change throughout."""
import asyncio
import signal

from ..cluster import Node
from ..record import Spell, now_ms
from ..recorder.contract import set_blackout
from ..recorder.players import PartsPlayer
from ..recorder.session import Session
from .driver import Driver, names

_SCREENS = 8
_SHARED_MS = 60_000
_WANDERING_MS = 35_000


async def two_sites_go_in_each_way(driver: Driver) -> None:
    for how in ("kill", "freeze", *(["isolate"] if driver.machines.network else [])):
        nodes = driver.neighbours()
        async with driver.spell(f"{how}: {names(nodes)}"), driver.broken(how, nodes):
            await asyncio.sleep(14)


async def a_site_misses_a_blackout(driver: Driver) -> None:
    """It is frozen, dead or cut off as the rule is made. A barred viewer asks it for old video."""
    day, match = driver.day, driver.day.matches[0]

    async def ask(session: Session, edge: Node) -> None:
        for name in ("{}.m4s", "iframes/{}.mp4") * 10:
            number = session.dice.randrange(session.next_segment - 30, session.next_segment)
            day.stage.spawn(session.aside.ask("GET", f"{session.url_at(edge)}/{name.format(number)}"))
            await asyncio.sleep(0.2)

    for how in ("freeze", "kill", *(["cut", "lose_origins"] if driver.machines.network else [])):
        site, session = driver.site(), Session(day.stage, f"barred {now_ms()}", match, country="US")
        async with day.stage.turn_at(match), driver.spell(f"{how} before a blackout: {names(site)}"):
            await set_blackout(day.stage, match, False)
            await session.join()
            day.audience.sessions.append(session)
            async with driver.broken(how, site):
                await set_blackout(day.stage, match, True)
                await asyncio.sleep(4.1)
                asking = day.stage.spawn(ask(session, site[0]))
                await asyncio.sleep(1.5)
            await asking


async def viewers_of_parts_keep_changing_edge(driver: Driver) -> None:
    """They do so in the middle of segments, through breaks, and as blackouts begin and end."""
    day, match = driver.day, driver.day.matches[-1]
    sessions = [
        Session(day.stage, f"wanderer {seat}", match, country=country)
        for seat, country in enumerate(("US", "GB") * 3)
    ]

    async def wander(session: Session, until: int) -> None:
        player = PartsPlayer(session)
        while now_ms() < until:
            await player.step()
            if session.dice.random() < 0.4:
                session.dice.shuffle(session.urls)
        await session.settle_receipts()
        player.client.close()

    async with day.stage.turn_at(match):
        await set_blackout(day.stage, match, False)
        await asyncio.gather(*(session.join() for session in sessions))
        day.audience.sessions += sessions
        watching = asyncio.gather(*(wander(session, now_ms() + _WANDERING_MS) for session in sessions))
        while not watching.done():
            for on in (True, False):
                await set_blackout(day.stage, match, on)
                await asyncio.sleep(driver.dice.uniform(1, 4))
        await watching


async def a_session_is_shared(driver: Driver) -> None:
    """Its screens are at any edges, and a site dies while the cluster is counting their copies."""
    day = driver.day
    session = Session(day.stage, f"sharer {now_ms()}", day.matches[0], country="GB")
    await session.join()
    day.audience.sessions.append(session)
    began = now_ms()

    async def watch() -> None:
        client, url, number = (
            day.stage.client(session.name, "sharing"),
            session.any_url(),
            session.next_segment,
        )
        while now_ms() < began + _SHARED_MS:
            answer = await client.ask("GET", f"{url}/{number}.m4s", patience_ms=4000)
            if answer.status in (200, 429):
                number += 1
            else:
                url = session.any_url()
                await asyncio.sleep(0.1)
        client.close()

    watching = asyncio.gather(*(watch() for _ in range(_SCREENS)))
    await asyncio.sleep(8)
    site = driver.site()
    async with driver.spell(f"kill beside a shared session: {names(site)}"), driver.broken("kill", site):
        await asyncio.sleep(10)
    await watching
    day.stage.sink(Spell("shared", session.name, began, began + _SHARED_MS))


async def the_cdn_fails(driver: Driver) -> None:
    """Promise 4 rests on the CDN for those whose video comes from there. Nobody else may be hurt."""
    fronts = driver.machines.fronts
    assert fronts
    async with driver.spell("the CDN is frozen", "cdn_outage"):
        fronts.cdn.send_signal(signal.SIGSTOP)
        await asyncio.sleep(10)
        fronts.cdn.send_signal(signal.SIGCONT)
        await asyncio.sleep(10)
    async with driver.spell("the CDN is killed", "cdn_outage"):
        fronts.cdn.kill()
        fronts.cdn.wait()
        await asyncio.sleep(10)
        fronts.start_cdn()
        await asyncio.sleep(10)
