"""Real ffmpeg, and its files in awkward orders, against a cluster of the program in TOUCHLINE_PROGRAM."""
import base64
import functools
import os
import re
import subprocess
import tempfile
import time
import unittest
from contextlib import closing
from pathlib import Path
from urllib.parse import urljoin

from independent import segment

from .camera import CODECS, FROM_CAMERA, Camera, frame_numbers, hls_output
from .rig import CATALOGUE, Response, Rig, frozen, now_ms, until


@functools.cache
def shared_rig() -> Rig:
    options = ("--sites=1", "--machines=3", "--threads=1")
    rig = Rig(Path(os.environ["TOUCHLINE_PROGRAM"]), *options)
    unittest.addModuleCleanup(rig.close)
    return rig


@functools.cache
def encoded(
    size: str = "64x36", output: str = "-f hls -hls_segment_type fmp4 -hls_list_size 0"
) -> dict[str, bytes]:
    with tempfile.TemporaryDirectory() as folder:
        command = f"ffmpeg -v error -f lavfi -i testsrc=size={size} -t 12 {CODECS} {output} live.m3u8"
        subprocess.run(command.split(), cwd=folder, check=True, stdin=subprocess.DEVNULL)
        return {file.name: file.read_bytes() for file in Path(folder).iterdir()}


