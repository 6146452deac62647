"""A ladder and two commentaries, from ffmpeg's HLS and DASH muxers to ffmpeg as the player."""
import array
import gzip
import itertools
import json
import re
import shlex
import subprocess
import time
import unittest
from typing import Any
from urllib.parse import urljoin

from independent import segment

from .camera import CODECS, Camera, frame_numbers
from .contribution import sounding
from .rig import CATALOGUE, until
from .test_uploads import encoded, shared_rig

SIZES = ["320x180", "256x144", "192x108"]
PITCHES_HZ = {"en": 440, "es": 880}
SECONDS = 8
INPUTS = (
    "-f rawvideo -pix_fmt gray -s 320x180 -r 25 -i - -f lavfi -i sine=440 -f lavfi -i sine=880 "
    f"-t {SECONDS} -map 0 -map 0 -map 0 -map 1 -map 2 {CODECS} -s:v:1 {SIZES[1]} -s:v:2 {SIZES[2]} "
    "-b:v:1 500k -b:v:2 200k"
)
HLS = (
    "-f hls -hls_time 2 -hls_segment_type fmp4 -hls_fmp4_init_resend 1 -master_pl_name master.m3u8 "
    "-var_stream_map 'v:0,agroup:a v:1,agroup:a v:2,agroup:a "
    "a:0,agroup:a,language:ENG a:1,agroup:a,language:es'"
)
DASH = "-metadata:s:a:0 language=eng -metadata:s:a:1 language=spa -f dash -seg_duration 2"


def attributes(line: str) -> dict[str, str]:
    return {name: value.strip('"') for name, value in re.findall(r'([A-Z-]+)=("[^"]*"|[^,]*)', line)}


