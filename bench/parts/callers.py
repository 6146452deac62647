"""Members of one match who join, fetch and loop, beside a rehearsal's viewers or without them."""

import json
import random
import subprocess
import tempfile
from collections.abc import Iterable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from harness import Cluster, Node, request
from plays import Figures

Call = tuple[str, str, Any]  # verb, URL and JSON body


def loop_over(calls: Iterable[Call], connections: int, seconds: int, token: str = "") -> Figures:
    """Repeats the calls with wrk, on core 7, at the host of the last."""
    with tempfile.NamedTemporaryFile("w") as file:
        for verb, url, body in calls:
            parts = urlsplit(url)
            target = url.partition(parts.netloc)[2]
            print(verb, target, "" if body is None else json.dumps(body), sep="\t", file=file, flush=True)
        command = ["taskset", "-c", "7", "wrk", "-t1", f"-c{connections}", f"-d{seconds}", "--timeout", "10"]
        command += [
            "-s",
            str(Path(__file__).with_name("requests.lua")),
            "-H",
            f"Authorization: Bearer {token}",
        ]
        command += [f"http://{parts.netloc}", "--", file.name]
        return dict(json.loads(subprocess.check_output(command).splitlines()[-1]))


class Members:
    def __init__(self, program: str, cluster: Cluster, match: str) -> None:
        self.token = subprocess.check_output(
            [program, "token", "--cluster", cluster.folder], text=True
        ).strip()
        self.path = f"/v1/matches/{match}"
        self.catalogue = json.loads(request(cluster.having("edge")[0].url + self.path, self.token)[1])

    def choose(self) -> dict[str, str]:
        lists = {"language": "languages", "stats": "stats", "sponsor": "sponsors"}
        return {key: random.choice(self.catalogue[name]) for key, name in lists.items()}

    def join_call(self, edge: Node) -> Call:
        return "POST", f"{edge.url}{self.path}/sessions", self.choose()

    def join(self, edge: Node) -> tuple[str, int]:
        """The session's URL at its own machine, and the newest segment."""
        verb, url, choices = self.join_call(edge)
        joined = json.loads(request(url, self.token, verb, choices)[1])
        return joined["urls"][0], joined["next_segment"]
