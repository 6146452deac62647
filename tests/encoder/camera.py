"""Films frames that show their own number, at a known time each, and reads the numbers back from video."""
import contextlib
import random
import shlex
import subprocess
import threading
import time

from .rig import now_ms

FRAME_MS = 40
_WIDTH, _HEIGHT, _BITS = 320, 180, 16
_CODE_ROWS = 32

FROM_CAMERA = f"-f rawvideo -pix_fmt gray -s {_WIDTH}x{_HEIGHT} -r {1000 // FRAME_MS} -i - -f lavfi -i sine"
CODECS = (
    "-c:v libx264 -preset veryfast -tune zerolatency -pix_fmt yuv420p -g 50 -sc_threshold 0 -b:v 1M -c:a aac"
)


def hls_output(url: str, token: str) -> str:
    """As in docs/publishing.md, for an encoder with no id."""
    header = shlex.quote(f"Authorization: Bearer {token}\r\n")
    return (
        "-f hls -hls_time 2 -hls_segment_type fmp4 -hls_fmp4_init_resend 1 -ignore_io_errors 1 "
        f"-method PUT -headers {header} {url}/hls/live.m3u8"
    )


def _frame(number: int) -> bytes:
    """Bars of black and white, above noise that gives the encoder something to spend its bits on."""
    row = b"".join(bytes([255 * (number >> bit & 1)]) * (_WIDTH // _BITS) for bit in range(_BITS))
    return row * _CODE_ROWS + random.randbytes(_WIDTH * (_HEIGHT - _CODE_ROWS))


class Camera(threading.Thread):
    """Feeds a shell command, from when it is made until it has filmed for `seconds`."""

    def __init__(self, command: str, seconds: float, speed: float = 1, first_number: int = 0) -> None:
        super().__init__(daemon=True)
        self.numbers = range(first_number, first_number + int(seconds * 1000 / FRAME_MS))
        self._period_ms = FRAME_MS / speed
        self._encoder = subprocess.Popen(command, shell=True, stdin=subprocess.PIPE)
        self._started_ms = now_ms()
        self.start()

    def filmed_ms(self, number: int) -> float:
        return self._started_ms + (number - self.numbers.start) * self._period_ms

    def run(self) -> None:
        # An encoder may be stopped before the camera is.
        with contextlib.suppress(BrokenPipeError), self._encoder as encoder:
            assert encoder.stdin is not None
            for number in self.numbers:
                time.sleep(max(self.filmed_ms(number) - now_ms(), 0) / 1000)
                encoder.stdin.write(_frame(number))
                encoder.stdin.flush()


def frame_numbers(video: bytes) -> list[int]:
    """Of an init and its segments. Anything that the decoder complains of is a failure."""
    bars = f"crop={_WIDTH}:{_CODE_ROWS // 2}:0:0,scale={_BITS}:1:flags=area"
    decoded = subprocess.run(
        f"ffmpeg -v error -i - -an -vsync passthrough -vf {bars} -pix_fmt gray -f rawvideo -".split(),
        input=video,
        capture_output=True,
    )
    if decoded.returncode != 0 or decoded.stderr:
        raise AssertionError(f"the video does not decode: {decoded.stderr!r:.500}")
    return [
        sum((level > 127) << bit for bit, level in enumerate(decoded.stdout[at : at + _BITS]))
        for at in range(0, len(decoded.stdout), _BITS)
    ]
