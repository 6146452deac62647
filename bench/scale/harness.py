"""Starts a cluster with `touchline up`, and measures its processes from outside."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Metrics = dict[str, float]


def request(url: str, token: str = "", verb: str = "GET", body: Any = None) -> tuple[int, bytes]:
    """The status is 0 if no answer came."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"}, method=verb)
    try:
        with urllib.request.urlopen(request, timeout=5) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()
    except OSError:
        return 0, b""


def seconds_until(condition: Callable[[], bool], limit_s: float = 180, poll_s: float = 0.05) -> float:
    began = time.monotonic()
    while not condition():
        if time.monotonic() - began > limit_s:
            raise TimeoutError(f"still waiting after {limit_s} s")
        time.sleep(poll_s)
    return time.monotonic() - began


def total(metrics: Metrics, name: str, *labels: str) -> float:
    """The sum of a metric's series that have all these labels, each given as 'key="value"'."""
    return sum(
        value
        for series, value in metrics.items()
        if series.partition("{")[0] == name and all(label in series for label in labels)
    )


@dataclass
class Node:
    name: str
    role: str
    site: str
    url: str
    pid: int
    data_dir: str
    argv: list[str]

    def healthy(self) -> bool:
        return request(f"{self.url}/healthz")[0] == 200

    def cpu_s(self) -> float:
        threads = Path(f"/proc/{self.pid}/task").glob("*/schedstat")
        return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9

    def rss_mib(self) -> float:
        pages = int(Path(f"/proc/{self.pid}/statm").read_text().split()[1])
        return pages * os.sysconf("SC_PAGE_SIZE") / 2**20

    def disk_mib(self) -> float:
        used = subprocess.run(["du", "-sk", self.data_dir], capture_output=True, text=True, check=False)
        return int(used.stdout.split()[0]) / 1024

    def ended(self) -> bool:
        try:
            status = Path(f"/proc/{self.pid}/status").read_text()
        except OSError:
            return True
        return "State:\tZ" in status and "Threads:\t1\n" in status


class Cluster:
    def __init__(self, folder: Path, start_s: float) -> None:
        self.folder = folder
        self.start_s = start_s
        described = json.loads((folder / "cluster.json").read_text())
        self.operator_token: str = described["operator_token"]
        self.nodes = [Node(**{key: node[key] for key in Node.__annotations__}) for node in described["nodes"]]
        self.restarted: list[subprocess.Popen[bytes]] = []

    def having(self, role: str) -> list[Node]:
        return [node for node in self.nodes if node.role == role]

    def get(self, node: Node, target: str) -> Any:
        status, body = request(node.url + target, self.operator_token)
        return json.loads(body) if status == 200 else None

    def metrics(self, node: Node) -> Metrics:
        lines = request(f"{node.url}/metrics", self.operator_token)[1].decode().splitlines()
        samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
        return {series: float(value) for series, _, value in samples}

    def kill(self, nodes: list[Node]) -> None:
        for node in nodes:
            os.kill(node.pid, signal.SIGKILL)
        seconds_until(lambda: all(node.ended() for node in nodes), poll_s=0.005)

    def restart(self, nodes: list[Node]) -> float:
        """Starts dead nodes, and gives the seconds until the last is healthy."""
        began = time.monotonic()
        for node in nodes:
            with open(self.folder / "logs" / f"{node.name}.log", "ab") as log:
                self.restarted.append(subprocess.Popen(node.argv, stdout=log, stderr=log))
            node.pid = self.restarted[-1].pid
        for node in nodes:
            seconds_until(node.healthy, poll_s=0.01)
        return time.monotonic() - began


def on_each(nodes: Iterable[Node], probe: Callable[[Node], T]) -> list[T]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(probe, nodes))


@contextmanager
def started(command: list[str], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with open(log, "wb") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextmanager
def running_cluster(program: str, folder: Path, *options: str) -> Iterator[Cluster]:
    """`folder` must not exist. Its logs are kept."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # so that the nodes are stopped on the way out
    (folder / "logs").mkdir(parents=True)
    command = [program, "up", "--dir", str(folder), "--no-feed", "--own-addresses", *options]
    with started(command, folder / "logs" / "up.log") as up:
        start_s = seconds_until(lambda: (folder / "cluster.json").exists() or up.poll() is not None)
        if up.poll() is not None:
            raise RuntimeError((folder / "logs" / "up.log").read_text())
        cluster = Cluster(folder, start_s)
        try:
            yield cluster
        finally:
            for process in cluster.restarted:
                process.kill()
                process.wait()
    shutil.rmtree(folder / "data")
