"""Starts each server that compare.py measures, and says how a viewer reaches it."""

import base64
import hmac
import http.client
import json
import os
import random
import ssl
import struct
import subprocess
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

PERIOD_MS = 2000
HOST = "127.0.0.1"
PORT = 8443
# So that admission lets the fixed audience in, whatever it costs.
NO_LIMITS = "max_loop_fill=3,saturated_above=2,join_wait_ms=5000"
Json = dict[str, Any]


@dataclass
class Stage:
    build: Path
    folder: Path
    server_cores: list[int]
    viewer_cores: list[int]
    other_cores: list[int]  # for origins and the publisher
    hd: bool

    @property
    def parts(self) -> int:
        return 5 if self.hd else 1

    @property
    def part_bytes(self) -> int:
        return 300_000 if self.hd else 4096


@dataclass
class Server:
    pids: list[int]
    ca_file: Path
    viewer: Callable[[int, int], Json]  # the plan of the nth viewer, who comes at that Unix time in ms


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def listed(cores: list[int]) -> str:
    return ",".join(map(str, cores))


@contextmanager
def started(stage: Stage, cores: list[int], *argv: object) -> Iterator[subprocess.Popen[bytes]]:
    command = ["taskset", "-c", listed(cores), *map(str, argv)]
    environment = {"TOUCHLINE_TUNABLES": NO_LIMITS, **os.environ}
    with open(stage.folder / "log", "ab") as log:
        with subprocess.Popen(command, stdout=log, stderr=log, env=environment) as process:
            try:
                yield process
            finally:
                process.terminate()


def wait_for(stage: Stage, process: subprocess.Popen[bytes], look: Callable[[], Any]) -> Any:
    """What `look` gives, once it gives anything and does not fail."""
    deadline = time.monotonic() + 180
    while process.poll() is None and time.monotonic() < deadline:
        try:
            if found := look():
                return found
        except (OSError, ValueError, LookupError):
            pass
        time.sleep(0.1)
    raise RuntimeError("the server did not start:\n" + (stage.folder / "log").read_text())


def fetch(url: str, ca_file: Path, token: str = "") -> bytes:
    https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_file))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    with opener.open(request, timeout=8) as answer:
        return bytes(answer.read())


def draw_choices(catalogue: Json, index: int) -> Json:
    """A few of each list are popular, as in a rehearsal."""
    draws = random.Random(index)

    def draw(key: str) -> str:
        names = [
            each if isinstance(each, str) else each.get("id", each.get("name")) for each in catalogue[key]
        ]
        return str(draws.choices(names, [(rank + 1) ** -1.1 for rank in range(len(names))])[0])

    return {"language": draw("languages"), "stats": draw("stats"), "sponsor": draw("sponsors")}


def member_token(secret: str, index: int) -> str:
    def encoded(raw: bytes) -> bytes:
        return base64.urlsafe_b64encode(raw).rstrip(b"=")

    claims = json.dumps({"sub": f"m{index}", "exp": int(time.time()) + 3600}).encode()
    signed = encoded(b'{"alg":"HS256","typ":"JWT"}') + b"." + encoded(claims)
    return (signed + b"." + encoded(hmac.digest(secret.encode(), signed, "sha256"))).decode()


