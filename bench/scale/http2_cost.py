"""What 1080p costs one edge over HTTP/2, against HTTP/1.1.

Each viewer is one h2load, which asks for its session's segments in order. The two protocols take turns on the
same edge and sessions. The figure is the edge's processor time, in all threads and in the kernel.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from pathlib import Path

from harness import request, total
from video_match import LiveMatch, live_match, make_clip, take_core
from video_throughput import bytes_sent

SEGMENTS_TO_CONNECT = 2
PROTOCOLS: dict[str, list[str]] = {"http/1.1": ["--h1"], "h2": []}


def measure(match: LiveMatch, sessions: list[str], protocol: str, segments: int) -> dict[str, float]:
    def reading_after(number: int) -> tuple[float, float, float]:
        """It is taken between two bursts."""
        while request(f"{sessions[0]}/{number}.m4s", verb="HEAD")[0] != 200:
            time.sleep(0.2)
        time.sleep(1.4)
        plain = total(match.cluster.metrics(match.edge), "touchline_segments_sent_total", '"plain"')
        return match.edge.cpu_s(), bytes_sent(match.edge.url), plain

    first = match.newest(sessions[0]) + 1
    numbers = range(first, first + SEGMENTS_TO_CONNECT + segments + 1)
    command = ["h2load", *PROTOCOLS[protocol], f"-n{len(numbers)}", "--tls13-ciphers=TLS_AES_128_GCM_SHA256"]
    viewers = [
        subprocess.Popen(
            command + [f"{session}/{number}.m4s?wait=5000&stream=1" for number in numbers],
            stdout=subprocess.PIPE,
            text=True,
        )
        for session in sessions[1:]
    ]
    before, after = reading_after(numbers[-2] - segments), reading_after(numbers[-2])
    rss_mib = match.edge.rss_mib()
    for viewer in viewers:
        report = viewer.communicate()[0]
        if not re.search(rf"protocol: {protocol}\n.* {len(numbers)} succeeded", report, re.DOTALL):
            raise RuntimeError(report)
    cpu_s, sent_bytes, plain = (late - early for early, late in zip(before, after))
    return {
        "us_a_mb": round(cpu_s * 1e12 / sent_bytes),
        "bytes_a_segment": round(sent_bytes / segments / len(viewers)),
        "plain": plain,
        "rss_mib": round(rss_mib, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/touchline")
    parser.add_argument("--viewers", type=int, default=300)
    parser.add_argument("--segments", type=int, default=4)
    parser.add_argument("--parts", default="1")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    core = take_core()
    with tempfile.TemporaryDirectory() as scratch:
        clip = make_clip(Path(scratch), 1080)
        ingest = ["--parts", options.parts]
        with live_match(options.program, Path(scratch) / "run", clip, core, ["--https"], ingest) as match:
            sessions = [url for _ in range(options.viewers + 1) if (url := match.join())]
            for protocol in list(PROTOCOLS) * options.rounds:
                row = measure(match, sessions, protocol, options.segments)
                print(json.dumps({"protocol": protocol, "viewers": len(sessions) - 1, **row}), flush=True)


if __name__ == "__main__":
    main()
