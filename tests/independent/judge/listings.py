"""Long playlists, DASH manifests and timelines say what the segments hold. A shared URL hides every fault."""
import re
from typing import Iterator

from .. import dash, media
from ..record import Exchange
from ..segment import listed_numbers
from .history import Finding, History, Match


def judge(history: History) -> Iterator[Finding]:
    for match in history.matches.values():
        answers = [one for viewer in match.viewers for one in viewer.exchanges]
        yield from _judge_manifests(match, [one for one in answers if one.ok and one.path.endswith(".mpd")])
        for answer in answers:
            if answer.role == "native" and answer.status not in (200, 307):
                span, viewer = (answer.began, answer.ended), history.viewers[answer.actor]
                yield Finding(
                    "one_name.failed", f"{answer} {answer.body}", span, viewer.rests_on_cdn(answer.ended)
                )
            elif answer.ok and answer.parameter("start"):
                yield from _judge_long_playlist(answer)
            elif answer.ok and answer.path.endswith("/timeline"):
                yield from _judge_timeline(match, answer)


def _judge_long_playlist(answer: Exchange) -> Iterator[Finding]:
    start, numbers = int(answer.parameter("start")), listed_numbers(answer.body)
    first = start + sum(map(int, re.findall(r"SKIPPED-SEGMENTS=(\d+)", answer.body)))
    if (
        numbers != list(range(first, max(numbers, default=first) + 1))
        or f"#EXT-X-MEDIA-SEQUENCE:{start}\n" not in answer.body
        or "#EXT-X-GAP" in answer.body
    ):
        yield Finding("rewind.playlist", f"{answer} from {start} has a gap, or skips: {numbers}")


def _judge_timeline(match: Match, answer: Exchange) -> Iterator[Finding]:
    timeline = answer.json()
    marks = {team: sum(goal["team"] == team for goal in timeline["goals"]) for team in ("home", "away")}
    scores = [copy.segment.overlay["score"] for copy in match.copies.get(timeline["newest"], [])[:1]]
    if (
        timeline["first"] != 0
        or any(goal["segment"] > timeline["newest"] for goal in timeline["goals"])
        or any(marks[team] > score[team] for score in scores for team in marks)
    ):
        yield Finding("rewind.timeline", f"{answer} with a score of {scores}: {answer.body}")


def _judge_manifests(match: Match, answers: list[Exchange]) -> Iterator[Finding]:
    """Each track's listed times keep one distance from its segments' decoding times."""
    decoded = {
        (copy.track, copy.number): media.timing(copy.segment.base)[0]
        for viewer in (match.viewers if answers else [])
        for copy in viewer.deliveries + viewer.extras
        if not copy.part
    }
    distances: dict[int, int] = {}
    for answer in answers:
        for track, starts in dash.starts(answer.body).items():
            for number in (number for number in starts if (track, number) in decoded):
                distance = starts[number] - decoded[track, number]
                if distances.setdefault(track, distance) != distance:
                    yield Finding("dash.timeline", f"{answer} is {distance} ticks off at {track}/{number}")
