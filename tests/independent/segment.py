"""Takes a served segment apart: two emsg boxes of ID3 text frames, and then the base."""
import json
import struct
from dataclasses import dataclass
from typing import Iterator

from .record import Json

SCHEME = b"https://aomedia.org/emsg/ID3"
_EMSG_FIELDS = struct.Struct(">I4sB3xIQII")  # size, type, version, timescale, time, duration, id


class Malformed(Exception):
    pass


@dataclass
class Segment:
    viewer: Json
    descriptor: bytes
    overlay: Json
    proof: str | None
    base: bytes


def _require(condition: bool, fault: str) -> None:
    if not condition:
        raise Malformed(fault)


def _syncsafe(data: bytes) -> int:
    _require(len(data) == 4 and max(data) < 128, "an ID3 size is not syncsafe")
    return data[0] << 21 | data[1] << 14 | data[2] << 7 | data[3]


def _text_frames(tag: bytes) -> dict[str, bytes]:
    _require(tag[:4] == b"ID3\x04" and _syncsafe(tag[6:10]) == len(tag) - 10, "not one ID3v2.4 tag")
    frames, rest = {}, tag[10:]
    while rest:
        end = 10 + _syncsafe(rest[4:8])
        _require(rest[:4] == b"TXXX" and rest[10:11] == b"\x03" and end <= len(rest), "not UTF-8 TXXX")
        description, value = rest[11:end].split(b"\0", 1)
        frames[description.decode()] = value.removesuffix(b"\0")
        rest = rest[end:]
    return frames


def _emsg(data: bytes) -> tuple[dict[str, bytes], bytes]:
    size, kind, version, timescale, *_ = _EMSG_FIELDS.unpack_from(data)
    _require(kind == b"emsg" and version == 1 and size <= len(data) and timescale > 0, "not a version 1 emsg")
    scheme, _, tag = data[_EMSG_FIELDS.size : size].split(b"\0", 2)
    _require(scheme == SCHEME, "another emsg scheme")
    return _text_frames(tag), data[size:]


def joined(boxes: bytes, cached: bytes) -> bytes:
    """An edge's answer with `Touchline-Video`, and what the CDN has at that URL."""
    has_overlay = int.from_bytes(boxes[:4]) < len(boxes)
    return boxes + cached[int.from_bytes(cached[:4]) if has_overlay else 0 :]


def parse(data: bytes, pixels: bool | None = False, cached: bool = False) -> Segment:
    """A segment of a pixels match must have no proof, and any other must have one. None takes either.

    One that a CDN has cached has no viewer's box.
    """
    try:
        own, rest = ({"touchline.viewer": b"{}"}, data) if cached else _emsg(data)
        shared, base = _emsg(rest)
        descriptor = shared["touchline.overlay"]
        pixels = "touchline.proof" not in shared if pixels is None else pixels
        _require(not (pixels and "touchline.proof" in shared), "a proof in a pixels match")
        return Segment(
            json.loads(own["touchline.viewer"]),
            descriptor,
            json.loads(descriptor),
            None if pixels else shared["touchline.proof"].decode(),
            base,
        )
    except (KeyError, ValueError, struct.error) as error:
        raise Malformed(repr(error)) from error


def number_of(uri: str) -> int:
    return int(uri.split("?")[0].rsplit("/", 1)[-1].split(".")[0])


def _entries(playlist: str) -> Iterator[tuple[int, tuple[str, str]]]:
    init = ""
    for line in playlist.splitlines():
        if line.startswith("#EXT-X-MAP:"):
            init = line.split('"')[1]
        elif line and not line.startswith("#"):
            yield number_of(line), (init, line)


def listed(playlist: str) -> dict[int, tuple[str, str]]:
    """The URIs of each segment's init and of the segment itself, by number."""
    return dict(_entries(playlist))


def listed_numbers(playlist: str) -> list[int]:
    return [number for number, _ in _entries(playlist)]
