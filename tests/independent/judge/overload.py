"""Promise 4 when the network or the processor runs short. These kinds of spell say which it was.

crowded   more want to watch than the network carries
squeezed  it has shrunk below what those who were admitted need
relieved  it carries at least one and a half times that need again
starved   the edges have the processor for plain segments, and little more
"""
from dataclasses import dataclass
from math import ceil
from statistics import mean
from typing import Iterator

from ..record import Exchange, Spell
from .history import NEVER, SEGMENT_MS, Finding, History
from .timeliness import LATE_MS

_KINDS = ("crowded", "squeezed", "relieved", "starved")
_BEGINS_MS = 350 + 100  # The promise, and the way there and back through the queue.
_LOST_BEGINNINGS = 0.01  # A queue drops some first packets, which no node can help.
_ADMITTED = 1 / 3  # Of what fits. Room for the loss of two sites in six leaves 57%.
_ON_TIME = 0.7  # Of what fits. The rest is for changes, receipts and TCP's repeats.
_NOTICING_MS = 4000
_CATCHING_UP = 1.75  # Times the squeeze's length.
_HEAD_BYTES = 700
_ON_THE_WIRE = 1514 / 1448


@dataclass
class _Due:
    """A segment that a live player was owed, whether or not it had got as far as asking."""

    viewer: str
    number: int
    since: int
    came: int

    @property
    def is_late(self) -> bool:
        return self.came - self.since > LATE_MS

    def __str__(self) -> str:
        outcome = "never came" if self.came == NEVER else f"took {self.came - self.since} ms"
        return f"{self.number} was due to {self.viewer} at {self.since}, and {outcome}"


def _dues(history: History, began: int, ended: int) -> list[_Due]:
    dues = []
    for name, viewer in history.viewers.items():
        left = max((one.ended for one in viewer.exchanges if one.role == "live"), default=0)
        came = {one.number: one.exchange.ended for one in viewer.deliveries if one.exchange.role == "live"}
        first = viewer.join.json()["next_segment"]
        for number, base in viewer.match.segments.items():
            since = max(base.confirmed, viewer.join.ended)
            if number >= first and began <= since < ended and (number in came or since + LATE_MS < left):
                dues.append(_Due(name, number, since, came.get(number, NEVER)))
    return dues


def _viewers_that_fit(history: History, spell: Spell) -> float:
    sizes = [len(one.exchange.body) for viewer in history.viewers.values() for one in viewer.deliveries]
    return spell.mbit_s * 125 * SEGMENT_MS / ((mean(sizes or [0]) + _HEAD_BYTES) * _ON_THE_WIRE)


def _until_caught_up(squeeze: Spell) -> tuple[int, int]:
    return squeeze.began, squeeze.ended + int(_CATCHING_UP * (squeeze.ended - squeeze.began))


def must_wait(history: History, finding: Finding) -> bool:
    """Viewers wait in a squeeze and while they catch up. Totals, publishers and all else do not."""
    if not finding.slow or finding.rule not in ("delay.video", "delay.confirmation", "overload.late"):
        return False
    spans = (_until_caught_up(spell) for spell in history.spells if spell.kind == "squeezed")
    return any(began <= finding.slow[1] and finding.slow[0] <= ended for began, ended in spans)


def _holds(history: History, spell: Spell) -> list[Exchange]:
    """The requests whose `wait` ended in the spell, but for those whose connection broke."""
    return [
        one
        for one in history.exchanges
        if one.asked
        and one.parameter("wait")
        and one.error in ("", "TimeoutError")
        and spell.began <= one.asked + int(one.parameter("wait")) < spell.ended
    ]


def _began_late(request: Exchange) -> bool:
    return (request.heard or request.ended) > request.asked + int(request.parameter("wait")) + _BEGINS_MS


def _joins(history: History, spell: Spell) -> list[Exchange]:
    return [one for joins in history.joins.values() for one in joins if spell.touches(one.began, one.began)]


def judge(history: History) -> Iterator[Finding]:
    for spell in (spell for spell in history.spells if spell.kind in _KINDS):
        dues, holds = _dues(history, spell.began, spell.ended), _holds(history, spell)
        if not dues:
            yield Finding("overload.not_tried", f"nobody watched while {spell.name}")
        for due in (due for due in dues if due.is_late):
            yield Finding("overload.late", f"{spell.name}: {due}", (due.since, due.since + LATE_MS))
        silent = list(filter(_began_late, holds))
        if len(silent) > (_LOST_BEGINNINGS * len(holds) if spell.mbit_s else 0):
            yield Finding(
                "overload.silent",
                f"{spell.name}: {len(silent)} of {len(holds)} answers began late, such as {silent[0]}",
                (silent[0].began, silent[-1].ended),
            )
        if spell.kind == "crowded":
            yield from _judge_joins(history, spell)
        elif spell.kind == "squeezed":
            yield from _judge_squeeze(history, spell)


def _judge_joins(history: History, spell: Spell) -> Iterator[Finding]:
    joins, fit = _joins(history, spell), _viewers_that_fit(history, spell)
    for refusal in (join for join in joins if join.status == 503):
        if not refusal.headers.get("retry-after", "").isdigit():
            yield Finding("overload.no_retry_after", str(refusal))
    if (came := len({join.actor for join in joins})) <= fit:
        yield Finding("overload.not_tried", f"{spell.name}: {came} came, and {fit:.0f} fit")
    if (admitted := sum(join.ok for join in joins)) < _ADMITTED * fit:
        detail = f"{spell.name}: {admitted} were admitted, and {fit:.0f} fit"
        yield Finding("overload.too_few_admitted", detail, (spell.began, spell.ended))


def _on_time_and_possible(history: History, squeeze: Spell) -> tuple[int, int]:
    """Of the segments that came after it could be noticed, and whose time ran out before relief."""
    dues = _dues(history, squeeze.began + _NOTICING_MS, squeeze.ended - LATE_MS)
    possible = _viewers_that_fit(history, squeeze) * len({due.number for due in dues})
    return sum(not due.is_late for due in dues), min(len(dues), ceil(possible))


def _judge_squeeze(history: History, spell: Spell) -> Iterator[Finding]:
    on_time, possible = _on_time_and_possible(history, spell)
    if on_time < _ON_TIME * possible:
        detail = f"{spell.name}: {on_time} segments were on time, and {possible} fit"
        yield Finding("overload.too_few_on_time", detail, (spell.began, spell.ended))


def lines(history: History) -> Iterator[str]:
    for spell in (spell for spell in history.spells if spell.kind in _KINDS):
        dues, holds = _dues(history, spell.began, spell.ended), _holds(history, spell)
        late = [due.since - spell.began for due in dues if due.is_late]
        figures = [
            f"{len({due.viewer for due in dues})} live players",
            f"{len(late)} of {len(dues)} segments late" + (f", the last at {max(late)} ms" if late else ""),
            f"{sum(map(_began_late, holds))} of {len(holds)} answers began late",
            f"{sum(join.status == 503 for join in _joins(history, spell))} joins refused",
        ]
        if spell.mbit_s:
            figures.append(f"{_viewers_that_fit(history, spell):.0f} viewers fit")
        if spell.kind == "squeezed":
            figures.append("{} on time of {} that could be".format(*_on_time_and_possible(history, spell)))
        yield f"{spell.name}: {'; '.join(figures)}"
