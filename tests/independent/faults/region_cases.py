"""Each region of origins fails in turn, so one of them has etcd's leader. Two sites fail with it."""
import asyncio

from .driver import Driver, names

_LOST_S = 8


async def _each_region(driver: Driver, how: str) -> None:
    for region in driver.machines.regions:
        nodes = region + driver.neighbours()
        async with driver.spell(f"{how}: {names(nodes)}"), driver.broken(how, nodes):
            await asyncio.sleep(_LOST_S)


async def regions_are_killed(driver: Driver) -> None:
    await _each_region(driver, "kill")


async def regions_freeze(driver: Driver) -> None:
    await _each_region(driver, "freeze")


async def regions_are_cut_off(driver: Driver) -> None:
    await _each_region(driver, "cut")


async def regions_lose_their_disks(driver: Driver) -> None:
    await _each_region(driver, "wipe")


CASES = (regions_are_killed, regions_freeze, regions_are_cut_off, regions_lose_their_disks)
