"""Sound is the match's tone, or in a break an ad's. A single frame is its segment's first."""
from typing import Iterator

from .. import media
from .history import Delivery, Finding, History, Match


def judge(history: History) -> Iterator[Finding]:
    for viewer in history.viewers.values():
        for copy in (one for one in viewer.extras if not one.is_slate):
            yield from (_judge_frame if copy.tone_hz is None else _judge_sound)(viewer.match, copy)


def _judge_sound(match: Match, copy: Delivery) -> Iterator[Finding]:
    if copy.tone_hz != media.MATCH_HZ and (copy.tone_hz != media.AD_HZ or copy.number not in match.breaks):
        yield Finding("sound.wrong", f"{copy.exchange} has {copy.tone_hz} Hz")


def _judge_frame(match: Match, copy: Delivery) -> Iterator[Finding]:
    wholes = [
        one
        for one in match.copies.get(copy.number, [])
        if one.track == copy.track and not (one.part or one.ads or one.is_slate)
    ]
    if wholes and media.first_slice(wholes[0].clear) != media.first_slice(copy.clear):
        yield Finding("pictures.other_frame", f"{copy.exchange} is not the start of {wholes[0].exchange}")
