"""Breaks that a source's SCTE-35 cues start and end, frame by frame."""
import os
import subprocess
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Callable

from encoder.rig import CATALOGUE, until
from takeover.players import frames_in
from takeover.processes import start
from takeover.rig import PlainRig

from .cued_sources import SEGMENTS, CuedSource, record
from .match import AD_FRAMES, Match, Viewer

PROGRAM = Path(os.environ["TOUCHLINE"])
Delivery = Callable[[int], object]


class Cues(unittest.TestCase):
    def test_each_kind_of_cue_starts_a_break_and_cuts_it_short(self) -> None:
        self.rig = self.enterContext(PlainRig(PROGRAM, None))
        record(self.rig.folder)
        ways = [self.mpeg_ts_in_parts, self.pulled_tags, self.pulled_emsg, self.pushed_tags, self.pushed_emsg]
        with ThreadPoolExecutor(max(len(os.sched_getaffinity(0)) // 2, 1)) as pool:
            for way, played in [(way, pool.submit(self.play, way)) for way in ways]:
                with self.subTest(way.__name__):
                    played.result()

    def play(self, way: Callable[[Match, CuedSource, ExitStack], Delivery]) -> None:
        match, source, over = Match(self.rig, CATALOGUE), CuedSource(self.rig.folder), threading.Event()
        sent: list[int] = []

        def send(deliver: Delivery) -> None:
            began = time.monotonic()
            while len(sent) < SEGMENTS and not over.wait(began + 2 * len(sent) - time.monotonic()):
                deliver(len(sent))
                sent.append(len(sent))

        with ExitStack() as stack:
            sender = threading.Thread(target=send, args=[way(match, source, stack)])
            sender.start()
            stack.callback(sender.join)
            stack.callback(over.set)
            match.await_video()
            match.upload_ads()
            match.ask("PUT", "/ads", {"ads": [{"creative": "boots"}]})
            viewer = Viewer(match, "ann")
            source.away = range(len(sent) + 4, len(sent) + 6)
            pause = until(
                lambda: dict(match.ask("GET", "/ads").json().get("latest_break") or {}), timeout_s=90
            )
            for number in range(pause["first_segment"] - 1, pause["first_segment"] + 4):
                viewer.watch(number)
            shown = match.ask("GET", "/ads").json()["latest_break"]
        length = 50 * (shown["end_segment"] - shown["first_segment"])
        frames = [number or 0 for number in frames_in(viewer.video)]
        own, ad = range(frames[0], frames[0] + 250), AD_FRAMES["boots"][:length]
        self.assertEqual(shown["first_segment"], pause["first_segment"])
        self.assertEqual(frames[: 50 + len(ad)], [*own[:50], *ad])
        self.assertEqual(frames[50 + length :], [*own[50 + length :]])
        late = 50 if way == self.pushed_tags else 0  # a playlist follows its segment
        self.assertIn(own[50] - 50 * source.away.start, range(-25, 26 + late))
        self.assertIn(own[50 + length] - 50 * source.away.stop, range(50 + late))

    def ingest(self, match: Match, stack: ExitStack, options: str) -> "subprocess.Popen[bytes]":
        log = stack.enter_context((self.rig.folder / "ingest.log").open("ab"))
        options = f"ingest --match {match.name} --rungs 180 --cluster={self.rig.folder}/cluster {options}"
        return start(stack, [str(PROGRAM), *options.split()], stdout=log, stderr=log)

    def mpeg_ts_in_parts(self, match: Match, source: CuedSource, stack: ExitStack) -> Delivery:
        os.mkfifo(source.folder / "feed")
        self.ingest(match, stack, f"--input {source.folder}/feed --parts 5")
        feed = stack.enter_context((source.folder / "feed").open("wb", buffering=0))
        return lambda segment: feed.write(source.mpeg_ts(segment))

    def pull(self, match: Match, stack: ExitStack, playlist: Callable[[int], bytes]) -> Delivery:
        path = self.rig.folder / f"{match.name}.m3u8"

        def deliver(segment: int) -> None:
            path.with_suffix(".new").write_bytes(playlist(segment))
            path.with_suffix(".new").rename(path)

        deliver(0)
        self.ingest(match, stack, f"--input {path}")
        return deliver

    def pulled_tags(self, match: Match, source: CuedSource, stack: ExitStack) -> Delivery:
        return self.pull(match, stack, lambda segment: source.playlist(segment, "%d.ts"))

    def pulled_emsg(self, match: Match, source: CuedSource, stack: ExitStack) -> Delivery:
        def playlist(segment: int) -> bytes:
            (source.folder / f"emsg{segment}.m4s").write_bytes(source.with_emsg(segment))
            return source.playlist(segment, "emsg%d.m4s", tagged=False)

        return self.pull(match, stack, playlist)

    def push(self, match: Match, source: CuedSource, video: Callable[[int], bytes], tagged: bool) -> Delivery:
        def put(name: str, body: bytes) -> None:
            url = f"{self.rig.cluster.origins[0].url}{match.path}/hls/{name}"
            self.rig.request("PUT", url, body, self.rig.cluster.publisher_token)

        def deliver(segment: int) -> None:
            put(f"{segment}.m4s", video(segment))
            put("live.m3u8", source.playlist(segment, "%d.m4s", tagged))

        put("init.mp4", (source.folder / "init.mp4").read_bytes())
        return deliver

    def pushed_tags(self, match: Match, source: CuedSource, stack: ExitStack) -> Delivery:
        return self.push(match, source, lambda segment: (source.folder / f"{segment}.m4s").read_bytes(), True)

    def pushed_emsg(self, match: Match, source: CuedSource, stack: ExitStack) -> Delivery:
        return self.push(match, source, source.with_emsg, False)
