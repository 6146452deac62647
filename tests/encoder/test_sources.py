"""`touchline ingest` with sources as they really arrive. Most are sent all at once, to save time."""
import re
import subprocess
import time
from typing import Any
from itertools import accumulate
from urllib.parse import urljoin

from independent import segment

from .contribution import (
    H264,
    PICTURE,
    TONE,
    Source,
    ffmpeg,
    flv_without_sound,
    frame_counts,
    frames_of_ts,
    sounding,
    ts_with_cues,
    ts_without,
    with_captions,
)
from .rig import CATALOGUE, until
from .test_ingest import streams_of
from .test_parts import PatientCase

TS = "-pes_payload_size 0 -f mpegts"


def counts(frames: int) -> list[int]:
    return [number % 100 for number in range(frames)]


class SourceCase(PatientCase):
    tunables = PatientCase.tunables + ",late_track_ms=10000"

    def start(self, *options: str, scheme: str = "tcp") -> tuple[Source, Any]:
        source = self.enterContext(Source(scheme))
        return source, self.ingest(
            source.url, "--end-on-hang-up", "--input-option=rw_timeout=120000000", *options
        )

    def publish(self, stream: bytes, *options: str) -> str:
        """Returns the log."""
        source, process = self.start(*options)
        source.send(stream)
        source.close()
        self.expect_exit(process, 0)
        return self.log(process)

    def new_match(self, pixels: bool = False) -> None:
        self.match = self.rig.create_match(CATALOGUE | ({"compositor": "pixels"} if pixels else {}))
        self.session = self.rig.join(self.match, self.rig.cluster.edges[0])["urls"][0]

    def media(self, playlist: str = "live.m3u8") -> bytes:
        _, init, segments = self.download(urljoin(self.session + "/", playlist))
        return init + b"".join(segments)

    def sound_tracks(self) -> list[bytes]:
        self.media()
        master = self.get(self.session + "/master.m3u8").decode()
        return [self.media(uri) for uri in re.findall(r'TYPE=AUDIO.*URI="(.*?)"', master)]

    def commentaries(self) -> list[str]:
        return [sounding(track) for track in self.sound_tracks()]

    def expect_left_out(self, *phrases: str) -> None:
        def left_out() -> list[str]:
            cluster = self.rig.cluster
            status = self.rig.request_anywhere("GET", "/v1/status", None, cluster.operator_token).json()
            own = (each for each in status["matches"] if self.match.endswith("/" + each["name"]))
            return [phrase for each in own for phrase in each.get("left_out", [])]

        until(left_out, list(phrases).__eq__)

    def errors_ms(self, filmed_ms: list[int]) -> list[int]:
        """Of each segment: its own time, less when it was filmed."""
        playlist, _, segments = self.download(self.session + "/live.m3u8")
        lengths = (round(25 * float(each)) for each in re.findall(r"#EXTINF:([\d.]+)", playlist))
        *starts, end = accumulate(lengths, initial=0)
        self.assertEqual(end, len(filmed_ms))
        return [
            segment.parse(each).overlay["time"] - filmed_ms[start]
            for each, start in zip(segments, starts, strict=True)
        ]


class OwnTimes(SourceCase):
    def test_a_live_source_over_http_with_a_backlog_is_never_ahead(self) -> None:
        source, process = self.start("--delay-ms=1000", scheme="http")
        filmed_ms = source.play(frames_of_ts(ffmpeg(f"{PICTURE} -t 10 {H264} {TS}")), backlog=100)
        source.close()
        self.expect_exit(process, 0)
        self.assertLessEqual(max(self.errors_ms(filmed_ms)), 0)
        self.assertIn('"live":"true"', self.log(process))

    def test_a_camera_may_be_far_away_unless_the_delay_is_stated(self) -> None:
        source, process = self.start()
        sent_ms = source.play(frames_of_ts(ffmpeg(f"{PICTURE} -t 10 {H264} {TS}")))
        source.close()
        self.expect_exit(process, 0, "--delay-ms")
        self.assertLessEqual(max(self.errors_ms([each - 10_000 for each in sent_ms])), 0)

    def test_own_times_catch_up_after_a_gap(self) -> None:
        frames = frames_of_ts(ffmpeg(f"{PICTURE} -t 60 {H264} {TS}"))
        source, process = self.start("--delay-ms=1000")
        filmed_ms = source.play(frames[:100])
        time.sleep(6)

        def has_caught_up() -> bool:
            if (number := self.published() - 1) < 2:
                return False
            own_ms: int = segment.parse(self.get(f"{self.session}/{number}.m4s")).overlay["time"]
            return own_ms > filmed_ms[0] + number * 2000 + 3000

        filmed_ms += source.play(frames[100:], until_true=has_caught_up)
        source.close()
        self.expect_exit(process, 0)
        errors_ms = self.errors_ms(filmed_ms)
        self.assertLessEqual(max(errors_ms), 0)
        self.assertGreater(errors_ms[-1], -4000)

    def test_a_recording_in_a_stream_is_played_at_its_own_pace(self) -> None:
        source, process = self.start(scheme="http")
        source.send(ffmpeg(f"{PICTURE} -t 90 {H264} {TS}"))
        until(self.published)
        process.terminate()
        self.expect_exit(process, 0, '"live":"false"')
        self.assertLess(self.published(), 30)


