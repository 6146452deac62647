"""Seeded players that pause, seek and change edge. Whatever is listed can be fetched, and never changes."""
import random
import re
from typing import Callable, Iterator
from urllib.parse import urljoin, urlsplit
from xml.etree import ElementTree

Entries = dict[int, tuple[str, str]]  # by number: the paths of the init and of the segment


def playlists_in(master: bytes) -> list[str]:
    return sorted(set(re.findall(r'/v1/s/[^"\s]+live\.m3u8[^"\s]*', master.decode())))


def hls_entries(path: str, text: bytes) -> Entries:
    entries, init = {}, ""
    assert b"#EXT-X-GAP" not in text, text
    for line in text.decode().splitlines():
        if line.startswith("#EXT-X-MAP"):
            init = urljoin(path, line.split('"')[1])
        elif not line.startswith("#"):
            entries[int(line.split(".")[0])] = (init, urljoin(path, line))
    return entries


def dash_entries(path: str, text: bytes) -> Iterator[Entries]:
    for template in ElementTree.fromstring(text).iterfind(".//{*}SegmentTemplate"):
        first = int(template.attrib["startNumber"])
        count = sum(1 + int(run.get("r", 0)) for run in template.iterfind(".//{*}S"))
        init, media = (urljoin(path, template.attrib[name]) for name in ("initialization", "media"))
        yield {n: (init, media.replace("$Number$", str(n))) for n in range(first, first + count)}


class Player:
    def __init__(self, seed: int, session: str, edges: list[str], get: Callable[[str], bytes]) -> None:
        self._random, self._edges, self._get = random.Random(seed), edges, get
        self._session = urlsplit(session).path
        self._seen: dict[str, Entries] = {}  # by playlist

    def _fetch(self, path: str) -> bytes:
        return self._get(self._random.choice(self._edges) + path)

    def _fetch_some(self, entries: Entries) -> None:
        for number in {min(entries), self._random.choice(list(entries))}:
            for path in entries[number]:
                assert self._fetch(path), path

    def _reload(self, playlist: str) -> Entries:
        now = hls_entries(playlist, self._fetch(playlist))
        before = self._seen.setdefault(playlist, now)
        assert min(now) >= min(before), (playlist, before, now)
        assert all(before.setdefault(n, entry) == entry for n, entry in now.items()), (playlist, before, now)
        self._fetch_some(now)
        return now

    def seek(self, newest: int) -> None:
        start = self._random.choice([None, 0, self._random.randint(0, newest)])
        query = "" if start is None else f"?start={start}"
        for playlist in playlists_in(self._fetch(f"{self._session}/master.m3u8{query}")):
            assert start in (None, min(self._reload(playlist))), playlist
        manifest = f"{self._session}/manifest.mpd{query}"
        for entries in dash_entries(manifest, self._fetch(manifest)):
            self._fetch_some(entries)

    def resume(self) -> None:
        """Reloads every playlist that it has ever had."""
        for playlist in list(self._seen):
            self._reload(playlist)
