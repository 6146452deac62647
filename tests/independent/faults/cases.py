"""The fault cases. Each leaves the cluster healthy for the next."""
import asyncio
from typing import Awaitable, Callable

from ..record import Spell, now_ms
from ..recorder.session import Session
from . import (
    contract_cases,
    member_cases,
    origin_cases,
    overload_cases,
    region_cases,
    video_cases,
    viewer_cases,
)
from .driver import NETWORK_FAULTS, PROCESS_FAULTS, Driver, names

_REPAIR_S = 52  # Dead after 20 s, and repaired within 30 s more.


async def frozen_site_wakes_after_changes_elsewhere(driver: Driver) -> None:
    """It wakes to requests held from before the freeze, and to new ones waiting in its sockets."""
    site = driver.site()
    sessions = [(player.session, player.session.urls[0]) for player in driver.players_at(site)]
    async with driver.spell(f"frozen site wakes: {names(site)}"), asyncio.TaskGroup() as asking:
        for session, home in sessions:
            asking.create_task(session.fetch_aside(home, session.next_segment + 1, 20_000))
        await asyncio.sleep(0.2)
        async with driver.broken("freeze", site):
            await asyncio.gather(
                *(
                    session.change_preferences(session.url_at(driver.dice.choice(driver.others(site))))
                    for session, _ in sessions
                )
            )
            await asyncio.sleep(4.1)
            for session, home in sessions:
                asking.create_task(session.fetch_aside(home, max(0, session.next_segment - 4)))
                asking.create_task(session.aside.ask("GET", f"{home}/preferences"))
                asking.create_task(session.aside.ask("GET", f"{home}/live.m3u8"))
            await asyncio.sleep(0.3)


async def dead_sites_receipt_acknowledged_at_two_others(driver: Driver) -> None:
    site = driver.site()
    hoards: dict[Session, list[tuple[int, str]]] = {}
    players = driver.players_at(site)
    for player in players:
        player.hoard = hoards[player.session] = []
    await asyncio.sleep(4)
    async with driver.spell(f"dead site's receipts: {names(site)}"), driver.broken("wipe", site):
        for player in players:
            player.hoard = None
        async with asyncio.TaskGroup() as asking:
            for session, hoard in hoards.items():
                first = driver.dice.choice(driver.others(site))
                second = driver.dice.choice(driver.others(site + driver.cluster.sites[first.site]) or [first])
                session.unconfirmed.update(hoard)
                for edge in (first, second) if hoard else ():
                    asking.create_task(session.acknowledge(session.url_at(edge), list(dict(hoard).values())))
        await asyncio.sleep(3)


async def site_dies_between_flush_and_answer(driver: Driver) -> None:
    """The site dies as the first of a burst of writes is answered, with the rest in every earlier state."""
    site = driver.site()
    async with driver.spell(f"site dies amid writes: {names(site)}"), asyncio.TaskGroup() as asking:
        writes = [
            asking.create_task(write)
            for player in driver.players_at(site)
            for session in [player.session]
            for write in (
                session.change_preferences(session.urls[0]),
                session.acknowledge(session.urls[0], list(session.unconfirmed.values())),
            )
        ]
        if writes:
            await asyncio.wait(writes[::2], return_when="FIRST_COMPLETED")
        async with driver.broken("kill", site):
            await asyncio.sleep(6)


async def two_neighbouring_sites_die(driver: Driver) -> None:
    sites = driver.neighbours()
    async with driver.spell(f"neighbours die: {names(sites)}"), driver.broken("wipe", sites):
        await asyncio.sleep(10)


async def machine_restarts_while_site_is_down(driver: Driver) -> None:
    site = driver.site()
    machine = [driver.dice.choice(driver.others(site))]
    kind = "fault" if len(driver.cluster.sites) >= 5 else "outage"
    async with driver.spell(f"{names(machine)} restarts without {names(site)}", kind):
        async with driver.broken("kill", site):
            await asyncio.sleep(3)
            async with driver.broken("kill", machine):
                await asyncio.sleep(1)
            await asyncio.sleep(10)


async def encoder_stalls_for_7_s(driver: Driver) -> None:
    async with driver.spell("encoder stalls", "encoder_stall"):
        for publisher in driver.day.publishers:
            publisher.stalled_until = now_ms() + 7000
        await asyncio.sleep(9)


async def every_origin_down_for_20_s(driver: Driver) -> None:
    cluster = driver.cluster
    async with driver.spell("every origin is down", "outage"):
        async with driver.broken("kill", cluster.origins + cluster.etcd):
            await asyncio.sleep(20)


async def whole_cluster_restarts(driver: Driver) -> None:
    async with driver.spell("whole cluster restarts", "outage"), driver.broken("kill", driver.cluster.nodes):
        await asyncio.sleep(1)


