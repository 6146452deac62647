"""`touchline ingest` with HLS, DASH and files from a web server."""
import functools
import http.server
import os
import re
import subprocess
import threading
from typing import Any

from .contribution import H264, PICTURE, ffmpeg, frame_counts
from .rig import now_ms, until
from .test_sources import TS, SourceCase, counts


class Quiet(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_: Any) -> None:
        pass


class ServedCase(SourceCase):
    def serve_folder(self, handler: type[Quiet], threads: bool = False) -> str:
        """Returns its URL."""
        kind = http.server.ThreadingHTTPServer if threads else http.server.HTTPServer
        server = self.enterContext(
            kind(("127.0.0.1", 0), functools.partial(handler, directory=str(self.folder)))
        )
        threading.Thread(target=server.serve_forever, daemon=True).start()
        self.addCleanup(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def has_ended(self) -> bool:
        listed = self.rig.request_anywhere("GET", "/v1/matches", None, self.rig.cluster.operator_token).json()
        (state,) = (each["state"] for each in listed["matches"] if self.match.endswith("/" + each["match"]))
        return bool(state == "ended")

    def replay(self, name: str, status: int, failures: int, *options: str) -> "subprocess.Popen[bytes]":
        """Of a recording of 12 s. After four segments, the server gives `status` to that many requests."""
        muxer = "-seg_duration 2" if name.endswith("mpd") else "-hls_time 2 -hls_playlist_type vod"
        self.make(name, f"{PICTURE} -t 12 {H264} {muxer} -y")
        asked: list[str] = []

        class Server(Quiet):
            def end_headers(self) -> None:
                self.send_header("Accept-Ranges", "bytes")
                super().end_headers()

            def do_GET(self) -> None:
                if self.path.endswith(".ts") or "chunk" in self.path:
                    asked.append(self.path)
                if 4 < len(asked) <= 4 + failures:
                    self.send_error(status)
                else:
                    super().do_GET()

        return self.ingest(f"{self.serve_folder(Server, threads=True)}/{name}", "--end", *options)


class ReadTimeout(ServedCase):
    def test_a_recording_whose_server_stays_away_leaves_the_match_open(self) -> None:
        for name, status in (("all.m3u8", 503), ("all.m3u8", 404), ("all.mpd", 503)):
            with self.subTest(name=name, status=status):
                self.new_match()
                self.expect_exit(self.replay(name, status, 1000, "--input-option=rw_timeout=3000000"), 2)
                until(lambda: self.published() == 4)
                self.assertFalse(self.has_ended())


class Playlists(ServedCase):
    def test_a_recording_waits_for_its_server(self) -> None:
        self.expect_exit(self.replay("all.m3u8", 503, 4), 0)
        self.assertEqual(frame_counts(self.media()), counts(300))

    def test_a_recording_that_lacks_a_segment_goes_on_to_its_end(self) -> None:
        self.expect_exit(self.replay("all.m3u8", 404, 1), 0)
        self.assertEqual(frame_counts(self.media())[-50:], counts(300)[-50:])

    def test_a_file_whose_download_stops_short_leaves_the_match_open(self) -> None:
        whole = ffmpeg(f"{PICTURE} -t 4 {H264} {TS}")

        class Server(Quiet):
            def do_GET(self) -> None:
                self.send_response(200)
                self.send_header("Content-Length", str(len(whole)))
                self.end_headers()
                self.wfile.write(whole[: len(whole) // 2])

        self.expect_exit(self.ingest(self.serve_folder(Server), "--end"), 2, "could not be read to its end")
        until(self.published)
        self.assertFalse(self.has_ended())

    def test_a_file_that_is_shorter_than_it_says_leaves_the_match_open(self) -> None:
        for name, options in (
            ("cut.mp4", "-movflags faststart"),
            ("late.mp4", "-movflags faststart -output_ts_offset 60"),
            ("late.mkv", "-output_ts_offset 60"),
        ):
            with self.subTest(name):
                self.new_match()
                source = self.make(name, f"{PICTURE} -t 8 {H264} {options}")
                os.truncate(source, os.path.getsize(source) * 2 // 3)
                self.expect_exit(self.ingest(source, "--end"), 2, "could not be read to its end")
                self.assertFalse(self.has_ended())

    def test_a_whole_file_ends_the_match_however_it_states_its_duration(self) -> None:
        chapters = self.folder / "chapters.txt"
        chapters.write_text(";FFMETADATA1\n[CHAPTER]\nTIMEBASE=1/1\nSTART=0\nEND=20\ntitle=all\n")
        for name, options in (
            ("late.mp4", "-t 2 -output_ts_offset 60"),
            ("late.mkv", "-t 2 -output_ts_offset 60"),
            ("late.flv", "-t 2 -output_ts_offset 60"),
            ("silent.avi", "-t 2"),
            ("chapter.mp4", f"-i {chapters} -map_chapters 1 -frames:v 50"),
        ):
            with self.subTest(name):
                self.new_match()
                self.expect_exit(self.ingest(self.make(name, f"{PICTURE} {options} {H264}"), "--end"), 0)
                until(self.has_ended)

    def break_off(self) -> str:
        """The URL of an fMP4 playlist, whose fifth segment stops midway."""
        self.make("all.m3u8", f"{PICTURE} -t 12 {H264} -hls_list_size 0 -hls_segment_type fmp4")

        class Server(Quiet):
            def copyfile(self, source: Any, outputfile: Any) -> None:
                whole = source.read()
                outputfile.write(whole[: len(whole) * 2 // 3] if self.path == "/all4.m4s" else whole)

        return self.serve_folder(Server) + "/all.m3u8"

    def test_a_recording_that_is_lost_with_a_broken_segment_leaves_the_match_open(self) -> None:
        self.expect_exit(self.ingest(self.break_off(), "--end"), 2, "could not be read to its end")
        self.assertFalse(self.has_ended())

    def test_a_live_playlist_is_never_ahead_though_it_is_polled_late(self) -> None:
        self.make("all.m3u8", f"{PICTURE} -t 20 {H264} -hls_time 4 -hls_list_size 0")
        start_ms = functools.cache(lambda: now_ms() - 7000)  # so the first request is 3 s after a listing
        playlist = self.folder / "live.m3u8"

        class Packager(Quiet):
            def do_GET(self) -> None:
                listed = min((now_ms() - start_ms()) // 4000, 5)
                playlist.write_text(
                    "#EXTM3U\n#EXT-X-TARGETDURATION:4\n#EXT-X-MEDIA-SEQUENCE:0\n"
                    + "".join(f"#EXTINF:4,\nall{number}.ts\n" for number in range(listed))
                    + ("#EXT-X-ENDLIST\n" if listed == 5 else "")
                )
                super().do_GET()

        url = self.serve_folder(Packager) + "/live.m3u8"
        self.expect_exit(self.ingest(url, "--end", "--input-option=live_start_index=0"), 0)
        self.assertLessEqual(max(self.errors_ms([start_ms() + 40 * number for number in range(500)])), 0)

    def test_dash_that_ffmpeg_misreads_is_refused_and_plays_once_mended_as_the_message_says(self) -> None:
        for option, message, mend in (
            ("-single_file 1", "Delete its SegmentList", "(?s)<SegmentList.*</SegmentList>"),
            ("-use_template 0", "has a startNumber", 'startNumber="1"'),
        ):
            with self.subTest(option):
                self.new_match()
                self.make("one.mpd", f"{PICTURE} -t 4 {H264} -f dash {option} -seg_duration 2 -y")
                manifest = self.folder / "one.mpd"
                self.expect_exit(self.ingest(str(manifest), "--end"), 2, message)
                self.assertEqual(self.published(), 0)
                manifest.write_text(re.sub(mend, "", manifest.read_text()))
                self.expect_exit(self.ingest(str(manifest), "--end"), 0)
                self.assertEqual(frame_counts(self.media()), counts(100))

    def test_dash_is_taken_only_once_it_has_ended(self) -> None:
        manifest = self.folder / "live.mpd"
        command = f"ffmpeg -nostdin -v error -re {PICTURE} -t 600 {H264} -f dash -seg_duration 2 {manifest}"
        with subprocess.Popen(command.split()) as packager:
            try:
                until(lambda: (self.folder / "chunk-stream0-00003.m4s").exists())
                self.expect_exit(self.ingest(str(manifest)), 2, "is live DASH")
            finally:
                packager.terminate()
        self.make("whole.mpd", f"{PICTURE} -t 4 {H264} -f dash -seg_duration 2")
        self.expect_exit(self.ingest(str(self.folder / "whole.mpd"), "--end"), 0)
        self.assertEqual(frame_counts(self.media()), counts(100))
