"""`touchline ingest` as a client of HLS: the forms that playlists take, and the faults of live ones."""
import array
import base64
import contextlib
import gzip
import itertools
import re
import shlex
import ssl
import subprocess
from pathlib import Path
from typing import Any

from .contribution import H264, PICTURE, TONE, ffmpeg, frame_counts
from .rig import until
from .test_playlists import Quiet, ServedCase
from .test_sources import counts

FMP4 = "-hls_segment_type fmp4"
LIVE = "-hls_flags omit_endlist"
FROM_THE_FIRST = "--input-option=live_start_index=0"
TWO_COMMENTARIES = (
    f"{TONE} -f lavfi -i anullsrc=r=48000 -map 0 -map 1 -map 2 -master_pl_name master.m3u8 -var_stream_map "
    "'v:0,agroup:a,name:v a:0,agroup:a,language:en,name:en a:1,agroup:a,language:es,name:es'"
)


class HlsCase(ServedCase):
    def package(self, name: str, options: str) -> None:
        (self.folder / name).parent.mkdir(exist_ok=True)
        command = f"ffmpeg -nostdin -v error {shlex.join(PICTURE.split())} {options} {H264} -hls_list_size 0"
        subprocess.run([*shlex.split(command), "-c:a", "aac", self.folder / name], check=True)

    def play(self, name: str, *options: str) -> str:
        """In a new match. Returns the log."""
        self.new_match()
        process = self.ingest(name if "://" in name else str(self.folder / name), "--end", *options)
        self.expect_exit(process, 0)
        return self.log(process)