class Case(unittest.TestCase):
    def setUp(self) -> None:
        self.rig = shared_rig()
        self.match, self.token = self.rig.create_match(), self.rig.cluster.publisher_token
        self.session = self.rig.join(self.match, self.rig.cluster.edges[0])["urls"][0]

    def url(self, path: str = "", origin: int = 0) -> str:
        return self.rig.cluster.origins[origin].url + self.match + path

    def put(self, path: str, body: bytes, origin: int = 0, time_ms: int = 0) -> Response:
        headers = {"Touchline-Time": str(time_ms or now_ms())}
        return self.rig.request("PUT", self.url(path, origin), body, self.token, headers)

    def upload(self, *names: str, size: str = "64x36", origin: int = 0) -> None:
        for name in names:
            self.assertLess(self.put(f"/hls/{name}", encoded(size)[name], origin).status, 300, name)

    def encoder(self, url: str, seconds: int, speed: float = 1, first_number: int = 0) -> Camera:
        command = f"ffmpeg -v error {FROM_CAMERA} -t {seconds} {CODECS} {hls_output(url, self.token)}"
        return Camera(command, seconds, speed, first_number)

    def watch(self, count: int = 0) -> list[segment.Segment]:
        """Ends the match once it has `count` segments, and gets them all, their inits and the playlist."""

        def get(path: str) -> bytes:
            return until(
                lambda: self.rig.request("GET", f"{self.session}/{path}"), lambda got: got.status == 200
            ).body

        until(lambda: len(segment.listed_numbers(get("live.m3u8").decode())) >= count, timeout_s=20)
        self.rig.request("POST", self.url("/end"), b"", self.token)
        self.playlist = until(lambda: get("live.m3u8").decode(), lambda text: "ENDLIST" in text)
        self.inits, init = [], b""
        for uri, _ in re.findall(r'MAP:URI="(.*)"|(\d+)\.m4s', self.playlist):
            if uri:
                init = get(uri)
            else:
                self.inits.append(init)
        return [segment.parse(get(f"{number}.m4s")) for number in segment.listed_numbers(self.playlist)]

    def expect_files(self, count: int) -> list[segment.Segment]:
        segments = self.watch(count)
        names = {body: name for name, body in encoded().items()}
        self.assertEqual([names[each.base] for each in segments], [f"live{n}.m4s" for n in range(count)])
        self.assertNotIn("#EXT-X-DISCONTINUITY\n", self.playlist)
        return segments

    def expect_every_frame(self, camera: Camera) -> list[segment.Segment]:
        camera.join()
        segments = self.watch(len(camera.numbers) // 50)
        self.assertNotIn("#EXT-X-DISCONTINUITY\n", self.playlist)
        video = self.inits[0] + b"".join(each.base for each in segments)
        self.assertEqual(frame_numbers(video), list(camera.numbers))
        return segments


class LateWrites(Case):
    def replay_an_init(self, init_path: str, segment_paths: list[str], client_waits: bool) -> None:
        small, large = encoded(), encoded("128x72")
        with closing(self.rig.connect(self.url())) as connection:
            connection.connect()
            with frozen(self.rig.cluster.origins[0]):
                self.rig.send(connection, "PUT", self.url(init_path), small["init.mp4"], self.token)
                time.sleep(0.6)
                if not client_waits:
                    connection.close()
                for files, path in zip((small, large), segment_paths):
                    answer = self.put(init_path, files["init.mp4"], 1)
                    if (init_path, files) == ("/init", large):
                        self.assertEqual(answer.status, 307)
                        answer = self.put(answer.headers["Location"][1:], files["init.mp4"], 1)
                    self.assertLess(answer.status, 300)
                    self.assertLess(self.put(path, files["live0.m4s"], 1).status, 300)
            time.sleep(1)
        self.assertLess(self.put(segment_paths[2], large["live1.m4s"], 2).status, 300)
        self.watch(3)
        self.assertTrue(self.inits == [small["init.mp4"], large["init.mp4"], large["init.mp4"]])

    def test_an_init_whose_client_has_gone(self) -> None:
        self.replay_an_init("/init", ["/segments/0", "/segments/1", "/segments/2"], False)

    def test_an_init_whose_client_still_waits(self) -> None:
        self.replay_an_init("/init", ["/segments/0", "/segments/1", "/segments/2"], True)

    def test_an_init_under_hls(self) -> None:
        self.replay_an_init("/hls/init.mp4", ["/hls/live0.m4s", "/hls/live0.m4s", "/hls/live1.m4s"], False)

    def test_an_init_that_names_an_earlier_segment(self) -> None:
        self.put("/segments/0", b"video")
        late = self.rig.request("PUT", self.url("/init"), b"init", self.token, {"Touchline-Segment": "0"})
        self.assertEqual((late.status, late.json().get("expected")), (409, 1))

    def test_a_segment_stamped_an_hour_ahead_blocks_nothing(self) -> None:
        self.assertEqual(self.put("/segments/0", b"a").status, 201)
        self.assertEqual(self.put("/segments/1", b"b", time_ms=now_ms() + 3_600_000).status, 422)
        self.assertEqual(self.put("/segments/1", b"b").status, 201)

    def test_an_own_time_in_seconds_is_refused(self) -> None:
        self.assertEqual(self.put("/segments/0", b"a", time_ms=now_ms() // 1000).status, 422)


class Delivery(Case):
    def test_https_to_a_slow_origin_loses_nothing(self) -> None:
        camera = self.encoder(self.url(), 20, speed=5)
        while camera.is_alive():
            with frozen(self.rig.cluster.origins[0]):
                time.sleep(0.2)
            time.sleep(0.005)
        self.expect_every_frame(camera)

    def test_nginx_and_three_origins_lose_nothing(self) -> None:
        camera = self.encoder(self.rig.proxy_url + self.match, 20, speed=5)
        with frozen(self.rig.cluster.origins[2]):
            camera.join()
            time.sleep(2)
        self.expect_every_frame(camera)

    def test_the_init_may_come_after_its_segments(self) -> None:
        self.upload("live0.m4s", "live1.m4s", origin=1)
        self.upload("init.mp4", "live2.m4s", origin=2)
        self.expect_files(3)

    def test_repeats_and_overtaking(self) -> None:
        self.upload("init.mp4", *(f"live{number}.m4s" for number in (0, 1, 2, 1, 3, 5, 4)))
        self.expect_files(6)

    def test_a_backup_takes_over_and_is_never_interleaved(self) -> None:
        main = self.encoder(self.url(), 6)
        time.sleep(1)
        self.encoder(self.url(origin=1), 14, first_number=1000).join()
        segments = self.watch(6)
        firsts = [frame_numbers(init + each.base)[0] for init, each in zip(self.inits, segments)]
        self.assertEqual(firsts[:3], list(main.numbers[::50]))
        self.assertEqual(firsts[3:], list(range(firsts[3], 1350, 50)))


class Identity(Case):
    def new_url(self, *options: str) -> str:
        command = [os.environ["TOUCHLINE_PROGRAM"], "encoder", f"--cluster={self.rig.folder / 'cluster'}"]
        command += [f"--match={self.match.rpartition('/')[2]}", *options]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()

    def test_alike_encoders_on_one_host_are_not_spliced(self) -> None:
        """The backup overtakes with its second segment."""
        live, backup = self.new_url(), self.new_url()
        for name, urls in (
            ("init.mp4", (live, backup)),
            ("live0.m4s", (live, backup)),
            ("live1.m4s", (backup, live)),
        ):
            time.sleep(2 if name == "live1.m4s" else 0)
            for url in urls:
                body = encoded()[name]
                if url == backup and "m4s" in name:
                    body = body[:-1] + bytes([body[-1] ^ 1])
                self.rig.request("PUT", f"{url}/{name}", body, self.token)
        self.expect_files(2)

    def test_a_later_match_of_the_same_name_takes_nothing_from_an_earlier_ones_encoder(self) -> None:
        def change(method: str, path: str, body: object, token: str) -> None:
            answer = self.rig.request(method, self.url(path), body, token)
            if answer.status == 307:
                answer = self.rig.request(
                    method, urljoin(self.url(path), answer.headers["Location"]), body, token
                )
            self.assertLess(answer.status, 300, answer.body)

        earlier, operator = self.new_url(), self.rig.cluster.operator_token
        change("POST", "/end", b"", self.token)
        self.assertEqual(self.rig.request("POST", self.url("/encoders"), b"", self.token).status, 409)
        change("DELETE", "?force=true", None, operator)
        change("PUT", "", CATALOGUE, operator)
        for url, status in ((earlier, 404), (self.new_url(), 201)):
            for name in ("init.mp4", "live0.m4s"):
                self.assertEqual(
                    self.rig.request("PUT", f"{url}/{name}", encoded()[name], self.token).status, status
                )

    def test_a_name_is_checked_and_is_in_the_id(self) -> None:
        def ask(body: object) -> Response:
            return self.rig.request("POST", self.url("/encoders"), body, self.token)

        for body in ({"name": "a/b"}, {"name": 1}, {"nmae": "a"}, [], b"{"):
            self.assertEqual(ask(body).status, 400, body)
        given = ask({"name": "backup"}).json()
        self.assertRegex(given["encoder"], r"^backup\.id-[0-9a-f]{32}$")
        self.assertEqual(given["path"], f"{self.match}/hls/{given['encoder']}")

    def test_a_basic_password_serves_only_as_the_publishers_token(self) -> None:
        def status(path: str, credentials: str) -> int:
            header = {"Authorization": "basic " + base64.b64encode(credentials.encode()).decode()}
            return self.rig.request("PUT", self.url(path), encoded()["init.mp4"], headers=header).status

        self.assertEqual(status("/hls/init.mp4", f"anyone:{self.token}"), 201)
        for wrong in (self.token, f"{self.token}:", f"anyone:{self.token}x", ""):
            self.assertEqual(status("/hls/init.mp4", wrong), 401)
        self.assertEqual(status("/delay", f"anyone:{self.rig.cluster.operator_token}"), 401)

    def publish_with_no_header(self, *options: str) -> None:
        metric = 'touchline_publish_requests_total{route="encoder",status="401"}'
        refused = self.rig.count(metric)
        url = self.new_url("--with-token", *options)
        muxer = f"-f hls -hls_segment_type fmp4 -method PUT {url}/live.m3u8"
        self.expect_every_frame(Camera(f"ffmpeg -v error {FROM_CAMERA} -t 6 {CODECS} {muxer}", 6, speed=3))
        self.assertEqual(self.rig.count(metric), refused)

    def test_ffmpeg_publishes_with_the_token_in_its_url(self) -> None:
        self.publish_with_no_header()

    def test_it_does_through_nginx_too(self) -> None:
        self.publish_with_no_header(
            f"--origin={self.rig.proxy_url}",
            f"--publisher-token={self.token}",
            f"--ca-file={self.rig.folder / 'certificate.pem'}",
        )


class WithNoProxy(Case):
    def publish(self, muxer: str, token: str, authority: Path) -> int:
        """As in docs/publishing.md. Gives ffmpeg's exit status."""
        header = f"Authorization: Bearer {token}\r\n"
        options = {
            "dash": [
                "-seg_duration",
                "2",
                "-http_opts",
                f"tls_verify=1:ca_file={authority}:headers='{header}'",
            ],
            "hls": [
                "-hls_segment_type",
                "fmp4",
                "-tls_verify",
                "1",
                "-ca_file",
                str(authority),
                "-headers",
                header,
            ],
        }
        source = f"ffmpeg -v fatal -re -f lavfi -i testsrc=size=64x36 -t 4 {CODECS} -f {muxer} -method PUT"
        url = self.url("/hls/live." + ("mpd" if muxer == "dash" else "m3u8"))
        return subprocess.run([*source.split(), *options[muxer], url], stdin=subprocess.DEVNULL).returncode

    def another_authority(self) -> Path:
        authority = self.rig.folder / "cluster/keys/etcd-ca.pem"
        self.assertTrue(authority.is_file())
        return authority

    def test_the_dash_muxer_publishes_only_to_an_origin_that_it_trusts(self) -> None:
        self.assertNotEqual(self.publish("dash", self.token, self.another_authority()), 0)
        self.assertEqual(self.publish("dash", self.token, self.rig.folder / "certificate.pem"), 0)
        self.assertEqual(len(self.watch(2)), 2)

    def test_known_issue_the_hls_muxer_publishes_only_to_an_origin_that_it_trusts(self) -> None:
        status = self.publish("hls", self.token, self.another_authority())
        self.assertEqual(len(self.watch(2)), 2, "the bug is gone")
        with self.assertRaises(AssertionError):
            self.assertNotEqual(status, 0)

    def test_known_issue_ffmpeg_fails_when_it_is_refused(self) -> None:
        authority = self.rig.folder / "certificate.pem"
        status = self.publish("dash", "not-the-publishers-token", authority)
        playlist = self.rig.request("GET", f"{self.session}/live.m3u8")
        self.assertNotIn(b".m4s", playlist.body)
        self.assertEqual(self.publish("dash", self.token, authority), 0)
        self.assertEqual(len(self.watch(2)), 2)
        with self.assertRaises(AssertionError, msg="the bug is gone"):
            self.assertNotEqual(status, 0)


class OwnTimes(Case):
    def test_piped_mpeg_ts_with_default_probing(self) -> None:
        camera = Camera(
            f"ffmpeg -v error {FROM_CAMERA} -t 12 {CODECS} -f mpegts -flush_packets 1 - | "
            f"ffmpeg -v error -i - -c copy -bsf:a aac_adtstoasc {hls_output(self.url(), self.token)}",
            12,
        )
        for index, each in enumerate(self.expect_every_frame(camera)):
            self.assertAlmostEqual(each.overlay["time"], camera.filmed_ms(50 * index) - 10_000, delta=500)

    def test_no_segment_of_a_bunch_ends_after_it_arrived(self) -> None:
        self.upload("init.mp4", *(f"live{number}.m4s" for number in range(4)))
        arrived_ms = now_ms()
        times_ms = [each.overlay["time"] for each in self.expect_files(4)]
        self.assertLessEqual(times_ms[3] + 2000, arrived_ms + 100)
        self.assertEqual(times_ms, list(range(times_ms[0], times_ms[0] + 8000, 2000)))

    def test_the_operator_corrects_the_delay(self) -> None:
        def correct(body: object, token: str = self.rig.cluster.operator_token) -> int:
            return self.rig.request("PUT", self.url("/delay"), body, token).status

        self.assertEqual([correct({"delay_ms": 1}, self.token), correct({"delay": 1})], [401, 400])
        self.assertEqual(correct({"delay_ms": 60_000}), 200)
        self.upload("init.mp4", "live0.m4s")
        self.assertLess(self.expect_files(1)[0].overlay["time"], now_ms() - 62_000)


class Refusals(Case):
    def test_content_outranks_the_name(self) -> None:
        for name, file in (
            ("720p/7.m4s", "init.mp4"),
            ("720p/a.ts", "live0.m4s"),
            ("720p/b.m3u8", "live1.m4s"),
        ):
            self.assertEqual(self.put(f"/hls/{name}", encoded()[file]).status, 201)
        self.expect_files(2)

    def test_what_players_could_not_decode(self) -> None:
        whole = encoded(output="-movflags empty_moov+frag_keyframe -f mp4")["live.m3u8"]
        fragments = whole.index(b"moof") - 4
        self.assertEqual(self.put("/hls/init.mp4", whole[:fragments]).status, 201)
        for body, cause in (
            (whole[fragments:], "base_data_offset"),
            (whole, "whole MP4"),
            (encoded(output="-f mpegts")["live.m3u8"], "MPEG-TS"),
            (encoded(output="-f matroska")["live.m3u8"], "Matroska"),
            (encoded()["live0.m4s"][:-100], "cut short"),
        ):
            for path in ("/hls/live0.m4s", "/segments/0"):
                response = self.put(path, body)
                self.assertEqual(response.status, 422, cause)
                self.assertIn(cause, response.json()["detail"])

    def test_video_encrypted_in_a_way_that_is_not_carried(self) -> None:
        key = "0" * 32
        cenc = encoded(
            output="-movflags empty_moov+frag_keyframe+default_base_moof -f mp4 "
            f"-encryption_scheme cenc-aes-ctr -encryption_key {key} -encryption_kid {key}"
        )["live.m3u8"]
        init = cenc[: cenc.index(b"moof") - 4]
        for path, body in (
            ("/init", init),
            ("/hls/init.mp4", init),
            ("/hls/live.m3u8", b'#EXTM3U\n#EXT-X-KEY:METHOD=AES-128,URI="key"\n#EXTINF:2,\nlive0.m4s\n'),
            ("/hls/master.m3u8", b'#EXTM3U\n#EXT-X-SESSION-KEY:METHOD=SAMPLE-AES,URI="key"\n'),
            ("/hls/live0.m4s", bytes(range(256))),
        ):
            response = self.put(path, body)
            self.assertEqual(response.status, 422, path)
            self.assertIn("encrypted", response.json()["detail"])
        self.assertEqual(self.put("/hls/live.m3u8", b"#EXTM3U\n#EXT-X-KEY:METHOD=NONE\n").status, 200)

    def test_what_is_left_out_is_logged_and_in_the_status(self) -> None:
        self.upload("init.mp4", "live0.m4s")
        for tag in (b"#EXT-X-DATERANGE:ID=a", b"#EXT-X-SESSION-DATA:", b"#EXT-X-DATERANGE:ID=b"):
            self.assertEqual(self.put("/hls/live.m3u8", b"#EXTM3U\n" + tag).status, 200)
        command = [os.environ["TOUCHLINE_PROGRAM"], "status", f"--cluster={self.rig.folder / 'cluster'}"]
        until(
            lambda: subprocess.run(command, capture_output=True).stdout,
            lambda text: b"LEFT OUT: date ranges, session data\n" in text,
        )
        until(lambda: '"what":"date ranges"' in self.rig.origin_logs())

    def test_a_wrong_url_is_logged_and_counted(self) -> None:
        metric = 'touchline_publish_requests_total{route="encoder",status="404"}'
        before = self.rig.count(metric)
        for path in ("/live0.m4s", "-typo/hls/720p/live0.m4s"):
            self.assertEqual(self.put(path, encoded()["live0.m4s"]).status, 404)
            self.assertIn(self.match + path, self.rig.origin_logs())
        self.assertEqual(self.rig.count(metric), before + 2)

    def test_a_sessions_url_is_not_logged(self) -> None:
        token = self.session.rpartition("/")[2]
        self.rig.request("PUT", f"{self.rig.cluster.origins[0].url}/v1/s/{token}/0.m4s", b"video")
        self.assertIn('"path":"/v1/s/', self.rig.origin_logs())
        self.assertNotIn(token[:20], self.rig.origin_logs())