class Timestamps(SourceCase):
    def test_flv_that_restarts_at_zero(self) -> None:
        flv = ffmpeg(f"{PICTURE} {TONE} -t 4 {H264} -c:a aac -f flv")
        self.publish(flv + flv[13:] + flv[13:])
        self.assertEqual(frame_counts(self.media()), counts(300))
        self.assertEqual(self.commentaries(), ["#" * 12])

    def test_mpeg_ts_that_jumps_either_way(self) -> None:
        self.publish(
            b"".join(
                ffmpeg(f"{PICTURE} {TONE} -t 4 {H264} -output_ts_offset {start} {TS}")
                for start in (50, 47, 9000, 0)
            )
        )
        self.assertEqual(frame_counts(self.media()), counts(400))
        self.assertEqual(self.commentaries(), ["#" * 16])

    def test_a_source_that_restarts_with_other_pids(self) -> None:
        source, process = self.start()
        source.send(ffmpeg(f"{PICTURE} {TONE} -t 8 {H264} {TS}"))
        until(lambda: self.published() >= 3)
        source.send(ffmpeg(f"{PICTURE} {TONE} -t 4 {H264} -mpegts_start_pid 300 -tables_version 1 {TS}"))
        source.close()
        self.expect_exit(process, 0)
        frames = frame_counts(self.media())
        self.assertEqual((frames[:190], frames[-90:]), (counts(190), counts(100)[10:]))
        self.assertRegex(self.commentaries()[0], "^#{11,12}$")

    def test_commentaries_on_other_pids_keep_the_order_of_the_programme_map(self) -> None:
        feed = f"{PICTURE} {TONE} -f lavfi -i anullsrc -t 8 -map 0 -map 1 -map 2 {H264}"
        source, process = self.start()
        source.send(ffmpeg(f"{feed} {TS}"))
        until(lambda: self.published() >= 3)
        time.sleep(1.5)
        # The first packets of the first commentary are lost, so the second is heard first.
        spare = ffmpeg(f"{feed} -streamid 1:260 -streamid 2:261 -tables_version 1 {TS}")
        source.send(ts_without(spare, 4, range(25)))
        source.close()
        self.expect_exit(process, 0)
        first, second = self.commentaries()
        self.assertRegex(first + " " + second, r"^#{8}\.?#{7} \.{16}$")

    def test_a_programme_map_of_several_packets_may_change_a_codec(self) -> None:
        languages = ",".join(["eng"] * 50)
        self.publish(
            b"".join(
                ffmpeg(f"{PICTURE} {TONE} -t {seconds} {codec} -metadata:s:a language={languages} {TS}")
                for seconds, codec in ((8, H264), (4, "-c:v mpeg2video -q:v 1 -flags +low_delay"))
            )
        )
        self.assertEqual(frame_counts(self.media()), counts(300))

    def test_a_source_that_restarts_with_other_codecs_on_the_same_pids(self) -> None:
        self.publish(
            b"".join(
                ffmpeg(f"{PICTURE} {TONE} -t {seconds} {codecs} {TS}")
                for seconds, codecs in (
                    (8, f"{H264} -c:a aac"),
                    (4, f"{H264} -c:a ac3"),
                    (4, "-c:v mpeg2video -q:v 1 -flags +low_delay -c:a mp2"),
                    (4, f"{H264} -c:a aac"),
                )
            )
        )
        self.assertEqual(self.commentaries(), ["#" * 20])
        self.assertEqual(frame_counts(self.media()), counts(500))

    def test_a_recording_whose_pids_change(self) -> None:
        source = self.folder / "two.ts"
        source.write_bytes(
            b"".join(
                ffmpeg(f"{PICTURE} {TONE} -t 4 {H264} -output_ts_offset {at} -mpegts_start_pid {pid} {TS}")
                for at, pid in ((0, 256), (4, 512))
            )
        )
        self.expect_exit(self.ingest(str(source), "--end"), 0)
        self.assertEqual(frame_counts(self.media())[-100:], counts(100))
        self.assertEqual(self.commentaries(), ["#" * 8])

    def test_a_start_between_key_frames(self) -> None:
        source = self.make("long-gop.mp4", f"{PICTURE} {TONE} -t 4 {H264} -g 250")
        self.expect_exit(self.ingest(source, "--end", "--input-option=ss=2", "--input-option=t=1"), 0)
        self.assertEqual(frame_counts(self.media())[:25], counts(75)[50:])

    def test_a_start_between_key_frames_of_mpeg_ts(self) -> None:
        source = self.make("long-gop.ts", f"{PICTURE} {TONE} -t 8 {H264} -g 75 -sc_threshold 0")
        self.expect_exit(self.ingest(source, "--end", "--input-option=ss=5", "--input-option=t=2"), 0)
        frames = frame_counts(self.media())
        self.assertIn(frames[:50], (counts(174)[124:], counts(175)[125:]))  # ss counts from the earlier sound
        self.assertEqual(self.commentaries(), ["##"])

    def test_sound_that_is_listed_after_a_second_picture(self) -> None:
        self.publish(ffmpeg(f"{PICTURE} {TONE} -t 2 -map 0 -map 1 -map 0 -map 1 {H264} {TS}"))
        self.assertEqual(self.commentaries(), ["##"] * 2)

    def test_a_time_limit_of_zero_is_none(self) -> None:
        for limit in (0, -1):
            self.new_match()
            self.publish(ffmpeg(f"{PICTURE} -t 2 {H264} {TS}"), f"--input-option=rw_timeout={limit}")
            self.assertEqual(frame_counts(self.media()), counts(50))

    def test_sound_that_outlasts_the_picture(self) -> None:
        source = self.make("tail.mkv", f"-t 1 {PICTURE} -t 2 {TONE} {H264} -c:a aac")
        self.expect_exit(self.ingest(source, "--end"), 0)
        self.assertEqual(self.commentaries(), ["##"])

    def test_a_master_playlist_gives_its_largest_variant_and_that_ones_sound(self) -> None:
        variants = ["-var_stream_map", "v:0,a:0 v:1,a:1", "-master_pl_name", "master.m3u8"]
        options = f"{PICTURE} {TONE} -t 2 -map 0 -map 0 -map 1 -map 1 -s:v:1 128x72 {H264} -c:a aac"
        subprocess.run(
            ["ffmpeg", "-v", "error", *options.split(), *variants, self.folder / "%v.m3u8"], check=True
        )
        self.expect_exit(self.ingest(str(self.folder / "master.m3u8"), "--end"), 0)
        self.assertEqual(streams_of(self.media())[0]["height"], 72)
        self.assertEqual(self.commentaries(), ["##"])

    def test_a_variant_of_sound_alone_is_taken_only_if_the_picture_has_none(self) -> None:
        for name, streams, maps in (("both", "v:0,a:0 a:1", "-map 1 -map 1"), ("apart", "v:0 a:0", "-map 1")):
            self.new_match()
            variants = ["-var_stream_map", streams, "-master_pl_name", f"{name}.m3u8"]
            options = f"{PICTURE} {TONE} -t 2 -map 0 {maps} {H264} -b:v 100k -c:a aac"
            subprocess.run(
                ["ffmpeg", "-v", "error", *options.split(), *variants, self.folder / f"{name}-%v.m3u8"],
                check=True,
            )
            self.expect_exit(self.ingest(str(self.folder / f"{name}.m3u8"), "--end"), 0)
            self.assertEqual(self.commentaries(), ["##"])

    def test_a_file_in_a_loop(self) -> None:
        source = self.make("loop.mp4", f"{PICTURE} {TONE} -t 1 -c:v libx264 -crf 1")
        self.expect_exit(self.ingest(source, "--end", "--input-option=stream_loop=2"), 0)
        self.assertEqual(frame_counts(self.media()), 3 * counts(25))
        self.assertEqual(self.commentaries(), ["###"])

    def test_one_segment_of_one_track_in_parts(self) -> None:
        self.publish(ffmpeg(f"{PICTURE} -t 2 {H264} {TS}"), "--parts=5")
        self.assertEqual(frame_counts(self.media()), counts(50))

    def test_a_file_of_one_segment_keeps_every_track(self) -> None:
        picture = "-f lavfi -i color=size=426x240"
        source = self.make("short.mp4", f"{picture} {TONE} {TONE} -t 1 -map 0 -map 1 -map 2 {H264}")
        self.expect_exit(self.ingest(source, "--end"), 0)
        self.assertEqual(self.commentaries(), ["#"] * 2)
        self.assertEqual([rung["height"] for rung in self.tracks()[0]], [240, 180])