class Recordings(HlsCase):
    def test_a_new_init_with_another_size_is_followed(self) -> None:
        runs = []
        for run, own in (("a", "-t 4"), ("b", "-t 2 -s 128x72 -ar 32000")):
            self.package(f"{run}.m3u8", f"{TONE} {own} {FMP4} -hls_fmp4_init_filename {run}.mp4")
            lines = (self.folder / f"{run}.m3u8").read_text().splitlines(keepends=True)
            runs.append("".join(line for line in lines if line.startswith(("#EXT-X-MAP", "#EXTINF", run))))
        (self.folder / "both.m3u8").write_text(
            "#EXTM3U\n#EXT-X-TARGETDURATION:2\n" + "#EXT-X-DISCONTINUITY\n".join(runs) + "#EXT-X-ENDLIST\n"
        )
        self.play(self.serve_folder(Quiet) + "/both.m3u8")
        self.assertEqual(frame_counts(self.media()), counts(150))
        self.assertEqual(self.commentaries(), ["#" * 6])

    def test_sound_has_no_holes_between_segments(self) -> None:
        self.package("%v.m3u8", f"{TWO_COMMENTARIES} -t 4 -hls_time 1 {FMP4}")
        self.play("master.m3u8")
        self.assertEqual(list(self.tracks()[1]), ["en", "es"])
        tone = array.array("h", ffmpeg("-i - -ac 1 -ar 8000 -f s16le", self.sound_tracks()[0]))
        self.assertGreater(min(max(tone[at : at + 20]) for at in range(2000, 30000, 20)), 2000)

    def test_a_byte_order_mark_is_refused_by_name(self) -> None:
        self.package("a.m3u8", "-t 2")
        playlist = self.folder / "a.m3u8"
        playlist.write_text(playlist.read_text(), encoding="utf-8-sig")
        process = self.ingest(str(playlist))
        self.expect_exit(process, 2)
        self.assertIn("byte order mark", self.log(process))

    def test_a_start_and_a_loop(self) -> None:
        for kind in ("mpegts", "fmp4"):
            with self.subTest(kind):
                self.package(
                    f"{kind}/%v.m3u8", f"{TWO_COMMENTARIES} -t 2 -hls_time 1 -hls_segment_type {kind}"
                )
                self.play(f"{kind}/master.m3u8", "--input-option=stream_loop=2")
                self.assertEqual(frame_counts(self.media()), 3 * counts(50))
                self.assertEqual(self.commentaries(), ["#" * 6, "." * 6])
                self.play(f"{kind}/master.m3u8", "--input-option=ss=1.4")
                self.assertEqual(frame_counts(self.media()), counts(50)[35:])

    def test_byte_ranges_and_encryption(self) -> None:
        self.package("ranges.m3u8", f"-t 2 -hls_time 1 {FMP4} -hls_flags single_file")
        (self.folder / "key").write_bytes(bytes(range(16)))
        (self.folder / "key.txt").write_text(f"key\n{self.folder}/key\n")
        self.package("secret.m3u8", f"-t 2 -hls_time 1 -hls_key_info_file {self.folder}/key.txt")

        class Server(Quiet):
            """It gives a cookie with a redirect, and serves ranges."""

            def do_GET(self) -> None:
                if self.path.startswith("/sign-in"):
                    self.answer(302, {"Set-Cookie": "member=1; path=/", "Location": self.path[8:]})
                elif self.headers["Cookie"] != "member=1":
                    self.send_error(403)
                elif asked := re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers["Range"] or ""):
                    with open(self.translate_path(self.path), "rb") as file:
                        whole = file.read()
                    extent = {"Content-Range": f"bytes {asked[1]}-{asked[2]}/{len(whole)}"}
                    self.answer(206, extent, whole[int(asked[1]) : int(asked[2]) + 1])
                else:
                    super().do_GET()

            def answer(self, status: int, headers: dict[str, str], body: bytes = b"") -> None:
                self.send_response(status)
                for name, value in (headers | {"Content-Length": str(len(body))}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(body)

        web = self.serve_folder(Server) + "/sign-in/"
        for name in ("ranges.m3u8", web + "ranges.m3u8", web + "secret.m3u8"):
            with self.subTest(name):
                self.play(name)
                self.assertEqual(frame_counts(self.media()), counts(50))

    def serve_over_tls(self, handler: Any) -> str:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.rig.folder / "certificate.pem", self.rig.folder / "key.pem")

        class Secure(handler):  # type: ignore[misc]
            def __init__(self, request: Any, *rest: Any, **named: Any) -> None:
                with contextlib.suppress(OSError), tls.wrap_socket(request, server_side=True) as secure:
                    super().__init__(secure, *rest, **named)

        return self.serve_folder(Secure, threads=True).replace("http://127.0.0.1", "https://localhost")

    def test_a_server_that_is_not_trusted_is_asked_for_nothing(self) -> None:
        self.package("a.m3u8", "-t 2 -hls_time 1")
        self.make("a.mpd", f"{PICTURE} -t 2 {H264} -f dash")
        asked = []

        class Stranger(Quiet):
            def do_GET(self) -> None:
                asked.append(self.path)
                super().do_GET()

        class Redirecting(Quiet):
            def do_GET(self) -> None:
                self.send_response(302)
                self.send_header("Location", stranger + self.path)
                self.end_headers()

        stranger, plain = self.serve_over_tls(Stranger), self.serve_folder(Quiet, threads=True)
        for name, old, new in (
            ("m3u8", "\na", f"\n{stranger}/a"),
            ("mpd", "<Period", f"<BaseURL>{stranger}/</BaseURL><Period"),
        ):
            (self.folder / f"b.{name}").write_text((self.folder / f"a.{name}").read_text().replace(old, new))
        for url, advice in (
            (stranger + "/a0.ts", "ca_file"),
            (stranger + "/a.m3u8", "ca_file"),
            (self.serve_folder(Redirecting) + "/a0.ts", "ca_file"),
            (plain + "/b.m3u8", "certificate"),
            (plain + "/b.mpd", "tls_verify=0"),
        ):
            with self.subTest(url):
                self.expect_exit(self.ingest(url, "--input-option=rw_timeout=2000000"), 2, advice)
                self.assertEqual(asked, [])
        self.play(plain + "/b.mpd", "--input-option=tls_verify=0")
        self.assertEqual(frame_counts(self.media()), counts(50))

    def test_one_connection_brings_every_segment_with_the_inputs_options(self) -> None:
        self.package("a.m3u8", "-t 4 -hls_time 1")
        basic = "Basic " + base64.b64encode(b"ann@club:word").decode()
        wanted = {"Authorization": basic, "X-Key": "1", "User-Agent": "club", "Cookie": "a=b"}
        ports = set()

        class Server(Quiet):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                is_known = all(self.headers[name] == value for name, value in wanted.items())
                body = gzip.compress(Path(self.translate_path(self.path)).read_bytes()) if is_known else b""
                if self.path.endswith(".ts"):
                    ports.add(self.client_address[1])
                self.send_response(200 if is_known else 401)
                self.send_header(
                    *(("Content-Encoding", "gzip") if is_known else ("WWW-Authenticate", "Basic realm=a"))
                )
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        url = self.serve_over_tls(Server).replace("//", "//ann@club:word@")
        options = (
            "headers=X-Key: 1",
            "user_agent=club",
            "cookies=a=b; path=/",
            "tls_verify=1",
            f"ca_file={self.rig.folder}/certificate.pem",
        )
        self.play(url + "/a.m3u8", *(f"--input-option={each}" for each in options))
        self.assertEqual(frame_counts(self.media()), counts(100))
        self.assertEqual(len(ports), 1)

    def test_packed_audio_is_placed_by_its_tag(self) -> None:
        self.package("v.m3u8", "-t 4 -output_ts_offset 98.6")  # the muxer adds 1.4 s
        frame = b"com.apple.streaming.transportStreamTimestamp\0" + (102 * 90_000).to_bytes(8)
        tag = b"ID3\4\0\0" + (10 + len(frame)).to_bytes(4) + b"PRIV" + len(frame).to_bytes(4) + bytes(2)
        (self.folder / "a.aac").write_bytes(tag + frame + ffmpeg(f"{TONE} -t 2 -f adts"))
        (self.folder / "a.m3u8").write_text("#EXTM3U\n#EXTINF:2,\na.aac\n#EXT-X-ENDLIST\n")
        (self.folder / "master.m3u8").write_text(
            '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",URI="a.m3u8"\n'
            '#EXT-X-STREAM-INF:BANDWIDTH=1,AUDIO="a"\nv.m3u8\n'
        )
        self.play("master.m3u8")
        self.assertEqual(self.commentaries(), ["..##"])

    def test_a_break_that_has_no_ads_is_reported(self) -> None:
        self.package("cued.m3u8", "-t 4 -hls_time 1")
        playlist = self.folder / "cued.m3u8"
        playlist.write_text(playlist.read_text().replace("cued0.ts", "cued0.ts\n#EXT-X-CUE-OUT:4"))
        self.play("cued.m3u8")
        self.expect_left_out("SCTE-35 breaks that no creative fits")

    def test_a_playlist_on_the_web_cannot_name_a_local_file_and_its_secrets_are_not_logged(self) -> None:
        self.package("secret-token/a.m3u8", f"-t 1 -hls_base_url file://{self.folder}/secret-token/")
        url = self.serve_folder(Quiet).replace("//", "//club:secret-password@") + "/secret-token/a.m3u8"
        process = self.ingest(url)
        self.expect_exit(process, 2, "no segment of")
        self.assertNotIn("secret", self.log(process))


