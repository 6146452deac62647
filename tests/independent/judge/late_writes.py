"""A write that ran late never undoes one that its sender made afterwards."""
from typing import Callable, Iterator

from ..record import Exchange
from .history import Finding, History

_LONGEST_LIFE_MS = 2000  # A write that has lain at a node for 1.5 s is dropped, and it has to get there.
_PUBLISHED_MS = 4300  # By then a segment under a new init has been published and has spread.


def standing(
    attempts: list[Exchange],
    writes: list[Exchange],
    confirmed_by: int,
    outranks: Callable[[Exchange, Exchange], bool] = lambda write, attempt: False,
) -> list[Exchange]:
    """Those attempts that were not refused, and that none of the writes confirmed by then has replaced."""
    confirmed = [write for write in writes if write.ok and write.ended <= confirmed_by]
    return [
        attempt
        for attempt in attempts
        if not 400 <= attempt.status < 500
        and not any(
            write.began > min(attempt.ended, attempt.began + _LONGEST_LIFE_MS) or outranks(write, attempt)
            for write in confirmed
        )
    ]


def judge(history: History) -> Iterator[Finding]:
    for viewer in (viewer for viewer in history.viewers.values() if not viewer.match.pixels):
        writes = viewer.match.requests["init"]
        for reading in (one for one in viewer.requests("GET", "/init.mp4") if one.status == 200):
            attempts = [write for write in writes if write.sent == reading.body]
            if not standing(attempts, writes, reading.began - _PUBLISHED_MS):
                yield Finding("publishing.late_init", f"{reading} is not the init that was published last")
    for reading in (one for one in history.operating if one.ok and one.path == "/v1/cluster"):
        for node in (node for node in reading.json()["nodes"] if node.get("state") == "draining"):
            writes = [one for one in history.operating if f"/machines/{node['name']}/" in one.path]
            drains = [one for one in writes if one.path.endswith("/drain") and one.began <= reading.ended]
            if not standing(drains, writes, reading.began - _PUBLISHED_MS):
                yield Finding("operating.late_drain", f"{reading} has {node['name']} draining")
