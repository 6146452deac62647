"""What making a release's fixture and opening it have in common."""
import hashlib
import subprocess
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from encoder.rig import Response, until
from independent import cenc, media, segment
from independent.cluster import Cluster
from independent.faults import launch
from takeover.rig import PlainRig

ON_DISKS, IN_BUCKET = "/v1/matches/on-disks", "/v1/matches/in-bucket"


def digest(video: bytes) -> str:
    return hashlib.sha256(b"".join(media.samples(video))).hexdigest()[:16]


class ReleasedRig(PlainRig):
    def __init__(self, program: Path, folder: Path, *options: str) -> None:
        ExitStack.__init__(self)
        self.program, self.folder = program, folder
        self.enter_context(launch.up(program, folder, "--no-feed", "--no-balancer", *options))
        self.cluster = Cluster(folder)
        self.keys: dict[str, str] = {}  # Those that edges have given out, by id.

    def command(self, verb: str, *words: str | Path) -> None:
        subprocess.run([self.program, verb, "--cluster", self.folder, *words], check=True)

    def settled(self, method: str, url: str, body: Any = None, token: str = "", **more: Any) -> Response:
        answer = until(
            lambda: self.request(method, url, body, token, **more), lambda got: got.status not in (0, 503)
        )
        if answer.status == 307:
            return self.settled(method, urljoin(url, answer.headers["Location"]), body, token, **more)
        assert answer.status in (200, 201, 202, 204), (url, answer)
        return answer

    def operate(self, method: str, path: str, body: Any = None) -> Response:
        url = self.cluster.origins[0].url + path
        return self.settled(method, url, body, self.cluster.operator_token, timeout_s=120)

    def publish(self, path: str, body: Any, time_ms: int = 0) -> None:
        headers = {"Touchline-Time": str(time_ms)} if time_ms else {}
        self.settled(
            "PUT", self.cluster.origins[0].url + path, body, self.cluster.publisher_token, headers=headers
        )

    def fetch(self, session: str, number: int) -> tuple[segment.Segment, bytes]:
        """As it was served, and its video in the clear."""
        served = segment.parse(self.settled("GET", f"{session}/{number}.m4s").body)
        [key_id] = cenc.key_ids(served.base)
        if key_id not in self.keys:
            self.keys[key_id] = self.settled("GET", f"{session}/keys/{key_id}").body.hex()
        return served, cenc.decrypt(served.base, {key_id: bytes.fromhex(self.keys[key_id])})

    def shown(self, session: str, number: int) -> list[Any]:
        served, clear = self.fetch(session, number)
        return [digest(clear), served.overlay.get("sponsor"), served.viewer.get("ads", [])]

    def totals(self, match: str) -> dict[str, Any]:
        found = self.operate("GET", f"{match}/impressions").json()
        return {name: found.get(name) for name in ("total", "sponsors", "ads")}
