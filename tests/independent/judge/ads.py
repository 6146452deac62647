"""In a break each viewer gets whole ads that are meant for it, the same at every edge, and each counts once.

The recorder's ads all last two segments, and its breaks four.
"""
import itertools
import json
from collections import Counter
from typing import Iterator

from .. import media
from . import territories
from .history import NEVER, Delivery, Finding, History, Match, Viewer
from .impressions import Book

_FETCHED_MS = 5000  # An edge that has restarted shows the match until it has the creatives again.
_EVENTS = (("start", "first_quartile"), ("third_quartile", "complete"))  # The midpoint lies between the two.


def judge(history: History) -> Iterator[Finding]:
    for match in (match for match in history.matches.values() if match.requests.get("ads")):
        for viewer in match.viewers:
            yield from _judge_viewer(history, viewer)
            yield from _judge_sound(history, viewer)
        yield from _judge_counts(match)


def _is_second_half(match: Match, copy: Delivery) -> bool:
    return (copy.number - match.breaks.get(copy.number, copy.number)) % 2 == 1


def is_tail(viewer: Viewer, copy: Delivery) -> bool:
    """Whether the viewer joined, or jumped, into the middle of an ad. To fetch it again changes nothing."""
    earlier = itertools.takewhile(lambda one: one is not copy, viewer.deliveries)
    others = [one for one in earlier if one.number != copy.number]
    played_on = others and others[-1].number == copy.number - 1 and others[-1].ads
    return _is_second_half(viewer.match, copy) and not played_on


def _earns_unbegun(history: History, viewer: Viewer, copy: Delivery) -> bool:
    """Up to 0.6.0, an edge gives a receipt for the rest of an ad that the viewer never began."""
    where = copy.exchange
    return (
        _is_second_half(viewer.match, copy)
        and bool(copy.segment.viewer.get("receipt"))
        and not any(
            one.number == copy.number - 1 and one.ads and one.exchange.began <= where.ended
            for one in viewer.deliveries
        )
        and not any(
            spell.name == where.node for spell in history.during("old_edge", where.began, where.began)
        )
    )


def _judge_viewer(history: History, viewer: Viewer) -> Iterator[Finding]:
    match, country = viewer.match, viewer.join.country
    plan = json.loads(match.requests["ads"][0].sent)["ads"]
    allowed = [[ad["creative"]] for ad in plan if country in ad.get("countries", [country])]
    pods: dict[int, dict[int, list[str]]] = {}
    for copy in viewer.deliveries:
        where, first = copy.exchange, match.breaks.get(copy.number)
        if copy.ads and _earns_unbegun(history, viewer, copy):
            yield Finding("ads.tail_earns", f"{where} has a receipt, for an ad that the viewer never began")
        if not copy.ads:
            if first is not None and not _may_lack_ad(history, viewer, copy):
                yield Finding("ads.missing", f"{where} shows the match")
            if first is not None and copy.segment.viewer.get("receipt"):
                yield Finding("ads.match_earns", f"{where} has a receipt, though an ad was due")
        elif first is None or copy.is_slate or copy.by_cdn or copy.ads not in allowed:
            yield Finding("ads.out_of_place", f"{where} has {copy.ads} in {country}")
        elif not match.may_have_forgotten_pod(copy):
            pod = pods.setdefault(first, {})
            if pod.setdefault((copy.number - first) // 2, copy.ads) != copy.ads or pod.get(0) == pod.get(1):
                yield Finding("ads.pod_changes", f"{where} has {copy.ads}, in a pod of {pod}")


def _has_missed_some(viewer: Viewer, copy: Delivery) -> bool:
    """A viewer who has been sent the match for a part of an ad keeps the match until the next."""
    start = copy.number - (copy.number - viewer.match.breaks[copy.number]) % 2
    return any(
        one.number in (start, start + 1) and not one.ads and one.exchange.ended <= copy.exchange.began
        for one in viewer.deliveries
        if one is not copy and not one.is_slate
    )


def _may_lack_ad(history: History, viewer: Viewer, copy: Delivery) -> bool:
    where = copy.exchange
    # An edge itself sends a viewer of the CDN what is too old to be fetched there.
    may_use_cdn = bool(where.parameter("cdn") or not where.parameter("wait"))
    return (
        copy.is_slate
        or territories.may_be_held(viewer, copy)
        or copy.by_cdn
        or _has_missed_some(viewer, copy)
        or (may_use_cdn and copy.segment.overlay.get("plain", True) and viewer.was_sent_to_cdn(0, NEVER))
        or not history.is_calm(where.began - _FETCHED_MS, where.ended)
    )


def _judge_sound(history: History, viewer: Viewer) -> Iterator[Finding]:
    for sound in (one for one in viewer.extras if one.tone_hz == media.MATCH_HZ):
        if sound.number in viewer.match.breaks and not _may_lack_ad(history, viewer, sound):
            yield Finding("ads.missing", f"{sound.exchange} has the match's sound")


def _judge_counts(match: Match) -> Iterator[Finding]:
    least: Counter[tuple[str, str]] = Counter()
    most = least.copy()
    for viewer in match.viewers:
        for number, one in Book(viewer).ads.items():
            events = [(one.creative, event) for event in _EVENTS[(number - match.breaks.get(number, 0)) % 2]]
            most.update(events)
            least.update(events if one.is_confirmed else [])
    quiet = max(one.ended for viewer in match.viewers for one in viewer.exchanges)
    for reading in (one for one in match.requests["impressions"] if one.ok):
        totals = reading.json()
        counted = Counter(
            {
                (creative, event): count
                for creative, counts in totals.get("ads", {}).items()
                for event, count in counts.items()
                if event != "midpoint"
            }
        )
        if counted - most:
            yield Finding("ads.invented", f"{reading} has too many: {counted - most}")
        if totals["complete_as_of"] > quiet and least - counted:
            yield Finding("ads.lost", f"{reading} lacks {least - counted}")
