"""Times confirmations and counts failed health checks, with the origins that far apart and no fault.

From tests/, as root:
    unshare --net env PYTHONPATH=. python3 ../experiments/regions/confirmations.py PROGRAM RTT_MS
A program that has the settings is told of the distance. Segments of 4 KB go to origin1 every second, and
events ten times a second. The first 14 s are not counted.
"""
import asyncio
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from independent.client import Client
from independent.cluster import Cluster, Node
from independent.faults import launch
from independent.faults.machines import Machines, until_healthy
from independent.faults.network import Network
from independent.record import now_ms
from independent.recorder.publisher import CATALOGUE

WARM_UP_S = 14
SEGMENTS = 20


async def measure(cluster: Cluster) -> str:
    await until_healthy(cluster)
    client = Client("publisher", "publisher", lambda entry: None, cluster.trust)
    match, token = f"{cluster.origins[1].url}/v1/matches/final", cluster.publisher_token
    while not (await client.ask("PUT", match, json.dumps(CATALOGUE).encode(), cluster.operator_token)).ok:
        await asyncio.sleep(0.2)
    checks: list[bool] = []

    async def events() -> None:
        seq = 1
        while True:
            line = json.dumps({"seq": seq, "time": now_ms(), "type": "note"}).encode()
            answer, _ = await asyncio.gather(
                client.ask("POST", f"{match}/events", line, token), asyncio.sleep(0.1)
            )
            seq += answer.ok

    async def health(origin: Node) -> None:
        await asyncio.sleep(WARM_UP_S)
        while True:
            checks.append((await client.ask("GET", f"{origin.url}/healthz")).ok)
            await asyncio.sleep(0.1)

    beside = [asyncio.create_task(work) for work in (events(), *map(health, cluster.origins))]
    took_ms = []
    for number in range(WARM_UP_S + SEGMENTS):
        began, headers = time.monotonic(), {"Touchline-Time": str(now_ms() - 2000)}
        body = f"{number:4096}".encode()
        answer = await client.ask("PUT", f"{match}/segments/{number}", body, token, 9000, headers)
        assert answer.status == 201, answer
        took_ms.append(1000 * (time.monotonic() - began))
        await asyncio.sleep(began + 1 - time.monotonic())
    for task in beside:
        task.cancel()
    counted = took_ms[WARM_UP_S:]
    return (
        f"median {statistics.median(counted):.1f} ms, worst {max(counted):.1f} ms, "
        f"{checks.count(False)} of {len(checks)} health checks failed"
    )


def main(program: Path, rtt_ms: int) -> None:
    Network.prepare()
    knows = rtt_ms > 0 and b"--regions" in subprocess.check_output([program, "up", "--help"])
    with tempfile.TemporaryDirectory() as name:
        folder, told = Path(name), ["--regions=3", f"--origin-rtt-ms={rtt_ms}"] if knows else []
        with launch.up(program, folder, "--no-feed", "--sites=3", "--machines=1", *told):
            cluster = Cluster(folder)
        network = Network(cluster)
        machines = Machines(folder, network)
        network.set_regions([(region, []) for region in cluster.origin_regions(3)] if rtt_ms else [])
        try:
            with network.distance(rtt_ms):
                machines.start(cluster.nodes)
                print(program, rtt_ms, asyncio.run(measure(cluster)))
        finally:
            machines.kill_all()


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]))
