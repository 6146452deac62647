"""Real fMP4: made for the few requests that must carry it, and read from a pixels match."""
import array
import itertools
import struct
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Sequence

MATCH_HZ, AD_HZ = 500, 1500


def init_segment(width: int = 64) -> bytes:
    video = subprocess.run(
        f"ffmpeg -v error -f lavfi -i color=size={width}x64 -frames:v 1 -c:v libx264 "
        "-movflags empty_moov+frag_keyframe -f mp4 -".split(),
        stdin=subprocess.DEVNULL,
        capture_output=True,
        check=True,
    ).stdout
    return video[: video.index(b"moof") - 4]


def small_video(seconds: int) -> tuple[bytes, list[bytes]]:
    """An init, and segments of 2 s that all differ."""
    with tempfile.TemporaryDirectory() as folder:
        subprocess.check_call(
            f"ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=96x54:rate=1 -t {seconds} "
            "-c:v libx264 -crf 35 -preset ultrafast -g 2 "
            "-f hls -hls_segment_type fmp4 -hls_segment_filename %d.m4s all.m3u8".split(),
            cwd=folder,
        )
        segments = [Path(folder, f"{number}.m4s").read_bytes() for number in range(seconds // 2)]
        return Path(folder, "init.mp4").read_bytes(), segments


def advert(colour: str, seconds: int) -> bytes:
    return subprocess.check_output(
        f"ffmpeg -nostdin -v error -f lavfi -i color={colour}:size=640x360[out0];sine={AD_HZ}:r=48000[out1] "
        f"-t {seconds} -c:v libx264 -preset ultrafast -c:a pcm_s16le -f matroska -".split()
    )


@dataclass
class Frame:
    play: str  # A hash of the picture above the bands.
    corner: bytes  # The mean red, green and blue at the bottom right, where the sponsor is.


def boxes(data: bytes) -> Iterator[tuple[bytes, bytes]]:
    """The type and content of each whole box."""
    while len(data) >= 8 and 8 <= (size := int.from_bytes(data[:4])) <= len(data):
        yield data[4:8], data[8:size]
        data = data[size:]


def find(data: bytes, *path: bytes) -> list[bytes]:
    found = [content for kind, content in boxes(data) if kind == path[0]]
    return [inner for content in found for inner in find(content, *path[1:])] if path[1:] else found


def timing(segment: bytes) -> tuple[int, int]:
    """The decoding time at which a segment of one track starts, and its number of frames."""
    starts, runs = (find(segment, b"moof", b"traf", kind) for kind in (b"tfdt", b"trun"))
    return int.from_bytes(starts[0][4:]) if starts else 0, sum(int.from_bytes(run[4:8]) for run in runs)


def sample_sizes(segment: bytes) -> list[int]:
    sizes = []
    for track in find(segment, b"moof", b"traf"):
        [header] = find(track, b"tfhd")
        default = 8 + 8 * (header[3] & 1) + 4 * (header[3] & 0xA).bit_count()
        for run in find(track, b"trun"):
            first = 8 + 4 * (run[3] & 5).bit_count() + 4 * (run[2] & 1)
            for turn in range(int.from_bytes(run[4:8])):
                box, place = (run, first + 4 * turn * run[2].bit_count()) if run[2] & 2 else (header, default)
                sizes.append(int.from_bytes(box[place : place + 4]))
    return sizes


def lead_in(part: bytes) -> int:
    """How many of its first frames are too brief to be seen. They are there for the rest to decode from."""
    [run, *_] = find(part, b"moof", b"traf", b"trun")
    first, step = 8 + 4 * (run[3] & 5).bit_count(), 4 * run[2].bit_count()
    places = range(first, len(run), step) if run[2] & 1 else ()
    durations = [int.from_bytes(run[place : place + 4]) for place in places]
    return next((turn for turn, ticks in enumerate(durations) if 100 * ticks > max(durations)), 0)


def samples(segment: bytes) -> list[bytes]:
    data, sizes = b"".join(find(segment, b"mdat")), sample_sizes(segment)
    return [data[end - size : end] for size, end in zip(sizes, itertools.accumulate(sizes))]


def _units(segments: bytes) -> Iterator[bytes]:
    for data in find(segments, b"mdat"):
        place = 0
        while place < len(data):
            end = place + 4 + int.from_bytes(data[place : place + 4])
            yield data[place + 4 : end]
            place = end


def first_slice(segment: bytes) -> bytes:
    return next((unit for unit in _units(segment) if unit and unit[0] & 31 in (1, 5)), b"")


def tones_hz(segments: list[bytes]) -> list[int]:
    """Of stereo AAC at 48 kHz, to the nearest 100. Silence is 0, and what does not decode is -1."""
    if not segments:
        return []
    frames = list(map(samples, segments))
    result = subprocess.run(
        "ffmpeg -v error -f aac -i - -ac 1 -f s16le -".split(),
        input=b"".join(
            b"\xff\xf1\x4c" + struct.pack(">I", 2 << 30 | (len(frame) + 7) << 13 | 0x1FFC) + frame
            for frame in itertools.chain(*frames)
        ),
        capture_output=True,
    )
    levels, ends = array.array("h", result.stdout), list(
        itertools.accumulate(1024 * len(one) for one in frames)
    )
    if not result.stderr and all(frames) and len(levels) == ends[-1]:
        return [_tone_hz(levels[(start + end) // 2 : end][:4800]) for start, end in zip([0, *ends], ends)]
    half = len(segments) // 2
    return tones_hz(segments[:half]) + tones_hz(segments[half:]) if half else [-1]


def _tone_hz(levels: Sequence[int]) -> int:
    rises = sum(before < 0 <= after for before, after in zip(levels, levels[1:]))
    return round(rises * 480 / len(levels)) * 100 if max(levels) > 50 else 0


def sequence_parameters(init: bytes) -> bytes:
    """The first sequence parameter set, which holds the picture's size."""
    record = init[init.index(b"avcC") + 4 :]
    return record[8 : 8 + int.from_bytes(record[6:8])]


def decode(segments: bytes) -> tuple[list[Frame], str]:
    """The frames of H.264 segments whose key frames hold the parameter sets, and ffmpeg's complaints."""
    with tempfile.NamedTemporaryFile() as corners:
        result = subprocess.run(
            "ffmpeg -v error -y -filter_threads 1 -threads 1 -f h264 -i - "
            "-vf crop=iw:ih*0.7:0:0 -fps_mode passthrough -threads 1 -f framemd5 - "
            "-vf crop=4:4:iw*0.93:ih-36,format=rgb24,scale=1:1 "
            "-fps_mode passthrough -threads 1 -f rawvideo".split() + [corners.name],
            input=b"".join(b"\0\0\0\1" + unit for unit in _units(segments)),
            capture_output=True,
        )
        colours = corners.read()
    hashes = [line.split()[-1] for line in result.stdout.decode().splitlines() if not line.startswith("#")]
    frames = [Frame(play, colours[3 * place : 3 * place + 3]) for place, play in enumerate(hashes)]
    return frames, result.stderr.decode()
