"""Cases in which the network or the processor runs short. They need root, and `--partitions`."""
import asyncio

from ..record import Spell, now_ms
from ..recorder import crowd
from .driver import Driver
from .network import Side

_MBIT_S = 28  # Half of what the crowd needs.
_STARVED_S = 20
_RELIEF_S = 10


def _bring_crowd(driver: Driver, size: int, seconds: int) -> asyncio.Task[None]:
    day = driver.day
    return day.stage.spawn(crowd.watch(day.stage, day.audience, day.matches[0], size, seconds))


async def the_network_is_full(driver: Driver) -> None:
    await _fill_and_squeeze(driver, "ingress")


async def a_shaper_on_the_host_is_full(driver: Driver) -> None:
    await _fill_and_squeeze(driver, "egress")


async def _fill_and_squeeze(driver: Driver, side: Side) -> None:
    """Twice as many come as it carries. Then it shrinks to a quarter, and then has room to spare."""
    if not (network := driver.machines.network):
        return
    stages = (("crowded", _MBIT_S, 42), ("squeezed", _MBIT_S / 4, 16), ("relieved", _MBIT_S * 1.5, 36))
    with network.shared_queue(driver.cluster.edges, _MBIT_S, side):
        watching = _bring_crowd(driver, crowd.SIZE, sum(seconds for _, _, seconds in stages))
        for kind, mbit_s, seconds in stages:
            began = now_ms()
            network.set_shared_rate(mbit_s)
            await asyncio.sleep(seconds)
            driver.day.stage.sink(Spell(kind, f"{kind} at {mbit_s} Mbit/s", began, now_ms(), mbit_s))
        await watching


async def the_host_is_starved(driver: Driver) -> None:
    """The edges share 40% of one core. Six need about 25% without overlays, and 65% with them."""
    if not driver.machines.network:
        return
    sink = driver.day.stage.sink
    watching = _bring_crowd(driver, crowd.SIZE // 3, crowd.ARRIVING_S + _STARVED_S + _RELIEF_S + 6)
    await asyncio.sleep(crowd.ARRIVING_S)
    began = now_ms()
    await driver.machines.crowd_out(driver.cluster.edges, 0.4, _STARVED_S, driver.day.stage.seed)
    sink(Spell("starved", "the edges share 40% of a core", began, now_ms()))
    relieved = now_ms() + 1000 * _RELIEF_S
    await watching
    sink(Spell("relief", "overlays must be back", relieved, now_ms()))
