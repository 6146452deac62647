"""Subtitles from ffmpeg's HLS muxer, and from each kind of source that `touchline ingest` reads them in."""
import re
import socket
import subprocess

from .rig import until
from .test_playlists import Quiet, ServedCase

SUBRIP = "1\n00:00:00,500 --> 00:00:01,500\n<i>Olé</i>\n\n2\n00:00:02,500 --> 00:00:03,500\nTwo\nlines\n"
CUES = [("00:00:00.500", "00:00:01.500", "<i>Olé</i>"), ("00:00:02.500", "00:00:03.500", "Two\nlines")]
HLS = (
    "-b:v 200k -c:s webvtt -f hls -hls_time 2 -hls_segment_type fmp4 -master_pl_name master.m3u8 "
    "-var_stream_map v:0,s:0,sgroup:s,language:spa"
)


class Subtitles(ServedCase):
    def setUp(self) -> None:
        super().setUp()
        (self.folder / "cues.srt").write_text(SUBRIP, encoding="utf-8")
        self.inputs = (
            f"-f lavfi -i testsrc=s=320x180:r=10:d=4 -i {self.folder}/cues.srt -map 0 -map 1 "
            "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -metadata:s:1 language=spa"
        )

    def expect_cues(self, expected: list[tuple[str, str, str]], label: str = 'LANGUAGE="es"') -> None:
        self.assertRegex(self.get(f"{self.session}/master.m3u8").decode(), "TYPE=SUBTITLES,.*" + label)
        text = b"".join(self.get(f"{self.session}/subtitles/0/{number}.vtt") for number in (0, 1)).decode()
        self.assertEqual(re.findall(r"(\S+) --> (\S+)\n(.*?)\n\n", text, re.S), expected)

    def test_straight_from_ffmpeg(self) -> None:
        self.push(f"{self.inputs} {HLS}")

    def test_from_ffmpeg_with_sound_in_its_files_and_timestamps_that_start_late(self) -> None:
        inputs = self.inputs.replace("-map 0", "-f lavfi -i sine=d=4 -map 0 -map 2 -af asetpts=PTS+1024")
        self.push(f"{inputs} -output_ts_offset 3600 {HLS.replace('v:0,', 'v:0,a:0,')}")

    def push(self, arguments: str) -> None:
        token = self.rig.cluster.publisher_token
        command = [*f"ffmpeg -v error -re {arguments} -method PUT -headers".split()]
        url = f"{self.rig.proxy_url}{self.match}/hls/stream_%v.m3u8"
        subprocess.run([*command, f"Authorization: Bearer {token}\r\n", url], check=True)
        until(lambda: self.published() == 2)
        self.rig.request_anywhere("POST", f"{self.match}/end", b"", token)
        self.expect_cues(CUES)

    def test_ingest_reads_an_hls_source(self) -> None:
        master = self.make("stream_%v.m3u8", f"{self.inputs} {HLS}").replace("stream_%v", "master")
        self.expect_exit(self.ingest(master, "--end"), 0)
        self.expect_cues(CUES)

    def test_a_live_source_keeps_its_cues_and_its_pace_beside_frozen_tracks(self) -> None:
        self.make("stream_%v.m3u8", f"{self.inputs} {HLS} -hls_flags omit_endlist")
        unanswered = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        frozen = f"http://127.0.0.1:{unanswered.getsockname()[1]}/s.m3u8"
        master = self.folder / "master.m3u8"
        with master.open("a") as tags:
            for number in range(15):
                tags.write(f'#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="{number}",URI="{frozen}"\n')
        self.ingest(self.serve_folder(Quiet) + "/master.m3u8")
        until(self.published)
        cues = self.get(f"{self.session}/master.m3u8").decode()
        track = re.findall(r'LANGUAGE="es".*URI=".*?(subtitles/\d+)', cues)[0]
        self.assertIn("00:00:00.500 --> 00:00:01.500", self.get(f"{self.session}/{track}/0.vtt").decode())

    def test_ingest_reads_mp4_timed_text(self) -> None:
        self.expect_exit(self.ingest(self.make("text.mp4", f"{self.inputs} -c:s mov_text"), "--end"), 0)
        self.expect_cues(CUES)

    def test_signs_in_subrip_stay_text(self) -> None:
        (self.folder / "cues.srt").write_text(SUBRIP.replace("Two\nlines", "A & B < C"), encoding="utf-8")
        self.expect_exit(self.ingest(self.make("signs.mkv", f"{self.inputs} -c:s copy"), "--end"), 0)
        self.expect_cues([CUES[0], (*CUES[1][:2], "A &amp; B &lt; C")])

    def test_ingest_reads_ttml_in_mp4(self) -> None:
        self.expect_exit(self.ingest(self.make("ttml.mp4", f"{self.inputs} -c:s ttml"), "--end"), 0)
        self.expect_cues([(start, end, re.sub("<.*?>", "", text)) for start, end, text in CUES])

    def test_text_in_flv_shows_until_the_next(self) -> None:
        self.expect_exit(self.ingest(self.make("text.flv", f"{self.inputs} -c:s text"), "--end"), 0)
        times = ["00:00:00.500", "00:00:02.000", "00:00:02.500", "00:00:04.000"]
        self.expect_cues(list(zip(times, times[1:], ["Olé", "Olé", "Two\nlines"])), "NAME=")

    def test_a_drawing_in_ass_is_not_shown_as_text(self) -> None:
        styled = self.folder / self.make("cues.ass", f"-i {self.folder}/cues.srt")
        styled.write_text(styled.read_text().replace("lines", r"lines{\p1}m 0 0 l 9 0 9 9{\p0}"))
        inputs = self.inputs.replace("cues.srt", "cues.ass")
        self.expect_exit(self.ingest(self.make("ass.mkv", f"{inputs} -c:s copy"), "--end"), 0)
        self.expect_cues(CUES)

    def test_a_label_whose_names_are_not_known_is_refused(self) -> None:
        url, token = (
            f"{self.rig.cluster.origins[0].url}{self.match}/hls/a.vtt",
            self.rig.cluster.publisher_token,
        )
        answer = self.rig.request("PUT", url, b"WEBVTT", token, {"Touchline-Subtitles": 'language="en"'})
        self.assertEqual(answer.status, 400)
