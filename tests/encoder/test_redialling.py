"""`touchline ingest` with live inputs that fall silent, or whose connection breaks."""
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import Any

from independent.faults.launch import reserve_ports

from .contribution import H264, PICTURE, TONE, Source, ffmpeg, frame_counts, frames_of_ts
from .rig import until
from .test_ingest import is_bound
from .test_sources import TS, SourceCase, counts

SOON_DOUBTED = "--input-option=rw_timeout=3000000"


class Redialling(SourceCase):
    def sender(self, output: str, seconds: int, pace: str = "") -> "subprocess.Popen[bytes]":
        command = f"ffmpeg -nostdin -v fatal {pace} {PICTURE} -t {seconds} {H264} {output}"
        process = self.enterContext(subprocess.Popen(command.split()))
        self.addCleanup(process.kill)
        return process

    def expect_one_run_that_ends_with(self, process: Any, frames: int) -> None:
        self.expect_exit(process, 0, "the input is back")
        self.assertEqual(frame_counts(self.media())[-frames:], counts(frames))
        self.assertNotIn(b"#EXT-X-DISCONTINUITY\n", self.get(self.session + "/live.m3u8"))

    def test_a_source_that_has_only_paused_keeps_its_connection(self) -> None:
        frames = frames_of_ts(ffmpeg(f"{PICTURE} -t 12 {H264} {TS}"))
        source, process = self.start(SOON_DOUBTED)
        source.send(b"".join(frames[:200]))
        until(lambda: self.published() >= 3)
        time.sleep(5)
        source.send(b"".join(frames[200:]))
        source.close()
        self.expect_exit(process, 0)
        self.assertEqual(frame_counts(self.media()), counts(300))

    def test_a_dead_connection_is_replaced(self) -> None:
        for scheme, container in (("tcp", TS), ("http", "-f flv")):
            with self.subTest(scheme):
                self.new_match()
                stream = ffmpeg(f"{PICTURE} -t 8 {H264} {container}")
                source, process = self.start(SOON_DOUBTED, scheme=scheme)
                source.send(stream)
                source.forget()
                source.send(stream)
                source.close_call()
                self.expect_one_run_that_ends_with(process, 400)

    def test_an_rtp_sender_may_start_again_with_lower_numbers(self) -> None:
        port = reserve_ports()
        process = self.ingest(f"rtp://127.0.0.1:{port}")
        until(lambda: is_bound(port, "udp"))
        output = f"-f rtp_mpegts -rtp_muxer_options seq={{}} rtp://127.0.0.1:{port}"
        self.sender(output.format(20000), 16, "-readrate 4").wait()
        time.sleep(3)
        self.sender(output.format(10000), 60, "-readrate 4")
        until(lambda: self.published() >= 12)
        self.assertIsNone(process.poll())

    def test_commentaries_keep_their_languages_on_a_new_connection(self) -> None:
        def feed(english: int) -> bytes:
            return ffmpeg(
                f"{PICTURE} {TONE} -f lavfi -i anullsrc -t 8 -map 0 -map {1 + english} -map {2 - english} "
                f"-metadata:s:a:{english} language=eng -metadata:s:a:{1 - english} language=spa {H264} {TS}"
            )

        source, process = self.start()
        source.send(feed(0))
        until(lambda: self.published() >= 3)
        source.reset()
        source.send(feed(1))
        source.close()
        self.expect_one_run_that_ends_with(process, 200)
        self.assertEqual(self.commentaries(), ["#" * 16, "." * 16])

    def test_a_listener_takes_the_next_call_when_its_caller_dies_or_freezes(self) -> None:
        for scheme, container, fault in (
            ("rtmp", "-f flv", signal.SIGKILL),
            ("rtmp", "-f flv", signal.SIGSTOP),
            ("tcp", TS, signal.SIGSTOP),
        ):
            with self.subTest(scheme=scheme, fault=fault):
                self.new_match()
                port = reserve_ports()
                url = f"{scheme}://127.0.0.1:{port}/live/key"
                process = self.ingest(url, "--listen", "--end-on-hang-up")
                until(lambda: is_bound(port, "tcp"))
                caller = self.sender(f"{container} {url}", 600, "-re")
                until(self.published)
                caller.send_signal(fault)
                until(lambda: self.sender(f"{container} {url}", 2).wait(60) == 0)
                self.expect_one_run_that_ends_with(process, 50)

    def test_a_sender_that_hangs_up_does_not_end_the_match(self) -> None:
        stream = ffmpeg(f"{PICTURE} -t 8 {H264} {TS}")
        source = self.enterContext(Source())
        process = self.ingest(source.url, "--end", "--input-option=t=16")
        for _ in range(2):
            source.send(stream)
            source.close_call()
        self.expect_one_run_that_ends_with(process, 400)
        self.assertIn(b"ENDLIST", self.get(self.session + "/live.m3u8"))

    def test_nor_does_a_live_pipe_that_closes(self) -> None:
        command = f"ffmpeg -nostdin -v fatal -re {PICTURE} -t 12 {H264} {TS} -"
        sender = self.enterContext(subprocess.Popen(command.split(), stdout=subprocess.PIPE))
        self.expect_exit(self.ingest("-", "--end", stdin=sender.stdout), 2, "The match stays open")
        self.assertNotIn(b"ENDLIST", self.get(self.session + "/live.m3u8"))

    def test_a_recording_that_comes_slowly_with_no_length_is_not_aired_again(self) -> None:
        frames = frames_of_ts(ffmpeg(f"{PICTURE} -t 8 {H264} {TS}"))
        source = self.enterContext(Source("http"))
        process = self.ingest(source.url, "--end")
        for frame in frames:
            source.send(frame)
            time.sleep(0.04)
        source.close_call()
        self.expect_exit(process, 2, "The match stays open")

    def test_a_port_that_anyone_could_use_is_refused(self) -> None:
        self.expect_exit(self.ingest(f"rtmp://0.0.0.0:{reserve_ports()}/live/", "--listen"), 2, "stream key")

    def test_datagrams_for_loopback_are_taken_only_there(self) -> None:
        for scheme in ("udp", "rtp"):
            port = reserve_ports()
            self.ingest(f"{scheme}://127.0.0.1:{port}")
            until(lambda: is_bound(port, "udp"))
            self.assertIn(f" 0100007F:{port:04X} ", Path("/proc/net/udp").read_text())

    def test_a_lost_srt_link_is_not_the_end(self) -> None:
        port = reserve_ports()
        url = f"srt://127.0.0.1:{port}"
        output = f"{TS} {url}?mode=listener"
        source = self.sender(output, 600, "-re")
        until(lambda: is_bound(port, "udp"))
        process = self.ingest(url, "--end-on-hang-up")
        until(self.published)
        source.kill()
        until(lambda: "connection is lost" in self.log(process))
        before = self.published()
        self.sender(output, 600, "-re")
        until(lambda: "the input is back" in self.log(process) and self.published() >= before + 2)

    def test_it_stops_when_it_is_told_to_whatever_it_waits_for(self) -> None:
        mute = self.enterContext(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
        source = self.enterContext(Source())
        waiting = [
            *(self.ingest(f"{scheme}://127.0.0.1:{mute}/a/b") for scheme in ("tcp", "http", "rtmp", "rtsp")),
            *(
                self.ingest(f"{scheme}://127.0.0.1:{reserve_ports()}", "--listen")
                for scheme in ("srt", "rtmp")
            ),
            self.ingest(f"udp://127.0.0.1:{reserve_ports()}"),
            self.ingest("-", stdin=subprocess.PIPE),
            self.ingest(source.url, "--end-on-hang-up"),
        ]
        source.send(ffmpeg(f"{PICTURE} -t 8 {H264} {TS}"))
        until(lambda: self.published() == 4)
        source.reset()
        source.close()
        until(lambda: "is tried again" in self.log(waiting[-1]))
        for process in waiting:
            until(lambda: "waiting for the input" in self.log(process))
            self.assertIsNone(process.poll(), self.log(process))
            process.terminate()
            self.expect_exit(process, 0)
        until(lambda: self.published() == 5)
        self.assertNotIn(b"ENDLIST", self.get(self.session + "/live.m3u8"))
