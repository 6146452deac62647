"""A package keeps its countries and caps, and gives a session's segment one sponsor at every edge."""
from collections import Counter
from typing import Iterator

from .history import SEGMENT_MS, Finding, History


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        for name, terms in viewer.match.packages.items():
            turns: dict[int, str] = {}
            for copy in (one for one in viewer.deliveries if not one.segment.overlay["plain"]):
                sponsor, chosen = (
                    copy.segment.overlay["sponsor"],
                    copy.segment.viewer.get("preferences") or {},
                )
                if chosen.get("sponsor") == name and turns.setdefault(copy.number, sponsor) != sponsor:
                    yield Finding("packages.turn_changes", f"{copy.exchange} is not {turns[copy.number]}'s")
            shown, country = Counter(turns.values()), viewer.join.country
            for term in (term for term in terms if shown[term["sponsor"]]):
                seconds = shown[term["sponsor"]] * SEGMENT_MS / 1000
                if country not in term.get("countries", [country]) or seconds > term.get("cap_s", seconds):
                    yield Finding("packages.terms", f"{viewer.join} in {country} had {seconds} s of {term}")
