"""`touchline ingest` carries a source's channels, tracks, orientation and colour, or reports the loss."""
import array
import cmath
import math
import re
import struct
from pathlib import Path

from .contribution import H264, PICTURE, TONE, ffmpeg, frame_counts, mpeg_crc
from .test_ingest import streams_of
from .test_sources import TS, SourceCase, counts


def flv_tag(kind: int, body: bytes) -> bytes:
    return bytes([kind]) + len(body).to_bytes(3) + bytes(7) + body + (11 + len(body)).to_bytes(4)


def with_cue_box(video: bytes, fragment: int, version: int, time_ms: int) -> bytes:
    """It starts a break of 30 s."""
    section = bytes.fromhex("fc301b 00 0000000000 00 fff00a 05 00000007 7f df 00000000 0000")
    scheme = b"urn:scte:scte35:2013:bin\0\0"
    numbers = struct.pack(">IQII" if version else ">IIII", 1000, time_ms, 30_000, 7)
    box = b"emsg" + bytes([version, 0, 0, 0]) + (numbers + scheme if version else scheme + numbers)
    box += section + mpeg_crc(section)
    at = [each.start() - 4 for each in re.finditer(b"moof", video)][fragment]
    return video[:at] + (len(box) + 4).to_bytes(4) + box + video[at:]


