"""Times what users call besides live segments, at one edge of five sites of two, and the start of a cluster.

The nodes get cores 0 to 5. Each call is made by one client and then by 64 at once, each asking again as soon
as it is answered. experiments/publishing/measure.py times the origins.
"""

import argparse
import json
import os
import re
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from callers import Call, Members, loop_over
from harness import Cluster, request, running_cluster, seconds_until, started
from plays import Figures, Play, Stage, print_ranges

Rows = Iterator[tuple[str, Figures]]
RECEIPT = re.compile(rb'"receipt":"([^"]+)"')
MOST_RECEIPTS = 1000
SESSIONS = 2000
JOINING_MEMBERS = 30_000
PAUSE_S = 0.2


def time_each(calls: list[Call]) -> Figures:
    """Each once, with a pause longer than the spacing of flushes. The times include a new connection."""
    times_ms, failed = [], 0
    for verb, url, body in calls:
        time.sleep(PAUSE_S)
        began = time.monotonic()
        failed += request(url, "", verb, body)[0] != 200
        times_ms.append((time.monotonic() - began) * 1000)
    times_ms.sort()
    return {"p50_ms": times_ms[len(calls) // 2], "p99_ms": times_ms[len(calls) * 99 // 100], "failed": failed}


def alone_and_together(name: str, calls: list[Call], token: Callable[[], str] = str) -> Rows:
    alone, together = loop_over(calls, 1, 1, token), loop_over(calls, 64, 2, token)
    yield name, {
        "p50_ms": alone["p50_ms"],
        "p99_ms": alone["p99_ms"],
        "failed": (alone["failed"] or 0) + (together["failed"] or 0),
        "a_second_by_64": together["a_second"],
        "p99_ms_by_64": together["p99_ms"],
    }


def feed(program: str, cluster: Cluster, match: str, *options: str) -> list[str]:
    return [program, "feed", "--cluster", str(cluster.folder), "--match", match, *options]


def members_of(cluster: Cluster, match: str) -> Members:
    seconds_until(
        lambda: all(cluster.get(edge, f"/v1/matches/{match}/impressions") for edge in cluster.having("edge"))
    )
    return Members(cluster, match)


def gather_receipts(url: str, first: int) -> list[str]:
    receipts: list[bytes] = []
    for number in range(first, first + MOST_RECEIPTS):
        receipts += RECEIPT.findall(request(f"{url}/{number}.m4s")[1])
    return [receipt.decode() for receipt in receipts]


def acknowledgements(program: str, cluster: Cluster) -> Rows:
    hurried = feed(program, cluster, "long", "--speed", "150", "--duration", "9000", "--cost", "1")
    with started(hurried, cluster.folder / "logs" / "long.log"), ThreadPoolExecutor(6) as pool:
        members = members_of(cluster, "long")
        urls, firsts = zip(*(members.join(cluster.having("edge")[0]) for _ in range(6)))
        gathered = list(pool.map(gather_receipts, urls, firsts))
    singles: list[Call] = [("POST", f"{urls[0]}/acks", {"receipts": [receipt]}) for receipt in gathered[0]]
    batches: list[Call] = [
        ("POST", f"{url}/acks", {"receipts": each}) for url, each in zip(urls[1:], gathered[1:])
    ]
    yield "acknowledge 1, new", time_each(singles[:50])
    yield f"acknowledge {min(map(len, gathered)):,}, new", time_each(batches)
    yield from alone_and_together("acknowledge 1, repeated", singles)
    yield from alone_and_together("acknowledge 1,000, repeated", batches)


def sessions(members: Members, cluster: Cluster) -> Rows:
    edge = cluster.having("edge")[0]
    urls = [url for url, _ in (members.join(edge) for _ in range(SESSIONS)) if url.startswith(edge.url)]
    changes: list[Call] = [("PUT", f"{url}/preferences", members.choose()) for url in urls]
    yield "change preferences, now and then", time_each(changes[:50])
    yield from alone_and_together("change preferences", changes)
    yield "change preferences, 1,000 at once", loop_over(changes, 1000, 3)
    for resource in ("preferences", "master.m3u8", "live.m3u8"):
        yield from alone_and_together(f"GET {resource}", [("GET", f"{url}/{resource}", None) for url in urls])


def operations(cluster: Cluster) -> Rows:
    totals = "/v1/matches/long/impressions"
    for role, target in (
        ("edge", totals),
        ("edge", "/metrics"),
        ("origin", f"{totals}?by=stretch"),
        ("origin", "/v1/status"),
    ):
        calls: list[Call] = [("GET", cluster.having(role)[0].url + target, None)]
        yield from alone_and_together(
            f"GET {target} at an {role}", calls, lambda: str(cluster.operator_token)
        )


def one_cluster(program: str, folder: Path) -> Rows:
    with running_cluster(
        program, folder, "--sites", "5", "--machines", "2", "--capacity", "1000000"
    ) as cluster:
        edge = cluster.having("edge")[0]
        yield from acknowledgements(program, cluster)
        with started(feed(program, cluster, "final"), folder / "logs" / "final.log"):
            members = members_of(cluster, "final")
            yield from sessions(members, cluster)
            yield from operations(cluster)
            joins = [members.join_call(edge) for _ in range(JOINING_MEMBERS)]
            yield from alone_and_together("join", joins, members.new_token)
            cluster.kill([edge])
            yield "restart an edge", {"p50_ms": cluster.restart([edge]) * 1000}


def start_ups(program: str, folder: Path) -> Rows:
    for sites, machines in ((1, 1), (4, 3), (10, 10)):
        with running_cluster(
            program, folder / str(sites), "--sites", str(sites), "--machines", str(machines)
        ) as cluster:
            yield f"start {sites} by {machines}", {"p50_ms": cluster.start_s * 1000}


def stock_players(program: str, seed: int) -> Rows:
    for name, share in (("6,000 live players", 0), ("6,000 stock players", 1)):
        play = Play(
            program, sites=3, machines=2, viewers=6000, duration_s=26, audience={"playlist_share": share}
        )
        report, work = play.perform(seed, partial(Stage.work_a_segment, from_s=14))
        waits = report["stock_wait_ms" if share else "wait_ms"]
        yield name, {
            "p50_ms": waits["p50"],
            "p99_ms": waits["p99"],
            "failed": sum(report["violations"].values()),
        } | work


def main() -> None:
    arguments = argparse.ArgumentParser(description=__doc__)
    arguments.add_argument("program")
    arguments.add_argument("--rounds", type=int, default=3)
    options = arguments.parse_args()
    os.sched_setaffinity(0, range(6))
    results: dict[str, list[Figures]] = defaultdict(list)
    for seed in range(1, options.rounds + 1):
        with tempfile.TemporaryDirectory() as folder:
            for rows in (
                one_cluster(options.program, Path(folder, "calls")),
                start_ups(options.program, Path(folder)),
                stock_players(options.program, seed),
            ):
                for name, figures in rows:
                    results[name].append(figures)
                    print(json.dumps({"case": name, **figures}))
    print_ranges(results)


if __name__ == "__main__":
    main()
