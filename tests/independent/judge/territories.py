"""From 4 s after a rule, a viewer whom it bars gets only slates. Nobody else ever gets one."""
import itertools
import json
from dataclasses import dataclass
from typing import Iterator

from ..record import Exchange
from .history import NEVER, Delivery, Finding, History, Match, Viewer

_GRACE_MS = 4000


@dataclass
class _Blackout:
    asked: int
    confirmed: int
    lifting: int = NEVER
    lifted: int = NEVER

    def binds(self, began: int, ended: int) -> bool:
        return self.confirmed + _GRACE_MS < began and ended < self.lifting


def _bars(rule: dict[str, list[str]], country: str) -> bool:
    return country not in rule["allow"] if "allow" in rule else country in rule["deny"]


def _blackouts(match: Match, country: str) -> list[_Blackout]:
    """The operator repeats each rule until it is confirmed, and only then sends another."""
    found: list[_Blackout] = []
    rules = match.requests.get("rights", [])
    for bars, group in itertools.groupby(rules, lambda rule: _bars(json.loads(rule.sent), country)):
        attempts = list(group)
        times = attempts[0].began, min((one.ended for one in attempts if one.ok), default=NEVER)
        if bars:
            found.append(_Blackout(*times))
        elif found:
            found[-1].lifting, found[-1].lifted = times
    return found


def is_barred(match: Match, join: Exchange) -> bool:
    return (
        join.status == 403
        and (join.json().get("blackout"), join.json().get("country")) == (True, join.country)
        and any(
            one.asked <= join.ended and join.began <= one.lifted for one in _blackouts(match, join.country)
        )
    )


def may_be_held(viewer: Viewer, copy: Delivery) -> bool:
    """It is a later part of a segment that was open during a blackout, so it may hold the picture still."""
    base = viewer.match.segments.get(copy.number)
    return copy.follows_slate or any(
        copy.part and base and one.asked <= copy.exchange.ended and base.sent <= one.lifted
        for one in _blackouts(viewer.match, viewer.join.country)
    )


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        blackouts = _blackouts(viewer.match, viewer.join.country)
        if any(one.binds(viewer.join.began, viewer.join.ended) for one in blackouts):
            yield Finding("territories.joined", f"{viewer.join} is from {viewer.join.country}")
        for copy in viewer.deliveries + viewer.extras:
            yield from _judge_copy(viewer, copy, blackouts)


def _judge_copy(viewer: Viewer, copy: Delivery, blackouts: list[_Blackout]) -> Iterator[Finding]:
    where = copy.exchange
    if (copy.is_slate or copy.follows_slate) and copy.segment.viewer.get("receipt"):
        yield Finding("territories.slate_earns", f"{where}")
    if not copy.is_slate:
        # A URL at the CDN cannot be taken back once it has been listed.
        base = viewer.match.segments.get(copy.number)
        began = base.sent if base and where.is_at_cdn else where.began
        for one in (one for one in blackouts if one.binds(began, where.ended)):
            yield Finding("territories.shown", f"{where}, {where.began - one.confirmed} ms after the rule")
        return
    lifted = max((one.lifted for one in blackouts if one.asked <= where.ended), default=0)
    if where.began > lifted + _GRACE_MS:
        yield Finding(
            "territories.needless_slate",
            f"{where}",
            (where.began - _GRACE_MS, where.ended) if lifted else None,
        )
