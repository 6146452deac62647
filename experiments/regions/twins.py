"""Two `touchline ingest` in step send to different regions, and the live one is lost with its region.

From tests/, as root:
    unshare --net env PYTHONPATH=. python3 ../experiments/regions/twins.py PROGRAM RTT_MS FOLDER [OPTIONS]
The region is killed, frozen, cut off and wiped in turn. Each encoder stands in a region, and is as far from
the others as its origin is. It fails if a viewer loses a frame, or waits over 4 s between segments.
The options are for both encoders, which send two renditions and 14 commentaries.
"""
import asyncio
import os
import random
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Iterator

from encoder.rig import CATALOGUE, until
from encoder.viewer import Viewer
from independent import segment
from independent.cluster import Cluster
from independent.faults import launch
from independent.faults.machines import Machines, until_healthy
from independent.faults.network import Network
from takeover.players import frames_in
from takeover.processes import kill, start
from takeover.rig import PlainRig
from takeover.source import broadcast

FEEDS = ["udp://127.0.0.1:9001", "udp://127.0.0.1:9002"]
LANGUAGES = "en,es,de,fr,it,pt,nl,sv,da,fi,pl,cs,tr,el"
CALM_S = 20
LOST_S = 10
MAX_WAIT_S = 4


class Regions(PlainRig):
    def __init__(self, program: Path, rtt_ms: int, folder: Path, options: list[str]) -> None:
        ExitStack.__init__(self)
        self.program, self.folder, self.options = program, folder, options
        Network.prepare()
        layout = f"--no-feed --no-balancer --sites=3 --machines=1 --regions=3 --origin-rtt-ms={rtt_ms}"
        with launch.up(program, folder, *layout.split()):
            self.cluster = Cluster(folder)
        self.network = Network(self.cluster)
        self.machines = Machines(folder, self.network)
        self.regions = self.cluster.origin_regions(3)
        self.network.set_regions([(region, [edge]) for region, edge in zip(self.regions, self.cluster.edges)])
        self.enter_context(self.network.distance(rtt_ms))
        self.callback(self.machines.kill_all)
        self.encoders: dict[int, subprocess.Popen[bytes]] = {}

    def await_health(self) -> None:
        asyncio.run(asyncio.wait_for(until_healthy(self.cluster), 120))

    def log_of(self, encoder: int) -> Path:
        return self.folder / "logs" / f"ingest{encoder}.log"

    def encode(self, match: str, index: int) -> None:
        origins = self.cluster.origins[index:] + self.cluster.origins[:index]
        command = (
            f"{self.program} ingest --match {match.rsplit('/', 1)[1]} --input {FEEDS[index]} --layout fit "
            f"--languages {LANGUAGES} {' '.join(f'--origin {each.url}' for each in origins)}"
        )
        rungs = [] if "--rungs" in self.options else ["--rungs", "240,180"]
        log = self.enter_context(self.log_of(index).open("ab"))
        self.encoders[index] = start(
            self,
            command.split() + rungs + self.options,
            stdout=log,
            stderr=log,
            group=self.network.group_of(origins[0]),
            env=os.environ | {"TOUCHLINE_PUBLISHER_TOKEN": self.cluster.publisher_token},
        )

    def live_encoder(self) -> int:
        said = self.log_of(0).read_text()
        return int(said.rfind("standing by") > said.rfind("publishing"))

    @contextmanager
    def lost(self, how: str, match: str, index: int) -> Iterator[None]:
        region = self.regions[index]
        if how == "freeze":
            kill(self.encoders[index], signal.SIGSTOP)
            self.machines.freeze(region)
            yield
            self.machines.wake(region)
            kill(self.encoders[index], signal.SIGCONT)
        elif how == "cut":
            self.network.cut(region, [node for node in self.cluster.nodes if node not in region])
            yield
            self.network.heal()
        else:
            kill(self.encoders[index])
            self.machines.kill(region)
            if how == "wipe":
                asyncio.run(self.machines.empty_disks(region))
            yield
            self.machines.start(region)
            self.encode(match, index)


class TimedViewer(Viewer):
    def __init__(self, rig: Regions, match: str) -> None:
        super().__init__(rig, match, rig.cluster.edges[2], 0, pixels=True)
        self.arrivals: list[float] = []

    def _keep(self, parsed: segment.Segment) -> None:
        self.arrivals.append(time.time())
        super()._keep(parsed)

    def longest_wait_s(self, begin: float, end: float) -> float:
        pairs = zip(self.arrivals, self.arrivals[1:])
        return max(later - earlier for earlier, later in pairs if later > begin and earlier < end)


def play(rig: Regions) -> bool:
    rig.machines.start(rig.cluster.nodes)
    rig.await_health()
    match = rig.create_match(CATALOGUE | {"languages": ["en", "es"], "compositor": "pixels"})
    rig.encode(match, 0)
    broadcast(rig, 240, FEEDS, [500] + [0] * LANGUAGES.count(","))  # silence is cheap to encode
    viewer = TimedViewer(rig, match)
    watching = threading.Thread(target=viewer.watch, args=(900,), daemon=True)
    watching.start()
    until(lambda: viewer.bases)
    rig.encode(match, 1)
    marks = [("two encoders, no fault", time.time())]
    for how in ("kill", "freeze", "cut", "wipe"):
        time.sleep(CALM_S + random.uniform(0, 2))
        live = rig.live_encoder()
        marks.append((f"{how} region {live}", time.time()))
        print(*marks[-1], flush=True)
        with rig.lost(how, match, live):
            time.sleep(LOST_S)
        marks.append(("its return", time.time()))
        rig.await_health()
    ended = time.time()
    rig.request_anywhere("POST", match + "/end", b"", rig.cluster.publisher_token)
    watching.join()
    (rig.folder / "arrivals").write_text("".join(f"{at:.3f}\n" for at in viewer.arrivals))
    for (name, begin), (_, end) in zip(marks, [*marks[1:], ("", ended)]):
        print(f"{name}: {end - begin:.0f} s, longest wait {viewer.longest_wait_s(begin, end):.1f} s")
    numbers = frames_in(viewer.init + b"".join(viewer.bases))
    breaks = [pair for pair in zip(numbers, numbers[1:]) if pair[0] is None or pair[1] != pair[0] + 1]
    print(f"{len(numbers)} frames, {len(breaks)} breaks: {breaks[:5]}")
    return not breaks and viewer.longest_wait_s(marks[0][1], ended) <= MAX_WAIT_S


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with Regions(Path(sys.argv[1]).resolve(), int(sys.argv[2]), Path(sys.argv[3]), sys.argv[4:]) as regions:
        passed = play(regions)
    sys.exit(not passed)
