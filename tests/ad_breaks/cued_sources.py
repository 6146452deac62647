"""Live sources that announce one break, each in its own way."""
import subprocess
from dataclasses import dataclass
from pathlib import Path

from encoder.contribution import mpeg_crc, ts_with_cues
from takeover.source import numbered_frames

SEGMENTS = 150  # origins encode ads only in spare time, which a busy host may take minutes to give
_TICKS_A_SEGMENT = 180_000
_FIRST_PTS = 2**33 - 5 * _TICKS_A_SEGMENT  # so that MPEG-TS's timestamps wrap round
_START, _END = 0x34, 0x35


def record(folder: Path) -> None:
    """Segments of 2 s, as N.ts and N.m4s."""
    graph = f"{numbered_frames(180)}[out0];sine[out1]"
    codecs = "-c:v libx264 -preset ultrafast -g 50 -x264-params repeat-headers=1 -c:a aac"
    hls = "-c copy -f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename"
    for options in (
        f"-f lavfi -i {graph} -t {2 * SEGMENTS} {codecs} all.ts",
        f"-i all.ts -muxdelay 0 -output_ts_offset {_FIRST_PTS / 90_000} {hls} %d.ts ts.m3u8",
        f"-i all.ts -an -hls_segment_type fmp4 {hls} %d.m4s mp4.m3u8",
    ):
        subprocess.run(["ffmpeg", "-v", "error", *options.split()], cwd=folder, check=True)


def _time_signal(segmentation: int, segment: int) -> bytes:
    pts = (_FIRST_PTS + segment * _TICKS_A_SEGMENT - 1000) % 2**33
    descriptor = b"\x02\x0fCUEI\0\0\0\x07\x7f\xbf\0\0" + bytes([segmentation, 0, 0])
    command = b"\xff\xf0\x05\x06" + (0xFE << 32 | pts).to_bytes(5)
    body = b"\0" + (1000).to_bytes(5) + b"\0" + command + len(descriptor).to_bytes(2) + descriptor
    section = b"\xfc\x30" + bytes([len(body) + 4]) + body
    return section + mpeg_crc(section)


@dataclass
class CuedSource:
    folder: Path
    away: range = range(2 * SEGMENTS, 3 * SEGMENTS)  # the break's segments

    def _cue_at(self, segment: int) -> bytes:
        kind = {self.away.start: _START, self.away.stop: _END}.get(segment)
        return _time_signal(kind, segment) if kind else b""

    def mpeg_ts(self, segment: int) -> bytes:
        """Each cue comes 4 s ahead, and again 2 s ahead."""
        stream = ts_with_cues((self.folder / f"{segment}.ts").read_bytes(), b"\x05\x04CUEI")
        for cue in filter(None, map(self._cue_at, (segment + 2, segment + 3))):
            stream += (b"\x47\x41\x01" + bytes([0x10 | segment % 16, 0]) + cue).ljust(188, b"\xff")
        return stream

    def with_emsg(self, segment: int) -> bytes:
        """Each cue comes a segment ahead, in a box of version 0."""
        video = (self.folder / f"{segment}.m4s").read_bytes()
        if not (cue := self._cue_at(segment + 1)):
            return video
        numbers = b"".join(each.to_bytes(4) for each in (90_000, _TICKS_A_SEGMENT, 0xFFFFFFFF, segment))
        box = b"emsg\0\0\0\0urn:scte:scte35:2013:bin\0\0" + numbers + cue
        return (len(box) + 4).to_bytes(4) + box + video

    def playlist(self, newest: int, name: str, tagged: bool = True) -> bytes:
        first = max(newest - 5, 0)
        text = f"#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
        text += '#EXT-X-MAP:URI="init.mp4"\n' if name.endswith("m4s") else ""
        tags = {self.away.start: "#EXT-X-CUE-OUT:60\n", self.away.stop: "#EXT-X-CUE-IN\n"} if tagged else {}
        for segment in range(first, newest + 1):
            text += f"{tags.get(segment, '')}#EXTINF:2,\n{name % segment}\n"
        return text.encode()
