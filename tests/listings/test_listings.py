"""What is listed is what is served."""
import array
import os
import re
import select
import signal
import socket
import subprocess
import threading
import time
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from encoder.rig import until
from independent.segment import listed_numbers
from known_issues.case import H264, PICTURE, Case
from takeover.processes import start

from .players import Player, hls_entries, playlists_in


class ChangingTracks(Case):
    def test_tracks_that_only_part_of_the_match_has(self) -> None:
        self.start(sites=2, rewind_s=3600, protection={"scheme": "cbcs"})
        edges = [edge.url for edge in self.rig.cluster.edges]
        players = [Player(seed, self.join(f"fan-{seed}"), edges, self.get) for seed in range(4)]
        session, silent = self.join(), self.make("silent.mp4", f"{PICTURE} -t 4 {H264}")
        loud = self.make("loud.mp4", f"{PICTURE} -f lavfi -i sine -t 10 {H264}")
        for source, options in (
            (silent, "--rungs=180"),
            (loud, "--rungs=240,180"),
            (silent, "--rungs=180 --input-option=stream_loop=2 --end"),
        ):
            self.ingest(source, options)
            newest = listed_numbers(self.get(session + "/live.m3u8").decode())[-1]
            for player in players:
                player.resume()
                player.seek(max(newest - 1, 0))
        ended = until(lambda: self.get(session + "/live.m3u8").decode(), lambda got: "ENDLIST" in got)
        master = self.get(session + "/master.m3u8")
        self.assertEqual(len(playlists_in(master)), 3)

        sound = re.findall(r'TYPE=AUDIO.*URI="(.*)"', master.decode())[0]
        entries = hls_entries(sound, self.get(sound))
        self.assertEqual(list(entries), listed_numbers(ended))
        key = self.get(f"{session}/keys/{entries[0][0].split('key=')[1]}").hex()
        decode = f"ffmpeg -v error -xerror -decryption_key {key} -i - -ac 1 -ar 8000 -f s16le -".split()
        heard = [
            array.array("h", subprocess.check_output(decode, input=self.get(init) + self.get(segment)))
            for init, segment in entries.values()
        ]
        self.assertRegex("".join("x" if max(each) > 100 else "." for each in heard), r"^\.+x+\.+$")
        length_s = sum(map(float, re.findall(r"EXTINF:([\d.]+)", ended)))
        self.assertAlmostEqual(sum(map(len, heard)) / 8000, length_s, delta=0.2)


