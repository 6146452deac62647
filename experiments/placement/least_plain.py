"""Sets the plain share in a report of scenarios/overload.toml against the least that the CPU allowed.

Usage: least_plain.py REPORT.json COMPOSITES
COMPOSITES is how many one site can make before a segment's deadline. The least is found by drawing each
site's viewers as the scenario does, and making that many of their combinations, the most watched first.
"""

import json
import random
import sys
from collections import Counter

CATALOGUE = (24, 28, 40)
SKEW = 1.1
SCATTER_S, SCATTER_SHARE = 50, 0.8
STRETCHES = {"before the scatter": (34, 50), "after it": (56, 60), "network full": (110, 140)}


def least_plain(viewers: int, scattered_share: float, composites: int) -> int:
    """How many of one site's viewers must go without."""
    scattered = round(viewers * scattered_share)
    columns = [
        random.choices(range(size), [rank**-SKEW for rank in range(1, size + 1)], k=viewers - scattered)
        + random.choices(range(size), k=scattered)
        for size in CATALOGUE
    ]
    return viewers - sum(count for _, count in Counter(zip(*columns)).most_common(composites))


def main(path: str, composites: int) -> None:
    """Prints a line for each stretch of the match."""
    random.seed(1)
    with open(path, encoding="utf-8") as file:
        seconds = json.load(file)["by_second"]
    scattered = SCATTER_SHARE * seconds["viewers"][SCATTER_S]
    for name, (first, last) in STRETCHES.items():
        sites = [by_second[(first + last) // 2] for by_second in seconds["viewers_by_site"].values()]
        share = scattered / sum(sites) if first > SCATTER_S else 0
        least = sum(least_plain(viewers, share, composites) for viewers in sites) / sum(sites)
        seen = sum(seconds["plain"][first:last]) / sum(seconds["answers"][first:last])
        print(f"{name}: {seen:.1%} plain, least {least:.1%}")


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
