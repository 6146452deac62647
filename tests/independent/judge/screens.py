"""A shared session gets about one screen's worth from 30 s on. `sequence` reports a 429 to anyone else."""
from typing import Iterator

from .history import SEGMENT_MS, Finding, History

_HELD_AFTER_MS = 30_000
_MOST_SCREENS = 1.5  # The manual says about 1.1, and each edge's ration is in whole segments.


def judge(history: History) -> Iterator[Finding]:
    for spell in (spell for spell in history.spells if spell.kind == "shared"):
        held = range(spell.began + _HELD_AFTER_MS, spell.ended)
        sent = sum(copy.exchange.ended in held for copy in history.viewers[spell.name].deliveries)
        if not 0.5 <= (screens := sent * SEGMENT_MS / len(held)) <= _MOST_SCREENS:
            yield Finding("screens.not_held", f"{spell.name} got {screens:.1f} screens' worth")
