"""A match on a cluster of the test's own, and a way to expect just one check to fail."""
import os
import subprocess
import unittest
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

from ad_breaks.match import Match
from encoder.rig import CATALOGUE, Response, now_ms, until
from takeover.rig import PlainRig

PROGRAM = Path(os.environ["TOUCHLINE"])
PICTURE = "-f lavfi -i testsrc=s=426x240:r=10"
H264 = "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20"


class Case(unittest.TestCase):
    def start(self, options: str = "", sites: int = 1, **catalogue: Any) -> None:
        self.rig = self.enterContext(PlainRig(PROGRAM, None, sites, more=options))
        self.match = Match(self.rig, CATALOGUE | catalogue)
        self._next, self._kick_off_ms = 0, now_ms() - 600_000

    def known_issue(self) -> AbstractContextManager[Any]:
        """The check inside is what should hold. All that leads up to it must pass."""
        return self.assertRaises(AssertionError, msg="this is mended, so take it out of the known issues")

    def make(self, name: str, options: str) -> Path:
        subprocess.run(
            ["ffmpeg", "-nostdin", "-v", "error", *options.split(), name], cwd=self.rig.folder, check=True
        )
        return self.rig.folder / name

    def command(self, words: str) -> "subprocess.CompletedProcess[str]":
        argv = [str(PROGRAM), *words.split(), f"--cluster={self.rig.folder}/cluster"]
        return subprocess.run(argv, capture_output=True, text=True, timeout=120)

    def ingest(self, source: Path | str, options: str = "") -> None:
        done = self.command(f"ingest --match {self.match.name} --input {source} {options}")
        self.assertEqual(done.returncode, 0, done.stderr)

    def upload(self, method: str, path: str, body: bytes = b"", headers: Any = None) -> Response:
        url, token = (
            self.rig.cluster.origins[0].url + self.match.path + path,
            self.rig.cluster.publisher_token,
        )
        return until(
            lambda: self.rig.request(method, url, body, token, headers), lambda got: got.status in (200, 201)
        )

    def encode(self, segments: int, options: str = "") -> None:
        self.make(
            "own.m3u8", f"{PICTURE} {options} -t {2 * segments} {H264} -hls_time 2 -hls_segment_type fmp4"
        )
        self.upload("PUT", "/init", (self.rig.folder / "init.mp4").read_bytes())

    def publish(self, count: int = 1, padding: int = 0) -> int:
        """Gives the last one's number."""
        for number in range(self._next, self._next + count):
            body = (self.rig.folder / f"own{number}.m4s").read_bytes()
            body += (8 + padding).to_bytes(4) + b"free" + bytes(padding)
            self.upload(
                "PUT", f"/segments/{number}", body, {"Touchline-Time": str(self._kick_off_ms + 2000 * number)}
            )
        self._next += count
        return self._next - 1

    def join(self, member: str = "ann") -> str:
        return str(self.rig.join(self.match.path, self.rig.cluster.edges[0], member)["urls"][0])

    def get(self, url: str, agent: str = "test") -> bytes:
        answer = until(
            lambda: self.rig.request("GET", url, headers={"User-Agent": agent}), lambda got: got.status == 200
        )
        return answer.body
