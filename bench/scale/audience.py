"""Viewers that play as fast as the feed comes, and acknowledge every segment.

For each stretch of the match they do what a real audience does in it: a preference change every ten minutes,
and a new session every hour.
"""

import http.client
import json
import random
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

RECEIPT = re.compile(rb'"receipt":"([^"]+)"')
NUMBER = re.compile(rb'"segment":(\d+)')
SEGMENTS_A_CHANGE = 300
SEGMENTS_A_SESSION = 1800
RECEIPTS_A_POST = 30
MOST_FAILURES = 600


@dataclass
class Show:
    edges: list[str]
    member_token: str
    catalogue: dict[str, Any]
    segments: int


class Viewer:
    def __init__(self, show: Show, seed: int) -> None:
        self.show = show
        self.random = random.Random(seed)
        self.counts: Counter[str] = Counter()
        self.urls: list[str] = []
        self.connections: dict[str, http.client.HTTPConnection] = {}

    def send(self, url: str, verb: str, body: Any) -> tuple[int, bytes, str]:
        parts = urlsplit(url)
        connection = self.connections.setdefault(
            parts.netloc, http.client.HTTPConnection(parts.netloc, timeout=3)
        )
        try:
            connection.request(
                verb,
                f"{parts.path}?{parts.query}",
                None if body is None else json.dumps(body).encode(),
                {"Authorization": f"Bearer {self.show.member_token}"},
            )
            answer = connection.getresponse()
            return answer.status, answer.read(), answer.getheader("Location", "")
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, b"", ""

    def ask(self, verb: str, resource: str, body: Any = None) -> tuple[int, bytes]:
        """Follows redirects, and tries the next URL after a failure."""
        for _ in range(MOST_FAILURES):
            status, answer, location = self.send(self.urls[0] + resource, verb, body)
            if status == 307:
                self.urls.insert(0, location.partition("?")[0].rpartition("/")[0])
            elif status in (0, 503):
                self.urls.append(self.urls.pop(0))
                self.counts["failovers"] += 1
                time.sleep(0.05)
            else:
                return status, answer
        raise RuntimeError(f"no edge answers {verb} {resource}")

    def choose(self) -> dict[str, str]:
        lists = {"language": "languages", "stats": "stats", "sponsor": "sponsors"}
        return {key: self.random.choice(self.show.catalogue[name][:3]) for key, name in lists.items()}

    def join(self) -> None:
        self.urls = self.random.sample(self.show.edges, len(self.show.edges))
        self.urls = json.loads(self.ask("POST", "/v1/matches/final/sessions", self.choose())[1])["urls"]
        self.counts["sessions"] += 1

    def acknowledge(self, receipts: list[str]) -> None:
        if receipts:
            self.counts["acknowledged"] += len(receipts)
            self.counts["confirmed"] += len(
                json.loads(self.ask("POST", "/acks", {"receipts": receipts})[1])["acked"]
            )
            receipts.clear()

    def take(self, number: int) -> list[str]:
        status = 204
        while status == 204:
            status, segment = self.ask("GET", f"/{number}.m4s?wait=2000")
        named = NUMBER.search(segment)
        right = named is not None and int(named[1]) == number
        self.counts["delivered" if status == 200 and right else f"missed_with_{status}"] += 1
        return [receipt.decode() for receipt in RECEIPT.findall(segment)]

    def watch(self) -> Counter[str]:
        self.join()
        receipts: list[str] = []
        phase = self.random.randrange(SEGMENTS_A_SESSION)
        for number in range(self.show.segments):
            receipts += self.take(number)
            if (number + phase) % RECEIPTS_A_POST == 0:
                self.acknowledge(receipts)
            if (number + phase) % SEGMENTS_A_SESSION == 0:
                self.ask("DELETE", "")
                self.join()
            elif (number + phase) % SEGMENTS_A_CHANGE == 0:
                self.ask("PUT", "/preferences", self.choose())
        self.acknowledge(receipts)
        return self.counts


def watch_together(show: Show, seeds: range) -> Counter[str]:
    with ThreadPoolExecutor(len(seeds)) as pool:
        return sum(pool.map(lambda seed: Viewer(show, seed).watch(), seeds), Counter())
