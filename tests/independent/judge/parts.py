"""A segment in parts keeps whole parts of one upload, and closes short only when the rest does not come."""
from typing import Iterator

from .. import media
from ..record import Exchange
from .history import Finding, History, Match, Stored, is_in_parts, number_in, parts_sent

_CLOSE_MS = 2300  # As for any segment, from its last part.
_ELECTION_MS = 1000  # Time in which etcd does not answer is not counted.
_ON_PACE_MS = 1200  # Between two parts. A segment closes short after 1.7 s.
# While an upload is connected, its segment outlasts a stall, and closes short only after 4.5 s.
_STALL_MS = range(1000, 4000)
_STALLED_CLOSE_MS = _CLOSE_MS - 1700 + 4500


def is_absent(match: Match, refusal: Exchange) -> bool:
    """Whether a 404 is for a part that the segment does not have. One that came in one piece has none."""
    if refusal.status != 404 or not refusal.parameter("part"):
        return False
    if not (base := match.segments.get(number_in(refusal))):
        return False
    return base.declared == 1 or int(refusal.parameter("part")) >= _count(match, number_in(refusal))


def _count(match: Match, number: int) -> int:
    """How many parts a segment has. An encoder's are known only from the chunks of a whole copy."""
    if not match.pixels:
        return len(match.segments[number].parts)
    whole = next((copy.segment.base for copy in match.copies[number] if copy.part is None), b"")
    return sum(kind == b"mdat" for kind, _ in media.boxes(whole))


def may_be_last(match: Match, number: int, part: int) -> bool:
    """The check's encoders send all that they declare unless they die, so none usually ends short."""
    return number not in match.segments or part + 1 >= _count(match, number)


def judge(history: History) -> Iterator[Finding]:
    for match in history.matches.values():
        uploads: dict[int, list[Exchange]] = {}
        for request in match.requests["segments"]:
            if is_in_parts(request):
                uploads.setdefault(number_in(request), []).append(request)
        for number, requests in uploads.items():
            if base := match.segments.get(number):
                yield from _judge_answers(match, requests, base)
                if len(base.parts) < base.declared:
                    yield from _judge_short(history, match, requests, base)


def _judge_answers(match: Match, requests: list[Exchange], base: Stored) -> Iterator[Finding]:
    for request in requests:
        offer = parts_sent(request)
        if request.ok and offer != base.parts:
            yield Finding("publishing.two_winners", f"{request}, but {len(base.parts)} other parts were kept")
        if request.status == 201 and base.confirmed < request.began:
            yield Finding("publishing.forgotten", f"{request}, though it had closed before")
        is_the_rest = base.confirmed < request.began and offer[: len(base.parts)] == base.parts
        unsaid = None if is_the_rest and len(base.parts) < base.declared else len(base.parts)
        if request.status == 409 and request.json().get("parts_kept", unsaid) != len(base.parts):
            yield Finding("parts.kept_changes", f"{request} {request.body}, but it has {len(base.parts)}")
        before = match.segments.get(number_in(request) - 1)
        no_gap = before is None or before.confirmed < request.began
        if request.status == 409 and offer == base.parts and len(offer) == base.declared and no_gap:
            yield Finding("publishing.forgotten", f"{request}, with no gap and no rival: {request.body}")


def _held_open_until(history: History, upload: Exchange) -> int:
    """When it ended, or its origin was frozen or cut off for too long to keep the segment open."""
    stops = [
        spell.began
        for spell in history.during("held", upload.sent_at[-1], upload.ended)
        if upload.node in spell.name.split()
        and spell.ended > max(spell.began, upload.sent_at[-1]) + _CLOSE_MS + _ELECTION_MS
    ]
    return min([upload.ended, *stops])


def _judge_short(history: History, match: Match, requests: list[Exchange], base: Stored) -> Iterator[Finding]:
    number = number_in(requests[0])
    troubled = history.during("fault", base.sent, base.complete + _CLOSE_MS)
    calm = not history.during("fault", base.sent, base.complete + _STALLED_CLOSE_MS)
    longest_ms = _STALL_MS.stop if calm else _ON_PACE_MS
    on_pace = {
        request.node
        for request in requests
        if len(parts_sent(request)) == base.declared
        and request.began - requests[0].began < _ON_PACE_MS / 10
        and all(later - one < longest_ms for one, later in zip(request.sent_at, request.sent_at[1:]))
    }
    if len(on_pace) > (1 if troubled else 0):
        yield Finding(
            "parts.needlessly_short",
            f"{requests[0]} kept {len(base.parts)} of {base.declared} parts, all sent to {sorted(on_pace)}",
            (base.sent, base.confirmed),
        )
    copies = [
        one.exchange for one in match.copies[number] if one.part is None and one.exchange.role == "live"
    ]
    if copies:
        first = min(copies, key=lambda copy: copy.ended)
        allowed = _CLOSE_MS + _ELECTION_MS * any("etcd" in spell.name for spell in troubled)
        sendings = (one.sent_at[len(base.parts) - 1 :][:1] for one in requests if one.began < first.ended)
        newest = max([base.complete, *(at for times in sendings for at in times if at < first.ended - 300)])
        # Only a publisher that sent no further part excuses a delay. An origin that took none does not.
        stalled = (one for one in requests if parts_sent(one) == base.parts and one.began < first.ended)
        connected_ms = max((_held_open_until(history, one) - newest for one in stalled), default=0)
        if connected_ms >= _STALL_MS.start:
            allowed += min(connected_ms, _STALLED_CLOSE_MS - _CLOSE_MS)
        if first.ended > newest + allowed:
            yield Finding(
                "parts.closed_late", f"{first}, and its last part was sent at {newest}", (newest, first.ended)
            )
