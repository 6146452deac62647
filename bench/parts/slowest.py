"""What a bad owner, a slow disk or a demanding client does to everyone else, on one site of six machines.

Faults begin as a burst does. Probes are extra viewers with uniformly random, and so mostly rare, choices.
They give the wait at the machines that a fault did not hit, which the rehearsal does not keep apart.
"""

import os
import random
import time
import urllib.request
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from statistics import median

from callers import Call, Members, loop_over
from harness import request
from plays import SEGMENT_S, Figures, Play, Stage, compare, parser, verdict

DURATION_S = 26
TROUBLE_AT_S, TROUBLE_FOR_S = 11, 10
PROBES = 60


def probe(stage: Stage, url: str, number: int, choices: dict[str, str]) -> list[float]:
    """The waits of the segments that came during the trouble."""
    # A joiner is placed on its own owner. After a change it depends on any machine.
    request(f"{url}/preferences", verb="PUT", body=choices)
    waits_ms = []
    while time.time() < stage.start_s + TROUBLE_AT_S + TROUBLE_FOR_S - SEGMENT_S / 2:
        with urllib.request.urlopen(f"{url}/{number}.m4s", timeout=DURATION_S) as answer:
            answer.read()
            arrived_s = int(answer.headers["Touchline-Arrived"]) / 1000
        if arrived_s > stage.start_s + TROUBLE_AT_S - SEGMENT_S / 2:
            waits_ms.append((time.time() - arrived_s) * 1000)
        number += 1
    return waits_ms


def with_probes(play: Play, seed: int) -> Figures:
    probes = []

    def meanwhile(stage: Stage) -> Figures:
        stage.sleep_until(5)
        members, edges = Members(stage.cluster, stage.match), stage.cluster.having("edge")
        with ThreadPoolExecutor(PROBES) as pool:
            for _ in range(PROBES):
                url, newest = members.join(random.choice(edges))
                machine = next(edge.name for edge in edges if url.startswith(edge.url))
                probes.append((machine, pool.submit(probe, stage, url, newest, members.choose())))
        return {}

    report, _ = play.perform(seed, meanwhile)
    for finding in report["findings"][:4]:
        print(" ", finding["kind"], finding["detail"])
    hit = {word for each in report["happenings"] for word in each["target"].split()}
    waits_ms = [waits.result() for machine, waits in probes if machine not in hit]
    worst_ms = [max(segment) for segment in zip(*waits_ms)]
    return verdict(report) | {
        "probes_first_ms": worst_ms[0],
        "probes_later_ms": median(worst_ms[1:]),
        "probes_max_ms": max(worst_ms),
        "bystanders_hurt": report["bystanders_hurt"],
        "displaced_max_ms": report["displaced_max_ms"],
    }


def changes(members: Members, url: str, _newest: int) -> list[Call]:
    return [("PUT", f"{url}/preferences", members.choose()) for _ in range(5000)]


def old_segments(_members: Members, url: str, newest: int) -> list[Call]:
    return [("GET", f"{url}/{random.randint(0, newest)}.m4s", None) for _ in range(5000)]


def both(members: Members, url: str, newest: int) -> list[Call]:
    return [
        call
        for pair in zip(changes(members, url, newest), old_segments(members, url, newest))
        for call in pair
    ]


def with_a_loop(play: Play, calls: Callable[[Members, str, int], list[Call]], seed: int) -> Figures:
    def meanwhile(stage: Stage) -> Figures:
        stage.sleep_until(TROUBLE_AT_S - 1)
        members = Members(stage.cluster, stage.match)
        looped = loop_over(calls(members, *members.join(stage.cluster.having("edge")[0])), 32, TROUBLE_FOR_S)
        return {"calls_a_second": looped["a_second"]}

    report, found = play.perform(seed, meanwhile)
    return verdict(report) | found


def main() -> None:
    arguments = parser(__doc__)
    arguments.add_argument("program")
    arguments.add_argument("slow_flush", help="libslow_flush.so, from experiments/slow_flush")
    options = arguments.parse_args()
    quiet = Play(options.program, sites=1, machines=6, viewers=6000, duration_s=DURATION_S)

    def hitting(**fault: float | str) -> Play:
        where: dict[str, float | str] = {
            "at_s": TROUBLE_AT_S,
            "for_s": TROUBLE_FOR_S,
            "target": "machine:random",
        }
        return replace(quiet, happenings=[where | fault])

    def flushing_slowly(path: str) -> Play:
        library = os.path.abspath(options.slow_flush)
        return replace(
            quiet, environment={"LD_PRELOAD": library, "SLOW_FLUSH_PATH": path, "SLOW_FLUSH_MS": "400"}
        )

    def storm(at_s: float) -> Play:
        return replace(quiet, happenings=[{"at_s": at_s, "do": "reconnect", "share": 0.5}])

    plays = {
        "quiet": quiet,
        "frozen owner": hitting(do="pause"),
        "killed owner": hitting(do="kill"),
        "owner at half speed": hitting(do="slow", share=0.5),
        "owner at a quarter": hitting(do="slow", share=0.25),
        "owner at a tenth": hitting(do="slow", share=0.1),
        "slow flush, one edge": flushing_slowly("/s0-m1/"),
        "slow flush, every edge": flushing_slowly("/s0-m"),
        "reconnects between bursts": storm(TROUBLE_AT_S - 1),
        "reconnects in a burst": storm(TROUBLE_AT_S),
    }
    cases: dict[str, Callable[[int], Figures]] = {
        name: partial(with_probes, play) for name, play in plays.items()
    }
    cases |= {
        f"loop of {calls.__name__}": partial(with_a_loop, quiet, calls)
        for calls in (changes, old_segments, both)
    }
    compare(cases, options)


if __name__ == "__main__":
    main()
