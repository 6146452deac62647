"""A fallback raises the alarm when a viewer's machine goes silent, and holds no standby beyond its wait."""
from typing import Iterator

from .history import Finding, History

_ALARM_MS = 1000  # The documents say about 180 ms, and longer on a starved machine.
_SILENCE_MS = 500


def judge(history: History) -> Iterator[Finding]:
    for request in (one for viewer in history.viewers.values() for one in viewer.requests("GET", "/standby")):
        if request.ended > (due := request.began + int(request.parameter("wait"))) + _SILENCE_MS:
            yield Finding("standby.held_too_long", str(request), (due, request.ended))
        for spell in history.during("silent", request.began, request.ended):
            if (
                request.parameter("from") in spell.name.split()
                and request.began < spell.began < due - _ALARM_MS
            ):
                if "touchline-silent" not in request.headers or request.ended > spell.began + _ALARM_MS:
                    yield Finding(
                        "standby.no_alarm",
                        f"{request}, with {request.parameter('from')} silent from {spell.began}",
                        (spell.began, request.ended),
                    )
