"""A live feed for two encoders. Each frame shows its number, and each commentary is a tone of its own."""
from contextlib import ExitStack
from typing import Iterable

from .processes import start

FRAMES_PER_S = 25
BARS = 16
TONES_HZ = {"en": 500, "es": 1500}


def numbered_frames(height: int, first: int = 0) -> str:
    """The upper half has the number's bits between white bars and black margins, and the lower half moves."""
    half = f"{height * 16 // 9}x{height // 2}"
    return (
        f"color=size={BARS + 2}x2:rate={FRAMES_PER_S},format=gray,"
        f"geq='255*gt(bitand(2+4*(N+{first})+2^{BARS},2^X),0)',"
        f"scale={half}:flags=neighbor,setsar=1,format=yuv420p[bars];"
        f"testsrc2=size={half}:rate={FRAMES_PER_S}[play];[bars][play]vstack"
    )


def broadcast(
    stack: ExitStack, height: int, urls: list[str], tones_hz: Iterable[int] = TONES_HZ.values()
) -> None:
    tones = ";".join(f"sine={hz}:r=48000[out{n}]" for n, hz in enumerate(tones_hz, 1))
    graph = f"{numbered_frames(height)}[out0];{tones}"
    codecs = f"-c:v libx264 -preset ultrafast -tune zerolatency -g {FRAMES_PER_S} -b:v 3M -c:a aac"
    outputs = "|".join(f"[f=mpegts:onfail=ignore]{url}?pkt_size=1316" for url in urls)
    start(stack, f"ffmpeg -v error -re -f lavfi -i {graph} -map 0 {codecs} -f tee {outputs}".split())
