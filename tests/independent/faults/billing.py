"""Skips the hour after the matches, and records their final bills at every node."""
import asyncio
from contextlib import closing, suppress
from pathlib import Path

from ..client import Client
from ..cluster import Cluster
from ..record import BILLER, Exchange, Writer
from .driver import RECOVERY_S
from .machines import Machines, until_healthy


async def record(cluster: Cluster, machines: Machines, matches: list[str], library: str, path: Path) -> None:
    nodes = cluster.origins + cluster.edges
    machines.kill(nodes)
    machines.give_own_clocks(nodes, library)
    for node in nodes:
        machines.set_clock(node, "+62m")
        node.argv = ["env", "TOUCHLINE_TUNABLES=clock_step_hold_ms=0", *node.argv]
    machines.start(nodes)
    urls = [f"{node.url}/v1/matches/{match}/impressions" for match in matches for node in nodes]

    async def read(client: Client, url: str) -> Exchange:
        return await client.ask("GET", url, token=cluster.operator_token, patience_ms=15_000)

    with closing(Client(BILLER, "operator", lambda entry: None, cluster.trust)) as client:
        with suppress(TimeoutError):  # The judge then finds no final bill.
            async with asyncio.timeout(2 * RECOVERY_S):
                await until_healthy(cluster)
                for url in urls:
                    while not ((answer := await read(client, url)).ok and answer.json()["final"]):
                        await asyncio.sleep(0.5)

    with (
        closing(Writer(path)) as writer,
        closing(Client(BILLER, "operator", writer.write, cluster.trust)) as client,
    ):
        for url in urls:
            await read(client, url)
            await read(client, f"{url}?by=stretch")
            page = await read(client, f"{url}?by=session")
            while page.ok and (cursor := page.json()["next"]) is not None:
                page = await read(client, f"{url}?by=session&cursor={cursor}")
