"""A key never changes, serves its time, and is the one that playlists name. `History` does the decrypting."""
import itertools
import re
from typing import Iterator

from .. import cenc
from ..segment import number_of
from .history import SEGMENT_MS, Finding, History, Match


def judge(history: History) -> Iterator[Finding]:
    for answer in (one for one in history.exchanges if "/keys/" in one.path and one.ok):
        if answer.content != history.keys[answer.path.rsplit("/", 1)[1]]:
            yield Finding("encryption.key_changes", f"{answer} is not what another viewer got")
    for match in (match for match in history.matches.values() if match.rotate_s):
        used: dict[int, set[str]] = {}
        for viewer in match.viewers:
            for copy in viewer.deliveries + [one for one in viewer.extras if one.tone_hz is not None]:
                if used.setdefault(copy.number, ids := cenc.key_ids(copy.segment.base)) != ids:
                    yield Finding(
                        "encryption.key_changes", f"{copy.exchange} is not under {used[copy.number]}"
                    )
        yield from _judge_rotation(match, used)
        yield from _judge_playlists(match, used)


def _judge_rotation(match: Match, used: dict[int, set[str]]) -> Iterator[Finding]:
    """Only the last key may serve less than `rotate_s`. Three times that is taken for no rotation."""
    runs = [list(numbers) for _, numbers in itertools.groupby(sorted(used), used.get)]
    for run in runs:
        seconds = (run[-1] + 1 - run[0]) * SEGMENT_MS / 1000
        is_bounded = run[0] - 1 in used and run[-1] + 1 in used
        if seconds > 3 * match.rotate_s or is_bounded and seconds < match.rotate_s:
            yield Finding("encryption.rotation", f"{match.name} has one key from {run[0]} to {run[-1]}")


def _judge_playlists(match: Match, used: dict[int, set[str]]) -> Iterator[Finding]:
    answers = {one.body: one for viewer in match.viewers for one in viewer.requests("GET", ".m3u8") if one.ok}
    for playlist, answer in answers.items():
        named: set[str] = set()
        for line in playlist.splitlines():
            if line.startswith("#EXT-X-KEY:"):
                named = set(re.findall(r'URI="keys/(\w+)"', line))
            elif line and line[0] != "#" and used.get(number_of(line), named) != named:
                yield Finding("encryption.wrong_key_listed", f"{answer} lists {line} under {named}")
