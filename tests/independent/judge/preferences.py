"""Promise 2: a confirmed change is in every segment from 4 s later, and versions keep the order of time."""
import json
from typing import Iterator

from ..record import Exchange, Json
from . import late_writes, sponsors
from .history import Delivery, Finding, History, Viewer
from .overlays import CHOICES

_GRACE_MS = 4000
_TRANSIT_MS = 300  # The most that lies between a node starting to send and the viewer having it all.


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        yield from _Choices(viewer).judge()


def _choices(fields: Json) -> tuple[str, ...]:
    return tuple(fields[key] for key in CHOICES)


def _outranks(change: Exchange, other: Exchange) -> bool:
    """Whether one sender numbered both, and `change` higher."""
    one, two = json.loads(change.sent), json.loads(other.sent)
    return "sender" in one and one["sender"] == two.get("sender") and one["attempt"] > two["attempt"]


def is_outranked(viewer: Viewer, refusal: Exchange) -> bool:
    changes = viewer.requests("PUT", "/preferences")
    return (
        refusal.status == 409
        and refusal in changes
        and any(change.began <= refusal.ended and _outranks(change, refusal) for change in changes)
    )


class _Choices:
    def __init__(self, viewer: Viewer) -> None:
        self._viewer = viewer
        changes = viewer.requests("PUT", "/preferences")
        self._confirmed = [(change.ended, change.json()["version"]) for change in changes if change.ok]
        self._asked = [(change.began, _choices(json.loads(change.sent))) for change in changes]
        self._changes = [viewer.join, *changes]
        self._versions = {0: _choices(json.loads(viewer.join.sent))}

    def judge(self) -> Iterator[Finding]:
        viewer = self._viewer
        yield from self._judge_meaning(viewer.join, viewer.join.json()["preferences"])
        for change in (change for change in viewer.requests("PUT", "/preferences") if change.ok):
            yield from self._judge_meaning(change, change.json())
            if _choices(change.json()) != _choices(json.loads(change.sent)):
                yield Finding("preferences.invented", f"{change} confirms other choices: {change.body}")
            if change.json()["version"] <= (floor := self._floor(change.began - 1)):
                yield Finding("preferences.order", f"{change} got {change.body} after version {floor}")
            if later := [
                c for c in self._changes if c.ok and c.ended < change.began and _outranks(c, change)
            ]:
                yield Finding("preferences.late_attempt", f"{change} {change.sent} after {later[0].sent}")
        for reading in (reading for reading in viewer.requests("GET", "/preferences") if reading.ok):
            yield from self._judge_meaning(reading, reading.json())
            if reading.json()["version"] < (floor := self._floor(reading.began - 1)):
                yield Finding("preferences.stale_read", f"{reading} got {reading.body} after version {floor}")
            else:
                yield from self._judge_last_chosen(reading, reading.json(), reading.began - 1)
        for delivery in viewer.deliveries:
            if not delivery.exchange.is_at_cdn:
                yield from self._judge_segment(delivery)
            elif not delivery.segment.overlay["plain"]:
                yield from self._judge_cached(delivery)

    def _floor(self, time_ms: int) -> int:
        return max((version for confirmed, version in self._confirmed if confirmed <= time_ms), default=0)

    def _judge_meaning(self, where: Exchange, shown: Json) -> Iterator[Finding]:
        """A version stands for one set of choices, which the viewer had asked for."""
        choices = _choices(shown)
        asked = shown["version"] == 0 or any(
            began <= where.ended and wanted == choices for began, wanted in self._asked
        )
        if not asked or self._versions.setdefault(shown["version"], choices) != choices:
            yield Finding("preferences.invented", f"{where} has {shown}")

    def _judge_last_chosen(self, where: Exchange, shown: Json, confirmed_by: int) -> Iterator[Finding]:
        """Whatever their version, the choices must not be ones that the viewer has since replaced."""
        attempts = [
            change
            for change in self._changes
            if change.began <= where.ended and _choices(json.loads(change.sent)) == _choices(shown)
        ]
        if attempts and not late_writes.standing(attempts, self._changes, confirmed_by, _outranks):
            yield Finding("preferences.not_last_chosen", f"{where} has {shown}, from {attempts[-1]}")

    def _judge_cached(self, delivery: Delivery) -> Iterator[Finding]:
        """It has no viewer's box, so its overlay alone must show choices that still stood."""
        where, match = delivery.redirect or delivery.exchange, self._viewer.match
        shown = tuple(map(delivery.segment.overlay.get, CHOICES))

        def may_show(chosen: Json) -> bool:
            turns = sponsors.may_stand_for(match, delivery.number, chosen["sponsor"])
            return shown in [_choices(chosen | {"sponsor": sponsor}) for sponsor in turns]

        attempts = [
            one for one in self._changes if one.began <= where.ended and may_show(json.loads(one.sent))
        ]
        base = match.segments.get(delivery.number)
        confirmed_by = max(where.began, base.sent if base else 0) - _GRACE_MS
        if not attempts:
            yield Finding("cdn.someone_elses", f"{delivery.exchange} has {shown}, which was never chosen")
        elif not late_writes.standing(attempts, self._changes, confirmed_by, _outranks):
            yield Finding("cdn.stale_choices", f"{delivery.exchange} has {shown}, from {attempts[-1]}")

    def _judge_segment(self, delivery: Delivery) -> Iterator[Finding]:
        shown, overlay = delivery.segment.viewer["preferences"], delivery.segment.overlay
        where = delivery.exchange
        if shown is None:
            yield Finding(
                "preferences.unknown",
                f"{where} has none",
                (where.began, where.ended) if overlay["plain"] else None,
            )
            return
        yield from self._judge_meaning(where, shown)
        allowed = [
            _choices(shown | {"sponsor": sponsor})
            for sponsor in sponsors.may_stand_for(self._viewer.match, delivery.number, shown["sponsor"])
        ]
        if not overlay["plain"] and tuple(map(overlay.get, CHOICES)) not in allowed:
            yield Finding("preferences.not_applied", f"{where} has the overlay of other choices than {shown}")
        base = self._viewer.match.segments.get(delivery.number)
        earliest = max(where.began, base.sent if base else 0)
        arrived = where.came or where.ended
        if shown["version"] < (floor := self._floor(earliest - _GRACE_MS)):
            yield Finding("preferences.stale_segment", f"{where} has {shown}, 4 s after version {floor}")
        elif shown["version"] < (floor := self._floor(arrived - _TRANSIT_MS - _GRACE_MS)):
            yield Finding(
                "preferences.sent_stale",
                f"{where} has {shown}, 4 s after version {floor}",
                (arrived - _TRANSIT_MS, arrived),
            )
        else:
            yield from self._judge_last_chosen(where, shown, earliest - _GRACE_MS)
