"""A withdrawn sponsor is in no segment published afterwards, and the first that remains stands in."""
import json
from typing import Iterator

from ..record import Exchange
from .history import NEVER, Finding, History, Match


def _withdrawal(match: Match, sponsor: str) -> tuple[int, int]:
    """When it was first asked for, and when it was confirmed."""
    requests = [one for one in match.requests.get(f"sponsors/{sponsor}", []) if one.method == "DELETE"]
    return (
        min((request.began for request in requests), default=NEVER),
        min((request.ended for request in requests if request.ok), default=NEVER),
    )


def is_withdrawn(match: Match, refusal: Exchange) -> bool:
    return (
        refusal.status == 422
        and refusal.path.endswith(("/sessions", "/preferences"))
        and _withdrawal(match, json.loads(refusal.sent)["sponsor"])[0] <= refusal.ended
    )


def may_stand_for(match: Match, number: int, chosen: str) -> Iterator[str]:
    """The chosen sponsor, and then each in the catalogue's order for as long as the last may be withdrawn."""
    if chosen in match.packages:
        yield from (term["sponsor"] for term in match.packages[chosen])
        return
    base = match.segments.get(number)
    for sponsor in (chosen, *match.sponsors):
        yield sponsor
        if not base or _withdrawal(match, sponsor)[0] > base.confirmed:
            return


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        for delivery in viewer.deliveries:
            sponsor, base = delivery.segment.overlay.get("sponsor"), viewer.match.segments.get(
                delivery.number
            )
            if base and _withdrawal(viewer.match, sponsor)[1] < base.sent:
                yield Finding("sponsors.withdrawn", f"{delivery.exchange} still shows {sponsor}")
