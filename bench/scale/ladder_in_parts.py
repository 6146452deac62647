#!/usr/bin/env python3
"""Times a ladder of three renditions with the overlay in the picture, whole and in parts, at one edge.

Viewers take the top rendition. A wait runs from the arrival at the site until a viewer has all of the bytes.
"""

import argparse
import json
import tempfile
import time
from pathlib import Path

from video_match import live_match, make_clip, take_core
from video_parts import trial


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/touchline")
    parser.add_argument("--parts", type=int, nargs="+", default=[1, 5])
    parser.add_argument("--viewers", type=int, nargs="+", default=[5, 100])
    options = parser.parse_args()
    core = take_core()
    with tempfile.TemporaryDirectory() as scratch:
        clip = make_clip(Path(scratch), 720)
        for parts in options.parts:
            ingest = ["--rungs", "480,360", "--parts", str(parts)]
            with live_match(options.program, Path(scratch) / str(parts), clip, core, [], ingest) as match:
                for viewers in options.viewers:
                    sessions = [url for _ in range(viewers) if (url := match.join())]
                    began_s, cpu_s = time.monotonic(), match.edge.cpu_s()
                    row = trial(match, sessions, parts)
                    busy = (match.edge.cpu_s() - cpu_s) / (time.monotonic() - began_s)
                    print(json.dumps({"parts": parts, **row, "cpu_percent": round(100 * busy)}), flush=True)


if __name__ == "__main__":
    main()
