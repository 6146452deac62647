"""`touchline ingest`, with real ffmpeg, against a cluster on HTTPS of the program in TOUCHLINE_PROGRAM."""
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from independent import segment
from independent.faults.launch import reserve_ports

from .camera import CODECS, FROM_CAMERA, Camera, frame_numbers
from .rig import CATALOGUE, Rig, frozen, until

PROGRAM = Path(os.environ["TOUCHLINE_PROGRAM"])


def start_rig() -> Rig:
    return Rig(PROGRAM, "--sites=1", "--machines=1", "--threads=1")


def is_bound(port: int, protocol: str) -> bool:
    return f"0100007F:{port:04X}" in Path("/proc/net", protocol).read_text()


def streams_of(video: bytes) -> Any:
    command = "ffprobe -v error -count_frames -show_streams -of json -".split()
    report = subprocess.run(command, input=video, capture_output=True, check=True)
    assert not report.stderr, report.stderr
    return json.loads(report.stdout)["streams"]


class Case(unittest.TestCase):
    rig: Rig

    @classmethod
    def setUpClass(cls) -> None:
        cls.rig = cls.enterClassContext(start_rig())

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.match = self.rig.create_match()
        self.session = self.rig.join(self.match, self.rig.cluster.edges[0])["urls"][0]
        self.logs: dict[int, Path] = {}

    def make(self, name: str, options: str) -> str:
        subprocess.run(
            ["ffmpeg", "-nostdin", "-v", "error", *options.split(), self.folder / name], check=True
        )
        return str(self.folder / name)

    def ingest(
        self, source: str, *options: str, match: str = "", stdin: Any = None
    ) -> "subprocess.Popen[bytes]":
        log = self.folder / f"ingest-{len(self.logs)}.log"
        name = match or self.match.rsplit("/", 1)[1]
        command = [PROGRAM, "ingest", "--cluster", self.rig.folder / "cluster", "--match", name]
        with log.open("w") as errors:
            process = subprocess.Popen(
                [*map(str, command), "--input", source, *options],
                stdin=stdin,
                stderr=errors,
                env=os.environ | {"TMPDIR": str(self.folder)},
            )
        self.enterContext(process)
        self.addCleanup(process.kill)
        self.logs[process.pid] = log
        return process

    def log(self, process: "subprocess.Popen[bytes]") -> str:
        return self.logs[process.pid].read_text()

    def expect_exit(self, process: "subprocess.Popen[bytes]", status: int, message: str = "") -> None:
        self.assertEqual(process.wait(120), status, self.log(process))
        self.assertIn(message, self.log(process))

    def ingest_live(self, seconds: int, *options: str, first_number: int = 0) -> tuple[Any, Camera]:
        port = reserve_ports()
        url = f"srt://127.0.0.1:{port}"
        process = self.ingest(url, "--listen", "--delay-ms=1000", *options)
        until(lambda: is_bound(port, "udp"))
        # Without `linger`, SRT drops what it has not yet delivered when the sender closes.
        sender = f"ffmpeg -v fatal {FROM_CAMERA} -t {seconds} {CODECS} -f mpegts '{url}?linger=5&tlpktdrop=0'"
        return process, Camera(sender, seconds, first_number=first_number)

    def get(self, url: str) -> bytes:
        return until(lambda: self.rig.request("GET", url), lambda got: got.status == 200).body

    def published(self) -> int:
        playlist = self.rig.request("GET", self.session + "/live.m3u8")
        return len(segment.listed_numbers(playlist.body.decode())) if playlist.status == 200 else 0

    def download(self, url: str) -> tuple[str, bytes, list[bytes]]:
        """A track of a match that has ended: its playlist, its last init and its segments."""
        playlist = until(lambda: self.get(url).decode(), lambda text: "ENDLIST" in text)
        init = self.get(urljoin(url, re.findall(r'MAP:URI="(.*)"', playlist)[-1]))
        return (
            playlist,
            init,
            [self.get(urljoin(url, name)) for name in re.findall(r"^[^#\n].*", playlist, re.M)],
        )

    def tracks(self) -> tuple[list[Any], dict[str, Any]]:
        """As ffprobe decodes them: the rungs, and the commentaries by language."""

        def decode(uri: str) -> Any:
            _, init, segments = self.download(urljoin(self.session + "/", uri))
            return streams_of(init + b"".join(segments))[0]

        until(lambda: b"ENDLIST" in self.get(self.session + "/live.m3u8"))
        master = self.get(self.session + "/master.m3u8").decode()
        audio = re.findall(r'TYPE=AUDIO(?=.*LANGUAGE="(.*?)").*URI="(.*?)"', master)
        rungs = [decode(uri) for uri in re.findall(r"^[^#\n].*", master, re.M)]
        return sorted(rungs, key=lambda rung: -int(rung["height"])), {
            language: decode(uri) for language, uri in audio
        }


