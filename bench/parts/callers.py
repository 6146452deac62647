"""Members of one match who join, fetch and loop, beside a rehearsal's viewers or without them."""

import base64
import hmac
import json
import random
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from harness import Cluster, Node, request
from plays import Figures

Call = tuple[str, str, Any]  # verb, URL and JSON body


def loop_over(
    calls: Iterable[Call], connections: int, seconds: int, token: Callable[[], str] = str
) -> Figures:
    """Repeats the calls with wrk, on core 7, at the host of the last. Each gets its own token."""
    with tempfile.NamedTemporaryFile("w") as file:
        for verb, url, body in calls:
            parts = urlsplit(url)
            target = url.partition(parts.netloc)[2]
            text = "" if body is None else json.dumps(body)
            print(verb, target, token(), text, sep="\t", file=file, flush=True)
        command = ["taskset", "-c", "7", "wrk", "-t1", f"-c{connections}", f"-d{seconds}", "--timeout", "10"]
        command += ["-s", str(Path(__file__).with_name("requests.lua"))]
        command += [f"http://{parts.netloc}", "--", file.name]
        return dict(json.loads(subprocess.check_output(command).splitlines()[-1]))


def base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


class Members:
    def __init__(self, cluster: Cluster, match: str) -> None:
        self.secret: str = json.loads((cluster.folder / "cluster.json").read_text())["member_secret"]
        self.path = f"/v1/matches/{match}"
        self.catalogue = json.loads(request(cluster.having("edge")[0].url + self.path, self.new_token())[1])

    def new_token(self) -> str:
        """Of a new member, since one may hold only five sessions."""
        claims = {"sub": uuid.uuid4().hex, "exp": int(time.time()) + 3600}
        signed = ".".join(
            base64url(json.dumps(part).encode()) for part in ({"alg": "HS256", "typ": "JWT"}, claims)
        )
        return f"{signed}.{base64url(hmac.digest(self.secret.encode(), signed.encode(), 'sha256'))}"

    def choose(self) -> dict[str, str]:
        lists = {"language": "languages", "stats": "stats", "sponsor": "sponsors"}
        return {key: random.choice(self.catalogue[name]) for key, name in lists.items()}

    def join_call(self, edge: Node) -> Call:
        return "POST", f"{edge.url}{self.path}/sessions", self.choose()

    def join(self, edge: Node) -> tuple[str, int]:
        """The session's URL at its own machine, and the newest segment."""
        verb, url, choices = self.join_call(edge)
        joined = json.loads(request(url, self.new_token(), verb, choices)[1])
        return joined["urls"][0], joined["next_segment"]
