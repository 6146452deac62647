"""A model of how long two followers of etcd 3.4 take to replace a lost leader, for several sets of timeouts.

    python3 experiments/regions/elections.py RTT_MS
"""
import itertools
import random
import sys

TRIALS = 50_000
# Of promise 4's 2.3 s, the rest goes on the repeated write and on the way to the sites.
LATE_AFTER_MS = 1700


def election_ms(timeouts_ms: tuple[int, int], rtt_ms: int) -> float:
    def first_heeded_ms(own_ms: int, other_ms: int) -> float:
        """A follower ignores pre-votes until its own timeout has passed."""
        drawn_ms = random.uniform(own_ms, 2 * own_ms)
        return next(at_ms for at_ms in itertools.count(drawn_ms, drawn_ms) if at_ms + rtt_ms / 2 >= other_ms)

    asked_ms = [first_heeded_ms(*timeouts_ms), first_heeded_ms(*reversed(timeouts_ms))]
    while abs(asked_ms[0] - asked_ms[1]) < rtt_ms / 2:  # each votes for itself
        asked_ms = [at + rtt_ms + random.uniform(each, 2 * each) for at, each in zip(asked_ms, timeouts_ms)]
    return min(asked_ms) + 2 * rtt_ms


def main() -> None:
    rtt_ms = int(sys.argv[1])
    random.seed(1)
    alike = [(each, each, each) for each in (200, 250, 300, 350, 450, 600)]
    for three in [*alike, (300, 400, 550), (300, 600, 1200), (200, 350, 600)]:
        pairs = itertools.combinations(three, 2)
        took_ms = sorted(election_ms(pair, rtt_ms) for pair in pairs for _ in range(TRIALS))
        late = sum(each > LATE_AFTER_MS for each in took_ms) / len(took_ms)
        print(f"{three}: median {took_ms[len(took_ms) // 2]:.0f} ms, and {late:.1%} too late")


main()
