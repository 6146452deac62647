#!/usr/bin/env python3
"""Prints what the hosts of a rehearsal spent between two of its seconds, from the files that play.py left."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

from host_usage import PERIOD_S


def spent(file: Path, from_s: int, to_s: int) -> dict[str, float]:
    samples = [json.loads(line) for line in file.read_text().splitlines()]
    first, last = samples[from_s // PERIOD_S], samples[to_s // PERIOD_S]
    ticks = {state: last["ticks"][state] - before for state, before in first["ticks"].items()}
    percent = sum(ticks.values()) / 100
    figures = {
        "busy, %": 100 - (ticks["idle"] + ticks["iowait"] + ticks["steal"]) / percent,
        "stolen, %": ticks["steal"] / percent,
        "packets sent": last["sent"] - first["sent"],
        "retransmissions": last["retransmitted"] - first["retransmitted"],
        "dropped packets": last["dropped"] - first["dropped"],
    }
    for name in first["programs"].keys() & last["programs"].keys():
        figures[f"{name}, %"] = (last["programs"][name] - first["programs"][name]) / percent
    return figures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("from_s", type=int)
    parser.add_argument("to_s", type=int)
    parser.add_argument("files", type=Path, nargs="+", help="each host's .usage file")
    options = parser.parse_args()
    by_figure: defaultdict[str, list[float]] = defaultdict(list)
    for file in options.files:
        for figure, value in spent(file, options.from_s, options.to_s).items():
            by_figure[figure].append(value)
    print(f"{'':24}{'hosts':>6}{'least':>12}{'median':>12}{'most':>12}{'sum':>14}")
    for figure, values in by_figure.items():
        spread = "".join(f"{value:12.1f}" for value in (min(values), statistics.median(values), max(values)))
        print(f"{figure:24}{len(values):6}{spread}{sum(values):14.0f}")


if __name__ == "__main__":
    main()