class Dropouts(SourceCase):
    def without(self, index: int, lost: range, seconds: int) -> bytes:
        """A picture and two commentaries, of which one is lost for those frames."""
        stream = ffmpeg(f"{PICTURE} {TONE} {TONE} -t {seconds} -map 0 -map 1 -map 2 {H264} {TS}")
        return ts_without(stream, index, lost)

    def test_sound_returns_after_13_seconds(self) -> None:
        for options in ((), ("--parts=5",)):
            self.new_match()
            self.publish(self.without(2, range(50, 375), 18), *options)
            self.assertEqual(frame_counts(self.media()), counts(450))
            self.assertEqual(self.commentaries(), ["#" * 18, "##" + "." * 13 + "###"])

    def test_a_commentary_that_starts_late_holds_nothing_back(self) -> None:
        frames = frames_of_ts(self.without(2, range(300), 16))
        source, process = self.start("--parts=5")
        source.send(b"".join(frames[:250]))
        until(lambda: self.published() >= 4)
        source.send(b"".join(frames[250:]))
        source.close()
        self.expect_exit(process, 0, "replaced by silence")
        self.assertEqual(frame_counts(self.media()), counts(400))
        self.assertEqual(self.commentaries(), ["#" * 16, "." * 12 + "####"])

    def test_flv_whose_sound_starts_late(self) -> None:
        self.publish(
            flv_without_sound(
                ffmpeg(f"{PICTURE} {TONE} -t 10 {H264} -c:a aac -flvflags no_metadata -f flv"), 8000
            )
        )
        self.assertEqual(self.commentaries(), ["." * 8 + "##"])

    def test_sound_goes_on_without_the_picture(self) -> None:
        self.publish(self.without(0, range(50, 400), 18))
        frames = frame_counts(self.media())
        self.assertEqual((frames[:25], frames[400:]), (counts(25), counts(50)))
        self.assertLessEqual(set(frames[25:400]), set(range(25, 50)))
        self.assertEqual(self.commentaries(), ["#" * 18] * 2)

    def test_a_pause_in_mpeg_ts_is_filled(self) -> None:
        frames = frames_of_ts(ffmpeg(f"{PICTURE} -t 16 {H264} {TS}"))
        source, process = self.start()
        source.play(frames[:150], backlog=140)
        until(self.published)
        time.sleep(4)
        source.send(b"".join(frames[250:]))
        source.close()
        self.expect_exit(process, 0)
        self.assertEqual(frame_counts(self.media())[250:], counts(400)[250:])

    def test_the_last_picture_is_held_while_none_can_be_decoded(self) -> None:
        good, other = (
            frames_of_ts(ffmpeg(f"{PICTURE} {TONE} -t 36 {H264} {more} {TS}"))
            for more in ("", "-x264-params sps-id=3")
        )
        without_parameters = re.sub(b"\0\0\1[\x67\x68]", b"\0\0\1\x0c", b"".join(other[150:800]))
        self.publish(b"".join([*good[:150], without_parameters, *good[800:]]))
        self.assertEqual(frame_counts(self.media())[800:], counts(100))
        self.assertEqual(self.commentaries(), ["#" * 36])

    def test_a_picture_that_starts_late_has_its_own_rate(self) -> None:
        stream = ffmpeg(f"{PICTURE},fps=30 {TONE} -t 16 {H264} -g 30 {TS}")
        self.publish(ts_without(stream, 0, range(360)))
        picture = streams_of(self.media())[0]
        self.assertEqual((picture["r_frame_rate"], picture["nb_read_frames"]), ("30/1", "120"))
        self.assertEqual(self.commentaries(), ["####"])

    def test_a_slow_picture_is_not_taken_for_a_lost_one(self) -> None:
        self.publish(ffmpeg(f"{PICTURE.replace('rate=25', 'rate=1')} {TONE} -t 12 {H264} {TS}"))
        self.assertEqual(frame_counts(self.media()), counts(12))

    def test_sound_that_changes_its_format(self) -> None:
        self.publish(
            b"".join(
                ffmpeg(f"{PICTURE} {TONE} -t 2 {H264} -c:a ac3 {options} {TS}")
                for options in ("-ac 6", "-ac 1 -ar 32000 -output_ts_offset 2")
            )
        )
        self.assertEqual(self.commentaries(), ["####"])


