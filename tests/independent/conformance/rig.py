"""A cluster for the conformance tests, and requests that check what every answer must have.

TOUCHLINE_PROGRAM names the program. No test here has an upper limit on time that a slow host could break.
"""
import atexit
import functools
import http.client
import itertools
import json
import os
import tempfile
import time
import unittest
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Callable
from urllib.parse import urlsplit

from .. import segment
from ..cluster import Cluster
from ..faults import launch
from ..record import Exchange, Json, now_ms

CATALOGUE = {
    "languages": ["en", "es", "cy"],
    "stats": ["none", "score", "radar", "player:h9"],
    "sponsors": ["aurora", "kestrel"],
    "cost": 50,
}
CHOICES: Json = {"language": "es", "stats": "radar", "sponsor": "aurora"}
OTHER_CHOICES: Json = {"language": "en", "stats": "score", "sponsor": "kestrel"}
_PATIENCE_S = 90
_serials = itertools.count()


def program() -> Path:
    return Path(os.environ["TOUCHLINE_PROGRAM"])


@functools.cache
def shared_cluster() -> Cluster:
    stack = ExitStack()
    atexit.register(stack.close)
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    stack.enter_context(
        launch.up(
            program(),
            folder,
            "--sites=3",
            "--machines=2",
            "--no-feed",
            "--no-balancer",
            f"--port={launch.reserve_ports()}",
        )
    )
    return Cluster(folder)


def until(attempt: Callable[[], Any], good: Callable[[Any], Any] = bool) -> Any:
    deadline = time.monotonic() + _PATIENCE_S
    while not good(result := attempt()):
        if time.monotonic() > deadline:
            raise AssertionError(f"still {result!r:.1000}")
        time.sleep(0.1)
    return result


def ask_once(
    method: str, url: str, body: Json = None, token: str = "", headers: dict[str, str] | None = None
) -> Exchange:
    target = urlsplit(url)
    exchange = Exchange("conformance", "aside", method, url, now_ms())
    with closing(http.client.HTTPConnection(target.netloc, timeout=_PATIENCE_S)) as connection:
        try:
            connection.request(
                method,
                url.removeprefix(f"http://{target.netloc}"),
                body if body is None or isinstance(body, bytes) else json.dumps(body),
                (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {}),
            )
        except (BrokenPipeError, ConnectionResetError):
            pass  # A refusal may come before the whole body is sent.
        answer = connection.getresponse()
        exchange.status, exchange.body = answer.status, answer.read().decode("latin-1")
        exchange.headers = {name.lower(): answer.getheader(name, "") for name in answer.headers}
    exchange.ended = now_ms()
    return exchange


