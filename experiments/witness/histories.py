#!/usr/bin/env python3
"""Which rules let two of etcd's three members start by themselves after a power loss, and what can they lose?

One write is confirmed, while all three machines run or one is down. The power fails, some disks come back
from copies that were made before that write, and one machine stays away. See journal/witnesses.md.
"""
from dataclasses import dataclass
from itertools import combinations, product
from typing import Callable

MACHINES = frozenset("012")
EDGES = "E"


@dataclass(frozen=True)
class History:
    down: str  # while the write was made; empty if none was
    restored: frozenset[str]
    absent: str
    edges_heard: bool  # if nothing waited for them

    def holders(self) -> frozenset[str]:
        return MACHINES - {self.down} - self.restored

    def is_in_reach(self) -> bool:
        return bool(self.holders() - {self.absent})


def by_what_edges_have_heard(history: History) -> bool:
    return history.is_in_reach() or not history.edges_heard or EDGES in history.restored


def by_who_was_left_out(history: History) -> bool:
    """A write waits for all three machines, or until the edges have flushed which one is left out."""
    return history.down in ("", history.absent) or EDGES in history.restored


def by_every_write(history: History) -> bool:
    """A write waits until the edges have flushed its index."""
    return history.is_in_reach() or EDGES in history.restored


RULES: list[Callable[[History], bool]] = [by_what_edges_have_heard, by_who_was_left_out, by_every_write]


def main() -> None:
    copies = [frozenset(some) for size in range(4) for some in combinations(sorted(MACHINES | {EDGES}), size)]
    histories = [History(*each) for each in product(["", *sorted(MACHINES)], copies, ["1"], [False, True])]
    plain = [history for history in histories if not history.restored]
    at_risk = [history for history in histories if history.holders() and not history.is_in_reach()]
    for starts in RULES:
        lost = [history for history in at_risk if starts(history)]
        print(f"{starts.__name__}: starts after {sum(map(starts, plain))} of {len(plain)} plain power losses")
        print(
            f"  loses the write in {len(lost)} of the {len(at_risk)} histories in which waiting would keep it"
        )
        for down, restored in sorted({(history.down, "".join(sorted(history.restored))) for history in lost}):
            print(f"  down: {down or 'none'}, restored: {restored}")


if __name__ == "__main__":
    main()
