"""Late against plain, on one overloaded site of four machines, and the least plain share that its CPU allows.

The rivals are the same program with other values of the tunable render_deadline_ms.
"""

import hashlib
import itertools
import os
import random
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from plays import STEADY_FROM_S, Figures, Play, Stage, compare, parser

CORES = 4
COST = 12_000
CATALOGUE = {"languages": 24, "stats": 28, "sponsors": 40}
DURATION_S = 28
PROMISE_MS = 2000
DESIGNS = {
    "ladder": "",
    "only late": "render_deadline_ms=60000",
    "plain at 300 ms": "render_deadline_ms=280",
}
AUDIENCES = {"1,500 skewed": (1500, 1.1), "8,000 skewed": (8000, 1.1), "5,000 flat": (5000, 0.0)}


def composite_ms(core: int) -> float:
    """The transform alone, by the OpenSSL call that the product makes."""
    os.sched_setaffinity(0, {core})
    count, began = 250, time.thread_time()
    for _ in range(count):
        hashlib.pbkdf2_hmac("sha256", bytes(4096), bytes(1000), COST)
    return (time.thread_time() - began) * 1000 / count


def min_plain_percent(viewers: int, skew: float, composites: int) -> float:
    """Draws audiences as the scenario does, and makes the most watched combinations of each."""
    draws, served = 20, 0
    for _ in range(draws):
        columns = (
            random.choices(range(size), [rank**-skew for rank in range(1, size + 1)], k=viewers)
            for size in CATALOGUE.values()
        )
        served += sum(count for _, count in Counter(zip(*columns)).most_common(composites))
    return 100 - 100 * served / draws / viewers


def measure(play: Play, seed: int) -> Figures:
    with ProcessPoolExecutor(CORES) as pool:
        each_ms = sum(pool.map(composite_ms, range(CORES))) / CORES
    report, work = play.perform(seed, partial(Stage.work_a_segment, segments=9))
    steady = slice(STEADY_FROM_S, DURATION_S - 2)
    answers, plain = (sum(report["by_second"][name][steady]) for name in ("answers", "plain"))
    least = partial(min_plain_percent, play.viewers, play.audience["choice_skew"])
    random.seed(seed)
    return {
        "plain_%": 100 * plain / answers,
        "least_%": least(int(CORES * PROMISE_MS / each_ms)),
        "least_for_those_made_%": least(round(work["composites"] or 0)),
        "composites": work["composites"],
        "composite_us": each_ms * 1000,
        "on_time_%": 100 * report["on_time_share"],
        "video_p50_ms": report["video_wait_ms"]["p50"],
        "video_max_ms": report["video_wait_ms"]["max"],
        "violations": sum(report["violations"].values()),
    }


def main() -> None:
    arguments = parser(__doc__)
    arguments.add_argument("program")
    options = arguments.parse_args()
    plays = {
        f"{audience}, {design}": Play(
            options.program,
            sites=1,
            machines=CORES,
            viewers=viewers,
            server_cores=f"0-{CORES - 1}",
            worker_cores=f"{CORES}-7",
            duration_s=DURATION_S,
            match={"cost": COST, **CATALOGUE},
            audience={"choice_skew": skew},
            environment={"TOUCHLINE_TUNABLES": tunables} if tunables else {},
        )
        for (audience, (viewers, skew)), (design, tunables) in itertools.product(
            AUDIENCES.items(), DESIGNS.items()
        )
    }
    compare({name: partial(measure, play) for name, play in plays.items()}, options)


if __name__ == "__main__":
    main()