class Inputs(Case):
    def test_interlaced_422_with_two_commentaries(self) -> None:
        source = self.make(
            "broadcast.ts",
            "-f lavfi -i testsrc2=size=480x360:rate=30000/1001 -f lavfi -i sine -f lavfi -i sine=880:r=32000 "
            "-t 6.07 -map 0 -map 1 -map 2 -vf setsar=4/3,setfield=tff -pix_fmt yuv422p -c:v mpeg2video "
            "-flags +ildct+ilme -c:a:0 mp2 -c:a:1 ac3 -ac:a:1 6 "
            "-metadata:s:a:0 language=eng -metadata:s:a:1 language=spa",
        )
        self.expect_exit(self.ingest(source, "--end"), 0)
        rungs, commentaries = self.tracks()
        self.assertEqual(
            [(each["width"], each["height"]) for each in rungs], [(640, 360), (426, 240), (320, 180)]
        )
        for each in rungs:
            self.assertEqual((each["pix_fmt"], each["field_order"]), ("yuv420p", "progressive"))
            self.assertAlmostEqual(int(each["nb_read_frames"]), 182, delta=1)  # the last segment has two
        self.assertEqual({key: each["channels"] for key, each in commentaries.items()}, {"en": 2, "es": 2})

    def test_an_odd_size_at_60_frames_a_second_with_no_audio(self) -> None:
        source = self.make("odd:size.mkv", "-f lavfi -i testsrc=size=321x181:rate=60 -t 3 -c:v ffv1")
        self.expect_exit(self.ingest(source, "--end", "--segment-seconds=1", "--rungs=720"), 0, "larger than")
        rungs, commentaries = self.tracks()
        self.assertEqual([(each["height"], each["nb_read_frames"]) for each in rungs], [(180, "180")])
        self.assertEqual((commentaries, self.published()), ({}, 3))

    def test_audio_that_ends_before_the_picture(self) -> None:
        source = self.make(
            "short.mp4", "-f lavfi -i testsrc=size=160x90:d=8 -f lavfi -i sine=d=3 -pix_fmt yuv420p"
        )
        self.expect_exit(self.ingest(source, "--end", "--languages=en"), 0)
        _, init, segments = self.download(self.session + "/live.m3u8")
        self.assertEqual(streams_of(init + b"".join(segments))[0]["nb_read_frames"], "200")

    def test_a_tag_that_names_no_language_is_left_out(self) -> None:
        source = self.make(
            "tags.mp4",
            "-f lavfi -i testsrc=size=160x90 -f lavfi -i sine -t 7 -map 0 -map 1 -map 1 -pix_fmt yuv420p "
            "-metadata:s:a:0 language=spa -metadata:s:a:1 language=und",
        )
        self.expect_exit(self.ingest(source, "--end"), 0, "has no language")
        self.assertEqual(list(self.tracks()[1]), ["es", "und"])

    def test_rtmp_from_the_caller_with_the_stream_key(self) -> None:
        port = reserve_ports()
        url = f"rtmp://127.0.0.1:{port}/live/secret-key"
        process = self.ingest(url, "--listen", "--end-on-hang-up")
        until(lambda: is_bound(port, "tcp"))
        self.enterContext(socket.create_connection(("127.0.0.1", port)))  # it never says anything
        for wrong in (url[:-1], url + "s", url.rsplit("/", 1)[0]):
            call = subprocess.run(
                f"ffmpeg -v error -f lavfi -i color -t 1 -f flv {wrong}".split(), capture_output=True
            )
            self.assertIn(b"Wrong stream key", call.stderr)
        camera = Camera(f"ffmpeg -v fatal {FROM_CAMERA} -t 4 {CODECS} -f flv {url}", 4)
        self.expect_exit(process, 0)
        _, init, segments = self.download(self.session + "/live.m3u8")
        self.assertEqual(sorted(set(frame_numbers(init + b"".join(segments)))), list(camera.numbers))
        self.assertNotIn("secret-key", self.log(process))

    def test_rtmp_with_a_query_and_no_time_limit(self) -> None:
        port = reserve_ports()
        url = f"rtmp://127.0.0.1:{port}/live/key"
        process = self.ingest(url, "--listen", "--end-on-hang-up", "--input-option=rw_timeout=0")
        until(lambda: is_bound(port, "tcp"))
        camera = Camera(f"ffmpeg -v fatal {FROM_CAMERA} -t 2 {CODECS} -f flv {url}?x=1", 2)
        self.expect_exit(process, 0)
        _, init, segments = self.download(self.session + "/live.m3u8")
        self.assertEqual(sorted(set(frame_numbers(init + b"".join(segments)))), list(camera.numbers))


