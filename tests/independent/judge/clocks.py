"""No node's own clock is believed, and an origin whose clock is wrong says so."""
from typing import Iterator

from .history import Finding, History

_TOLERATED_MS = 2000  # An origin is healthy up to this far from the others.


def judge(history: History) -> Iterator[Finding]:
    for answer in (one for one in history.operating if one.path == "/healthz" and one.ok):
        if any(
            spell.name == answer.node for spell in history.during("wrong_clock", answer.began, answer.began)
        ):
            yield Finding("clocks.unnoticed", f"{answer}, though its clock is wrong")
    for viewer in history.viewers.values():
        for delivery in viewer.deliveries:
            where, base = delivery.exchange, viewer.match.segments.get(delivery.number)
            arrived = where.headers.get("touchline-arrived")
            if (
                base
                and arrived
                and not base.sent - _TOLERATED_MS <= int(arrived) <= where.ended + _TOLERATED_MS
            ):
                yield Finding("clocks.believed", f"{where} arrived at {arrived}, and was sent at {base.sent}")
