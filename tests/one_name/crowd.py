"""Viewers who keep every edge's link full."""
import threading
from collections import Counter
from contextlib import ExitStack
from itertools import count
from urllib.parse import urlsplit

from encoder.rig import Rig

_SPARE = 6  # at each edge, who take any room that appears


class Crowd(ExitStack):
    def __init__(self, rig: Rig, match: str) -> None:
        super().__init__()
        self._rig, self._leaving = rig, threading.Event()
        overflowed = Counter({urlsplit(edge.url).netloc: 0 for edge in rig.cluster.edges})
        for index in count():
            assert index < 1000, overflowed
            joined = rig.join(match, rig.cluster.edges[index % len(overflowed)], f"crowd-{index}")
            session, number = joined["urls"][0], joined["next_segment"]
            first = rig.request("GET", f"{session}/{number - 1}.m4s?wait=0&cdn=1")
            overflowed[urlsplit(session).netloc] += "Touchline-Video" in first.headers
            threading.Thread(target=self._watch, args=(session, number), daemon=True).start()
            if min(overflowed.values()) >= _SPARE:
                break
        self.callback(self._leaving.set)

    def _watch(self, session: str, number: int) -> None:
        while not self._leaving.is_set():
            number += self._rig.request("GET", f"{session}/{number}.m4s?wait=3000&cdn=1").status == 200
            self._leaving.wait(0.5)
        self._rig.request("DELETE", session)
