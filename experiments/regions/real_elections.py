"""Freezes the leader of three bare etcd members again and again, and times the election of the next.

    python3 experiments/regions/real_elections.py RTT_MS TIMEOUT_MS,TIMEOUT_MS,TIMEOUT_MS SECONDS

It uses ports 3000 to 3022, so run it under `unshare --net` with the loopback up.
It prints each election's milliseconds.
"""
import asyncio
import json
import random
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from contextlib import ExitStack, suppress
from functools import partial
from typing import Any

CLIENTS, PEERS, DELAYED = 3000, 3010, 3020


async def relay(
    port: int, delay_s: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        with suppress(OSError):
            while data := await source.read(65536):
                asyncio.get_running_loop().call_later(delay_s, sink.write, data)
        asyncio.get_running_loop().call_later(delay_s, sink.close)

    with suppress(OSError):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
    writer.close()


def ask(member: int, path: str, body: dict[str, str]) -> Any:
    url = f"http://127.0.0.1:{CLIENTS + member}/v3/maintenance/{path}"
    with suppress(OSError), urllib.request.urlopen(url, json.dumps(body).encode(), 3) as answer:
        return json.load(answer)
    return {}


def await_leader(among: list[int]) -> int:
    while True:
        for member in among:
            if (status := ask(member, "status", {})) and status.get("leader") == status["header"][
                "member_id"
            ]:
                return member
        time.sleep(0.03)


def freeze_leaders(members: "list[subprocess.Popen[bytes]]", seconds: int) -> None:
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        leader, victim = await_leader([0, 1, 2]), random.randrange(3)
        ask(leader, "transfer-leadership", {"targetID": ask(victim, "status", {})["header"]["member_id"]})
        time.sleep(random.uniform(0.6, 0.7))
        if await_leader([0, 1, 2]) == victim:
            members[victim].send_signal(signal.SIGSTOP)
            began = time.monotonic()
            await_leader([each for each in range(3) if each != victim])
            print(round(1000 * (time.monotonic() - began)), flush=True)
            members[victim].send_signal(signal.SIGCONT)
            time.sleep(0.5)


async def main(stack: ExitStack, rtt_ms: int, timeouts_ms: list[str], seconds: int) -> None:
    folder = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    listed = ",".join(f"m{each}=http://127.0.0.1:{DELAYED + each}" for each in range(3))
    members = []
    for index, timeout_ms in enumerate(timeouts_ms):
        await asyncio.start_server(partial(relay, PEERS + index, rtt_ms / 2000), "127.0.0.1", DELAYED + index)
        clients, peers, delayed = (f"http://127.0.0.1:{port + index}" for port in (CLIENTS, PEERS, DELAYED))
        command = (
            f"etcd --name=m{index} --data-dir={folder}/{index} --initial-cluster={listed} --pre-vote "
            f"--listen-client-urls={clients} --advertise-client-urls={clients} --listen-peer-urls={peers} "
            f"--initial-advertise-peer-urls={delayed} --heartbeat-interval=50 --election-timeout={timeout_ms}"
        )
        members.append(stack.enter_context(subprocess.Popen(command.split(), stderr=subprocess.DEVNULL)))
        stack.callback(members[-1].kill)
    await asyncio.sleep(5)
    await asyncio.to_thread(freeze_leaders, members, seconds)


with ExitStack() as exits:
    asyncio.run(main(exits, int(sys.argv[1]), sys.argv[2].split(","), int(sys.argv[3])))
