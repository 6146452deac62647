"""In a break each viewer gets whole ads that are meant for it, the same at every edge, and each counts once.

The recorder's ads all last two segments, and its breaks four.
"""
import json
from collections import Counter
from typing import Iterator

from .. import media
from . import territories
from .history import Delivery, Finding, History, Match, Viewer
from .impressions import Book

_FETCHED_MS = 5000  # An edge that has restarted shows the match until it has the creatives again.
_EVENTS = (("start", "first_quartile"), ("third_quartile", "complete"))  # The midpoint lies between the two.


def judge(history: History) -> Iterator[Finding]:
    for match in (match for match in history.matches.values() if match.requests.get("ads")):
        for viewer in match.viewers:
            yield from _judge_viewer(history, viewer)
            yield from _judge_sound(history, viewer)
        yield from _judge_counts(match)


def _judge_viewer(history: History, viewer: Viewer) -> Iterator[Finding]:
    match, country = viewer.match, viewer.join.country
    plan = json.loads(match.requests["ads"][0].sent)["ads"]
    allowed = [[ad["creative"]] for ad in plan if country in ad.get("countries", [country])]
    pods: dict[int, dict[int, list[str]]] = {}
    for copy in viewer.deliveries:
        where, first = copy.exchange, match.breaks.get(copy.number)
        if not copy.ads:
            if first is not None and not _may_lack_ad(history, viewer, copy):
                yield Finding("ads.missing", f"{where} shows the match")
            if first is not None and copy.segment.viewer.get("receipt"):
                yield Finding("ads.match_earns", f"{where} has a receipt, though an ad was due")
        elif first is None or copy.is_slate or copy.ads not in allowed:
            yield Finding("ads.out_of_place", f"{where} has {copy.ads} in {country}")
        elif not match.may_have_forgotten_pod(copy):
            pod = pods.setdefault(first, {})
            if pod.setdefault((copy.number - first) // 2, copy.ads) != copy.ads or pod.get(0) == pod.get(1):
                yield Finding("ads.pod_changes", f"{where} has {copy.ads}, in a pod of {pod}")


def _may_lack_ad(history: History, viewer: Viewer, copy: Delivery) -> bool:
    where = copy.redirect or copy.exchange
    return (
        copy.is_slate
        or territories.may_be_held(viewer, copy)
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
        acknowledged = Book(viewer).ads
        for number, one in acknowledged.items():
            half = (number - match.breaks.get(number, 0)) % 2
            if start := acknowledged.get(number - half):  # Without it, the rest of the ad counts for nothing.
                events = [(one.creative, event) for event in _EVENTS[half]]
                most.update(events)
                least.update(events if one.is_confirmed and start.is_confirmed else [])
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