@contextmanager
def touchline(stage: Stage, machines: int) -> Iterator[Server]:
    """A rehearsal with one viewer supplies the cluster and the match."""
    video = f'ladder = ["1080:6000"]\npixels = true\nparts = {stage.parts}' if stage.hd else "cost = 1"
    scenario, home = stage.folder / "scenario.toml", stage.folder / "cluster"
    scenario.write_text(
        f'name = "cores"\nseed = 1\nduration_s = 300\n[match]\n{video}\n'
        f"[network]\nsites = 1\nmachines_per_site = {machines}\ncapacity = 19000\nhttps = true\n"
        "[audience]\nviewers = [[0, 0], [1, 1]]\nplaylist_share = 0\n"
    )
    others, ca_file = listed(stage.other_cores), home / "keys/ca.pem"
    argv: list[object] = [stage.build / "touchline", "rehearse", scenario, "--dir", home, "--no-distance"]
    argv += ["--threads", len(stage.server_cores) // machines, "--server-cpus", listed(stage.server_cores)]
    argv += ["--origin-cpus", others, "--worker-cpus", others, "--workers", 1]

    def live_match() -> tuple[Json, str] | None:
        cluster = json.loads((home / "cluster.json").read_text())
        origin = [node for node in cluster["nodes"] if node["role"] == "origin"][0]
        match = json.loads(fetch(origin["url"] + "/v1/matches", ca_file, cluster["operator_token"]))[
            "matches"
        ][0]
        return (cluster, f"/v1/matches/{match['match']}") if match["segments"] >= 1 else None

    # It encodes its clip on every core, and then keeps out of the way.
    with started(stage, stage.server_cores + stage.viewer_cores + stage.other_cores, *argv) as rehearsal:
        cluster, path = wait_for(stage, rehearsal, live_match)
        for pid in [rehearsal.pid] + [node["pid"] for node in cluster["nodes"] if node["role"] != "edge"]:
            subprocess.run(["taskset", "-apc", others, str(pid)], capture_output=True, check=True)
        edges = [node for node in cluster["nodes"] if node["role"] == "edge"]
        catalogue = json.loads(fetch(edges[0]["url"] + path, ca_file, cluster["operator_token"]))

        def viewer(index: int, _: int) -> Json:
            return {
                "origin": edges[index % machines]["url"],
                "path": f"{path}/sessions",
                "token": member_token(cluster["member_secret"], index),
                "join": draw_choices(catalogue, index),
            }

        yield Server([edge["pid"] for edge in edges], ca_file, viewer)


def issue_certificate(stage: Stage) -> tuple[Path, Path]:
    certificate, key = stage.folder / "certificate.pem", stage.folder / "key.pem"
    request = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=edge -addext"
    command = [*request.split(), f"subjectAltName=IP:{HOST}", "-keyout", str(key), "-out", str(certificate)]
    subprocess.run(command, capture_output=True, check=True)
    return certificate, key


def put_to_lean(target: str, body: bytes | Iterator[bytes], headers: dict[str, str]) -> bool:
    feed = http.client.HTTPConnection(HOST, PORT - 1)
    feed.request("PUT", "/v1/matches/final" + target, body, headers)
    return feed.getresponse().status == 201


def publish_to_lean(stage: Stage, began_ms: int, stopping: threading.Event) -> None:
    part = struct.pack(">I4s", stage.part_bytes, b"mdat") + random.randbytes(stage.part_bytes - 8)

    def parts_of(number: int) -> Iterator[bytes]:
        for made in range(1, stage.parts + 1):
            stopping.wait((began_ms + (number + made / stage.parts) * PERIOD_MS - now_ms()) / 1000)
            yield part

    number = 0
    while not stopping.is_set():
        headers = {"Touchline-Time": str(number * PERIOD_MS)}
        if stage.hd:
            put_to_lean(
                f"/segments/{number}", parts_of(number), {**headers, "Touchline-Parts": str(stage.parts)}
            )
        else:
            put_to_lean(f"/segments/{number}", next(parts_of(number)), headers)
        number += 1


@contextmanager
def lean(stage: Stage) -> Iterator[Server]:
    certificate, key = issue_certificate(stage)
    ports = [f"{HOST}:{PORT + index}" for index in range(len(stage.server_cores))]
    # It copies the video for each combination, which an edge does not. So in HD everyone has the same.
    sizes = (1, 1, 1) if stage.hd else (20, 12, 20)
    catalogue = {
        "languages": [f"en-x-{index}" for index in range(sizes[0])],
        "stats": [f"player:h{index + 1}" for index in range(sizes[1])],
        "sponsors": [f"sponsor-{index}" for index in range(sizes[2])],
        "cost": 1,
    }
    argv = ["--feed", f"{HOST}:{PORT - 1}", "--certificate", certificate, "--key", key, "--listen", *ports]
    with started(stage, stage.server_cores, stage.build / "touchline_bench_lean", *argv) as process:
        wait_for(stage, process, lambda: put_to_lean("", json.dumps(catalogue).encode(), {}))
        began_ms, stopping = now_ms() - PERIOD_MS, threading.Event()
        publisher = threading.Thread(target=publish_to_lean, args=(stage, began_ms, stopping))
        publisher.start()

        def viewer(index: int, at_ms: int) -> Json:
            return {
                "origin": f"https://{ports[index % len(ports)]}",
                "path": "/v1/peer/final/" + "/".join(draw_choices(catalogue, index).values()),
                "next_segment": (at_ms - began_ms) // PERIOD_MS + 1,
            }

        try:
            yield Server([process.pid], certificate, viewer)
        finally:
            stopping.set()
            publisher.join()


@contextmanager
def file_server(stage: Stage, name: str) -> Iterator[Server]:
    """h2o or nginx. Everyone gets the same file, which is less work than an edge has."""
    certificate, _ = issue_certificate(stage)
    (stage.folder / "part").write_bytes(random.randbytes(stage.part_bytes))
    settings = (Path(__file__).parent / f"{name}.conf").read_text()
    user = "user: root" if os.geteuid() == 0 else ""
    values = {"FOLDER": stage.folder, "CORES": len(stage.server_cores), "PORT": PORT, "USER": user}
    for key, value in values.items():
        settings = settings.replace(f"@{key}@", str(value))
    (stage.folder / "settings").write_text(settings)
    origin = f"https://{HOST}:{PORT}"
    with started(stage, stage.server_cores, name, "-c", stage.folder / "settings") as process:
        wait_for(stage, process, lambda: fetch(f"{origin}/part", certificate))
        workers = Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split()
        yield Server(
            [process.pid, *map(int, workers)], certificate, lambda *_: {"origin": origin, "path": "/part"}
        )
