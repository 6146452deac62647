"""A member earns in at most five sessions at a time, and nothing from long before a join."""
from collections import defaultdict
from typing import Iterator

from ..record import Exchange
from .history import NEVER, Finding, History, Viewer
from .impressions import Book, counted_in

_SESSIONS = 5
_SEGMENTS_BEFORE_JOIN = 5
_GAPS_KEPT = 15
_TRANSIT_MS = 300
_SILENT_REPLICA_MS = 3000
_ENDING_MS = 4000  # An ended session loses its place within 3 s.


def _is_recent(viewer: Viewer, number: int) -> bool:
    return viewer.match.rewinds or bool(number >= viewer.join.json()["next_segment"] - _SEGMENTS_BEFORE_JOIN)


def _newest_as_join_began(viewer: Viewer) -> int:
    """The join's answer names a later one if that reached the edge meanwhile."""
    newest: int = viewer.join.json()["next_segment"]
    while (base := viewer.match.segments.get(newest)) and base.confirmed > viewer.join.began - _TRANSIT_MS:
        newest -= 1
    return newest


def _is_over_limit(history: History, join: Exchange, by: int) -> bool:
    return len(history.rival_joins(join, by)) >= _SESSIONS


def _an_edge_may_be_silent(history: History, join: Exchange) -> bool:
    return any(
        spell.edges for kind in ("fault", "outage") for spell in history.during(kind, join.began, join.ended)
    )


def _is_unclaimed(history: History, viewer: Viewer, number: int) -> bool:
    """It lies in a stretch that no earlier session fetched, and that is too long to be given up."""
    rivals = history.rival_joins(viewer.join, viewer.join.ended)
    if not viewer.match.rewinds or any(_an_edge_may_be_silent(history, one) for one in rivals):
        return False
    newest = viewer.join.json()["next_segment"]
    fetched = {
        copy.number
        for join in rivals
        if join.status == 201
        for copy in history.viewers[join.actor].deliveries
        if copy.exchange.began <= viewer.join.ended
    }
    before = max((one for one in fetched if one <= number), default=-1)
    after = min((one for one in fetched if one >= number), default=newest)
    return bool(number < newest and (after - before - 1) * _GAPS_KEPT > newest)


def must_earn(history: History, viewer: Viewer, number: int) -> bool:
    """A session that replaces another does not earn what that one may have, even at a silent replica."""
    if number in viewer.match.breaks:
        return False
    if _is_over_limit(history, viewer.join, viewer.join.ended):
        if _an_edge_may_be_silent(history, viewer.join):
            base = viewer.match.segments.get(number)
            return base is not None and base.sent > viewer.join.ended + _SILENT_REPLICA_MS
        base = viewer.match.segments.get(number - 1)
        return base is not None and base.sent > viewer.join.ended or _is_unclaimed(history, viewer, number)
    return _is_recent(viewer, number)


def is_surplus(history: History, join: Exchange) -> bool:
    return join.status == 429 and _is_over_limit(history, join, join.ended)


def is_ended(history: History, viewer: Viewer, refusal: Exchange) -> bool:
    """Only a join that did not come before this session's own can end it."""
    return (
        refusal.status == 403
        and _is_over_limit(history, viewer.join, refusal.ended)
        and any(join.ended >= viewer.join.began for join in history.rival_joins(viewer.join, refusal.ended))
    )


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        oldest = 0 if viewer.match.rewinds else _newest_as_join_began(viewer) - _SEGMENTS_BEFORE_JOIN
        for delivery in viewer.deliveries:
            if delivery.segment.viewer.get("receipt") and delivery.number < oldest:
                yield Finding("members.old_receipt", f"{delivery.exchange} after {viewer.join.body[:80]}")
        yield from _judge_refusals(viewer)
    for (_, member), joins in history.joins.items():
        viewers = [history.viewers[join.actor] for join in joins if join.status == 201]
        if len(viewers) > _SESSIONS:
            yield from _judge_member(member, viewers, max(join.ended for join in joins) + _ENDING_MS)


def _judge_refusals(viewer: Viewer) -> Iterator[Finding]:
    """A node that has refused a session knows that it has ended, and must not pass its held requests on."""
    requests = viewer.requests("GET", ".m4s")
    for refusal in (request for request in requests if request.status == 403):
        for moved in (one for one in requests if one.status == 307 and one.node == refusal.node):
            if moved.began <= refusal.ended < moved.ended - _TRANSIT_MS:
                yield Finding("members.ended_is_moved", f"{moved}, after {refusal}")


def _judge_member(member: str, viewers: list[Viewer], settled: int) -> Iterator[Finding]:
    earners: dict[int, set[str]] = defaultdict(set)
    for viewer in viewers:
        readings = (one for one in viewer.match.requests[f"impressions/{viewer.session}"] if one.ok)
        counted = [number for reading in readings for number, _ in counted_in(reading)]
        confirmed = [number for number, one in Book(viewer).impressions.items() if one.confirmed != NEVER]
        for number in counted + confirmed:
            earners[number].add(viewer.session)
    for number, sessions in earners.items():
        if len(sessions) > _SESSIONS:
            yield Finding("members.earns_too_much", f"{member} earned {number} in {len(sessions)} sessions")
    served = [
        viewer.join.actor
        for viewer in viewers
        if any(
            one.exchange.began > settled and one.segment.viewer["preferences"] for one in viewer.deliveries
        )
    ]
    if len(served) > _SESSIONS:
        yield Finding("members.too_many_sessions", f"after {settled}, all of these were served: {served}")