async def another_site_goes_after_repair(driver: Driver) -> None:
    """One site or machine more than the model allows loses its disks, which only the repair makes safe.

    Repair never goes below three sites or three machines, so with no more than that it is an outage.
    """
    cluster, sites = driver.cluster, driver.neighbours()
    machine = driver.dice.choice(driver.others(sites))
    by_site = len(cluster.sites) >= 3
    third = cluster.sites[machine.site] if by_site else [machine]
    async with driver.spell(f"{names(sites)}, and after repair {names(third)}"):
        async with driver.broken("wipe", sites):
            await asyncio.sleep(_REPAIR_S)
            began = now_ms()
            async with driver.broken("wipe", third):
                await asyncio.sleep(8)
    if len(cluster.sites if by_site else cluster.edges) <= 3:
        driver.day.stage.sink(Spell("outage", f"no repair, and {names(third)} go", began, driver.healthy_at))


async def sites_return_as_repair_starts(driver: Driver) -> None:
    """They come back empty just after being declared dead, and once they are healthy two others go."""
    first = driver.neighbours()
    async with driver.spell(f"{names(first)} return as repair starts"), driver.broken("wipe", first):
        await asyncio.sleep(driver.dice.uniform(20.3, 22))
    rest = [site for site in driver.cluster.sites.values() if site[0] not in first]
    second = sum(driver.dice.sample(rest, 2), []) if len(driver.cluster.sites) >= 5 else driver.site()
    async with driver.spell(f"and then {names(second)} go"), driver.broken("wipe", second):
        await asyncio.sleep(6)


async def site_loses_the_origins(driver: Driver) -> None:
    if network := driver.machines.network:
        site = driver.site()
        async with driver.spell(f"no origins for {names(site)}"):
            network.cut(site, driver.cluster.origins)
            await asyncio.sleep(10)
            network.heal()


async def random_fault(driver: Driver) -> None:
    """Some outlast the 20 s after which repair starts, and some end just as it does."""
    dice = driver.dice
    how = dice.choice(PROCESS_FAULTS + (NETWORK_FAULTS if driver.machines.network else ()))
    nodes = dice.choice(
        [
            [dice.choice(driver.cluster.edges)],
            driver.site(),
            driver.neighbours(),
            driver.origin_region(),
            [dice.choice(driver.origin_machine())],
            driver.neighbours() + driver.origin_region(),
            driver.neighbours() + driver.origin_region(),
        ]
    )
    seconds = dice.choice([dice.uniform(0, 1), dice.uniform(1, 5), dice.uniform(5, 10), dice.uniform(19, 27)])
    async with driver.spell(f"{how} {seconds:.1f} s: {names(nodes)}"), driver.broken(how, nodes):
        await asyncio.sleep(seconds)


SUITES: dict[str, tuple[Callable[[Driver], Awaitable[None]], ...]] = {
    "sites": (
        frozen_site_wakes_after_changes_elsewhere,
        dead_sites_receipt_acknowledged_at_two_others,
        site_dies_between_flush_and_answer,
        two_neighbouring_sites_die,
        machine_restarts_while_site_is_down,
        encoder_stalls_for_7_s,
        every_origin_down_for_20_s,
        whole_cluster_restarts,
        another_site_goes_after_repair,
        sites_return_as_repair_starts,
        site_loses_the_origins,
        random_fault,
    ),
    "viewers": viewer_cases.CASES,
    "origins": origin_cases.CASES,
    "regions": region_cases.CASES,
    "members": member_cases.CASES,
    "parts": (*video_cases.CASES, whole_cluster_restarts, site_loses_the_origins),
    "ladders": (*video_cases.CASES, video_cases.encoders_are_killed, video_cases.a_link_is_full),
    "contract": (
        contract_cases.two_sites_go_in_each_way,
        contract_cases.the_cdn_fails,
        video_cases.origin_machine_and_two_sites_go_amid_a_segment,
        site_loses_the_origins,
        whole_cluster_restarts,
    ),
    "rights": (
        contract_cases.a_site_misses_a_blackout,
        contract_cases.viewers_of_parts_keep_changing_edge,
        contract_cases.a_session_is_shared,
        viewer_cases.member_joins_too_often,
    ),
    "overflow": (
        contract_cases.two_sites_go_in_each_way,
        contract_cases.the_cdn_fails,
        site_loses_the_origins,
    ),
    "overload": (overload_cases.the_network_is_full, overload_cases.the_host_is_starved),
    "quotas": (overload_cases.a_shaper_on_the_host_is_full, overload_cases.the_host_is_starved),
}
CASES = {case.__name__: case for suite in SUITES.values() for case in suite}
