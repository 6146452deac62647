"""A small cluster on HTTP that plays stand-in segments, and a stock player that gives up at one error."""
import http.client
import os
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urljoin, urlsplit

from encoder.rig import Response, Rig, until
from independent.cluster import Cluster
from independent.faults import launch
from takeover.processes import start

MATCH = "/v1/matches/final"


class PlayingRig(Rig):
    """In `options`, {url} stands for a URL with a free port."""

    def __init__(self, options: str) -> None:
        ExitStack.__init__(self)
        self.program = Path(os.environ["TOUCHLINE"])
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory()))
        port = launch.reserve_ports()
        self.spare_url = f"http://127.0.0.1:{port + 99}"
        options = f"--no-feed --port={port} --threads=1 --machines=1 {options.format(url=self.spare_url)}"
        self.enter_context(launch.up(self.program, self.folder, *options.split()))
        self.cluster = Cluster(self.folder)
        self.feed = start(
            self,
            [str(self.program), "feed", "--cluster", str(self.folder), "--match", "final"],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        self.choices = {
            key.rstrip("s") if key != "stats" else key: names[0]
            for key, names in until(lambda: self.get(self.cluster.edges[0].url + MATCH, "viewer"), is_ok)
            .json()
            .items()
            if key in ("languages", "stats", "sponsors")
        }

    def connect(self, url: str, timeout_s: float = 20) -> Any:
        return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)

    def get(self, url: str, member: str = "", **headers: str) -> Response:
        return self.request(
            "GET", url, token=self.cluster.member_token(member) if member else "", headers=headers
        )

    def enter(self, member: str, url: str = "") -> Any:
        token = self.cluster.member_token(member)
        joins = (url or self.cluster.edges[0].url) + MATCH + "/sessions"
        return until(lambda: self.request("POST", joins, self.choices, token), is_ok).json()


def is_ok(response: Response) -> bool:
    return response.status in (200, 201)


def listed(playlist: Response) -> list[str]:
    assert playlist.status == 200, playlist
    return [line for line in playlist.body.decode().splitlines() if not line.startswith("#")]


class StockPlayer:
    def __init__(self, rig: PlayingRig, master: str) -> None:
        self._rig = rig
        (self.playlist,) = listed(
            until(lambda: rig.get(master, **{"User-Agent": "AppleCoreMedia/1.0"}), is_ok)
        )

    def play(self) -> Response:
        """The newest segment."""
        segment = self._rig.get(urljoin(self.playlist, listed(self._rig.get(self.playlist))[-1]))
        assert segment.status == 200, segment
        return segment

    def site(self) -> str:
        return {name.lower(): value for name, value in self.play().headers.items()}["touchline-site"]
