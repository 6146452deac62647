"""Parts from real encoders: `touchline ingest --parts`, and ffmpeg's own chunked uploads."""
import os
import re
import shlex
import signal
import time
from unittest import mock
from urllib.parse import urljoin

from independent import segment

from .camera import CODECS, FROM_CAMERA, Camera, frame_numbers
from .contribution import H264, PICTURE, Source, ffmpeg, frame_counts, frames_of_ts
from .rig import CATALOGUE, frozen, until
from .test_ingest import Case, streams_of

PARTS = 5


class PatientCase(Case):
    """A busy test machine can hold up an encoder for longer than an origin usually waits for a part."""

    tunables = "abandoned_after_ms=10000"

    @classmethod
    def setUpClass(cls) -> None:
        with mock.patch.dict(os.environ, TOUCHLINE_TUNABLES=cls.tunables):
            super().setUpClass()


def await_open_segment(case: Case) -> None:
    until(lambda: re.search(rb"#EXT-X-PART:.*\n#EXT-X-PRELOAD-HINT", case.get(case.session + "/live.m3u8")))


class Parts(PatientCase):
    def test_every_track_decodes_from_its_parts_as_from_its_segments(self) -> None:
        source = self.make(
            "ntsc.ts",
            "-f lavfi -i testsrc2=size=426x240:rate=30000/1001 -f lavfi -i sine -f lavfi -i sine=880 -t 5 "
            "-map 0 -map 1 -map 2 -pix_fmt yuv420p",
        )
        for pixels in (False, True):
            self.match = self.rig.create_match(CATALOGUE | ({"compositor": "pixels"} if pixels else {}))
            self.session = self.rig.join(self.match, self.rig.cluster.edges[0])["urls"][0]
            self.expect_exit(self.ingest(source, "--end", f"--parts={PARTS}", "--languages=en,pt-BR"), 0)
            rungs, commentaries = self.tracks()
            self.assertEqual(
                [(each["height"], each["nb_read_frames"]) for each in rungs], [(240, "150"), (180, "150")]
            )
            self.assertEqual(set(commentaries), {"en", "pt-BR"})
            for path in ("", "/tracks/1", "/tracks/2", "/tracks/3"):
                url = f"{self.session}{path}/live.m3u8"
                playlist, init, segments = self.download(url)
                parts = [self.get(urljoin(url, uri)) for uri in re.findall(r'PART:.*URI="(.*?)"', playlist)]
                self.assertEqual(len(parts), 2 * PARTS + 3)
                if path in ("", "/tracks/1"):
                    parsed = [segment.parse(each, pixels) for each in parts]
                    receipts = [index for index, each in enumerate(parsed) if "receipt" in each.viewer]
                    self.assertEqual(receipts, [4, 9, 12])
                    parts = [each.base for each in parsed]
                    segments = [segment.parse(each, pixels).base for each in segments]
                self.assertEqual(b"".join(parts), b"".join(segments))
                self.assertEqual(len(streams_of(init + b"".join(parts))), 1)

    def test_whole_playlists_list_no_parts_and_the_parts_are_still_served(self) -> None:
        source = self.make("short.ts", "-f lavfi -i testsrc2=size=320x180:rate=25 -t 4 -pix_fmt yuv420p")
        self.expect_exit(self.ingest(source, "--end", f"--parts={PARTS}", "--whole-playlists"), 0)
        playlist, _, segments = self.download(f"{self.session}/live.m3u8")
        self.assertNotIn("PART", playlist)
        self.assertEqual(len(segments), 2)
        self.assertTrue(self.get(f"{self.session}/1.m4s?part={PARTS - 1}"))

    def publish_dash(self, options: str, seconds: int = 10) -> Camera:
        header = f"Authorization: Bearer {self.rig.cluster.publisher_token}\r\nTouchline-Parts: {PARTS}\r\n"
        return Camera(
            f"ffmpeg -v error {FROM_CAMERA} -t {seconds} {CODECS} {options} -f dash -seg_duration 2 "
            "-streaming 1 -frag_type duration -frag_duration 0.4 -method PUT -http_opts "
            + shlex.quote(f"headers='{header}'")
            + f" {self.rig.cluster.origins[0].url}{self.match}/hls/live.mpd",
            seconds,
        )

    def expect_every_frame(self, camera: Camera) -> str:
        camera.join()
        until(lambda: self.published() == 5)
        self.rig.request_anywhere("POST", self.match + "/end", b"", self.rig.cluster.publisher_token)
        playlist, init, segments = self.download(self.session + "/live.m3u8")
        self.assertEqual(frame_numbers(init + b"".join(segments)), list(camera.numbers))
        return playlist

    def test_ffmpegs_chunks_of_one_track_are_parts(self) -> None:
        playlist = self.expect_every_frame(self.publish_dash("-an"))
        self.assertIn(f'URI="4.m4s?part={PARTS - 1}"', playlist)

    def test_ffmpegs_chunks_of_tracks_in_separate_files_are_whole_segments(self) -> None:
        self.assertNotIn("#EXT-X-PART", self.expect_every_frame(self.publish_dash("")))

    def expect_every_frame_on_a_persistent_connection(self, options: str) -> str:
        """ffmpeg exits with a response unread, so its kernel may never send the end of a sixth segment."""
        camera = self.publish_dash(f"{options} -http_persistent 1", 12)
        camera.join()
        until(lambda: self.published() >= 5)
        self.rig.request_anywhere("POST", self.match + "/end", b"", self.rig.cluster.publisher_token)
        playlist, init, segments = self.download(self.session + "/live.m3u8")
        self.assertEqual(frame_numbers(init + b"".join(segments[:5])), list(camera.numbers)[:250])
        return playlist

    def test_one_track_on_a_persistent_connection(self) -> None:
        playlist = self.expect_every_frame_on_a_persistent_connection("-an")
        self.assertIn(f'URI="4.m4s?part={PARTS - 1}"', playlist)

    def test_separate_files_on_persistent_connections(self) -> None:
        self.assertNotIn("#EXT-X-PART", self.expect_every_frame_on_a_persistent_connection(""))


