"""Promise 4, and all else that must happen in time while faults stay within the model."""
from dataclasses import dataclass
from typing import Iterator

from ..record import Exchange, Spell
from .history import NEVER, Finding, History, Match, Viewer, number_in
from .impressions import FRESH_MS, Book

LATE_MS = 2300  # The 300 ms in which a segment is on time, and 2 s more.
_PUBLISH_MS = 2000
_STORM_PER_VIEWER_S = 5
_WRITE_MS = 15_000
_LONGEST_HOLD_MS = 25_000
_SILENCE_MS = 500
_TICK_MS = 10  # Of the kernel's clock, at most.
_ROUNDING_MS = 3  # Both ends count whole milliseconds.


@dataclass
class Wait:
    began: int
    ended: int
    last: Exchange


def waits(viewer: Viewer) -> Iterator[Wait]:
    """For each segment of a live player, from when it was both asked for and confirmed to its last byte."""
    attempts: dict[int, list[Exchange]] = {}
    for exchange in viewer.requests("GET", ".m4s"):
        if exchange.role == "live":
            attempts.setdefault(number_in(exchange), []).append(exchange)
    for number, tries in attempts.items():
        if base := viewer.match.segments.get(number):
            yield Wait(max(tries[0].began, base.confirmed), tries[-1].ended, tries[-1])


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        yield from _judge_viewer(viewer)
        yield from _judge_holds(viewer)
    for match in history.matches.values():
        yield from _judge_match(match)
    for spell in history.spells:
        yield from _judge_spell(history, spell)


def _judge_viewer(viewer: Viewer) -> Iterator[Finding]:
    for wait in waits(viewer):
        if (waited := wait.ended - wait.began) > LATE_MS:
            yield Finding(
                "delay.video",
                f"{wait.last} after {waited} ms",
                (wait.began, wait.ended),
                viewer.rests_on_cdn(wait.ended),
            )
    for number, one in Book(viewer).impressions.items():
        if one.confirmed == NEVER and viewer.exchanges[-1].ended > one.acknowledged + FRESH_MS + _WRITE_MS:
            yield Finding(
                "delay.confirmation",
                f"{viewer.join.actor} had no confirmation of {number}",
                (one.acknowledged, one.acknowledged + _WRITE_MS),
            )
        elif NEVER > one.confirmed > one.acknowledged + _WRITE_MS:
            yield Finding(
                "delay.confirmation",
                f"{viewer.join.actor} had {number} confirmed late: {one}",
                (one.acknowledged, one.confirmed),
            )


def _judge_holds(viewer: Viewer) -> Iterator[Finding]:
    """Too soon is a wrong answer and not slowness, so no fault excuses it."""
    for answer in (answer for answer in viewer.requests("GET", ".m4s") if answer.status == 204):
        hold_ms = min(int(answer.parameter("wait") or 0), _LONGEST_HOLD_MS)
        if "touchline-stay" in answer.headers:
            if answer.parameter("hedge") != "1":
                yield Finding("answers.stay", f"{answer} sends back a viewer who must be served")
        elif answer.ended - answer.began < hold_ms - _ROUNDING_MS:
            yield Finding("answers.early_204", f"{answer}, before its {hold_ms} ms had run out")


def _judge_match(match: Match) -> Iterator[Finding]:
    for number, base in match.segments.items():
        if (took := base.confirmed - base.complete) > _PUBLISH_MS and len(base.parts) == base.declared:
            yield Finding(
                "delay.publishing",
                f"segment {number} of {match.name} took {took} ms from {base.complete}",
                (base.complete, base.confirmed),
            )
    readable = sorted(reading.ended for reading in match.requests["impressions"] if reading.ok)
    for began, ended in zip([match.created, *readable], readable):
        if ended - began > FRESH_MS:
            yield Finding("delay.totals", f"no node gave totals from {began} to {ended}", (began, ended))


def _has_failed(history: History, request: Exchange) -> bool:
    """A recorder that is held up can give up on an answer that its host had in time."""
    hold_ms = int(request.parameter("wait") or 0)
    was_held_up = request.error == "TimeoutError" and any(
        spell.name == "the recorder's timer was late"
        for spell in history.during("busy_host", request.came, request.ended)
    )
    was_answered = (
        request.began - _TICK_MS <= request.left < request.came <= request.left + hold_ms + _SILENCE_MS
    )
    return request.status == 503 or request.status == 0 and not (was_held_up and was_answered)


def _judge_spell(history: History, spell: Spell) -> Iterator[Finding]:
    if spell.kind in ("no_recovery", "crash"):
        yield Finding(f"nodes.{spell.kind}", spell.name)
    if spell.kind == "relief":
        for viewer in history.viewers.values():
            for plain in (one.exchange for one in viewer.deliveries if one.segment.overlay["plain"]):
                if spell.touches(plain.began, plain.began):
                    yield Finding("delay.overlays", f"{plain} is still plain", (plain.began, plain.ended))
    live = (
        [
            exchange
            for exchange in history.exchanges
            if exchange.role == "live" and spell.began <= exchange.began <= spell.ended
        ]
        if spell.kind in ("encoder_stall", "outage", "cdn_outage")
        else []
    )
    if spell.kind == "encoder_stall":
        for failed in (exchange for exchange in live if _has_failed(history, exchange)):
            yield Finding("delay.needless_failover", f"{failed} {failed.body}", (failed.began, failed.ended))
    elif live:
        seconds = max(10, (spell.ended - spell.began) / 1000)
        rate = len(live) / len({exchange.actor for exchange in live}) / seconds
        if rate > _STORM_PER_VIEWER_S:
            yield Finding("delay.retry_storm", f"{rate:.1f} requests a viewer a second in: {spell.name}")
