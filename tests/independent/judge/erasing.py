"""A session that the operator has ended stays ended, and an erased member's record does not come back."""
import json
from typing import Iterator

from ..record import Exchange
from .history import NEVER, Finding, History, Viewer
from .impressions import Book

_ENDING_MS = 3000


def _erasures(viewer: Viewer) -> list[Exchange]:
    requests = viewer.match.requests.get("members/erase", [])
    return [one for one in requests if json.loads(one.sent)["sub"] == viewer.join.member]


def _endings(viewer: Viewer) -> list[Exchange]:
    """The operator's requests that can have ended the session."""
    revocations = viewer.match.requests.get(f"sessions/{viewer.session}", [])
    return revocations + [one for one in _erasures(viewer) if not one.ok or one.ended >= viewer.join.began]


def is_ended(viewer: Viewer, refusal: Exchange) -> bool:
    return refusal.status == 403 and any(one.began <= refusal.ended for one in _endings(viewer))


def _ended_at(viewer: Viewer) -> int:
    return min(
        (one.ended for one in _endings(viewer) if one.ok and one.began > viewer.join.ended), default=NEVER
    )


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        if (ended := _ended_at(viewer)) == NEVER:
            continue
        for delivery in viewer.deliveries:
            where = delivery.exchange
            if where.began > ended + _ENDING_MS and delivery.segment.viewer["preferences"]:
                yield Finding("erasing.still_served", f"{where}, though its session ended at {ended}")
        for number, one in Book(viewer).impressions.items():
            if one.acknowledged > ended + _ENDING_MS and one.confirmed != NEVER:
                yield Finding("erasing.still_earns", f"{viewer.join.actor} had {number} confirmed: {one}")
    for joins in history.joins.values():
        if viewers := [history.viewers[join.actor] for join in joins if join.status == 201]:
            yield from _judge_counts(joins, _erasures(viewers[0]))


def _judge_counts(joins: list[Exchange], erasures: list[Exchange]) -> Iterator[Finding]:
    """An erasure finds the sessions since the last one. A repeat may find that its first try did that."""
    since, repeated = 0, False
    for erasure in erasures:
        if erasure.ok:
            recent = [join for join in joins if since <= join.ended and join.began <= erasure.ended]
            least = 0 if repeated else sum(join.ok and join.ended < erasure.began for join in recent)
            if not least <= erasure.json()["sessions_ended"] <= len(recent):
                yield Finding("erasing.count", f"{erasure} {erasure.body}, after {len(recent)} joins")
            since = erasure.began
        repeated = not erasure.ok
