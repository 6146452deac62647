"""A viewer gets the rendition that it asked for, and a playlist that changes rendition still plays."""
from typing import Iterator
from urllib.parse import urljoin, urlsplit

from .. import media
from ..segment import listed
from .history import Finding, History, Viewer


def judge(history: History) -> Iterator[Finding]:
    for viewer in (viewer for viewer in history.viewers.values() if viewer.match.pixels):
        for delivery in (one for one in viewer.deliveries if not one.exchange.is_at_cdn):
            where = delivery.exchange
            asked = where.parameter("rendition") or ("1" if "/tracks/1/" in where.path else "0")
            if asked != "any" and where.headers.get("touchline-track") != asked:
                yield Finding("renditions.other_track", f"{where} is not of track {asked}")
        yield from _judge_playlists(viewer)


def _resource(url: str) -> str:
    return urlsplit(url).path + "?" + urlsplit(url).query


def _judge_playlists(viewer: Viewer) -> Iterator[Finding]:
    """One machine never changes what it has listed, and each segment is listed under its own init."""
    inits = {_resource(one.url): one.content for one in viewer.requests("GET", "/init.mp4") if one.ok}
    copies = {_resource(one.exchange.url): one for one in viewer.deliveries}
    named: dict[tuple[str, int], tuple[str, str]] = {}
    for answer in (one for one in viewer.requests("GET", "/live.m3u8") if one.ok):
        for number, entry in listed(answer.body).items():
            before = named.get((answer.node, number))
            if before and before != entry:
                subject = "one_name" if answer.role == "native" else "renditions"
                yield Finding(f"{subject}.playlist_changes", f"{answer} lists {entry}, and had {before}")
            named[answer.node, number] = entry
            init, copy = (_resource(urljoin(answer.url, uri)) for uri in entry)
            if not before and init in inits and copy in copies:
                if media.sequence_parameters(inits[init]) not in copies[copy].segment.base:
                    yield Finding("renditions.wrong_init", f"{answer} lists {entry}")
