"""The names by which origins know twins, as a stand-in for an origin gets them from `touchline ingest`."""
import http.server
import json
import subprocess
import threading
import unittest
from typing import Any

from .contribution import H264, Source, ffmpeg, frames_of_ts
from .rig import CATALOGUE
from .test_ingest import PROGRAM

MOVING = "-f lavfi -i color=size=64x36:rate=25,geq=lum=255*random(0):cb=128:cr=128"


class Names(unittest.TestCase):
    def setUp(self) -> None:
        self.frames = frames_of_ts(ffmpeg(f"{MOVING} -t 30 {H264} -pes_payload_size 0 -f mpegts"))
        self.lapsed = self.frames[:250] + self.frames[600:]

    def names_of(self, frames: list[bytes], *more: str) -> list[str]:
        """Of each segment of the top rung."""
        names = []

        class Origin(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def answer(self) -> None:
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                while "Transfer-Encoding" in self.headers:
                    if self.rfile.read(int(self.rfile.readline(), 16) + 2) == b"\r\n":
                        break
                if "/v0_" in self.path and self.path.endswith(".m4s"):
                    names.append((self.path, self.headers.get("Touchline-Source-Frame", "")))
                body = json.dumps(CATALOGUE if self.command == "GET" else {"path": "/hls/one"}).encode()
                self.send_response(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_POST = do_PUT = answer

            def log_message(self, *_: Any) -> None:
                pass

        origin = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Origin))
        threading.Thread(target=origin.serve_forever, daemon=True).start()
        self.addCleanup(origin.shutdown)
        source = self.enterContext(Source())
        options = f"--origin http://127.0.0.1:{origin.server_port} --publisher-token any --input {source.url}"
        process = self.enterContext(
            subprocess.Popen([str(PROGRAM), "ingest", *options.split(), *more], stderr=subprocess.DEVNULL)
        )
        self.addCleanup(process.kill)
        source.send(b"".join(frames))
        source.close()
        self.assertEqual(process.wait(120), 0)
        return list(dict(names).values())

    def test_a_segment_in_which_a_hole_was_closed_is_named_alike_only_by_one_that_closed_it_too(self) -> None:
        whole, first, late = (self.names_of(each) for each in (self.frames, self.lapsed, self.lapsed[50:]))
        self.assertTrue(all(whole[3:] + first[3:]))
        self.assertEqual(first[3:5], whole[3:5])
        self.assertNotIn(first[5], whole)
        self.assertEqual(first[5].split("+")[0], whole[5], "both start with the same frame")
        self.assertEqual(first[4:], late[3:])

    def test_known_issue_in_parts_the_name_has_gone_out_before_the_hole(self) -> None:
        whole, lapsed = (self.names_of(each, "--parts=5") for each in (self.frames, self.lapsed))
        self.assertTrue(whole[5])
        with self.assertRaises(AssertionError):
            self.assertNotIn(lapsed[5], whole)
