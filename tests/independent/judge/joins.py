"""A site that is cut off from the other nodes tells a newcomer where else to join."""
from typing import Iterator
from urllib.parse import urlsplit

from .history import Finding, History

_SECOND_TRY_MS = 1000


def judge(history: History) -> Iterator[Finding]:
    for joins in history.joins.values():
        for refusal in (join for join in joins if join.status == 503):
            for spell in history.during("cut_off", refusal.began, refusal.began):
                cut_off = spell.name.split()
                if refusal.node not in cut_off:
                    continue
                named = {urlsplit(url).netloc for url in refusal.json().get("edges", [])} - set(cut_off)
                if not named:
                    yield Finding("joins.no_other_edges", f"{refusal} {refusal.body}")
                tries = [
                    join for join in joins if join.node in named and 0 <= join.began - refusal.ended < 100
                ]
                limit = refusal.began + _SECOND_TRY_MS
                if tries and not any(join.ok and join.ended <= limit for join in joins):
                    yield Finding("delay.join", f"{refusal}, and then {tries[-1]}", (refusal.began, limit))