class Carriage(SourceCase):
    def test_cues_in_emsg_boxes_are_carried_from_mp4_and_named_in_dash(self) -> None:
        def cued_ms() -> set[int]:
            times = re.findall(rb"(?s)emsg\x01.{7}(.{8}).{8}urn:scte", self.media())
            return {int.from_bytes(each) for each in times}

        layout = "-g 25 -bf 0 -movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer -f mp4"
        video = ffmpeg(f"{PICTURE} -t 4 {H264} {layout}")
        file = self.folder / "cued.mp4"
        file.write_bytes(with_cue_box(with_cue_box(video, 0, 1, 500), 3, 0, 200))
        self.publish(file.read_bytes())
        self.assertEqual(cued_ms(), {500, 3200})
        for option, times in {"stream_loop=1": {500, 3200, 4500, 7200}, "ss=2": {1200}}.items():
            self.new_match()
            self.expect_exit(self.ingest(str(file), "--end", f"--input-option={option}"), 0)
            self.assertEqual(cued_ms(), times)
        self.new_match()
        manifest = self.make("cued.mpd", f"{PICTURE} -t 2 {H264} -g 25 -f dash -seg_duration 1")
        file = self.folder / "chunk-stream0-00002.m4s"
        file.write_bytes(with_cue_box(file.read_bytes(), 0, 0, 0))
        self.expect_exit(self.ingest(manifest, "--end"), 0)
        self.expect_left_out("emsg boxes in DASH (such as SCTE-35 cues)")

    def test_every_channel_of_sound_is_heard(self) -> None:
        for channels, codec in (
            (8, f"-c:a s302m -strict -2 {TS}"),
            (6, "-c:a flac -f matroska"),
            (10, "-c:a pcm_s16le -f matroska"),
            (16, "-c:a pcm_s16le -f matroska"),
        ):
            with self.subTest(channels=channels):
                self.new_match()
                tones = [300 + 200 * channel for channel in range(channels)]
                raw = self.folder / "tones.raw"
                cycle = [
                    round(1500 * math.sin(math.tau * hz * at / 48000)) for at in range(480) for hz in tones
                ]
                raw.write_bytes(array.array("h", cycle * 200).tobytes())
                sound = f"-guess_layout_max 0 -f s16le -ar 48000 -ac {channels} -i {raw}"
                self.publish(ffmpeg(f"{PICTURE} {sound} -t 2 {H264} {codec}"))
                mixed = array.array("h", ffmpeg("-i - -ac 1 -ar 8000 -f s16le", self.sound_tracks()[0]))
                for hz in tones:
                    level = sum(
                        mixed[at] * cmath.exp(1j * math.tau * hz * at / 8000) for at in range(4000, 12000)
                    )
                    self.assertGreater(abs(level) / 4000, 400, hz)

    def test_every_turn_and_mirror_is_applied(self) -> None:
        """The corners are numbered along the rows, and each has its own brightness."""
        corners = "-f lavfi -i color=size=64x36,geq=lum=40+50*(gte(X\\,32)+2*gte(Y\\,18)):cb=128:cr=128"
        flat = Path(self.make("flat.mp4", f"{corners} -t 0.2 -pix_fmt yuv420p {H264}")).read_bytes()
        at = flat.index(b"tkhd") + 44

        def shown() -> set[str]:
            frames = ffmpeg("-i - -vf scale=2:2:flags=area -f rawvideo", self.media())
            numbers = "".join(str(round((level - 40) / 50)) for level in frames)
            return {numbers[start : start + 4] for start in range(0, len(frames), 6)}

        for (a, b, c, d), order in {
            (0, 1, -1, 0): "2031",
            (0, -1, 1, 0): "1302",
            (-1, 0, 0, -1): "3210",
            (-1, 0, 0, 1): "1032",
            (1, 0, 0, -1): "2301",
            (0, 1, 1, 0): "0213",
            (0, -1, -1, 0): "3120",
        }.items():
            with self.subTest(order):
                self.new_match()
                turned = self.folder / "turned.mp4"
                matrix = struct.pack(">5i", a << 16, b << 16, 0, c << 16, d << 16)
                turned.write_bytes(flat[:at] + matrix + flat[at + 20 :])
                self.expect_exit(self.ingest(str(turned), "--end"), 0)
                picture = streams_of(self.media())[0]
                self.assertEqual((picture["width"], picture["height"]), (64, 36) if a else (36, 64))
                self.assertEqual(shown(), {order})
        self.new_match()
        in_the_codec = "-bsf:v h264_metadata=display_orientation=insert:flip=horizontal"
        self.publish(ffmpeg(f"{corners} -t 2 -pix_fmt yuv420p {H264} -g 50 {in_the_codec} {TS}"))
        self.assertEqual(shown(), {"1032"})

    def test_what_cannot_be_carried_is_in_the_status(self) -> None:
        for options, phrase in {
            "-color_trc smpte2084": "HDR (tone-mapped to SDR)",
            "-color_primaries smpte432": "wide colour gamut (not converted)",
            "-color_trc linear": "transfer function linear (not converted)",
            "-colorspace ycgco": "colour matrix ycgco (not converted)",
            "-x264-params frame-packing=3": "3D (both eyes' pictures are shown)",
            "-c:v ffv1 -pix_fmt yuva420p": "alpha channel",
            "-map 0" + 16 * " -map 1": "audio streams beyond 16 tracks in all",
            "-map 0 -map 0": "further video streams",
        }.items():
            with self.subTest(phrase):
                self.new_match()
                self.publish(ffmpeg(f"{PICTURE} {TONE} -t 3 {H264} {options} -f matroska"))
                self.expect_left_out(phrase)
        self.new_match()
        flat = self.make("flat.mp4", f"{PICTURE} -t 0.2 {H264}")
        askew = self.make("askew.mp4", f"-i {flat} -c copy -metadata:s:v rotate=30")
        self.expect_exit(self.ingest(askew, "--end"), 0)
        self.expect_left_out("rotation by other than right angles")

    def test_a_hole_in_a_recording_is_in_the_status(self) -> None:
        for hole_s in (4, 20):
            self.new_match()
            first, second = (
                ffmpeg(f"{PICTURE} -t 2 {H264} -output_ts_offset {at} {TS}") for at in (10, 12 + hole_s)
            )
            (self.folder / "holed.ts").write_bytes(first + second)
            self.expect_exit(self.ingest(str(self.folder / "holed.ts"), "--end"), 0)
            self.expect_left_out("video that the recording lacks")

    def test_coded_sound_in_the_guise_of_pcm_is_in_the_status(self) -> None:
        preamble = "|".join(
            f"eq(mod(n\\,8)\\,4)*{word}/32768" for word in (0xF872 - 0x10000, 0x4E1F)
        )  # SMPTE 337
        sound = f"-f lavfi -i aevalsrc={preamble}:s=48000 -sample_fmt s16 -c:a s302m -strict -2"
        self.publish(ffmpeg(f"{PICTURE} {sound} -t 3 {H264} {TS}"))
        self.expect_left_out("sound that cannot be decoded (s302m)")

    def test_enhanced_rtmp_is_named(self) -> None:
        flv = ffmpeg(f"{PICTURE} {TONE} -t 2 {H264} -c:a aac -f flv")
        log = self.publish(flv[:13] + flv_tag(8, b"\x95\1mp4a\1 a second track") + flv[13:])
        self.assertNotIn("ffmpeg reports", log)
        self.assertEqual((frame_counts(self.media()), self.commentaries()), (counts(50), ["##"]))
        self.expect_left_out("further audio tracks (Enhanced RTMP)")
        self.new_match()
        source, process = self.start()
        source.send(flv[:13] + flv_tag(9, b"\x90hvc1" + bytes(4000)))
        self.expect_exit(process, 2, "HEVC video by Enhanced RTMP")
