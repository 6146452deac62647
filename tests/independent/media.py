"""Real fMP4: made for the few requests that must carry it, and read from a pixels match."""
import subprocess
import tempfile
from dataclasses import dataclass
from typing import Iterator


def init_segment(width: int = 64) -> bytes:
    video = subprocess.run(
        f"ffmpeg -v error -f lavfi -i color=size={width}x64 -frames:v 1 -c:v libx264 "
        "-movflags empty_moov+frag_keyframe -f mp4 -".split(),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        check=True,
    ).stdout
    return video[: video.index(b"moof") - 4]


@dataclass
class Frame:
    play: str  # A hash of the picture above the bands.
    corner: bytes  # The mean red, green and blue at the bottom right, where the sponsor is.


def boxes(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    """The type and content of each whole box."""
    while len(data) >= 8 and 8 <= (size := int.from_bytes(data[:4])) <= len(data):
        yield data[4:8], data[8:size]
        data = data[size:]


def _find(data: bytes, *path: bytes) -> list[bytes]:
    found = [content for kind, content in boxes(data) if kind == path[0]]
    return [inner for content in found for inner in _find(content, *path[1:])] if path[1:] else found


def timing(segment: bytes) -> tuple[int, int]:
    """The decoding time at which a segment of one track starts, and its number of frames."""
    starts, runs = (_find(segment, b"moof", b"traf", kind) for kind in (b"tfdt", b"trun"))
    return int.from_bytes(starts[0][4:]) if starts else 0, sum(int.from_bytes(run[4:8]) for run in runs)


def sequence_parameters(init: bytes) -> bytes:
    """The first sequence parameter set, which holds the picture's size."""
    record = init[init.index(b"avcC") + 4 :]
    return record[8 : 8 + int.from_bytes(record[6:8])]


def decode(segments: bytes) -> tuple[list[Frame], str]:
    """The frames of H.264 segments whose key frames hold the parameter sets, and ffmpeg's complaints."""
    units = []
    for samples in _find(segments, b"mdat"):
        place = 0
        while place < len(samples):
            end = place + 4 + int.from_bytes(samples[place : place + 4])
            units += [b"\0\0\0\1", samples[place + 4 : end]]
            place = end
    with tempfile.NamedTemporaryFile() as corners:
        result = subprocess.run(
            "ffmpeg -v error -y -threads 1 -f h264 -i - "
            "-vf crop=iw:ih*0.7:0:0 -fps_mode passthrough -f framemd5 - "
            "-vf crop=4:4:iw*0.93:ih-36,format=rgb24,scale=1:1 -fps_mode passthrough -f rawvideo".split()
            + [corners.name],
            input=b"".join(units),
            capture_output=True,
        )
        colours = corners.read()
    hashes = [line.split()[-1] for line in result.stdout.decode().splitlines() if not line.startswith("#")]
    frames = [Frame(play, colours[3 * place : 3 * place + 3]) for place, play in enumerate(hashes)]
    return frames, result.stderr.decode()
