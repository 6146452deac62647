"""Cases about wrong clocks, requests that lie in a frozen origin, and etcd's disks."""
import asyncio
import re
import subprocess
from urllib.parse import urljoin

from ..cluster import Node
from ..media import init_segment
from ..record import Spell, now_ms
from ..recorder import activities
from .driver import Driver, names

_NOTICE_S = 6  # libfaketime reads its file once a second, and an origin compares clocks over 2 s.


async def _write(driver: Driver, origins: list[Node], method: str, path: str, body: bytes = b"") -> None:
    """Repeats it at each origin in turn until it is answered."""
    cluster, client = driver.cluster, driver.day.stage.client("operator", "operator")
    token = cluster.publisher_token if path.endswith("/init") else cluster.operator_token
    for origin in origins * 20:
        if (await client.ask(method, origin.url + path, body, token)).status not in (0, 503):
            break
        await asyncio.sleep(0.2)
    client.close()


async def frozen_origin_wakes_to_an_old_init_and_drain(driver: Driver) -> None:
    """Each is sent there twice: one client gives up, and the other stays, as a proxy may."""
    day, cluster = driver.day, driver.cluster
    frozen, *others = driver.dice.sample(cluster.origins, len(cluster.origins))
    old, new = [await asyncio.to_thread(init_segment, width) for width in (64, 128)]
    init = f"/v1/matches/{day.matches[0]}/init"
    machine = f"/v1/cluster/machines/{driver.dice.choice(cluster.edges).name}"
    client = day.stage.client("operator", "operator")
    async with driver.spell(f"old init and drain at {frozen.name}"), asyncio.TaskGroup() as asking:
        async with driver.broken("freeze", [frozen]):
            for patience_ms in (600, 30_000):
                for method, path, body, token in (
                    ("PUT", init, old, cluster.publisher_token),
                    ("POST", f"{machine}/drain", b"", cluster.operator_token),
                ):
                    asking.create_task(client.ask(method, frozen.url + path, body, token, patience_ms))
            await asyncio.sleep(0.7)
            for body, change in ((old, "drain"), (new, "undrain")):
                await _write(driver, others, "PUT", init, body)
                await _write(driver, others, "POST", f"{machine}/{change}")
                await asyncio.sleep(2.5)
        await asyncio.sleep(7)
        for origin in cluster.origins:
            await _write(driver, [origin], "GET", "/v1/cluster")
        for session in [one.session for one in day.audience.watching if one.session.match == day.matches[0]][
            :9
        ]:
            playlist = await session.aside.ask("GET", f"{session.urls[0]}/live.m3u8")
            for name in re.findall(r'#EXT-X-MAP:URI="([^"]+)"', playlist.body)[-1:]:
                await session.aside.ask("GET", urljoin(playlist.url, name))
    client.close()


async def origins_clock_is_wrong(driver: Driver) -> None:
    """Six minutes fast, and then two hours slow across a restart and while matches start and end."""
    if not driver.machines.own_clocks:
        return
    origin, client = driver.machines.own_clocks[0], driver.day.stage.client("operator", "operator")

    async def check_health() -> None:
        await asyncio.sleep(_NOTICE_S)
        began = now_ms()
        for _ in range(4):
            await client.ask("GET", f"{origin.url}/healthz")
            await asyncio.sleep(0.5)
        driver.day.stage.sink(Spell("wrong_clock", origin.address, began, now_ms()))

    async with driver.spell(f"wrong clock at {origin.name}"):
        driver.machines.set_clock(origin, "+6m")
        await check_health()
        driver.machines.set_clock(origin, "-2h")
        playing = driver.day.stage.spawn(activities.play_short_matches(driver.day))
        await check_health()
        async with driver.broken("kill", [origin]):
            await asyncio.sleep(1)
        await check_health()
        await playing
        driver.machines.set_clock(origin, "+0")
        await asyncio.sleep(2)
    client.close()


async def edges_clocks_step(driver: Driver) -> None:
    """Seven hours is past the expiry of the members' tokens."""
    if edges := driver.machines.own_clocks[1:]:
        async with driver.spell(f"clocks step at {names(edges)}"):
            for offsets in (("+1h", "-1h"), ("-7h", "+7h"), ("+0", "+0")):
                for edge, offset in zip(edges, offsets):
                    driver.machines.set_clock(edge, offset)
                await asyncio.sleep(6)


async def origin_machine_is_replaced(driver: Driver) -> None:
    origin, member = driver.origin_machine()
    async with driver.spell(f"replaced: {names([origin, member])}"), driver.broken("wipe", [origin, member]):
        await driver.machines.replace_hosts([member])
        await asyncio.sleep(2)


async def two_old_etcd_logs_start_before_the_newest(driver: Driver) -> None:
    """One is old because its member was down, and the other because its disk is rolled back."""
    machines, (rolled_back, newest, stale) = driver.machines, driver.dice.sample(driver.cluster.etcd, 3)
    async with driver.spell(f"only {newest.name} has the log", "outage"):
        await machines.copy_disks([rolled_back])
        machines.kill([stale])
        await asyncio.sleep(5)
        machines.kill([rolled_back, newest])
        await machines.restore_disks([rolled_back])
        machines.start([rolled_back, stale])
        await asyncio.sleep(7)
        machines.start([newest])


async def two_etcd_hosts_replaced_while_the_third_is_down(driver: Driver) -> None:
    """One stops early, so the survivor has all that was confirmed. The operator then follows it."""
    machines, (first, second, survivor) = driver.machines, driver.dice.sample(driver.cluster.etcd, 3)
    async with driver.spell(f"only {survivor.name} keeps its disk", "outage"):
        machines.kill([first])
        await asyncio.sleep(2)
        machines.kill([second, survivor])
        await machines.replace_hosts([first, second])
        machines.start([first, second])
        await asyncio.sleep(6)
        machines.start([survivor])
        await asyncio.sleep(3)
        command = [first.argv[0], "recover", "follow-survivor", first.data_dir]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)


CASES = (
    frozen_origin_wakes_to_an_old_init_and_drain,
    origins_clock_is_wrong,
    edges_clocks_step,
    origin_machine_is_replaced,
    two_old_etcd_logs_start_before_the_newest,
    two_etcd_hosts_replaced_while_the_third_is_down,
)
