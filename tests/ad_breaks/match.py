"""A live match with two ads. Every frame of the match and of each ad shows a number of its own."""
import itertools
import re
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from encoder.rig import CATALOGUE, Response, until
from independent.cluster import jwt
from takeover.processes import start
from takeover.rig import PlainRig
from takeover.source import FRAMES_PER_S, TONES_HZ, broadcast, numbered_frames

AD_FRAMES = {"boots": range(8000, 8125), "cola": range(12000, 12075)}
AD_LANGUAGE = "es"  # whose tone the ads have


class Match:
    def __init__(self, rig: PlainRig, catalogue: Any) -> None:
        self.rig = rig
        self.path = rig.create_match(catalogue)
        self.name = self.path.rsplit("/", 1)[1]

    def await_video(self) -> None:
        until(
            lambda: bool(self.rig.join(self.path, self.rig.cluster.edges[-1], "early")["next_segment"] >= 3)
        )

    def ask(self, method: str, path: str, body: Any = None) -> Response:
        url, token = self.rig.cluster.origins[0].url + self.path + path, self.rig.cluster.operator_token
        answer = self.rig.request(method, url, body, token, timeout_s=200)
        if answer.status == 307:
            return self.rig.request(
                method, urljoin(url, answer.headers["Location"]), body, token, timeout_s=200
            )
        return answer

    def join_without_ads(self) -> Any:
        cluster = self.rig.cluster
        token = jwt({"sub": "ad-free", "exp": int(time.time()) + 3600, "sponsors": []}, cluster.member_secret)
        url = f"{cluster.edges[0].url}{self.path}/sessions"
        choices = {"language": "en", "stats": "score", "sponsor": None}
        return until(
            lambda: self.rig.request("POST", url, choices, token), lambda got: got.status == 201
        ).json()

    def upload_ads(self) -> None:
        """Returns once every edge that runs has them."""
        for name, frames in AD_FRAMES.items():
            file = self.rig.folder / f"{self.name}-{name}.mp4"
            graph = f"{numbered_frames(360, frames.start)}[out0];sine={TONES_HZ[AD_LANGUAGE]}[out1]"
            command = (
                f"ffmpeg -v error -y -f lavfi -i {graph} -t {len(frames) / FRAMES_PER_S} -preset ultrafast"
            )
            subprocess.run([*command.split(), file], check=True)
            answer = self.ask("PUT", f"/creatives/{name}", file.read_bytes())
            assert answer.status == 201, answer
        for edge in self.rig.cluster.edges:
            late = self.rig.join(self.path, self.rig.cluster.edges[-1], "late")
            self.rig.request("GET", f"{late['urls'][0]}/{late['next_segment'] + 1}.m4s")
            until(lambda url=edge.url: self._lacks_none(url))  # type: ignore[misc]

    def _lacks_none(self, url: str) -> bool:
        answer = self.rig.request("GET", url + "/metrics", token=self.rig.cluster.operator_token)
        return answer.status == 0 or b"\ntouchline_creatives_missing 0" in answer.body


def broadcast_match(program: Path, rig: PlainRig, stack: ExitStack, catalogue: Any, ingest: str) -> Match:
    match = Match(rig, CATALOGUE | catalogue)
    feed = f"udp://127.0.0.1:{rig.port + 97}"
    log = stack.enter_context((rig.folder / "ingest.log").open("ab"))
    options = f"ingest --match {match.name} --input {feed} --languages en --rungs 240,180 {ingest}"
    start(stack, [str(program), *options.split(), f"--cluster={rig.folder}/cluster"], stdout=log, stderr=log)
    broadcast(stack, 240, [feed])
    match.await_video()
    return match


class Viewer:
    def __init__(self, match: Match, member: str, query: str = "") -> None:
        self.rig, self.query = match.rig, query
        joined = self.rig.join(match.path, self.rig.cluster.edges[0], member)
        self.urls, self.session, self.next = joined["urls"], joined["session"], joined["next_segment"]
        self.video = self.ask("GET", "/init.mp4")

    def ask(self, method: str, path: str, body: Any = None) -> bytes:
        urls = itertools.cycle(self.urls)
        return until(
            lambda: self.rig.request(method, next(urls) + path, body), lambda got: got.status == 200
        ).body

    def watch(self, number: int) -> None:
        self.video += self.ask("GET", f"/{number}.m4s{self.query}")

    def acknowledge(self) -> None:
        receipts = [each.decode() for each in re.findall(rb'"receipt":"([^"]+)"', self.video)]
        self.ask("POST", "/acks", {"receipts": receipts})
