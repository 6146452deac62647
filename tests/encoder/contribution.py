"""Tiny contribution feeds with the faults that real ones have, and what a viewer can tell from the result."""
import array
import contextlib
import socket
import struct
import subprocess
import time
from typing import Any, Callable, Iterable

from .rig import now_ms

FRAME_MS = 40
# Each frame's brightness is its number, modulo 100.
PICTURE = "-f lavfi -i color=size=64x36:rate=25,format=yuv420p,geq=lum=20+2*mod(N\\,100):cb=128:cr=128"
TONE = "-f lavfi -i sine=r=48000"
H264 = "-c:v libx264 -preset ultrafast -g 25 -qp 1"


def ffmpeg(options: str, given: bytes = b"") -> bytes:
    return subprocess.run(
        ["ffmpeg", "-v", "error", *options.split(), "-"], input=given, stdout=subprocess.PIPE, check=True
    ).stdout


def frame_counts(video: bytes) -> list[int]:
    """What each frame of PICTURE says."""
    frames = ffmpeg("-i - -an -vsync passthrough -vf scale=2:2:flags=area -f rawvideo", video)
    return [round((level - 20) / 2) for level in frames[::6]]


def sounding(audio: bytes) -> str:
    """For each whole second, `#` if there is sound in its middle, and otherwise `.`."""
    samples = array.array("h", ffmpeg("-i - -ac 1 -ar 2000 -f s16le", audio))
    return "".join(
        "#" if max(samples[at + 600 : at + 1400]) > 500 else "." for at in range(0, len(samples) - 1400, 2000)
    )


def frames_of_ts(stream: bytes) -> list[bytes]:
    """Cuts MPEG-TS before each video frame."""
    starts = [at for at in range(0, len(stream), 188) if stream[at + 1 : at + 3] == b"\x41\x00"][1:]
    return [stream[start:end] for start, end in zip([0, *starts], [*starts, len(stream)])]


def ts_without(stream: bytes, index: int, frames: range) -> bytes:
    """Loses the packets of the stream with that index, during those frames."""
    return b"".join(
        frame[at : at + 188]
        for number, frame in enumerate(frames_of_ts(stream))
        for at in range(0, len(frame), 188)
        if number not in frames or (frame[at + 1] & 0x1F, frame[at + 2]) != (1, index)
    )


def mpeg_crc(section: bytes) -> bytes:
    checksum = 0xFFFFFFFF
    for bit in f"{int.from_bytes(section):0{8 * len(section)}b}":
        checksum = (checksum << 1 & 0xFFFFFFFF) ^ (0x04C11DB7 if checksum >> 31 != int(bit) else 0)
    return checksum.to_bytes(4)


def ts_with_cues(stream: bytes, programme_descriptors: bytes = b"") -> bytes:
    """Declares the last stream, which has no descriptors, to be of SCTE-35 cues, and drops its packets."""
    packets = []
    for at in range(0, len(stream), 188):
        packet = stream[at : at + 188]
        if packet[1:3] == b"\x50\x00":
            table = bytearray(packet[5 : 4 + packet[7]])
            table[-5] = 0x86
            table[12:12] = programme_descriptors
            for length_at in (2, 11):
                table[length_at] += len(programme_descriptors)
            packet = (packet[:5] + table + mpeg_crc(table)).ljust(188, b"\xff")
        packets.append(packet)
    return ts_without(b"".join(packets), 1, range(len(packets)))


def flv_without_sound(stream: bytes, until_ms: int) -> bytes:
    """Its header still announces sound, and the sound's configuration comes with its first packet."""
    kept, configuration, at = stream[:13], b"", 13
    while at < len(stream):
        tag = stream[at : at + 15 + int.from_bytes(stream[at + 1 : at + 4])]
        at += len(tag)
        if tag[0] != 8:
            kept += tag
        elif tag[12] == 0:
            configuration = tag
        elif int.from_bytes(tag[4:7]) >= until_ms:
            kept, configuration = kept + configuration + tag, b""
    return kept


def with_captions(h264: bytes, text: str) -> bytes:
    """Puts a CEA-608 pop-on caption into a bare stream that has delimiters, two bytes to a frame."""
    commands = b"\x14\x20\x14\x70" + text.encode() + b"\x14\x2f" + bytes(40) + b"\x14\x2c"
    odd = bytes(each | (each.bit_count() + 1) % 2 << 7 for each in commands)
    delimiter = b"\0\0\0\x01\x09"
    frames = h264.split(delimiter)
    for index in range(len(odd) // 2):
        payload = b"\xb5\x00\x31GA94\x03\x41\xff\xfc" + odd[2 * index : 2 * index + 2] + b"\xff"
        frame = frames[index + 3]
        frames[index + 3] = (
            frame[:1] + b"\0\0\0\x01\x06\x04" + bytes([len(payload)]) + payload + b"\x80" + frame[1:]
        )
    return delimiter.join(frames)


class Source(contextlib.ExitStack):
    """Serves one caller at a time on loopback, with what it is given to send."""

    def __init__(self, scheme: str = "tcp") -> None:
        super().__init__()
        self._listener = self.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._listener.settimeout(60)
        self._connection: Any = None
        self.url = f"{scheme}://127.0.0.1:{self._listener.getsockname()[1]}"

    def send(self, data: bytes) -> None:
        if self._connection is None:
            self._connection = self.enter_context(self._listener.accept()[0])
            if self.url.startswith("http"):
                self._connection.recv(65536)
                self._connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
        self._connection.sendall(data)

    def forget(self) -> None:
        """As after a reboot: the caller hears nothing more, and the next one is served."""
        self._connection = None

    def close_call(self) -> None:
        self._connection.close()
        self.forget()

    def reset(self) -> None:
        self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self.close_call()

    def play(
        self, frames: Iterable[bytes], backlog: int = 0, until_true: Callable[[], bool] = bool
    ) -> list[int]:
        """In real time, but for the first `backlog`, which were filmed before. Gives when each was filmed."""
        self.send(b"")
        start_ms = now_ms() - backlog * FRAME_MS
        filmed_ms = []
        for index, frame in enumerate(frames):
            if index % 50 == 49 and until_true():
                break
            filmed_ms.append(start_ms + index * FRAME_MS)
            time.sleep(max(filmed_ms[-1] - now_ms(), 0) / 1000)
            self.send(frame)
        return filmed_ms
