"""Cases about late changes, members, sponsors, and edges that are silent, starved or cut off."""
import asyncio
import itertools

from ..record import Spell, now_ms
from ..recorder import activities
from ..recorder.session import Session
from .driver import Driver, names

_RELIEF_S = 10


async def change_times_out_at_frozen_site(driver: Driver) -> None:
    """Every second request is still open when the site wakes."""
    await _change_times_out(driver, "freeze", (600, 20_000))


async def change_is_held_by_the_network(driver: Driver) -> None:
    """The client has closed its connection, but its kernel sends the request again once the link is back."""
    if driver.machines.network:
        await _change_times_out(driver, "isolate", (600,))


async def _change_times_out(driver: Driver, how: str, timeouts_ms: tuple[int, ...]) -> None:
    """A goes unanswered at the viewer's own site. It is confirmed elsewhere, and then so is B."""
    site = driver.site()

    async def change_twice(session: Session, timeout_ms: int) -> None:
        first, url = session.choices(), f"{session.urls[0]}/preferences"
        asking.create_task(session.aside.ask("PUT", url, session.attempt_at(first), "", timeout_ms))
        for pause_s, choices in ((0.7, first), (1.5, session.choices())):
            await asyncio.sleep(pause_s)
            await session.change_preferences(
                session.url_at(session.dice.choice(driver.others(site))), choices
            )

    sessions = [player.session for player in driver.players_at(site)]
    for _ in range(3):  # So that the request goes on a connection that is in use.
        await asyncio.gather(*(one.aside.ask("GET", f"{one.urls[0]}/preferences") for one in sessions))
    async with driver.spell(f"changes time out, {how}: {names(site)}"), asyncio.TaskGroup() as asking:
        async with driver.broken(how, site):
            await asyncio.gather(*map(change_twice, sessions, itertools.cycle(timeouts_ms)))
        await asyncio.sleep(2)
        for session in sessions:
            asking.create_task(session.aside.ask("GET", f"{session.any_url()}/preferences"))


async def changes_held_in_a_proxy_while_disks_go(driver: Driver) -> None:
    sites = driver.neighbours()
    async with driver.spell(f"a proxy holds changes, and {names(sites)} go"):
        holding = driver.day.stage.spawn(activities.hold_changes_in_a_proxy(driver.day))
        await asyncio.sleep(2)
        async with driver.broken("wipe", sites):
            await asyncio.sleep(2)
        await holding


async def emptied_edge_is_asked_as_it_starts(driver: Driver) -> None:
    """It does not yet know whose data it serves. With partitions it cannot find out for a while."""
    edge, network = [driver.dice.choice(driver.cluster.edges)], driver.machines.network
    sessions = [player.session for player in driver.day.audience.watching[:4]]

    async def keep_asking(session: Session) -> None:
        for _ in range(300):
            await session.aside.ask("GET", f"{session.url_at(edge[0])}/preferences", patience_ms=200)
            await asyncio.sleep(0.005)

    async with driver.spell(f"{names(edge)} is asked as it starts empty"), asyncio.TaskGroup() as asking:
        async with driver.broken("wipe", edge):
            if network:
                network.cut(edge, [node for node in driver.cluster.nodes if node not in edge])
            for session in sessions:
                asking.create_task(keep_asking(session))
        await asyncio.sleep(2)
        if network:
            network.heal()


async def member_joins_too_often(driver: Driver) -> None:
    """With every site up, with one silent, and as two lose their disks."""
    await activities.join_too_often(driver.day)
    site, sites = driver.site(), driver.neighbours()
    async with driver.spell(f"a member joins too often without {names(site)}"), driver.broken("freeze", site):
        await activities.join_too_often(driver.day)
    async with driver.spell(f"and as {names(sites)} go"):
        joining = driver.day.stage.spawn(activities.join_too_often(driver.day))
        await asyncio.sleep(driver.dice.uniform(0.05, 0.5))
        async with driver.broken("wipe", sites):
            await asyncio.sleep(1)
        await joining


async def sponsors_withdrawn_while_a_site_is_frozen(driver: Driver) -> None:
    nodes = driver.site() + driver.origin_machine()
    async with driver.spell(f"sponsors withdrawn without {names(nodes)}"), driver.broken("freeze", nodes):
        await activities.withdraw_sponsors(driver.day)
        await asyncio.sleep(5)


async def matches_come_and_go_as_a_site_restarts(driver: Driver) -> None:
    site = driver.site()
    async with driver.spell(f"five more matches, and {names(site)} restart"):
        playing = driver.day.stage.spawn(activities.play_short_matches(driver.day))
        await asyncio.sleep(5)
        async with driver.broken("kill", site):
            await asyncio.sleep(10)
        await playing


async def two_neighbouring_sites_go_silent(driver: Driver) -> None:
    for how in ("freeze", "isolate") if driver.machines.network else ("freeze",):
        sites = driver.neighbours()
        async with driver.spell(f"silent neighbours, {how}: {names(sites)}"), driver.broken(how, sites):
            await asyncio.sleep(7)


async def machines_are_starved(driver: Driver) -> None:
    """One machine, and then every edge, runs for a tenth of the time."""
    for nodes in ([driver.dice.choice(driver.cluster.edges)], driver.cluster.edges):
        async with driver.spell(f"starved: {names(nodes)}", slowed=nodes):
            await driver.machines.starve(nodes, 0.1, 8)
            relieved = now_ms() + 1000 * _RELIEF_S
    await asyncio.sleep((relieved + 4000 - now_ms()) / 1000)
    driver.day.stage.sink(Spell("relief", "overlays must be back", relieved, now_ms()))


async def joins_reach_a_cut_off_site(driver: Driver) -> None:
    if not driver.machines.network:
        return
    day, site = driver.day, driver.site()
    async with driver.spell(f"joins at cut-off {names(site)}"), driver.broken("cut", site):
        await asyncio.sleep(3)
        began = now_ms()
        for turn in range(10):
            session = Session(day.stage, f"newcomer {began}.{turn}", day.matches[0])
            choices = session.choices() | {"sponsor": "kestrel"}  # which is never withdrawn
            answer = await session.join_at(site[turn % len(site)].url, choices)
            for edge_url in answer.json().get("edges", []) if answer.status == 503 else []:
                if (await session.join_at(edge_url, choices)).ok:
                    break
            if session.id:
                day.audience.sessions.append(session)
            session.aside.close()
            await asyncio.sleep(0.3)
        day.stage.sink(Spell("cut_off", " ".join(node.address for node in site), began, now_ms()))


CASES = (
    change_times_out_at_frozen_site,
    change_is_held_by_the_network,
    changes_held_in_a_proxy_while_disks_go,
    emptied_edge_is_asked_as_it_starts,
    member_joins_too_often,
    sponsors_withdrawn_while_a_site_is_frozen,
    matches_come_and_go_as_a_site_restarts,
    two_neighbouring_sites_go_silent,
    machines_are_starved,
    joins_reach_a_cut_off_site,
)
