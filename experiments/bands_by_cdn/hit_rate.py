#!/usr/bin/env python3
"""How often a cache would have a segment with a viewer's bands, if each combination were an object.

It draws choices as a rehearsal does. One perfect cache is assumed: it fetches each object once, and keeps it.
journal/cdn.md has the results.
"""
import random

CATALOGUES = ((20, 12, 20), (5, 3, 4))  # languages, stats layers and sponsors
AUDIENCES = (1_000, 30_000, 300_000)  # of one cache
SKEW = 1.1
RUNG_SHARES = (0.6, 0.3, 0.1)
SEGMENT_MB = (1.5, 0.75, 0.2)


def main() -> None:
    draw = random.Random(39)
    print("combinations  viewers  hit rate  Gbit/s from the edges")
    for sizes in CATALOGUES:
        weights = [[rank**-SKEW for rank in range(1, size + 1)] for size in sizes] + [list(RUNG_SHARES)]
        for viewers in AUDIENCES:
            objects = set(zip(*(draw.choices(range(len(each)), each, k=viewers) for each in weights)))
            gbit_s = sum(SEGMENT_MB[each[-1]] for each in objects) * 8 / 2 / 1000
            combinations = sizes[0] * sizes[1] * sizes[2]
            print(f"{combinations:12} {viewers:8} {1 - len(objects) / viewers:9.1%} {gbit_s:9.1f}")


main()