class Recording(Case):
    def record(self, url: str, name: str, options: str = "") -> "tuple[subprocess.Popen[bytes], Path]":
        frames = self.rig.folder / name
        output = f"-c copy -copyts -flush_packets 1 -f framecrc {frames}"
        words = f"ffmpeg -nostdin -v error {options} -i {url} {output}"
        return start(self.rig, words.split()), frames

    def send_live(self, options: str, streams: str) -> "subprocess.Popen[bytes]":
        """Starts ffmpeg as a new encoder."""
        url = self.rig.cluster.origins[0].url + self.upload("POST", "/encoders").json()["path"]
        words = f"ffmpeg -nostdin -v error -re {PICTURE} {options} {H264} -f hls -method PUT".split()
        muxer = "-hls_segment_type fmp4 -master_pl_name master.m3u8".split()
        login = ["-headers", f"Authorization: Bearer {self.rig.cluster.publisher_token}\r\n"]
        return start(self.rig, [*words, "-var_stream_map", streams, *muxer, *login, url + "/%v.m3u8"])

    def frames_in(self, frames: Path) -> list[int]:
        rows = re.findall(r"^0, +(\d+), +\d+, +(\d+),", frames.read_text() if frames.exists() else "", re.M)
        return [int(at) // int(length) for at, length in rows]


class Windows(Recording):
    def test_each_player_starts_where_it_asks_and_goes_on_through_a_stall_to_the_end(self) -> None:
        self.start(rewind_s=300)
        self.encode(164)
        session = self.join()
        self.get(f"{session}/{self.publish(160)}.m4s")
        long = session + "/live.m3u8?start=0"
        first = listed_numbers(self.get(long).decode())[0]
        live = self.record(session + "/manifest.mpd", "live")
        until(lambda: 159 * 20 in self.frames_in(live[1]))
        back = self.record(session + "/manifest.mpd?start=150", "back")
        renamed = self.record(
            self.join("bob") + "/manifest.mpd?start=150", "renamed", "-user_agent SomeApp/1.0"
        )
        until(lambda: 159 * 20 in self.frames_in(renamed[1]))
        until(lambda: 159 * 20 in self.frames_in(back[1]))
        time.sleep(7)  # longer than any other request for a segment is held
        self.publish(4)
        self.upload("POST", "/end")
        for (player, frames), number in ((live, 157), (back, 150), (renamed, 150)):
            self.assertEqual(player.wait(60), 0)
            self.assertEqual(self.frames_in(frames), list(range(20 * number, 20 * 164)))

        # A player that has fallen out of the window is not sent to one segment for ever.
        passed = self.rig.request("GET", session + "/0.m4s", headers={"Cookie": "touchline-0=1"})
        self.assertEqual((passed.status, passed.body[4:8]), (200, b"mdat"))
        self.assertEqual(self.rig.request("GET", session + "/0.m4s").status, 410)

        ended = until(lambda: self.get(long).decode(), lambda got: "ENDLIST" in got)
        self.assertEqual(listed_numbers(ended)[0], first + 4)
        (replay,) = playlists_in(self.get(session + "/master.m3u8"))
        self.assertEqual(listed_numbers(self.get(self.rig.cluster.edges[0].url + replay).decode())[0], 13)

    def test_ffmpeg_misses_nothing_after_its_edge_restarts(self) -> None:
        self.start()
        self.encode(14)
        session, edge = self.join(), self.rig.cluster.edges[0]
        self.get(f"{session}/{self.publish(5)}.m4s")
        player, frames = self.record(session + "/manifest.mpd", "live")
        until(lambda: 4 * 20 in self.frames_in(frames))
        os.kill(edge.pid, signal.SIGKILL)
        time.sleep(1)  # each request that fails adds one to ffmpeg's count
        player.send_signal(signal.SIGSTOP)
        edge.pid = start(self.rig, edge.argv, stderr=subprocess.DEVNULL).pid
        self.get(f"{session}/4.m4s")
        self.get(f"{session}/{self.publish(9)}.m4s")
        player.send_signal(signal.SIGCONT)
        self.upload("POST", "/end")
        self.assertEqual(player.wait(60), 0)
        self.assertEqual(self.frames_in(frames), list(range(20 * 2, 20 * 14)))

    def test_ffmpeg_plays_each_frame_once_while_tracks_come_and_go(self) -> None:
        self.start()
        clip = self.make("clip.mp4", f"{PICTURE} -f lavfi -i sine -t 4 {H264}")
        self.ingest(self.make("card.mp4", "-i clip.mp4 -an -c copy"), "--rungs=180")
        session = self.join()
        self.get(session + "/1.m4s")
        player, frames = self.record(session + "/manifest.mpd", "live")
        until(lambda: 20 in self.frames_in(frames))
        self.ingest(clip, "--rungs=240,180 --end")
        self.assertEqual(player.wait(60), 0)
        self.assertEqual(len(self.frames_in(frames)), 80)

    def test_two_ffmpegs_of_a_session_keep_every_picture_through_a_long_gap_in_the_sound(self) -> None:
        self.start()
        session = self.join()
        players: "list[tuple[subprocess.Popen[bytes], Path]]" = []
        for sound, seconds in ((True, 4), (False, 20), (True, 4)):
            tracks = "-f lavfi -i sine -map 0 -map 1 -c:a ac3" if sound else ""
            encoder = self.send_live(
                f"{tracks} -t {seconds}", "v:0,agroup:a a:0,agroup:a" if sound else "v:0"
            )
            self.assertEqual(encoder.wait(), 0)
            if not sound:
                with self.known_issue():  # the picture should not wait for the sound to return
                    self.assertGreater(len(self.frames_in(players[0][1])), 20 * 6)
            if not players:
                players = [self.record(session + "/manifest.mpd?start=0", name) for name in "ab"]
                until(lambda: all(frames.exists() for _, frames in players))
        segments = self.upload("POST", "/end").json()["segments"]
        self.assertIn(b"EXT-X-GAP", self.get(session + "/tracks/1/live.m3u8"))
        for player, frames in players:
            self.assertEqual(player.wait(60), 0)
            self.assertEqual(len(self.frames_in(frames)), 20 * segments)

    def test_vlc_waits_for_enough_video_to_start_behind(self) -> None:
        self.start()
        self.encode(10)
        self.publish(2)
        master = self.join() + "/master.m3u8"
        self.get(master)
        with closing(self.rig.connect(master)) as held:
            self.rig.send(held, "GET", master, headers={"User-Agent": "VLC/3.0.21"})
            self.assertEqual(select.select([held.sock], [], [], 1)[0], [])
            self.publish(8)
            self.assertEqual(held.getresponse().status, 200)

    def test_watch_saves_nothing_that_would_not_play(self) -> None:
        self.start(protection={"scheme": "cbcs"}, rewind_s=300)
        self.encode(3)
        self.publish(3)
        self.upload("POST", "/end")
        until(lambda: "replay" in self.rig.join(self.match.path, self.rig.cluster.edges[0]))
        saved = self.rig.folder / "a.mp4"
        saved.write_text("an earlier match")
        done = self.command(f"watch --match {self.match.name} --segments 2 --output {saved}")
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("encrypted", done.stderr)
        self.assertEqual(saved.read_text(), "an earlier match")


class KnownIssues(Recording):
    def start_with_cdn(self, cut_short: set[int]) -> None:
        """It has the encoder's files, and fails once in the middle of each of those numbers."""
        case = self

        class Cdn(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                number = int(re.findall(r"(\d+)\.m4s", self.path)[0])
                body = (case.rig.folder / f"own{number}.m4s").read_bytes()
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body[: len(body) // 2] if number in cut_short else body)
                cut_short.discard(number)

            def do_HEAD(self) -> None:
                self.send_response(200)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        cdn = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Cdn))
        threading.Thread(target=cdn.serve_forever, daemon=True).start()
        self.addCleanup(cdn.shutdown)
        self.start(f"--cdn=http://127.0.0.1:{cdn.server_port} --cdn-carries=overflow --link-mbit-s=1")

    def test_known_issue_ffmpeg_has_all_of_a_segment_that_the_cdn_cuts_short(self) -> None:
        cut_short = {3}
        self.start_with_cdn(cut_short)
        self.encode(5)
        self.publish(5, padding=300_000)  # more than the link carries
        until(lambda: "the CDN works" in (self.rig.folder / "cluster/logs/s0-m0.log").read_text())
        url = self.join() + "/master.m3u8"
        self.upload("POST", "/end")
        player, frames = self.record(url, "frames")
        player.wait(60)
        if cut_short:
            self.skipTest("this host was so slow that the CDN's URLs had expired")
        self.assertIn(2 * 20, self.frames_in(frames))
        with self.known_issue():
            self.assertEqual(self.frames_in(frames), list(range(5 * 20)))

    def test_known_issue_mpv_shows_every_frame_through_a_change_of_commentary_in_dash(self) -> None:
        self.start()
        session, log, commands = self.join(), self.rig.folder / "mpv.log", self.rig.folder / "mpv.sock"
        streams = "v:0,agroup:a a:0,agroup:a,language:en a:1,agroup:a,language:es"
        encoder = self.send_live("-f lavfi -i sine -map 0 -map 1 -map 1 -t 20", streams)
        self.get(session + "/1.m4s")
        options = "--no-config --really-quiet --vo=null --ao=null --vf=lavfi=[showinfo]"
        words = f"mpv {options} --log-file={log} --input-ipc-server={commands} {session}/manifest.mpd?start=0"
        player = start(self.rig, words.split())

        def shown() -> int:
            return log.read_text().count("pts_time:") if log.exists() else 0

        until(lambda: shown() >= 10)
        with socket.socket(socket.AF_UNIX) as line:
            line.connect(str(commands))
            line.sendall(b"set aid 2\n")
            until(lambda: "Track switched" in log.read_text())
        if encoder.poll() is not None or shown() > 60:
            self.skipTest("this host was so slow that mpv had read nearly all of the match")
        self.assertEqual(encoder.wait(), 0)
        segments = self.upload("POST", "/end").json()["segments"]
        player.wait(60)
        with self.known_issue():
            self.assertEqual(shown(), 20 * segments)

    def test_known_issue_a_browsers_first_playlist_has_three_target_durations(self) -> None:
        self.start()
        self.encode(20)
        newest = self.publish(20)
        self.get(f"{self.join('first')}/{newest}.m4s")
        page = {"User-Agent": "Mozilla/5.0", "Origin": "http://app.test"}
        master = self.rig.request("GET", self.join() + "/master.m3u8", headers=page).body.decode()
        playlist = self.get(re.findall(r"^http.*", master, re.M)[0]).decode()
        target_s = int(re.findall(r"TARGETDURATION:(\d+)", playlist)[0])
        with self.known_issue():
            self.assertGreaterEqual(2 * len(listed_numbers(playlist)), 3 * target_s)
