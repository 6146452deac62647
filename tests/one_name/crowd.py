"""Viewers who keep every edge's link full."""
import threading
import time
from collections import Counter
from contextlib import ExitStack
from urllib.parse import urlsplit

from encoder.rig import Rig
from independent.cluster import Node

_SPARE = 12  # at each edge, who take any room that appears
_SETTLED_S = 14  # an edge's limit rises as it learns the video's mean rate


class Crowd(ExitStack):
    def __init__(self, rig: Rig, match: str) -> None:
        super().__init__()
        self._rig, self._leaving = rig, threading.Event()
        self.callback(self._leaving.set)
        self._overflowed: dict[str, bool] = {}  # by session
        settled = time.monotonic() + _SETTLED_S
        while time.monotonic() < settled:
            at_cdn = Counter(urlsplit(each).port for each, there in self._overflowed.copy().items() if there)
            edge = min(rig.cluster.edges, key=lambda each: at_cdn[each.port])
            if at_cdn[edge.port] < _SPARE:
                self._join(match, edge)
                settled = time.monotonic() + _SETTLED_S
            time.sleep(0.01)

    def _join(self, match: str, edge: Node) -> None:
        assert len(self._overflowed) < 1000, "the links do not fill"
        joined = self._rig.join(match, edge, f"crowd-{len(self._overflowed)}")
        session, number = joined["urls"][0], joined["next_segment"]
        self._fetch(session, number - 1)
        threading.Thread(target=self._watch, args=(session, number), daemon=True).start()

    def _fetch(self, session: str, number: int) -> bool:
        answer = self._rig.request("GET", f"{session}/{number}.m4s?wait=3000&cdn=1")
        if answer.status == 200:
            self._overflowed[session] = "Touchline-Video" in answer.headers
        return answer.status == 200

    def _watch(self, session: str, number: int) -> None:
        while not self._leaving.wait(0.1):
            number += self._fetch(session, number)
        self._rig.request("DELETE", session)
