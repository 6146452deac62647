#!/usr/bin/env python3
"""What a season of ended matches costs a live one: CPU for each seal, and the work of a restart.

Usage: measure_season.py TOUCHLINE MATCHES [FIRST_PORT]
"""

import http.client
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

Node = dict[str, Any]
CATALOGUE = b'{"languages":["en"],"stats":["none"],"sponsors":["a"],"cost":1}'
SEALS = 100


def call(node: Node, verb: str, path: str, token: str = "", body: bytes = b"") -> int:
    connection = http.client.HTTPConnection(node["url"].removeprefix("http://"), timeout=10)
    headers = {"Authorization": f"Bearer {token}", "Touchline-Time": str(int(time.time() * 1000))}
    try:
        connection.request(verb, path, body, headers)
        return connection.getresponse().status
    except OSError:
        return 0
    finally:
        connection.close()


def cpu_ms(nodes: list[Node]) -> float:
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split() for node in nodes]
    return sum(int(each[13]) + int(each[14]) for each in fields) * 1000 / os.sysconf("SC_CLK_TCK")


def play(cluster: Node, origin: Node, match: str, segments: int, gap_s: float) -> None:
    assert call(origin, "PUT", f"/v1/matches/{match}", cluster["operator_token"], CATALOGUE) == 201
    for number in range(segments):
        path = f"/v1/matches/{match}/segments/{number}"
        assert call(origin, "PUT", path, cluster["publisher_token"], os.urandom(4096)) == 201
        time.sleep(gap_s)
    assert call(origin, "POST", f"/v1/matches/{match}/end", cluster["publisher_token"]) == 200


def restart(node: Node, etcd: list[Node]) -> None:
    os.kill(node["pid"], 9)
    time.sleep(0.5)
    began, etcd_before = time.monotonic(), cpu_ms(etcd)
    with subprocess.Popen(node["argv"], stderr=subprocess.DEVNULL) as process:
        while call(node, "GET", "/healthz") != 200 and time.monotonic() < began + 60:
            time.sleep(0.02)
        own, theirs = cpu_ms([{"pid": process.pid}]), cpu_ms(etcd) - etcd_before
        took_s = time.monotonic() - began
        print(f"{node['name']} is healthy after {took_s:.1f} s: {own:.0f} ms of CPU, etcd {theirs:.0f}")
        process.terminate()


def measure(cluster: Node, matches: int) -> None:
    edges, origins, etcd = (
        [n for n in cluster["nodes"] if n["role"] == r] for r in ("edge", "origin", "etcd")
    )
    for match in range(matches):
        play(cluster, origins[0], f"old{match}", 2, 0.002)
    time.sleep(2)
    before = cpu_ms(origins), cpu_ms(etcd)
    play(cluster, origins[0], "live", SEALS, 0.1)
    own, theirs = (cpu_ms(origins) - before[0]) / SEALS, (cpu_ms(etcd) - before[1]) / SEALS
    print(f"CPU a seal: origins {own} ms, etcd {theirs} ms")
    restart(edges[0], etcd)
    restart(origins[2], etcd)


def main(program: str, matches: str, port: str = "8100") -> None:
    with tempfile.TemporaryDirectory() as folder:
        words = [
            program,
            "up",
            "--sites",
            "3",
            "--machines",
            "1",
            "--no-feed",
            "--dir",
            folder,
            "--port",
            port,
        ]
        with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as up:
            try:
                while not Path(folder, "cluster.json").exists() and up.poll() is None:
                    time.sleep(0.1)
                measure(json.loads(Path(folder, "cluster.json").read_text()), int(matches))
            finally:
                up.terminate()


main(*sys.argv[1:])
