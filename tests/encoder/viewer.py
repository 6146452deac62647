"""The simplest player that the API allows. It keeps what it gets, and acknowledges all of it."""
import time
from typing import Any

from independent import segment
from independent.cluster import Node

from .rig import Response, Rig, until


class Viewer:
    def __init__(self, rig: Rig, match: str, edge: Node, index: int, pixels: bool = False) -> None:
        self.name = f"viewer-{index}"
        self.sponsor = ("aurora", "kestrel")[index % 2]
        self.init = b""
        self.bases: list[bytes] = []
        self.overlays: list[Any] = []
        self.confirmed: set[int] = set()
        self._rig = rig
        self._pixels = pixels
        self._urls: list[str] = rig.join(match, edge, self.name, self.sponsor)["urls"]
        self._receipts: dict[int, str] = {}

    def watch(self, timeout_s: int) -> None:
        """Until the match has ended."""
        deadline = time.monotonic() + timeout_s
        while (response := self._request("GET", f"/{len(self.bases)}.m4s?wait=2500")).status != 410:
            assert (
                time.monotonic() < deadline
            ), f"{self.name} is stuck at segment {len(self.bases)}: {response}"
            if response.status == 200:
                self._keep(segment.parse(response.body, self._pixels))
                self._acknowledge()
        until(self._acknowledge)
        self.init = until(lambda: self._request("GET", "/init.mp4"), lambda init: init.status == 200).body

    def _keep(self, parsed: segment.Segment) -> None:
        if receipt := parsed.viewer.get("receipt"):
            self._receipts[len(self.bases)] = receipt
        self.bases.append(parsed.base)
        self.overlays.append(parsed.overlay)

    def _acknowledge(self) -> bool:
        """True once every receipt is confirmed."""
        if self._receipts:
            response = self._request("POST", "/acks", {"receipts": list(self._receipts.values())})
            for number in response.json()["acked"] if response.status == 200 else []:
                self.confirmed.add(number)
                del self._receipts[number]
        return not self._receipts

    def _request(self, method: str, path: str, body: Any = None) -> Response:
        response = self._rig.request(method, self._urls[0] + path, body, timeout_s=3)
        if response.status == 307:
            self._urls.insert(0, response.headers["Location"].rsplit("/", 1)[0])
        elif response.status in (0, 503):
            self._urls.append(self._urls.pop(0))
            time.sleep(0.1)
        return response
