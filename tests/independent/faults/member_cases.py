"""Cases about erasing and revoking, joins that have not been flushed, and standby requests."""
import asyncio
import itertools
from urllib.parse import urlsplit

from ..cluster import Node
from ..record import Json, Spell, now_ms
from ..recorder.session import Session
from .driver import Driver, names

_ENDING_S = 3.1
_JOIN_FLUSH_S = 0.3  # Three times what the documents allow.
_serials = itertools.count()


async def _join(driver: Driver, member: str, count: int) -> list[Session]:
    sessions = []
    for _ in range(count):
        session = Session(driver.day.stage, f"{member}.{next(_serials)}", driver.day.matches[0], member)
        await session.join()
        driver.day.audience.sessions.append(session)
        sessions.append(session)
    return sessions


async def _join_all(driver: Driver, members: list[str], count: int) -> list[Session]:
    joined = await asyncio.gather(*(_join(driver, member, count) for member in members))
    return [session for sessions in joined for session in sessions]


def _new_members(name: str, count: int) -> list[str]:
    return [f"{name} member {next(_serials)}" for _ in range(count)]


async def _earn(session: Session) -> None:
    """Has one impression confirmed, and keeps the receipt for another."""
    for number in (session.next_segment, session.next_segment + 1):
        if receipt := await session.fetch_aside(session.urls[0], number, 3000, redirects=5):
            session.unconfirmed[number] = receipt
    if session.unconfirmed:
        await session.acknowledge(session.urls[0], list(session.unconfirmed.values())[:1])


async def _try_at(sessions: list[Session], edges: list[Node], number: int) -> None:
    async def attempt(session: Session) -> None:
        for edge in session.dice.sample(edges, min(4, len(edges))):
            await session.fetch_aside(session.url_at(edge), number, redirects=5)
            if session.unconfirmed:
                await session.acknowledge(session.url_at(edge), list(session.unconfirmed.values()))
        session.aside.close()

    await asyncio.gather(*map(attempt, sessions))


def _newest(driver: Driver) -> int:
    sessions = (player.session for player in driver.day.audience.watching)
    return max(session.next_segment for session in sessions if session.match == driver.day.matches[0]) - 1


async def _operate(driver: Driver, method: str, route: str, body: Json, nodes: list[Node]) -> None:
    client = driver.day.stage.client("operator", "operator")
    for _ in range(10):
        url = f"{driver.dice.choice(nodes).url}/v1/matches/{driver.day.matches[0]}/{route}"
        if (await client.ask(method, url, body, driver.cluster.operator_token, 2500)).ok:
            break
    client.close()


async def members_are_erased_while_replicas_are_away(driver: Driver) -> None:
    """The replicas come back with the members' records. The members join again, and are erased again."""
    edges = driver.cluster.edges
    for how in ("freeze", "rollback"):
        members, away = _new_members("erased", 8), driver.neighbours()
        present = driver.others(away)

        async def erase(nodes: list[Node]) -> None:
            await asyncio.gather(
                *(_operate(driver, "POST", "members/erase", {"sub": member}, nodes) for member in members)
            )
            await asyncio.sleep(_ENDING_S)

        async def join(count: int) -> list[Session]:
            joined = await _join_all(driver, members, count)
            await asyncio.gather(*map(_earn, joined))
            return joined

        old = await join(3)
        async with driver.spell(f"members are erased, {how}: {names(away)}"), asyncio.TaskGroup() as asking:
            async with driver.broken(how, away):
                await erase(present + driver.cluster.origins)
                await _try_at(old, present, _newest(driver))
                asking.create_task(_try_at(old, away, _newest(driver)))
                await asyncio.sleep(0.2)
        new = await join(2)
        await _try_at(old + new, away, _newest(driver))
        await erase(away)
        await _try_at(new, edges, _newest(driver))


async def sessions_are_revoked_and_everything_restarts(driver: Driver) -> None:
    cluster, away = driver.cluster, driver.neighbours()
    sessions = await _join_all(driver, _new_members("revoked", 10), 2)
    await asyncio.gather(*map(_earn, sessions))
    async with driver.spell(f"sessions are revoked without {names(away)}, and all restart", "outage"):
        async with driver.broken("kill", away):
            await asyncio.gather(
                *(
                    _operate(driver, "DELETE", f"sessions/{session.id}", b"", driver.others(away))
                    for session in sessions[::2]
                )
            )
            async with driver.broken("kill", driver.others(away)):
                pass
    await _try_at(sessions, cluster.edges, _newest(driver))


async def every_edge_dies_after_a_surge_of_joins(driver: Driver) -> None:
    """Members who had five sessions must still be held to five, and every other session must go on."""
    edges = driver.cluster.edges
    members = _new_members("surging", 20)
    sessions = await _join_all(driver, members, 5)
    await asyncio.sleep(_JOIN_FLUSH_S)
    async with driver.spell("every edge dies after a surge", "outage"):
        last = await _join_all(driver, _new_members("last", 40), 1)
        async with driver.broken("kill", edges):
            await asyncio.sleep(1)
    sessions += await _join_all(driver, members, 2)
    await asyncio.sleep(4.1)
    await asyncio.gather(*map(_earn, last))
    await _try_at(sessions + last, edges, _newest(driver))


async def standbys_wait_as_a_site_goes_silent(driver: Driver) -> None:
    """Viewers of other sites hold theirs too, for a shorter time."""
    for how in ("freeze", "kill", "isolate") if driver.machines.network else ("freeze", "kill"):
        site = driver.site()
        async with driver.spell(f"standbys, {how}: {names(site)}"), asyncio.TaskGroup() as asking:
            for session in (player.session for player in driver.day.audience.watching):
                own = urlsplit(session.urls[0])
                if driver.cluster.edge_at(session.urls[1]) not in site:
                    wait_ms = 6000 if session.machine in site else 3000
                    url = f"{session.urls[1]}/standby?wait={wait_ms}&from={own.netloc}"
                    asking.create_task(session.aside.ask("GET", url, patience_ms=wait_ms + 2000))
            await asyncio.sleep(1.5)
            async with driver.broken(how, site):
                began = now_ms()
                await asyncio.sleep(3)
                driver.day.stage.sink(
                    Spell("silent", " ".join(node.address for node in site), began, now_ms())
                )


CASES = (
    members_are_erased_while_replicas_are_away,
    sessions_are_revoked_and_everything_restarts,
    every_edge_dies_after_a_surge_of_joins,
    standbys_wait_as_a_site_goes_silent,
)
