#!/usr/bin/env python3
"""Times publishing on a cluster of its own: requests, a whole match, restarts, and the loss of etcd's leader.

Usage: experiments/publishing/measure.py build/release/touchline [FIRST_PORT [STAGE...]]
"""

import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

CATALOGUE = b'{"languages":["en"],"stats":["radar"],"sponsors":["aurora"],"cost":1}'
MATCH_SEGMENTS = 5400
FRAMES_A_SEGMENT = 20
KICKOFF_MS = int(time.time() * 1000) - MATCH_SEGMENTS * 2000 - 60_000
PLAYERS = json.dumps(
    [{"id": f"p{n}", "team": "home" if n < 11 else "away", "x": n + 0.25, "y": 4.5} for n in range(22)]
)


def frames(first: int, count: int) -> bytes:
    line = '{{"seq":{},"time":{},"type":"tracking","ball":{{"x":1.5,"y":2}},"players":{}}}\n'
    return "".join(
        line.format(seq, KICKOFF_MS + seq * 100, PLAYERS) for seq in range(first, first + count)
    ).encode()


def timed_ms(action: Callable[[], object]) -> float:
    began = time.monotonic()
    action()
    return (time.monotonic() - began) * 1000


def report(what: str, samples_ms: list[float]) -> None:
    ordered = sorted(samples_ms)
    median, p99 = ordered[len(ordered) // 2], ordered[len(ordered) * 99 // 100]
    print(
        f"{what:58} median {median:7.1f}  p99 {p99:7.1f}  max {ordered[-1]:7.1f} ms  (n={len(ordered)})",
        flush=True,
    )


def until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError("the cluster did not recover in a minute")
        time.sleep(0.01)


class Cluster:
    def __init__(self, program: str, folder: Path, port: str) -> None:
        up = [
            program,
            "up",
            "--sites",
            "1",
            "--machines",
            "3",
            "--no-feed",
            "--dir",
            str(folder),
            "--port",
            port,
        ]
        self.started = [subprocess.Popen(up, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)]
        self.folder = folder
        until((folder / "cluster.json").exists)
        self.file = json.loads((folder / "cluster.json").read_text())
        self.nodes: dict[str, Any] = {node["name"]: node for node in self.file["nodes"]}
        self.lines = [self.connect(f"origin{index}") for index in range(3)]
        self.tls = ssl.create_default_context(cafile=next(folder.glob("keys/*ca*.pem")))
        self.tls.load_cert_chain(folder / "keys/etcd.pem", folder / "keys/etcd-key.pem")

    def stop(self) -> None:
        for process in self.started:
            process.terminate()
            process.wait()

    def connect(self, name: str) -> http.client.HTTPConnection:
        return http.client.HTTPConnection(self.nodes[name]["url"].split("//")[1], timeout=10)

    def ask(
        self, line: http.client.HTTPConnection, verb: str, path: str, body: bytes, time_ms: int = 0
    ) -> None:
        token = self.file["publisher_token" if "/" in path else "operator_token"]
        headers = {"Authorization": f"Bearer {token}", "Touchline-Time": str(time_ms)}
        line.request(verb, f"/v1/matches/{path}", body, headers)
        answer = line.getresponse()
        text = answer.read()
        if answer.status >= 300:
            raise RuntimeError(f"{path}: {answer.status} {text!r}")

    def time_request(self, origin: int, verb: str, path: str, body: bytes, time_ms: int = 0) -> float:
        return timed_ms(lambda: self.ask(self.lines[origin], verb, path, body, time_ms))

    def healthy(self, name: str) -> bool:
        try:
            line = self.connect(name)
            line.request("GET", "/healthz")
            return line.getresponse().status == 200
        except OSError:
            return False

    def ask_etcd(self, index: int, path: str, body: str) -> dict[str, Any]:
        try:
            address = self.nodes[f"etcd{index}"]["url"].split("//")[1]
            line = http.client.HTTPSConnection(address, timeout=0.5, context=self.tls)
            line.request("POST", path, body)
            return dict(json.loads(line.getresponse().read()))
        except OSError:
            return {}

    def member_works(self, index: int) -> bool:
        return "header" in self.ask_etcd(index, "/v3/kv/range", '{"key":"AA=="}')

    def leader(self) -> int:
        states = [self.ask_etcd(index, "/v3/maintenance/status", "{}") for index in range(3)]
        return next(
            index for index, state in enumerate(states) if state["leader"] == state["header"]["member_id"]
        )

    def signal(self, name: str, number: int) -> None:
        os.kill(self.nodes[name]["pid"], number)

    def start(self, name: str) -> None:
        with (self.folder / "logs" / f"{name}.log").open("a") as log:
            self.started.append(subprocess.Popen(self.nodes[name]["argv"], stdout=log, stderr=log))
        self.nodes[name]["pid"] = self.started[-1].pid

    def report_size(self) -> None:
        for name in ("origin0", "etcd0"):
            pages = int(Path(f"/proc/{self.nodes[name]['pid']}/statm").read_text().split()[1])
            disk = sum(file.stat().st_blocks * 512 for file in Path(self.nodes[name]["data_dir"]).rglob("*"))
            print(f"  {name}: {pages * 4096 >> 20} MiB of memory, {disk >> 20} MiB of disk", flush=True)


def single_requests(cluster: Cluster) -> None:
    cluster.ask(cluster.lines[0], "PUT", "single", CATALOGUE)
    posts = [cluster.time_request(0, "POST", "single/events", frames(n, 1)) for n in range(1, 501)]
    report("one tracking frame", posts)
    number = 0
    for size, count in ((4096, 300), (500_000, 50), (8 << 20, 10)):
        puts = [
            cluster.time_request(
                n % 3, "PUT", f"single/segments/{n}", os.urandom(size), KICKOFF_MS + n * 2000
            )
            for n in range(number, number + count)
        ]
        report(f"a segment of {size} bytes, origins in turn", puts)
        number += count


def whole_match(cluster: Cluster) -> None:
    cluster.ask(cluster.lines[0], "PUT", "whole", CATALOGUE)
    posts, puts = [], []
    for n in range(MATCH_SEGMENTS):
        batch = frames(n * FRAMES_A_SEGMENT + 1, FRAMES_A_SEGMENT)
        posts.append(cluster.time_request(1, "POST", "whole/events", batch))
        puts.append(
            cluster.time_request(0, "PUT", f"whole/segments/{n}", os.urandom(4096), KICKOFF_MS + n * 2000)
        )
    report("a whole match at speed: 20 frames", posts)
    report("a whole match at speed: a segment", puts)
    cluster.report_size()


def backlog(cluster: Cluster) -> None:
    cluster.ask(cluster.lines[0], "PUT", "backlog", CATALOGUE)
    firsts = range(1, MATCH_SEGMENTS * FRAMES_A_SEGMENT, 4000)
    report(
        "a match's frames, 4,000 at a time",
        [cluster.time_request(0, "POST", "backlog/events", frames(n, 4000)) for n in firsts],
    )
    cluster.report_size()
    end_ms = KICKOFF_MS + MATCH_SEGMENTS * 2000
    report(
        "the segment that shows them all",
        [cluster.time_request(1, "PUT", "backlog/segments/0", b"video", end_ms)],
    )


def restarts(cluster: Cluster) -> None:
    for name, wiped in (("origin2", False), ("origin2", True), ("etcd2", True)):
        cluster.signal(name, signal.SIGKILL)
        time.sleep(0.3)
        if wiped:
            shutil.rmtree(cluster.nodes[name]["data_dir"])
        cluster.start(name)
        back_ms = timed_ms(lambda: until(lambda: cluster.member_works(2) and cluster.healthy("origin2")))
        report(f"{name} back from {'an empty' if wiped else 'its own'} disk", [back_ms])


def seal_at_any(cluster: Cluster, pool: ThreadPoolExecutor, origins: list[int], number: int) -> None:
    """As a publisher does: the next origin after an error, or as well after 500 ms of silence."""
    attempts: set[Future[None]] = set()
    for origin in origins * 3:
        line = cluster.connect(f"origin{origin}")
        attempts.add(
            pool.submit(
                cluster.ask,
                line,
                "PUT",
                f"faults/segments/{number}",
                b"%d" % number,
                KICKOFF_MS + number * 2000,
            )
        )
        done, attempts = wait(attempts, 0.5, FIRST_COMPLETED)
        if any(attempt.exception() is None for attempt in done):
            return
    raise RuntimeError("no origin sealed the segment")


def leader_faults(cluster: Cluster) -> None:
    cluster.ask(cluster.connect("origin0"), "PUT", "faults", CATALOGUE)
    numbers = iter(range(1000))
    with ThreadPoolExecutor(32) as pool:
        for fault, tried_first in ((signal.SIGKILL, 0), (signal.SIGSTOP, 0), (signal.SIGSTOP, 1)):
            samples = []
            for _ in range(8):
                leader = cluster.leader()
                machine = (f"origin{leader}", f"etcd{leader}")
                origins = [(leader + tried_first + step) % 3 for step in range(3)]
                for name in machine:
                    cluster.signal(name, fault)
                began = time.monotonic()
                seal_at_any(cluster, pool, origins, next(numbers))
                samples.append((time.monotonic() - began) * 1000)
                for name in machine:
                    cluster.start(name) if fault == signal.SIGKILL else cluster.signal(name, signal.SIGCONT)
                until(
                    lambda: all(cluster.member_works(n) and cluster.healthy(f"origin{n}") for n in range(3))
                )
            report(
                f"a seal after {fault.name} of the leader's machine, "
                f"asked {'later' if tried_first else 'first'}",
                samples,
            )


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(sys.argv[1], Path(folder), sys.argv[2] if len(sys.argv) > 2 else "8100")
        try:
            for stage in (single_requests, whole_match, backlog, restarts, leader_faults):
                if stage.__name__ in sys.argv[3:] or not sys.argv[3:]:
                    stage(cluster)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
