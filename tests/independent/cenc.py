"""Decrypts fragments by the `cbcs` scheme of ISO/IEC 23001-7. They name their keys in `seig` groups."""
import ctypes
import struct
from dataclasses import dataclass
from functools import cache
from typing import Iterator

from . import media

_BLOCK = 16
_MOST_ENCRYPTED_SLICES = 10
_LONGEST_CLEAR_SLICE = 48  # A header, and less than a block.


class Unprotected(Exception):
    pass


@dataclass
class _Group:
    encrypted_blocks: int
    skipped_blocks: int
    key_id: str
    iv: bytes


def _groups(data: bytes) -> list[_Group]:
    entries = (one[16:] for one in media.find(data, b"moof", b"traf", b"sgpd") if one[4:8] == b"seig")
    return [_Group(one[1] >> 4, one[1] & 15, one[4:20].hex(), one[21:37]) for one in entries if one[2]]


def key_ids(data: bytes) -> set[str]:
    return {group.key_id for group in _groups(data)}


@cache
def _openssl() -> ctypes.CDLL:
    return ctypes.CDLL("libcrypto.so.3")


def _decrypt_blocks(data: bytes, key: bytes, iv: bytes) -> bytes:
    schedule, clear = ctypes.create_string_buffer(256), ctypes.create_string_buffer(len(data))
    _openssl().AES_set_decrypt_key(key, 128, schedule)
    _openssl().AES_cbc_encrypt(
        data, clear, ctypes.c_size_t(len(data)), schedule, ctypes.create_string_buffer(iv), 0
    )
    return clear.raw


def _decrypt_range(samples: bytearray, stretch: range, group: _Group, key: bytes) -> None:
    places = list(range(stretch.start, stretch.stop - _BLOCK + 1, _BLOCK))
    if group.skipped_blocks:
        period = group.encrypted_blocks + group.skipped_blocks
        places = [place for turn, place in enumerate(places) if turn % period < group.encrypted_blocks]
    clear = _decrypt_blocks(b"".join(samples[place : place + _BLOCK] for place in places), key, group.iv)
    for turn, place in enumerate(places):
        samples[place : place + _BLOCK] = clear[turn * _BLOCK : (turn + 1) * _BLOCK]


def _protected_ranges(senc: bytes, sizes: list[int]) -> Iterator[list[range]]:
    """For each sample, as places in the `mdat`."""
    if int.from_bytes(senc[4:8]) != len(sizes):
        raise Unprotected("the senc does not list every sample")
    entry, place = 8, 0
    for size in sizes:
        subsamples, ranges = [(0, size)], []
        if senc[3] & 2:
            end = entry + 2 + 6 * int.from_bytes(senc[entry : entry + 2])
            subsamples, entry = [(a, b) for a, b in struct.iter_unpack(">HI", senc[entry + 2 : end])], end
        if sum(clear + protected for clear, protected in subsamples) != size:
            raise Unprotected("subsamples do not add up to their sample")
        for clear, protected in subsamples:
            place += clear + protected
            ranges += [range(place - protected, place)] if protected else []
        yield ranges


def _check_picture(samples: bytearray, picture: range, ranges: list[range]) -> None:
    """A picture's first slice is of the play."""
    if len(ranges) > _MOST_ENCRYPTED_SLICES:
        raise Unprotected(f"a picture has {len(ranges)} encrypted slices")
    place = picture.start
    while place < picture.stop:
        size = 4 + int.from_bytes(samples[place : place + 4])
        if samples[place + 4] & 31 in (1, 5):
            hidden = sum(len(one) for one in ranges if one.stop <= place + size)
            if size - hidden > _LONGEST_CLEAR_SLICE:
                raise Unprotected(f"{size - hidden} bytes of the play are clear")
            return
        place += size


def decrypt(data: bytes, keys: dict[str, bytes], is_video: bool = True, like: bytes = b"") -> bytes:
    """The same boxes, with clear samples. A fragment that names no key has that of the segment `like`."""
    output, fragment = b"", b""
    for kind, content in media.boxes(data):
        head = (len(content) + 8).to_bytes(4) + kind
        if kind == b"moof":
            fragment = head + content
        elif kind == b"mdat":
            content = _clear_samples(fragment, content, _groups(fragment) or _groups(like), keys, is_video)
        output += head + content
    return output


def _clear_samples(
    fragment: bytes, mdat: bytes, groups: list[_Group], keys: dict[str, bytes], is_video: bool
) -> bytes:
    sencs = media.find(fragment, b"moof", b"traf", b"senc")
    if not groups or not sencs:
        raise Unprotected("a fragment is not encrypted")
    if groups[0].key_id not in keys:
        raise Unprotected(f"no session was given the key {groups[0].key_id}")
    samples, sizes, place = bytearray(mdat), media.sample_sizes(fragment), 0
    for size, ranges in zip(sizes, _protected_ranges(sencs[0], sizes)):
        if is_video:
            _check_picture(samples, range(place, place + size), ranges)
        for stretch in ranges:
            _decrypt_range(samples, stretch, groups[0], keys[groups[0].key_id])
        place += size
    return bytes(samples)
