"""What the origins confirm is kept, and of two rivals exactly one wins."""
from typing import Iterator

from ..record import Exchange
from .history import Finding, History, Match, Stored, is_in_parts, offered


def judge(history: History) -> Iterator[Finding]:
    for match in history.matches.values():
        for route, stored in (("segments", match.segments), ("events", match.events)):
            for request in (one for one in match.requests[route] if not is_in_parts(one)):
                yield from _judge_answer(match, request, stored)


def _judge_answer(match: Match, request: Exchange, stored: dict[int, Stored]) -> Iterator[Finding]:
    offer = offered(request)
    beaten = any(place in stored and stored[place].value != value for place, value in offer.items())
    if request.ok and beaten:
        yield Finding("publishing.two_winners", f"{request}, but something else was confirmed there")
    if request.status == 409 and not beaten and request.ended < match.ending:
        yield Finding("publishing.forgotten", f"{request}, with no gap and no rival: {request.body}")
    if request.status == 201 and stored[min(offer)].confirmed < request.began:
        yield Finding("publishing.forgotten", f"{request}, though it had been confirmed before")
    if request.status == 200 and request.method == "POST" and request.json()["stored_through"] < max(offer):
        yield Finding("publishing.forgotten", f"{request}: {request.body} for a batch up to {max(offer)}")
