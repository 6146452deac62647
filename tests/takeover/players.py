"""Real players, judged by what reaches a virtual screen and a virtual loudspeaker."""
import array
import functools
import http.server
import os
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Callable

from encoder.rig import until

from .processes import start
from .source import BARS, TONES_HZ

_SCREEN_WIDTH = 1280  # VLC gives its window the size of the video
_WIDTH, _HEIGHT = 320, 180
_SAMPLES_PER_S, _BLOCKS_PER_S = 8000, 10
_UNPRIVILEGED = {"user": 65534, "group": 65534, "extra_groups": []} if os.getuid() == 0 else {}  # for VLC

COMMANDS = {
    "hls.js": "chromium --no-sandbox --no-first-run --disable-background-networking "
    "--disable-component-update --host-resolver-rules={only_loopback} "
    "--disable-gpu --enable-logging=stderr --test-type --autoplay-policy=no-user-gesture-required "
    "--window-position=0,0 --window-size=320,180 --app={page}#{url}",
    "GStreamer": "gst-launch-1.0 playbin3 uri={url} audio-sink=pulsesink "
    f"video-sink=videoscale!videoconvert!video/x-raw,width={_WIDTH},height={_HEIGHT}!ximagesink",
    "VLC": "vlc --intf=dummy --verbose=2 --no-dbus --no-osd --no-metadata-network-access --avcodec-hw=none "
    "--aout=pulse --vout=xcb_x11 {url}",
    "mpv": "mpv --no-config --no-ytdl --no-osc --quiet --ao=pulse --vo=x11 "
    f"--geometry={_WIDTH}x{_HEIGHT}+0+0 {{url}}",
}


class _Files(http.server.SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: Any) -> None:
        pass


def serve_page(stack: ExitStack) -> str:
    handler = functools.partial(_Files, directory=str(Path(__file__).parents[2]))
    server = stack.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler))
    threading.Thread(target=server.serve_forever).start()
    stack.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}/tests/takeover/page.html"


def frames_in(video: bytes) -> list[int | None]:
    """The number of every frame that a decoder gives."""
    command = (
        f"ffmpeg -v error -i - -vsync passthrough -vf scale={_WIDTH}:{_HEIGHT},format=gray -f rawvideo -"
    )
    pixels = subprocess.run(command.split(), input=video, stdout=subprocess.PIPE, check=True).stdout
    rows = range(_WIDTH * (_HEIGHT // 6), len(pixels), _WIDTH * _HEIGHT)
    return [_frame_number(b"\0" + pixels[at : at + _WIDTH]) for at in rows]


def _frame_number(row: bytes) -> int | None:
    """The bars lie between black margins, which have another width in each rendition and layout."""
    lit = [at for at, level in enumerate(row) if level > 127]
    if not lit or lit[0] == 0:
        return None
    bars = [row[lit[0] + (lit[-1] - lit[0]) * (2 * bar + 1) // (2 * BARS)] for bar in range(1, BARS - 1)]
    number = sum(1 << bit for bit, level in enumerate(bars) if level > 127)
    return number if all(abs(level - 127) > 80 for level in bars) and min(bars) < 127 else None


def _language(block: bytes) -> str | None:
    """A tone that is cut short would pass for a lower one, so only its sounding samples are counted."""
    signs = [sample > 0 for sample in array.array("h", block) if abs(sample) > 100]
    if len(signs) < len(block) // 4:
        return None
    hertz = sum(a != b for a, b in zip(signs, signs[1:])) / len(signs) * _SAMPLES_PER_S / 2
    return next((language for language, tone in TONES_HZ.items() if abs(hertz / tone - 1) < 0.3), None)


class Player:
    """`frames` has each new frame's number, and `sounds` each language heard, after a monotonic time."""

    def __init__(self, stack: ExitStack, name: str, folder: Path, looks_per_s: int = 20) -> None:
        self.name = name
        self.frames: list[tuple[float, int]] = []
        self.sounds: list[tuple[float, str]] = []
        self.log = folder / f"{name}.log"
        self._stack = stack
        self._output = stack.enter_context(self.log.open("wb"))
        # TMPDIR may be closed to the player's user.
        home = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/tmp", ignore_cleanup_errors=True)))
        if _UNPRIVILEGED:
            os.chown(home, 65534, 65534)
        self._environment = {
            "PATH": os.environ["PATH"],
            "DBUS_SESSION_BUS_ADDRESS": "disabled:",
            "DBUS_SYSTEM_BUS_ADDRESS": "disabled:",
        } | dict.fromkeys(("HOME", "XDG_RUNTIME_DIR", "TMPDIR"), str(home))

        screen = self._start(
            f"Xvfb -displayfd 1 -noreset -nolisten unix -screen 0 {_SCREEN_WIDTH}x{_HEIGHT}x24".split(),
            subprocess.PIPE,
        )
        self._environment["DISPLAY"] = f":{int(screen.stdout.readline())}"
        self._start(
            "pulseaudio -n --exit-idle-time=-1 --disable-shm --realtime=no --high-priority=no "
            "-L module-null-sink -L module-native-protocol-unix".split()
        )
        until((home / "pulse/native").exists)
        self._record(
            f"ffmpeg -v error -probesize 32 -f x11grab -draw_mouse 0 -framerate {looks_per_s} "
            f"-video_size {_SCREEN_WIDTH}x1 -i {self._environment['DISPLAY']}+0,{_HEIGHT // 6} "
            "-threads 1 -vsync passthrough -pix_fmt gray -flush_packets 1 -f rawvideo -",
            _SCREEN_WIDTH,
            self._see,
        )
        self._record(
            f"parec --format=s16ne --channels=1 --rate={_SAMPLES_PER_S} --latency-msec=30",
            2 * _SAMPLES_PER_S // _BLOCKS_PER_S,
            self._hear,
        )

    def play(self, url: str, page: str = "", commands: dict[str, str] = COMMANDS) -> None:
        only_loopback = "MAP * ~NOTFOUND, EXCLUDE 127.*"
        self._start(
            [
                word.format(url=url, page=page, only_loopback=only_loopback)
                for word in commands[self.name].split()
            ]
        )

    def _start(self, command: list[str], stdout: int | None = None) -> Any:
        return start(
            self._stack,
            command,
            stdout=stdout or self._output,
            stderr=self._output,
            env=self._environment,
            cwd=self._environment["HOME"],
            **_UNPRIVILEGED,
        )

    def _record(self, command: str, size: int, note: Callable[[bytes], None]) -> None:
        def read(pipe: Any) -> None:
            while len(block := pipe.read(size)) == size:
                note(block)

        threading.Thread(target=read, args=(self._start(command.split(), subprocess.PIPE).stdout,)).start()

    def _see(self, row: bytes) -> None:
        if (number := _frame_number(row)) and (not self.frames or number != self.frames[-1][1]):
            self.frames.append((time.monotonic(), number))

    def _hear(self, block: bytes) -> None:
        if language := _language(block):
            self.sounds.append((time.monotonic(), language))