class Pictures(SourceCase):
    def test_a_change_of_shape_is_followed(self) -> None:
        self.publish(
            b"".join(
                ffmpeg(f"-f lavfi -i color=white:size=96x72 -t 2 -aspect {shape} {H264} {TS}")
                for shape in ("16:9", "4:3", "16:9")
            )
        )
        rows = ffmpeg("-i - -vf format=gray,crop=128:1:0:36 -f rawvideo", self.media())
        widths = [sum(level > 127 for level in rows[at : at + 128]) for at in range(0, len(rows), 128)]
        self.assertEqual(widths, [128] * 50 + [96] * 50 + [128] * 50)

    def test_hevc_fields_are_woven_into_frames(self) -> None:
        self.publish(
            ffmpeg(
                "-f lavfi -i testsrc2=size=256x144 -t 2 -vf setfield=tff,separatefields -c:v libx265 "
                f"-preset ultrafast -x265-params interlace=tff:log-level=none:pools=1 {TS}"
            )
        )
        picture = streams_of(self.media())[0]
        self.assertEqual(
            [picture[key] for key in ("width", "height", "r_frame_rate", "nb_read_frames")],
            [256, 144, "25/1", "50"],
        )

    def test_the_colour_matrix_is_the_one_in_the_tag(self) -> None:
        for size, matrix, tag in (
            ("64x36", "bt709", "bt709"),
            ("64x600", "bt601", "smpte170m"),
            ("64x36", "bt2020", "bt2020nc"),
            ("64x36", "bt601", "unknown"),
        ):
            self.new_match()
            self.publish(
                ffmpeg(
                    f"-f lavfi -i color=0x20c040:size={size},format=rgb24 -t 1 "
                    f"-vf scale=out_color_matrix={matrix},format=yuv420p -colorspace {tag} {H264} {TS}"
                )
            )
            colour = ffmpeg("-i - -frames 1 -vf format=rgb24,crop=1:1 -f rawvideo", self.media())
            for got, wanted in zip(colour, (0x20, 0xC0, 0x40), strict=True):
                self.assertAlmostEqual(got, wanted, delta=4, msg=tag)

    def test_captions_reach_the_viewer(self) -> None:
        for rate, pixels, options in ((25, False, ()), (100, True, ("--parts=5",))):
            self.new_match(pixels)
            bare = ffmpeg(f"-f lavfi -i color=size=64x36:rate={rate} -t 2 {H264} -aud 1 -f h264")
            self.publish(
                ffmpeg(f"-r {rate} -i - -c copy {TS}", with_captions(bare, "WHAT A GOAL!")), *options
            )
            watched = self.folder / "watched.mp4"
            watched.write_bytes(self.media())
            self.assertIn(b"WHAT A GOAL!", ffmpeg(f"-f lavfi -i movie={watched}[out+subcc] -map s -f srt"))
            master = self.get(self.session + "/master.m3u8").decode()
            self.assertEqual(re.findall(r'INSTREAM-ID="(.*?)"', master), ["CC1"])
            self.assertIn('CLOSED-CAPTIONS="captions"', master)

    def test_what_is_left_out_is_logged_and_in_the_status(self) -> None:
        log = self.publish(ts_with_cues(ffmpeg(f"{PICTURE} {TONE} -t 2 {H264} {TS}")))
        phrase = "SCTE-35 cues whose programme has no CUEI descriptor"
        self.assertIn(f'"what":"{phrase}"', log)
        self.expect_left_out(phrase)


class PartTarget(SourceCase):
    def test_it_neither_changes_nor_is_exceeded_when_the_encoders_parts_change(self) -> None:
        stream = ffmpeg(f"{PICTURE} {TONE} -t 4 {H264} {TS}")
        for run, (parts, targets) in enumerate(((5, ["0.440"]), (2, []), (10, ["0.440"]), (5, ["0.440"]))):
            with Source() as source:
                process = self.ingest(source.url, f"--parts={parts}")
                source.send(stream)
            self.expect_exit(process, 0)
            until(lambda: self.published() == 3 * run + 3)
            playlist = self.get(self.session + "/live.m3u8").decode()
            self.assertEqual(re.findall(r"PART-TARGET=(.*)", playlist), targets)
            durations = [float(each) for each in re.findall(r"PART:DURATION=([\d.]+)", playlist)]
            self.assertEqual(bool(durations), bool(targets))
            self.assertLessEqual(max(durations, default=0), 0.44)
