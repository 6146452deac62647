"""One edge on a core of its own, and a live match of one rendition with the overlay in the picture."""

import json
import os
import re
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from harness import Cluster, Node, request, running_cluster, seconds_until, started

KBIT_S = {720: 3000, 1080: 6000}
CHOICES = {
    "language": ["en", "es", "fr", "de", "it", "pt", "nl", "pl"],
    "stats": ["score", "possession"],
    "sponsor": [f"sponsor{index}" for index in range(20)],
}


def take_core() -> int:
    """Keeps this process and its later children off one core, and returns it."""
    *others, last = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    return last


def make_clip(folder: Path, height: int) -> Path:
    """Noise makes the encoder use all of its bit rate."""
    clip = folder / f"{height}.mp4"
    source = f"testsrc2=size={height * 16 // 9}x{height}:rate=25,noise=alls=8:allf=t"
    options = f"-y -v error -f lavfi -i {source} -t 4 -preset ultrafast -crf 28 -pix_fmt yuv420p"
    subprocess.run(["ffmpeg", *options.split(), clip], check=True)
    return clip


@dataclass
class LiveMatch:
    cluster: Cluster
    edge: Node
    program: str
    joined: int = 0

    def join(self) -> str | None:
        """A new member's session, each time with other choices. None if the edge has no room."""
        self.joined += 1
        choices, rest = {}, self.joined
        for name, values in CHOICES.items():
            rest, index = divmod(rest, len(values))
            choices[name] = values[index]
        token = subprocess.check_output([self.program, "token", "--cluster", self.cluster.folder], text=True)
        status, body = request(f"{self.edge.url}/v1/matches/live/sessions", token.strip(), "POST", choices)
        return str(json.loads(body)["urls"][0]) if status == 201 else None

    def leave(self, session: str) -> None:
        request(session, verb="DELETE")

    def newest(self, session: str) -> int:
        numbers = re.findall(rb"^(\d+)\.m4s", request(f"{session}/live.m3u8")[1], re.MULTILINE)
        return int(numbers[-1]) if numbers else -1


@contextmanager
def live_match(
    program: str, folder: Path, clip: Path, core: int, up: list[str], ingest: list[str]
) -> Iterator[LiveMatch]:
    shape = "--sites 1 --machines 1 --threads 1 --capacity 8000".split()
    with running_cluster(program, folder, *shape, *up) as cluster:
        os.environ["SSL_CERT_FILE"] = str(folder / "keys" / "ca.pem")
        edge, origin = cluster.having("edge")[0], cluster.having("origin")[0]
        for thread in Path(f"/proc/{edge.pid}/task").iterdir():
            os.sched_setaffinity(int(thread.name), {core})
        catalogue = {
            "languages": CHOICES["language"],
            "stats": CHOICES["stats"],
            "sponsors": CHOICES["sponsor"],
        }
        catalogue_url = f"{origin.url}/v1/matches/live"
        request(catalogue_url, cluster.operator_token, "PUT", {**catalogue, "compositor": "pixels"})
        command = [program, "ingest", "--cluster", str(folder), "--match", "live", "--input", str(clip)]
        command += ["--input-option", "stream_loop=-1", "--rungs", f"{clip.stem}:{KBIT_S[int(clip.stem)]}"]
        with started(command + ingest, folder / "logs" / "ingest.log"):
            match = LiveMatch(cluster, edge, program)
            seconds_until(lambda: match.join() is not None, 30)
            session = match.join() or ""
            seconds_until(lambda: match.newest(session) >= 1, 60)
            yield match