class Case(unittest.TestCase):
    """Each test gets a match of its own."""

    cluster: Cluster

    def setUp(self) -> None:
        self.use(shared_cluster())

    def use(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.name = f"match-{next(_serials)}"
        self.start_ms = now_ms() - 20_000
        self.expect(201, "PUT", self.at_origin(), CATALOGUE, cluster.operator_token, also=200)
        for edge in cluster.edges:
            until(
                functools.partial(
                    ask_once, "GET", f"{edge.url}/v1/matches/{self.name}", None, cluster.member_token("ann")
                ),
                lambda answer: answer.ok,
            )

    def at_origin(self, path: str = "", origin: int = 0) -> str:
        return f"{self.cluster.origins[origin].url}/v1/matches/{self.name}{path}"

    def at_edge(self, path: str = "", edge: int = 0) -> str:
        return f"{self.cluster.edges[edge].url}/v1/matches/{self.name}{path}"

    def change_preferences(self, session_url: str, choices: Json) -> Json:
        """Even a session's first change may be redirected."""
        answer = until(
            lambda: ask_once("PUT", f"{session_url}/preferences", choices), lambda got: got.status != 503
        )
        if answer.status == 307:
            answer = self.expect(200, "PUT", f"{session_url}/{answer.headers['location']}", choices)
        self.check_form(answer)
        self.assertEqual(answer.status, 200)
        return answer.json()

    def expect(
        self,
        status: int,
        method: str,
        url: str,
        body: Json = None,
        token: str = "",
        headers: dict[str, str] | None = None,
        also: int = 0,
    ) -> Exchange:
        """Repeats the request on 503, after which a write may be found done: that is `also`."""
        answers: list[Exchange] = []

        def attempt() -> bool:
            answers.append(ask_once(method, url, body, token, headers))
            self.check_form(answers[-1])
            return answers[-1].status != 503 or status == 503

        until(attempt)
        answer = answers[-1]
        self.assertIn(answer.status, (status, also if len(answers) > 1 else status), answer.body[:300])
        return answer

    def check_form(self, answer: Exchange) -> None:
        if not answer.path.startswith("/v1"):
            return
        self.assertEqual(answer.headers.get("access-control-allow-origin"), "*", answer)
        exposed = answer.headers.get("access-control-expose-headers", "").lower()
        for name in (name for name in answer.headers if name.startswith("touchline-")):
            self.assertTrue(exposed == "*" or name in exposed, f"{name} is not exposed")
        if answer.status >= 400 and answer.method != "HEAD":
            self.assertEqual(answer.headers["content-type"].split(";")[0], "application/problem+json")
            self.assertGreater(len(answer.json()["detail"]), 10)

    def put_segment(
        self, number: int, status: int = 201, body: bytes = b"", own_time: int = 0, origin: int = 0
    ) -> Exchange:
        return self.expect(
            status,
            "PUT",
            self.at_origin(f"/segments/{number}", origin),
            body or b"video %d" % number,
            self.cluster.publisher_token,
            {"Touchline-Time": str(own_time or self.start_ms + 2000 * number)},
            also=200 if status == 201 else 0,
        )

    def post_events(self, events: list[Json] | bytes, status: int = 200, origin: int = 0) -> Json:
        body = events if isinstance(events, bytes) else "\n".join(map(json.dumps, events)).encode()
        return self.expect(
            status, "POST", self.at_origin("/events", origin), body, self.cluster.publisher_token
        ).json()

    def goal(self, seq: int, after_ms: int = 0, team: str = "home") -> Json:
        return {"seq": seq, "time": self.start_ms + after_ms, "type": "goal", "team": team, "player": "h9"}

    def end_match(self) -> None:
        self.expect(200, "POST", self.at_origin("/end"), b"", self.cluster.publisher_token)

    def join(self, choices: Json = CHOICES, status: int = 201, edge: int = 0) -> Json:
        token = self.cluster.member_token(
            f"member {next(_serials)}"
        )  # A sixth join by one would end a session.
        return self.expect(status, "POST", self.at_edge("/sessions", edge), choices, token).json()

    def fetch(self, url: str, number: int, pixels: bool = False) -> segment.Segment:
        """The viewer's own overlay, even if a slow host first gives a plain one."""

        def attempt() -> segment.Segment | None:
            nonlocal url
            answer = ask_once("GET", f"{url}/{number}.m4s?wait=2000")
            self.check_form(answer)
            url = answer.headers.get("location", f"{url}/").split("?")[0].rsplit("/", 1)[0]
            return segment.parse(answer.content, pixels) if answer.status == 200 else None

        found: segment.Segment = until(attempt, lambda parts: parts and not parts.overlay["plain"])
        return found

    def metric(self, name: str, label: str = "") -> list[float]:
        """Its value at each edge."""
        pages = (
            self.expect(200, "GET", f"{edge.url}/metrics", token=self.cluster.operator_token).body
            for edge in self.cluster.edges
        )
        return [
            sum(
                float(line.rsplit(" ", 1)[1])
                for line in page.splitlines()
                if line.startswith((f"{name} ", f"{name}{{")) and label in line
            )
            for page in pages
        ]