class Stall(PatientCase):
    tunables = "abandoned_after_ms=5000"
    stall_s = 6

    def test_of_the_source_in_mid_segment_loses_no_frame(self) -> None:
        frames = frames_of_ts(ffmpeg(f"{PICTURE} -t 12 {H264} -f mpegts"))
        source = self.enterContext(Source())
        self.ingest(source.url, f"--parts={PARTS}")
        source.play(frames[:180])
        time.sleep(self.stall_s)
        source.play(frames[180:], backlog=100)
        until(lambda: self.published() >= 6)
        self.rig.request_anywhere("POST", self.match + "/end", b"", self.rig.cluster.publisher_token)
        _, init, segments = self.download(self.session + "/live.m3u8")
        self.assertEqual(frame_counts(init + b"".join(segments[:6])), [each % 100 for each in range(265)])


def outlive_two_origins(case: Case) -> tuple[Camera, str, list[int]]:
    """One is frozen in mid-segment, and another killed. Gives the playlist and the frames that were shown."""
    process, camera = case.ingest_live(24, "--end-on-hang-up", f"--parts={PARTS}")
    await_open_segment(case)
    with frozen(case.rig.cluster.origins[0]):
        time.sleep(4)
    time.sleep(3)
    os.kill(case.rig.cluster.origins[1].pid, signal.SIGKILL)
    case.expect_exit(process, 0)

    playlist, init, segments = case.download(case.session + "/live.m3u8")
    for each in map(segment.parse, segments):
        case.assertLessEqual(each.overlay["time"], camera.filmed_ms(frame_numbers(init + each.base)[0]))
    return camera, playlist, frame_numbers(init + b"".join(segments))


class Faults(PatientCase):
    def test_every_frame_outlives_a_frozen_origin_and_a_killed_one_in_mid_segment(self) -> None:
        camera, playlist, frames = outlive_two_origins(self)
        self.assertNotIn("#EXT-X-DISCONTINUITY\n", playlist)
        self.assertEqual(sorted(set(frames)), list(camera.numbers))
