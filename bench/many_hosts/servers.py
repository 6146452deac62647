"""What a host runs for the viewers to watch: its nodes of the cluster, or the control in their place."""

import json
import ssl
import subprocess
import time
import tomllib
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.request import urlopen

FEED_PORT = 7800
START_TIMEOUT_S = 300
Commands = dict[str, list[str]]


@contextmanager
def running(command: list[str], log: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log.open("w") as output, subprocess.Popen(command, stdout=output, stderr=output) as process:
        try:
            yield process
        finally:
            process.terminate()


def read_nodes(folder: Path) -> list[dict[str, Any]]:
    return list(tomllib.loads((folder / "touchline.toml").read_text())["node"])


def cluster_commands(folder: Path, host: str, scratch: Path) -> Commands:
    command = ["touchline", "start", f"--settings={folder}/touchline.toml", f"--host={host}"]
    has_nodes = any(node["host"] == host for node in read_nodes(folder))
    return {"nodes": [*command, f"--data-dir={scratch}/data"]} if has_nodes else {}


def control_commands(folder: Path, host: str, mbit_s: float) -> Commands:
    """The first origin's host feeds the edges' hosts, where a thread takes each edge's port."""
    nodes = read_nodes(folder)
    lean = ["touchline_bench_lean", f"--feed=0.0.0.0:{FEED_PORT}"]
    edges = [node for node in nodes if "site" in node]
    if host == next(node["host"] for node in nodes if node.get("role") == "origin"):
        return {"lean": lean + sorted({f"--forward=http://{edge['host']}:{FEED_PORT}" for edge in edges})}
    listen = [f"--listen=0.0.0.0:{edge['port']}" for edge in edges if edge["host"] == host]
    lean += [f"--certificate={folder}/shared.pem", f"--key={folder}/shared.key"]
    return {"lean": [*lean, *listen, f"--mbit={mbit_s * len(listen)}"]} if listen else {}


def describe_control(folder: Path, scratch: Path) -> Path:
    """Writes the control's cluster file."""
    cluster = json.loads((folder / "cluster.json").read_text())
    origin = next(node for node in cluster["nodes"] if node["role"] == "origin")
    origin["url"] = f"http://{origin['host']}:{FEED_PORT}"
    cluster["nodes"] = [node for node in cluster["nodes"] if node["role"] == "edge"] + [origin]
    cluster["ca_file"] = str(folder / cluster["ca_file"])
    file = scratch / "cluster.json"
    file.write_text(json.dumps(cluster))
    return file


def control_scenario(scenario: Path, scratch: Path) -> Path:
    """The same audience, with nothing going wrong."""
    file = scratch / "control.toml"
    file.write_text(f"based_on = {json.dumps(str(scenario.resolve()))}\nhappening = []\n")
    return file


def wait_until_healthy(cluster_file: Path) -> None:
    cluster = json.loads(cluster_file.read_text())
    tls = ssl.create_default_context(cafile=cluster_file.parent / cluster["ca_file"])
    deadline_s = time.time() + START_TIMEOUT_S
    for node in cluster["nodes"]:
        while node["role"] != "etcd":
            try:
                urlopen(node["url"] + "/healthz", timeout=5, context=tls).close()
                break
            except OSError as error:
                if time.time() > deadline_s:
                    raise SystemExit(f"{node['name']} at {node['url']} is not healthy: {error}") from error
                time.sleep(1)
