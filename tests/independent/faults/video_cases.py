"""Cases for segments in parts and for ladders. Some segment is open at nearly every moment."""
import asyncio

from ..record import now_ms
from ..recorder.ladder import LadderPublisher
from ..recorder.players import PatientStockPlayer
from ..recorder.session import Session
from .driver import Driver, names
from .network import Network

_ON_FULL_LINK = 20
_KBIT_S_EACH = (115, 80)  # With their bands, the rungs need 140 and 70.
_FULL_LINK_S = 40


async def each_origin_dies_amid_a_segment(driver: Driver) -> None:
    for origin, how in zip(driver.cluster.origins, driver.dice.sample(["kill", "wipe", "rollback"], 3)):
        async with driver.spell(f"{how} amid a segment: {origin.name}"), driver.broken(how, [origin]):
            await asyncio.sleep(driver.dice.uniform(0.2, 5))


async def each_origin_wakes_to_its_old_parts(driver: Driver) -> None:
    """It wakes before the segment would close short, just then, or several segments later."""
    for origin, seconds in zip(driver.cluster.origins, driver.dice.sample([0.8, 1.8, 7], 3)):
        async with driver.spell(f"frozen for {seconds} s: {origin.name}"), driver.broken("freeze", [origin]):
            await asyncio.sleep(seconds)


async def origin_machine_and_two_sites_go_amid_a_segment(driver: Driver) -> None:
    for how in ("freeze", "wipe"):
        nodes = driver.neighbours() + driver.origin_machine()
        async with driver.spell(f"{how} amid a segment: {names(nodes)}"), driver.broken(how, nodes):
            await asyncio.sleep(5)


async def every_origin_restarts_amid_a_segment(driver: Driver) -> None:
    """Edges then hold parts that the origins must not forget."""
    for nodes in (driver.cluster.origins, driver.cluster.origins + driver.cluster.etcd):
        async with driver.spell(f"restart amid a segment: {names(nodes)}", "outage"):
            async with driver.broken("kill", nodes):
                await asyncio.sleep(driver.dice.uniform(0, 1))


async def encoders_are_killed(driver: Driver) -> None:
    """The second time, an origin goes with them."""
    for nodes in (driver.dice.sample(driver.cluster.origins, count) for count in (0, 1)):
        async with driver.spell(f"encoders are killed {names(nodes)}", "outage"), driver.broken(
            "kill", nodes
        ):
            for publisher in driver.day.publishers:
                if isinstance(publisher, LadderPublisher):
                    publisher.kill_encoder()
            await asyncio.sleep(12)


async def a_link_is_full(driver: Driver) -> None:
    """More viewers come to one site, whose link is too thin for the top rung. Their delay is not judged."""
    if network := driver.machines.network:
        for kbit_s_each in _KBIT_S_EACH:
            await _fill_link(driver, network, kbit_s_each)


async def _fill_link(driver: Driver, network: Network, kbit_s_each: int) -> None:
    day, site = driver.day, driver.site()

    async def watch(turn: int) -> None:
        session = Session(day.stage, f"on a full link {now_ms()}.{turn}", day.matches[turn % 2])
        if (await session.join_at(site[0].url)).ok:
            day.audience.sessions.append(session)
            player = PatientStockPlayer(session)
            while now_ms() < until and await player.step():
                pass
            await session.settle_receipts()
            player.client.close()

    until = now_ms() + 1000 * _FULL_LINK_S
    async with driver.spell(
        f"the link of {names(site)} is full at {kbit_s_each} kbit/s each", "outage", site
    ):
        with network.capped(site, _ON_FULL_LINK * kbit_s_each):
            await asyncio.gather(*map(watch, range(_ON_FULL_LINK)))


CASES = (
    each_origin_dies_amid_a_segment,
    each_origin_wakes_to_its_old_parts,
    origin_machine_and_two_sites_go_amid_a_segment,
    every_origin_restarts_amid_a_segment,
)
