"""The manual's simplest player, which also acknowledges what it is sent."""
import threading
import time
from typing import Any

from encoder.rig import Response, Rig, until
from independent import segment

_WAIT_MS = 3000


class Viewer(threading.Thread):
    def __init__(self, rig: Rig, joined: Any, end: int) -> None:
        super().__init__(daemon=True)
        self._rig, self._urls = rig, list(joined["urls"])
        self.numbers = range(joined["next_segment"], end)
        self.arrivals: dict[int, float] = {}
        self.confirmed: set[int] = set()
        self.edge = ""

    def _ask_once(self, method: str, path: str, body: Any) -> Response:
        self.edge = self._urls[0]
        answer = self._rig.request(method, self.edge + path, body, timeout_s=_WAIT_MS / 1000 + 0.5)
        if answer.status == 307:
            self._urls.insert(0, answer.headers["Location"].split("?")[0].rsplit("/", 1)[0])
        elif answer.status not in (200, 204):
            self._urls.append(self._urls.pop(0))
        return answer

    def ask(self, method: str, path: str, body: Any = None) -> Response:
        return until(lambda: self._ask_once(method, path, body), lambda answer: answer.status == 200)

    def run(self) -> None:
        for number in self.numbers:
            got = segment.parse(self.ask("GET", f"/{number}.m4s?wait={_WAIT_MS}").body, pixels=None)
            assert got.overlay["segment"] == number
            self.arrivals[number] = time.monotonic()
            if receipt := got.viewer.get("receipt"):
                until(lambda: number in self.ask("POST", "/acks", {"receipts": [receipt]}).json()["acked"])
                self.confirmed.add(number)