class Pixels(Case):
    def test_sound_may_arrive_before_any_picture(self) -> None:
        self.make("a.m3u8", "-f lavfi -i sine -t 2 -f hls -hls_segment_type fmp4")
        cluster, match = self.rig.cluster, "/v1/matches/pixels"
        self.rig.request_anywhere("PUT", match, CATALOGUE | {"compositor": "pixels"}, cluster.operator_token)
        for name in ("init.mp4", "a0.m4s"):
            body = (self.folder / name).read_bytes()
            answer = self.rig.request_anywhere("PUT", f"{match}/hls/{name}", body, cluster.publisher_token)
            self.assertLess(answer.status, 300, answer.body)


class Mistakes(Case):
    def test_each_gets_its_own_message(self) -> None:
        video = self.make("video.mp4", "-f lavfi -i testsrc=size=160x90 -t 1")
        sound = self.make("sound.wav", "-f lavfi -i sine -t 1")
        origin = f"--origin={self.rig.cluster.origins[0].url}"
        trust = f"--ca-file={self.rig.folder / 'certificate.pem'}"
        nobody = f"srt://127.0.0.1:{reserve_ports()}"
        for message, process in {
            "certificate": self.ingest(
                video, origin, f"--publisher-token={self.rig.cluster.publisher_token}"
            ),
            "publisher's token": self.ingest(video, origin, trust, "--publisher-token=wrong"),
            "'unknown' got 404": self.ingest(video, match="unknown"),
            "No such file": self.ingest("missing.mp4"),
            "Invalid data": self.ingest(__file__),
            "has no video": self.ingest(sound),
            "Is the source running?": self.ingest(nobody),
            "the input has 0": self.ingest(video, "--languages=en"),
            "not a rung": self.ingest(video, "--rungs=hd"),
        }.items():
            with self.subTest(message):
                self.expect_exit(process, 2, message)
        self.assertEqual(self.published(), 0)
        self.rig.request_anywhere("POST", self.match + "/end", b"", self.rig.cluster.publisher_token)
        self.expect_exit(self.ingest(video), 2, "The match has ended")
        self.assertEqual(list(self.folder.glob("ingest-*/")), [])


class Faults(Case):
    def expect_no_early_own_time(self, init: bytes, segments: list[bytes], *cameras: Camera) -> None:
        """An own time after the first frame was filmed would let a goal show before its picture."""
        for each in map(segment.parse, segments):
            first = frame_numbers(init + each.base)[0]
            filmed_ms = next(camera for camera in cameras if first in camera.numbers).filmed_ms(first)
            self.assertLessEqual(each.overlay["time"], filmed_ms)
            self.assertGreater(each.overlay["time"], filmed_ms - 8000)

    def test_a_standby_takes_over(self) -> None:
        first, first_camera = self.ingest_live(60)
        until(self.published)
        second, second_camera = self.ingest_live(60, first_number=10_000)
        until(lambda: "standing by" in self.log(second))
        first.kill()
        until(lambda: '"publishing"' in self.log(second))
        published = self.published()
        until(lambda: self.published() >= published + 2)
        second.send_signal(signal.SIGINT)
        self.expect_exit(second, 0)
        self.rig.request_anywhere("POST", self.match + "/end", b"", self.rig.cluster.publisher_token)

        playlist, init, segments = self.download(self.session + "/live.m3u8")
        self.assertNotIn("#EXT-X-DISCONTINUITY\n", playlist)
        numbers = frame_numbers(init + b"".join(segments))
        self.assertEqual(numbers, sorted(numbers))
        self.assertTrue(numbers[0] in first_camera.numbers and numbers[-1] in second_camera.numbers)
        self.expect_no_early_own_time(init, segments, first_camera, second_camera)

    def test_every_frame_outlives_a_frozen_origin_and_a_killed_one(self) -> None:
        process, camera = self.ingest_live(20, "--end-on-hang-up")
        until(self.published)
        with frozen(self.rig.cluster.origins[0]):
            time.sleep(5)
        time.sleep(3)
        os.kill(self.rig.cluster.origins[1].pid, signal.SIGKILL)  # the one that it turned to
        self.expect_exit(process, 0)

        playlist, init, segments = self.download(self.session + "/live.m3u8")
        self.assertNotIn("#EXT-X-DISCONTINUITY\n", playlist)
        self.assertEqual(sorted(set(frame_numbers(init + b"".join(segments)))), list(camera.numbers))
        self.expect_no_early_own_time(init, segments, camera)
