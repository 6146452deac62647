"""The most viewers that one capped link carries inside 300 ms, with whole segments and with parts.

Run it as `unshare --map-root-user --net python3 bench/scale/video_parts.py`. It caps what the edge sends.
A wait runs from the arrival at the site of a segment, or of its last part, until a viewer has all of it.
"""

import argparse
import http.client
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from video_match import LiveMatch, live_match, make_clip, take_core

SEGMENTS = 6


def cap_link(address: str, mbit_s: int) -> None:
    commands = f"""qdisc replace dev lo root handle 1: htb
        class replace dev lo parent 1: classid 1:1 htb rate {mbit_s}mbit burst {250 * mbit_s} quantum 65536
        filter add dev lo parent 1: protocol ip u32 match ip src {address}/32 flowid 1:1
    """
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], stderr=subprocess.DEVNULL, check=False)
    subprocess.run(["tc", "-batch", "-"], input=commands, text=True, check=True)


def watch(session: str, first: int, parts: int) -> list[list[float]]:
    """The waits of each segment's parts, in ms. The first segment only warms the connection up."""
    url = urlsplit(session)
    connection = http.client.HTTPConnection(url.netloc, timeout=30)

    def fetch(number: int, part: int) -> float:
        query = f"wait=6000&part={part}" if parts > 1 else "wait=6000"
        connection.request("GET", f"{url.path}/{number}.m4s?{query}")
        answer = connection.getresponse()
        if b'"preferences":{' not in answer.read(512) or not answer.read():
            raise RuntimeError(f"segment {number}, part {part}: {answer.status}")
        return time.time() * 1000 - int(answer.headers["Touchline-Arrived"])

    return [[fetch(first + index, part) for part in range(parts)] for index in range(1 + SEGMENTS)][1:]


def trial(match: LiveMatch, sessions: list[str], parts: int) -> dict[str, int]:
    first = match.newest(sessions[0]) + 2
    with ThreadPoolExecutor(len(sessions)) as pool:
        seen = [
            each for viewer in pool.map(lambda url: watch(url, first, parts), sessions) for each in viewer
        ]
    last, any_part = sorted(each[-1] for each in seen), sorted(max(each) for each in seen)
    at = len(seen) * 99 // 100
    return {"viewers": len(sessions), "p99_ms": round(last[at]), "slowest_part_p99_ms": round(any_part[at])}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/touchline")
    parser.add_argument("--height", type=int, default=720)
    parser.add_argument("--mbit-s", type=int, default=400)
    parser.add_argument("--parts", type=int, nargs="+", default=[1, 5, 10])
    options = parser.parse_args()
    os.environ["PATH"] += ":/usr/sbin"
    subprocess.run("ip link set lo up mtu 1500 txqueuelen 1000".split(), check=True)
    core = take_core()
    with tempfile.TemporaryDirectory() as scratch:
        clip = make_clip(Path(scratch), options.height)
        for parts in options.parts:
            ingest = ["--parts", str(parts)] * (parts > 1)
            with live_match(options.program, Path(scratch) / str(parts), clip, core, [], ingest) as match:
                cap_link(str(urlsplit(match.edge.url).hostname), options.mbit_s)
                passed, failed, viewers = 0, 0, 16 * min(parts, 4)
                while failed == 0 or failed - passed > max(1, passed // 16):
                    sessions = [url for _ in range(viewers) if (url := match.join())]
                    row = trial(match, sessions, parts)
                    print(json.dumps({"parts": parts, **row}), flush=True)
                    if row["p99_ms"] < 300 and len(sessions) == viewers:
                        passed = viewers
                    else:
                        failed = viewers
                    viewers = (passed + failed) // 2 if failed else viewers * 3 // 2
                    for session in sessions:
                        match.leave(session)
                print(json.dumps({"parts": parts, "viewers_inside_300_ms": passed}), flush=True)


if __name__ == "__main__":
    main()
