#!/usr/bin/env python3
"""Shows what the serving cores do in each tenth of a burst, from a profile of a few bursts:

perf record -e cpu-clock -F 2000 -g -C 0-11 -o perf.data sleep 7
"""

import argparse
import re
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

KINDS = ("composite", "send", "receive", "kernel", "tls", "own", "others", "idle")
EDGE_THREADS = ("touchline", "write", "composite")
QUIET_S = 0.25


def kind_of(thread: str, frames: list[str]) -> str:
    if thread not in EDGE_THREADS:
        return "idle" if thread == "swapper" else "others"
    for kind, function in (("send", " tcp_sendmsg "), ("receive", " tcp_recvmsg ")):
        if any(function in frame for frame in frames):
            return kind
    if "kernel" in frames[0]:
        return "kernel"
    if thread == "composite":
        return "composite"
    return "tls" if "libcrypto" in frames[0] or "libssl" in frames[0] else "own"


def samples(path: str) -> Iterator[tuple[float, str]]:
    command = ["perf", "script", "-i", path, "-F", "comm,time,ip,sym,dso"]
    for block in subprocess.run(command, capture_output=True, text=True, check=True).stdout.split("\n\n"):
        head, *frames = block.strip("\n").split("\n")
        if frames and (found := re.match(r"\s*(.*?)\s+([\d.]+):", head)):
            yield float(found[2]), kind_of(found[1], frames)


def main() -> None:
    arguments = argparse.ArgumentParser(description=__doc__)
    arguments.add_argument("profile")
    arguments.add_argument("burst_ms", type=int)
    options = arguments.parse_args()
    taken = list(samples(options.profile))
    composites = [at_s for at_s, kind in taken if kind == "composite"]
    starts = [after for before, after in pairwise(composites) if after - before > QUIET_S]
    step_ms = options.burst_ms // 10
    slices: dict[int, Counter[str]] = defaultdict(Counter)
    for at_s, kind in taken:
        for start_s in starts:
            if 0 <= (since_ms := (at_s - start_s) * 1000) < options.burst_ms + step_ms:
                slices[int(since_ms // step_ms) * step_ms][kind] += 1
    print("ms", *KINDS, sep="\t")
    for from_ms, counts in sorted(slices.items()):
        print(from_ms, *(f"{counts[kind] / counts.total():.0%}" for kind in KINDS), sep="\t")


if __name__ == "__main__":
    main()
