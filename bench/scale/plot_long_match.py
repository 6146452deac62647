#!/usr/bin/python3
"""Draws the result.json of long_match.py. Needs Debian's python3-matplotlib."""

import argparse
import json
from pathlib import Path

import matplotlib.pyplot as plt

from long_match import ROLES, Sample


def plot(samples: list[Sample], file: Path) -> None:
    titles = {"rss_mib": "Memory (MiB)", "disk_mib": "Disk (MiB)", "restart_s": "From start to healthy (s)"}
    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(1, len(titles), figsize=(12, 3.2), layout="constrained")
    for panel, (measure, title) in zip(panels, titles.items()):
        for role in ROLES:
            points = [(each["minute"], each[measure][role]) for each in samples if role in each[measure]]
            if points:
                panel.plot(*zip(*points), label=role, marker="o" if measure == "restart_s" else "")
        panel.set(title=title, xlabel="minute of the match", ylim=(0, None))
        panel.legend()
    figure.savefig(file, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result", type=Path)
    parser.add_argument("svg", type=Path)
    args = parser.parse_args()
    plot(json.loads(args.result.read_text())["samples"], args.svg)


if __name__ == "__main__":
    main()
