"""Shows on a running edge that each HTTP/2 stream expires, and counts as `delivered`, by itself.

Three sessions share one connection, as behind a proxy, and each asks for one segment of 720p. The client's
flow-control window holds all three up. One session then changes its sponsor, one cancels, and one only waits.
Exits with 1 if anything differs from what docs/guarantees.md and docs/pixels.md say.
"""

import argparse
import json
import os
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

from video_match import LiveMatch, live_match, make_clip, take_core

DATA, HEADERS, RST_STREAM, SETTINGS, WINDOW_UPDATE = 0, 1, 3, 4, 8
END_STREAM, END_HEADERS, ACK = 1, 4, 1
INITIAL_WINDOW_SIZE, CANCEL = 4, 8
WIDE_OPEN = (1 << 30).to_bytes(4)


class Client:
    """Just enough of HTTP/2 to ask, and to hold answers up. It reads no header."""

    def __init__(self, url: str) -> None:
        self.address = urlsplit(url)
        tls = ssl.create_default_context()
        tls.set_alpn_protocols(["h2"])
        plain = socket.create_connection((self.address.hostname, self.address.port or 443))
        self.socket = tls.wrap_socket(plain, server_hostname=self.address.hostname)
        self.unread = b""
        self.last_stream = -1
        self.ends: dict[int, tuple[str, float]] = {}
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        self.send(SETTINGS, 0, 0, INITIAL_WINDOW_SIZE.to_bytes(2) + (20_000).to_bytes(4))
        self.send(WINDOW_UPDATE, 0, 0, WIDE_OPEN)
        self.socket.settimeout(0.02)

    def send(self, kind: int, flags: int, stream: int, payload: bytes) -> None:
        self.socket.sendall(len(payload).to_bytes(3) + bytes([kind, flags]) + stream.to_bytes(4) + payload)

    def get(self, url: str) -> int:
        def literal(index: int, text: str) -> bytes:
            rest = len(text) - 127
            length = [len(text)] if rest < 0 else [127, 128 | rest % 128, rest // 128]
            return bytes([index, *length]) + text.encode()

        self.last_stream += 2
        head = b"\x82\x87" + literal(1, self.address.netloc) + literal(4, urlsplit(url).path)
        self.send(HEADERS, END_STREAM | END_HEADERS, self.last_stream, head)
        return self.last_stream

    def read_for(self, seconds: float) -> None:
        until = time.monotonic() + seconds
        while time.monotonic() < until:
            try:
                self.unread += self.socket.recv(1 << 16)
            except TimeoutError:
                continue
            while len(self.unread) >= (size := 9 + int.from_bytes(self.unread[:3])):
                kind, flags, stream = self.unread[3], self.unread[4], int.from_bytes(self.unread[5:9])
                self.unread = self.unread[size:]
                if kind == SETTINGS and not flags & ACK:
                    self.send(SETTINGS, ACK, 0, b"")
                elif kind == RST_STREAM or (kind == DATA and flags & END_STREAM):
                    self.ends[stream] = ("reset" if kind == RST_STREAM else "whole", time.monotonic())


def choose(session: str, sponsor: str) -> None:
    choices = {"language": "en", "stats": "score", "sponsor": sponsor}
    command = ["curl", "-fsSL", "-XPUT", "-d", json.dumps(choices), f"{session}/preferences"]
    subprocess.run([*command, "--cacert", os.environ["SSL_CERT_FILE"]], check=True, stdout=subprocess.DEVNULL)


def play(match: LiveMatch) -> dict[str, bool]:
    sessions = {sponsor: match.join() or "" for sponsor in ("sponsor1", "sponsor2", "sponsor3")}
    for sponsor, session in sessions.items():
        choose(session, sponsor)
    time.sleep(6)
    number = match.newest(sessions["sponsor1"])
    client = Client(match.edge.url)
    changes, cancels, waits = (client.get(f"{session}/{number}.m4s") for session in sessions.values())
    client.read_for(0.5)
    choose(sessions["sponsor1"], "sponsor4")
    changed = time.monotonic()
    client.send(RST_STREAM, 0, cancels, CANCEL.to_bytes(4))
    client.read_for(8)
    end, at = client.ends.get(changes, ("open", changed))
    others_open = list(client.ends) == [changes]

    again = client.get(f"{sessions['sponsor1']}/{number}.m4s")
    for stream in (waits, again):
        client.send(WINDOW_UPDATE, 0, stream, WIDE_OPEN)
    client.read_for(20)
    counts = match.cluster.get(match.edge, "/v1/matches/live/impressions")["delivered"]["sponsors"]
    delivered = {sponsor: count for sponsor, count in counts.items() if count}
    whole = [stream for stream, (how, _) in client.ends.items() if how == "whole"]
    return {
        f"the changed session's stream was {end} after {at - changed:.1f} s": end == "reset"
        and at < changed + 4,
        "no other stream had ended after 8 s": others_open,
        "the waiting stream and a new one then came whole": sorted(whole) == [waits, again],
        f"only those two were delivered: {json.dumps(delivered)}": delivered
        == {"sponsor3": 1, "sponsor4": 1},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/touchline")
    program = parser.parse_args().program
    with tempfile.TemporaryDirectory() as scratch:
        clip = make_clip(Path(scratch), 720)
        with live_match(program, Path(scratch) / "run", clip, take_core(), ["--https"], []) as match:
            findings = play(match)
    for finding, right in findings.items():
        print("right" if right else "WRONG", finding, sep=": ")
    sys.exit(not all(findings.values()))


if __name__ == "__main__":
    main()