class Live(HlsCase):
    def follow(self, name: str, fault: Any = lambda path: None) -> "subprocess.Popen[bytes]":
        """Of the folder `self.on_air`. `fault` may give a status for a path, or "cut"."""
        self.on_air = "a"
        case = self

        class Packager(Quiet):
            def do_GET(self) -> None:
                self.fault = fault(self.path)
                self.path = f"/{case.on_air}{self.path}"
                self.send_error(self.fault) if isinstance(self.fault, int) else super().do_GET()

            def copyfile(self, source: Any, outputfile: Any) -> None:
                whole = source.read()
                outputfile.write(whole[: len(whole) // 2] if self.fault == "cut" else whole)

        return self.ingest(f"{self.serve_folder(Packager, threads=True)}/{name}", "--end", FROM_THE_FIRST)

    def test_a_packager_that_restarts_and_numbers_its_segments_anew(self) -> None:
        """One keeps the names of its playlists and inits, and the other does not."""
        for kind, later_names in (("fmp4", "b/%v.m3u8"), ("mpegts", "c/later-%v.m3u8")):
            with self.subTest(kind):
                self.new_match()
                ladder = f"{TWO_COMMENTARIES} -hls_segment_type {kind}"
                self.package("a/%v.m3u8", f"{ladder} -t 8 -start_number 900 {LIVE}")
                self.package(later_names, f"{ladder} -t 4 -s 128x72")
                process = self.follow("master.m3u8")
                until(lambda: self.published() >= 3)
                self.on_air = later_names[0]
                self.expect_exit(process, 0, "has started again")
                self.assertEqual(frame_counts(self.media()), counts(300))
                self.assertEqual(self.commentaries(), ["#" * 12, "." * 12])

    def test_files_that_each_poll_names_anew_are_not_repeated(self) -> None:
        self.package("v.m3u8", "-t 4 -hls_time 1")
        polls = itertools.count(1)
        playlist = self.folder / "live.m3u8"

        class Packager(Quiet):
            def do_GET(self) -> None:
                if self.path == "/live.m3u8":
                    made = next(polls)
                    listed = "".join(f"#EXTINF:1,\ntoken{made}-v{number}.ts\n" for number in range(made))
                    playlist.write_text(
                        "#EXTM3U\n#EXT-X-TARGETDURATION:1\n" + listed + "#EXT-X-ENDLIST\n" * (made == 4)
                    )
                self.path = re.sub(r"token\d-", "", self.path)
                super().do_GET()

        self.play(self.serve_folder(Packager) + "/live.m3u8")
        self.assertEqual(frame_counts(self.media()), counts(100))

    def test_failed_polls_and_downloads_lose_no_frame(self) -> None:
        self.package("a/v.m3u8", f"-t 8 {FMP4} {LIVE}")
        self.package("b/v.m3u8", f"-t 12 {FMP4}")
        faults: Any = {"/v.m3u8": [None, 503, 404, "cut"], "/v3.m4s": [404, "cut"], "/v4.m4s": ["cut"]}
        process = self.follow("v.m3u8", lambda path: (faults.get(path) or [None]).pop(0))
        until(lambda: not faults["/v.m3u8"] and not faults["/v3.m4s"])
        self.on_air = "b"
        self.expect_exit(process, 0)
        self.assertEqual(frame_counts(self.media()), counts(300))

    def test_a_commentary_that_stops_holds_nothing_back_and_can_return(self) -> None:
        self.package("a/%v.m3u8", f"{TWO_COMMENTARIES} -t 12 {LIVE}")
        self.package("b/%v.m3u8", f"{TWO_COMMENTARIES} -t 20")
        english = self.folder / "a/en.m3u8"
        english.write_text(english.read_text().split("en0.ts")[0] + "en0.ts\n")
        asked: list[str] = []
        process = self.follow("master.m3u8", asked.append)
        until(lambda: self.published() >= 5)
        for name in [*(f"en{number}.ts" for number in range(10)), "en.m3u8"]:
            (self.folder / "copy").write_bytes((self.folder / "b" / name).read_bytes())
            (self.folder / "copy").replace(self.folder / "a" / name)
        until(lambda: "/en2.ts" in asked)
        self.on_air = "b"
        self.expect_exit(process, 0)
        self.assertEqual(frame_counts(self.media()), counts(500))
        self.assertRegex(self.commentaries()[0], r"^##\.{8}.{4}#{6}$")
