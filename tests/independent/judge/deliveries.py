"""`delivered` counts once each segment that showed its sponsor and was not acknowledged, and no other."""
from typing import Iterator

from .history import Delivery, Finding, History, Match, Viewer, number_in
from .impressions import Book

_STORED_MS = 12_000  # An edge keeps deliveries in memory for up to 10 s.


def judge(history: History) -> Iterator[Finding]:
    for match in history.matches.values():
        readings = [one for one in match.requests["impressions"] if one.ok]
        if not match.pixels:
            for reading in (one for one in readings if "delivered" in one.json()):
                yield Finding(
                    "deliveries.invented", f"{reading} {reading.body}, with no sponsor in the picture"
                )
            continue
        quiet = max(one.ended for viewer in match.viewers for one in viewer.exchanges) + _STORED_MS
        least, most = bounds(history, match)
        closing = [one for one in readings if one.began > quiet and one.json()["delivered"]]
        if not closing:
            yield Finding("deliveries.never_closed", f"{match.name} has no reading at the end")
        for reading in closing:
            delivered = reading.json()["delivered"]
            if delivered["total"] < least:
                yield Finding("deliveries.lost", f"{reading} {delivered}, but {least} to {most} were made")
            if delivered["total"] > most or delivered["total"] != sum(delivered["sponsors"].values()):
                yield Finding(
                    "deliveries.invented", f"{reading} {delivered}, but {least} to {most} were made"
                )


def bounds(history: History, match: Match) -> tuple[int, int]:
    return sum(len(_sure(history, one)) for one in match.viewers), sum(
        len(_possible(one)) for one in match.viewers
    )


def _possible(viewer: Viewer) -> set[int]:
    """The host can also have had an answer that the player gave up on."""
    numbers = {one.number for one in viewer.deliveries if one.segment.viewer.get("receipt")}
    numbers |= {
        one.number for one in viewer.deliveries if one.redirect and one.segment.overlay.get("sponsor")
    }
    boxes = (one.segment.viewer for one in viewer.deliveries)
    numbers |= {box["previous"]["segment"] for box in boxes if "previous" in box}
    numbers |= {number_in(one) for one in viewer.requests("GET", ".m4s") if one.status == 0}
    numbers -= set(viewer.match.breaks)
    return numbers - {number for number, one in Book(viewer).impressions.items() if one.is_confirmed}


def _sure(history: History, viewer: Viewer) -> set[int]:
    def is_stored(delivery: Delivery) -> bool:
        where = delivery.exchange
        kills = history.during("killed", where.began, where.ended + _STORED_MS)
        return not any(where.role == "native" or where.node in kill.name.split() for kill in kills)

    def is_whole(last: Delivery) -> bool:
        """In parts, one edge must have delivered them all with one sponsor."""
        alike = {
            one.part
            for one in viewer.deliveries
            if one.number == last.number
            and (one.track, one.exchange.node) == (last.track, last.exchange.node)
            and one.segment.overlay.get("sponsor") == last.segment.overlay["sponsor"]
            and is_stored(one)
        }
        return last.part is None or alike.issuperset(range(last.part + 1))

    return {
        one.number
        for one in viewer.deliveries
        if one.segment.viewer.get("receipt")
        and not (one.ads or one.by_cdn)
        and is_stored(one)
        and is_whole(one)
    } - set(Book(viewer).impressions)