class Ladder(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = shared_rig()
        self.match = self.rig.create_match(CATALOGUE | {"languages": ["en", "es-MX"]})
        self.joined = self.rig.join(self.match, self.rig.cluster.edges[0], language="es-MX")
        self.session = self.joined["urls"][0]

    def get(self, url: str) -> bytes:
        return until(lambda: self.rig.request("GET", url), lambda got: got.status == 200).body

    def publish(self, muxer: str, name: str, count: int = SECONDS // 2) -> None:
        """Through nginx, which spreads the uploads over the origins."""
        token = self.rig.cluster.publisher_token
        header = f"Authorization: Bearer {token}\r\n"
        headers = f"-headers {shlex.quote(header)}"
        if "-f dash" in muxer:
            headers = "-http_opts " + shlex.quote(f"headers='{header}'")
        output = f"{muxer} -method PUT {headers} {self.rig.proxy_url}{self.match}/hls/{name}"
        Camera(f"ffmpeg -v error {INPUTS} {output}", SECONDS).join()
        until(lambda: len(segment.listed_numbers(self.get(f"{self.session}/live.m3u8").decode())) >= count)
        self.rig.request_anywhere("POST", f"{self.match}/end", b"", token)
        until(lambda: b"ENDLIST" in self.get(f"{self.session}/live.m3u8"))
        lines = self.get(f"{self.session}/master.m3u8").decode().splitlines()
        listed = [
            attributes(line) | ({"URI": after} if line.startswith("#EXT-X-STREAM-INF") else {})
            for line, after in zip(lines, [*lines[1:], ""])
        ]
        here = [each for each in listed if each.get("URI", "").startswith(self.session)]
        self.variants = [each for each in here if "BANDWIDTH" in each and each["URI"].endswith("live.m3u8")]
        self.key_frames = [each for each in here if each["URI"].endswith("iframes.m3u8")]
        self.commentaries = [each for each in here if each.get("TYPE") == "AUDIO"]

    def fetch(self, playlist_url: str) -> tuple[bytes, list[bytes], list[float]]:
        playlist = self.get(playlist_url).decode()
        self.assertNotRegex(playlist, "#EXT-X-(DISCONTINUITY|GAP)\n")
        (init,) = re.findall(r'MAP:URI="(.*)"', playlist)
        bodies = [self.get(urljoin(playlist_url, f"{n}.m4s")) for n in segment.listed_numbers(playlist)]
        durations = [float(each) for each in re.findall(r"EXTINF:([\d.]+)", playlist)]
        return self.get(urljoin(playlist_url, init)), bodies, durations

    def play(self, *options: str) -> bytes:
        played = subprocess.run(
            ["ffmpeg", "-v", "error", "-i", f"{self.session}/master.m3u8", *options, "-"],
            capture_output=True,
        )
        self.assertEqual((played.returncode, played.stderr), (0, b""))
        return played.stdout

    def expect_key_frames(self) -> None:
        self.assertEqual([each["RESOLUTION"] for each in self.key_frames], SIZES)
        self.assertRegex(self.key_frames[0]["CODECS"], r"^avc1\.\w{6}$")
        url = self.key_frames[0]["URI"]
        playlist = gzip.decompress(self.rig.request("GET", url, headers={"Accept-Encoding": "gzip"}).body)
        self.assertEqual(playlist, self.get(url))
        self.assertIn(b"#EXT-X-I-FRAMES-ONLY\n", playlist)
        names = re.findall(r'init\.mp4[^"]*|iframes/.*', playlist.decode())
        video = b"".join(self.get(urljoin(url, name)) for name in names)
        frames = [round(25 * float(each)) for each in re.findall(r"EXTINF:([\d.]+)", playlist.decode())]
        self.assertEqual([*frame_numbers(video), 25 * SECONDS], list(itertools.accumulate(frames, initial=0)))

    def expect_every_track(self) -> None:
        self.expect_key_frames()
        self.assertEqual([each["RESOLUTION"] for each in self.variants], SIZES)
        self.assertEqual(self.variants[0]["URI"], f"{self.session}/live.m3u8")
        self.assertEqual(
            [(each["LANGUAGE"], each["DEFAULT"]) for each in self.commentaries], [("es", "YES"), ("en", "NO")]
        )
        audio_bits_per_s = 0.0
        for index, commentary in enumerate(self.commentaries):
            _, bodies, durations = self.fetch(commentary["URI"])
            self.assertNotIn(b"emsg", b"".join(body[:8] for body in bodies))
            audio_bits_per_s = max(audio_bits_per_s, len(bodies[0]) * 8 / durations[0])
            wave = array.array("h", self.play("-map", f"0:a:{index}", "-ar", "8000", "-f", "s16le"))
            self.assertAlmostEqual(len(wave) / 8000, SECONDS, delta=0.1)
            rises = sum(a < 0 <= b for a, b in zip(wave, wave[1:]))
            self.assertAlmostEqual(rises / SECONDS, PITCHES_HZ[commentary["LANGUAGE"]], delta=15)
        receipts = []
        for index, variant in enumerate(self.variants):
            init, bodies, durations = self.fetch(variant["URI"])
            self.assertRegex(variant["CODECS"], r"^avc1\.\w{6},mp4a\.40\.2$")
            peak = max(len(body) * 8 / max(seconds, 1) for body, seconds in zip(bodies, durations))
            self.assertTrue(0.999 < int(variant["BANDWIDTH"]) / (peak + audio_bits_per_s) < 1.2, variant)
            parsed = [segment.parse(body) for body in bodies]
            self.assertEqual({each.viewer["preferences"]["language"] for each in parsed}, {"es-MX"})
            receipts += [each.viewer["receipt"] for each in parsed]
            self.assertEqual(self.probe(init + bodies[0]), variant["RESOLUTION"])
            played = self.play("-map", f"0:v:{index}", "-s", SIZES[0], "-c:v", "rawvideo", "-f", "nut")
            self.assertEqual(frame_numbers(played), list(range(SECONDS * 25)))
        self.expect_impressions(receipts, len(bodies))

    def expect_other_renditions_by_name(self) -> None:
        """These are the names that an edge with a full link puts in the top rung's playlist."""
        lower = self.variants[-1]["URI"]
        track = lower.split("/")[-2]
        (init,) = re.findall(r'MAP:URI="(.*)"', self.get(lower).decode())
        video = self.get(f"{self.session}/{init}") + self.get(f"{self.session}/0.m4s?rendition={track}")
        self.assertEqual(self.probe(video), SIZES[-1])
        for name, status, served in [
            (track, 200, track),
            ("any", 200, "0"),
            ("16", 400, None),
            ("", 400, None),
        ]:
            answer = self.rig.request("GET", f"{self.session}/0.m4s?rendition={name}")
            self.assertEqual((answer.status, answer.headers.get("Touchline-Track")), (status, served))

    def expect_the_chosen_commentary_by_default(self) -> None:
        def defaults(session: str) -> list[str]:
            command = f"ffprobe -v error -select_streams a -show_streams -of json {session}/master.m3u8"
            streams = json.loads(subprocess.check_output(command.split()))["streams"]
            return [each["tags"]["language"] for each in streams if each["disposition"]["default"]]

        self.assertEqual(defaults(self.session), ["es"])
        chosen = json.loads(self.get(f"{self.session}/preferences"))
        del chosen["version"]
        change = chosen | {"language": "en", "sender": "test", "attempt": 1}
        self.assertEqual(self.rig.request("PUT", f"{self.session}/preferences", change).status, 200)
        self.rig.request("DELETE", self.session)
        for session in self.joined["urls"]:
            self.assertEqual(defaults(session), ["en"])

    def probe(self, video: bytes, only: str = "") -> str:
        command = f"ffprobe -v error {only} -show_streams -of json -".split()
        (stream,) = json.loads(subprocess.run(command, input=video, capture_output=True).stdout)["streams"]
        return f"{stream['width']}x{stream['height']}"

    def expect_impressions(self, receipts: list[str], count: int) -> None:
        def total() -> Any:
            path = f"{self.match}/impressions"
            return self.rig.request_anywhere("GET", path, None, self.rig.cluster.operator_token).json()[
                "total"
            ]

        self.assertEqual(self.rig.request("POST", f"{self.session}/acks", {"receipts": receipts}).status, 200)
        self.assertEqual(until(total), count)

    def test_hls_in_one_folder(self) -> None:
        self.publish(HLS, "stream_%v.m3u8")
        self.expect_every_track()
        self.expect_other_renditions_by_name()
        self.expect_the_chosen_commentary_by_default()

    def test_hls_in_several_folders_with_short_segments(self) -> None:
        self.publish("-g 25 " + HLS.replace("-hls_time 2", "-hls_time 1"), "%v/live.m3u8", SECONDS)
        self.expect_every_track()

    def test_dash_with_long_segments(self) -> None:
        self.publish(DASH.replace("-seg_duration 2", "-seg_duration 6"), "live.mpd", 2)
        self.expect_every_track()

    def test_renditions_with_their_own_sound_and_no_master_playlist(self) -> None:
        self.publish(
            "-map 1 -f hls -hls_segment_type fmp4 -var_stream_map 'v:0,a:0 v:1,a:1 v:2,a:2'", "stream_%v.m3u8"
        )
        self.assertCountEqual([each["RESOLUTION"] for each in self.variants], SIZES)
        self.assertEqual(self.commentaries, [])
        for variant in self.variants:
            init, bodies, _ = self.fetch(variant["URI"])
            self.assertEqual(self.probe(init + b"".join(bodies), "-select_streams v"), variant["RESOLUTION"])

    def test_players_that_cannot_fail_over_are_offered_one_site(self) -> None:
        def variants(headers: dict[str, str]) -> int:
            return self.rig.request("GET", self.joined["playlist"], headers=headers).body.count(
                b"X-STREAM-INF"
            )

        # A master playlist waits for the first segment.
        for name, body in sorted(encoded().items(), key=lambda file: not file[0].startswith("init")):
            self.rig.request_anywhere(
                "PUT", f"{self.match}/hls/{name}", body, self.rig.cluster.publisher_token
            )
        self.get(f"{self.session}/master.m3u8")
        chromium = {"User-Agent": "Mozilla/5.0 Chrome/156.0.0.0 Safari/537.36"}
        self.assertEqual(variants({}), 3)
        self.assertEqual(variants(chromium), 6)
        self.assertEqual(variants(chromium | {"Range": "bytes=0-"}), 1)
        # In a live match this young, VLC's master would wait for more.
        self.rig.request_anywhere("POST", f"{self.match}/end", b"", self.rig.cluster.publisher_token)
        for agent in "Lavf/59.27.100", "libmpv", "VLC/3.0.21 LibVLC/3.0.21", "GStreamer souphttpsrc 1.22.0":
            self.assertEqual(variants({"User-Agent": agent}), 1)
        self.assertEqual(self.rig.request("GET", f"{self.session}/live.m3u8?_HLS_part=1").status, 400)

    def test_a_session_that_has_ended_is_refused_on_every_route_at_every_edge(self) -> None:
        rig, token = self.rig, self.rig.cluster.operator_token
        files = encoded(output="-filter_complex null[v];sine[s] -map [v] -map [s] -f dash -seg_duration 2")
        for name in sorted(files, key=lambda name: (name.startswith("chunk"), name.rsplit("-")[-1])):
            rig.request_anywhere("PUT", f"{self.match}/hls/{name}", files[name], rig.cluster.publisher_token)
        revoked, erased, replaced = (rig.join(self.match, rig.cluster.edges[0], who) for who in "abc")
        names = ("live.m3u8", "init.mp4", "1.m4s")
        served = ["master.m3u8", "preferences", *names, *(f"tracks/1/{name}" for name in names)]
        for joined, name in itertools.product((revoked, erased, self.joined), served):
            self.get(f"{joined['urls'][0]}/{name}")

        rig.request_anywhere("DELETE", f"{self.match}/sessions/{revoked['session']}", b"", token)
        rig.request_anywhere("POST", f"{self.match}/members/erase", {"sub": "b"}, token)
        rig.request("DELETE", replaced["urls"][0])
        for _ in range(5):
            rig.join(self.match, rig.cluster.edges[0], "c")
        time.sleep(3.1)  # a lease
        routes: list[tuple[str, str, Any]]
        routes = [("GET", f"/{name}", b"") for name in (*reversed(served), "999.m4s")]
        routes += [("POST", "/acks", {"receipts": []}), ("DELETE", "", b"")]
        for joined, (verb, route, body) in itertools.product((revoked, erased, replaced), routes):
            for url in joined["urls"]:
                got = until(lambda: rig.request(verb, url + route, body), lambda got: got.status != 503)
                self.assertEqual(got.status, 403, f"{verb} {route}")
        for url, name in itertools.product(self.joined["urls"], served):
            self.get(f"{url}/{name}")

    def test_a_lost_rendition_is_borrowed_and_lost_sound_is_a_gap(self) -> None:
        files = encoded(
            output="-filter_complex split[a][b];[b]scale=32:18[c];sine[s] -map [a] -map [c] -map [s] -f dash "
            "-seg_duration 2"
        )
        counted = self.rig.count("touchline_tracks_filled_in_total")
        lost = ("chunk-stream0-00003.m4s", "chunk-stream2-00004.m4s")
        for name in sorted(files, key=lambda name: (name.startswith("chunk"), name.rsplit("-")[-1])):
            if name not in lost:
                path = f"{self.match}/hls/{name}"
                self.rig.request_anywhere("PUT", path, files[name], self.rig.cluster.publisher_token)
        until(lambda: b"5.m4s" in self.get(f"{self.session}/live.m3u8"))

        playlist = self.get(f"{self.session}/live.m3u8").decode()
        inits = [self.get(f"{self.session}/{uri}") for uri in re.findall(r'MAP:URI="(.*)"', playlist)]
        self.assertEqual(inits, [files[f"init-stream{track}.m4s"] for track in (0, 1, 0)])
        self.assertNotIn("DISCONTINUITY\n", playlist)
        bases = [segment.parse(self.get(f"{self.session}/{n}.m4s")).base for n in (1, 2, 3)]
        self.assertEqual(
            bases, [files[f"chunk-stream{name}.m4s"] for name in ("0-00002", "1-00003", "0-00004")]
        )
        sound = f"{self.session}/tracks/2"
        self.assertNotIn("#EXT-X-GAP", self.get(f"{sound}/live.m3u8").decode())
        heard = b"".join(self.get(f"{sound}/{number}.m4s") for number in (2, 3, 4))
        self.assertRegex(sounding(files["init-stream2.m4s"] + heard), r"^##\.\.##?$")
        self.assertEqual(self.get(f"{sound}/4.m4s"), files["chunk-stream2-00005.m4s"])
        self.assertEqual(self.rig.request("GET", f"{self.session}/tracks/3/live.m3u8").status, 404)
        until(lambda: self.rig.count("touchline_tracks_filled_in_total") - counted == 2)
        name = self.match.rsplit("/", 1)[1]
        for said in (
            '"segment":"2","track":"0","with":"another track"',
            '"segment":"3","track":"2","with":"silence"',
        ):
            until(lambda: f'"match":"{name}",{said}' in self.rig.origin_logs())
