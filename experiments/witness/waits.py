#!/usr/bin/env python3
"""Times a write to three real etcd members on loopback, if it must also wait for all three, or for a witness.

The witness is one flushed file on this host, so it stands for edges at no distance. See journal/witnesses.md.
"""
import base64
import json
import os
import signal
import socket
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from http.client import HTTPConnection
from pathlib import Path
from typing import Any, Callable

WRITES = 200
KEY = base64.b64encode(b"head").decode()


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


class Member:
    def __init__(self, stack: ExitStack, folder: Path, name: str, peers: dict[str, str]) -> None:
        self._port = free_port()
        client = f"http://127.0.0.1:{self._port}"
        options = {
            "name": name,
            "data-dir": folder / name,
            "listen-client-urls": client,
            "advertise-client-urls": client,
            "listen-peer-urls": peers[name],
            "initial-advertise-peer-urls": peers[name],
            "initial-cluster": ",".join(f"{each}={url}" for each, url in peers.items()),
        }
        words = ["etcd", *(f"--{option}={value}" for option, value in options.items())]
        self.process = stack.enter_context(subprocess.Popen(words, stderr=subprocess.DEVNULL))
        stack.callback(self.process.kill)
        self._connection = HTTPConnection("127.0.0.1", self._port)

    def call(self, route: str, **body: object) -> Any:
        self._connection.request("POST", f"/v3/{route}", json.dumps(body))
        return json.load(self._connection.getresponse())

    def leads(self) -> bool:
        status = self.call("maintenance/status")
        return bool(status["leader"] == status["header"]["member_id"])


def stall(member: Member, done: threading.Event) -> None:
    """As a disk that hangs for 300 ms in every second."""
    while not done.wait(0.7):
        member.process.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        member.process.send_signal(signal.SIGCONT)


def time_writes(leader: Member, wait: Callable[[int], None]) -> str:
    took = []
    for _ in range(WRITES):
        began = time.monotonic()
        wait(int(leader.call("kv/put", key=KEY, value=KEY)["header"]["revision"]))
        took.append(1000 * (time.monotonic() - began))
        time.sleep(0.02)
    took.sort()
    return f"median {took[WRITES // 2]:.1f} ms, 99th percentile {took[WRITES * 99 // 100]:.1f} ms"


def main() -> None:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        peers = {f"etcd{n}": f"http://127.0.0.1:{free_port()}" for n in range(3)}
        members = [Member(stack, folder, name, peers) for name in peers]
        time.sleep(5)
        *followers, leader = sorted(members, key=Member.leads)
        witness = stack.enter_context((folder / "witness").open("wb", buffering=0))

        def for_a_majority(revision: int) -> None:
            pass

        def for_all_three(revision: int) -> None:
            for member in followers:
                while (
                    int(member.call("kv/range", key=KEY, serializable=True)["header"]["revision"]) < revision
                ):
                    time.sleep(0.0005)

        def for_the_witness(revision: int) -> None:
            os.pwrite(witness.fileno(), b"%020d" % revision, 0)
            os.fdatasync(witness.fileno())

        for stalls in False, True:
            done = threading.Event()
            fault = threading.Thread(target=stall if stalls else lambda *_: None, args=(followers[0], done))
            fault.start()
            for wait in for_a_majority, for_all_three, for_the_witness:
                print(f"one follower stalls: {stalls}; {wait.__name__}: {time_writes(leader, wait)}")
            done.set()
            fault.join()


if __name__ == "__main__":
    main()
