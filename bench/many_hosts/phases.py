"""The spans of a scenario that its table describes. Hosts watch themselves closely in those."""

from typing import Any, NamedTuple

LENGTH_S = 10
PERIOD_S = 2  # segments are uploaded at the odd seconds
MOST_HAPPENINGS = 4


class Phase(NamedTuple):
    name: str
    begin: int

    @property
    def end(self) -> int:
        return self.begin + LENGTH_S

    @property
    def seconds(self) -> range:
        """Between its bursts, from before the first to after the last."""
        return range(self.begin, self.end + 1, PERIOD_S)


def between_bursts(second: float) -> int:
    return int(second // PERIOD_S * PERIOD_S)


def phases_of(scenario: dict[str, Any]) -> list[Phase]:
    """The first joins, the calm before anything happens, the first happenings, and the end."""
    last = between_bursts(scenario["duration_s"] - LENGTH_S)
    happenings = {between_bursts(each["at_s"]): each["do"] for each in scenario["happening"]}
    found = [Phase(happenings[at], at) for at in sorted(happenings)[:MOST_HAPPENINGS] if at <= last]
    calm = [Phase("calm", found[0].begin - LENGTH_S)] if found else []
    wanted = [*found, *calm, Phase("end", last), Phase("first joins", 0)]
    by_begin = {phase.begin: phase for phase in reversed(wanted) if phase.begin >= 0}
    return [by_begin[begin] for begin in sorted(by_begin)]
