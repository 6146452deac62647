"""Prints what rehearsal reports say about placement and overload, a line each.

Usage: summary.py REPORT.json ...
"""

import json
import sys

KEYS = (
    "peak_viewers",
    "worst_window_p99_ms",
    "displaced_max_ms",
    "bystanders_hurt",
    "moves",
    "on_time_share",
    "plain_share",
    "joins_refused",
    "joins_refused_with_room",
    "composites_per_combination",
    "server_cpu_s",
)

for path in sys.argv[1:]:
    with open(path, encoding="utf-8") as file:
        report = json.load(file)
    figures = {key: report.get(key) for key in KEYS}
    figures["violations"] = {kind: count for kind, count in report["violations"].items() if count}
    figures["wait_ms"] = [report["wait_ms"][key] for key in ("p50", "p99", "max")]
    figures["video_wait_ms"] = [report["video_wait_ms"][key] for key in ("p50", "p99", "max")]
    figures["fullest_machine_after_10_s"] = [
        each.get("fullest_machine_after_10_s") for each in report["happenings"]
    ]
    figures["last_plain_s"] = max(
        (at for at, plain in enumerate(report["by_second"]["plain"]) if plain), default=None
    )
    print(path, *(f"{key}={value}" for key, value in figures.items()))
