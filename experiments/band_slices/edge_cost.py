"""One edge's processor time for 240 viewers of 1080p over HTTPS, in a clear and an encrypted match in turn.

The edge has the last core to itself, and the host must be idle. The key changes once in each measurement.
Every viewer then asks at once for the key and both inits, as a stock player does. Viewers decrypt nothing,
so they read as fast in one match as in the other.

    PYTHONPATH=tests python3 experiments/band_slices/edge_cost.py build/release/touchline
"""

import itertools
import multiprocessing
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from encoder.rig import Rig, until
from takeover.processes import start

CHOICES = {
    "languages": ["en", "es", "fr", "de"],
    "stats": ["score"],
    "sponsors": [f"sponsor{number}" for number in range(30)],
}
VIEWERS = 240
PROCESSES = 6
SETTLING_SEGMENTS = 4
MEASURED_SEGMENTS = 10
SOURCE = (
    "ffmpeg -v error -f lavfi -i testsrc2=size=1920x1080:rate=25[out0];sine=r=48000[out1] -t 50 "
    "-preset ultrafast -g 50 -c:a aac"
)


def processor_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)  # The clock that clock_getcpuclockid gives.


def watch(url: str, numbers: range) -> tuple[int, float]:
    """Returns the bytes that came, and the longest wait for a new key."""
    connection = rig.connect(url)

    def get(name: str) -> bytes:
        rig.send(connection, "GET", f"{url}/{name}")
        answer = connection.getresponse()
        assert answer.status == 200, (name, answer.status)
        return answer.read()

    received, key, waits = 0, None, [0.0]
    for number in numbers:
        get(f"tracks/1/live.m3u8?_HLS_msn={number}")
        newest = re.findall(r"#EXT-X-KEY.*(keys/\w+)", get("live.m3u8").decode())[-1:]
        if newest and newest[0] != key:
            key, began = newest[0], time.monotonic()
            get(key)
            waits.append((time.monotonic() - began) * (number != numbers.start))
            get("init.mp4")
            get("tracks/1/init.mp4")
        received += len(get(f"{number}.m4s")) + len(get(f"tracks/1/{number}.m4s"))
    rig.send(connection, "DELETE", url)
    connection.getresponse().read()
    return received, max(waits)


def watch_all(urls: list[str], numbers: range) -> list[tuple[int, float]]:
    with ThreadPoolExecutor(len(urls)) as threads:
        return list(threads.map(watch, urls, itertools.repeat(numbers)))


def measure(encrypted: bool) -> None:
    protection = {"protection": {"scheme": "cbcs", "rotate_s": 2 * MEASURED_SEGMENTS}} if encrypted else {}
    match = rig.create_match({**CHOICES, "compositor": "pixels", **protection})
    options = f"--cluster={rig.folder}/cluster --match={match.rsplit('/', 1)[1]} --input={source}"
    with ExitStack() as stack:
        start(
            stack, [str(program), "ingest", *options.split(), "--rungs=1080:6000"], stderr=subprocess.DEVNULL
        )
        until(lambda: int(rig.join(match, edge, "early", "sponsor0")["next_segment"]))
        choices = itertools.cycle(itertools.product(CHOICES["sponsors"], CHOICES["languages"]))
        joined = [rig.join(match, edge, f"viewer{each}", *next(choices)) for each in range(VIEWERS)]
        urls, first = [each["urls"][0] for each in joined], joined[-1]["next_segment"] + 1
        begin = first + SETTLING_SEGMENTS
        numbers = range(first, begin + MEASURED_SEGMENTS + 2)
        pool = stack.enter_context(multiprocessing.Pool(PROCESSES))
        watching = pool.starmap_async(
            watch_all, [(urls[each::PROCESSES], numbers) for each in range(PROCESSES)]
        )
        readings = []
        for number in range(first, begin + MEASURED_SEGMENTS + 1):
            assert rig.request("GET", f"{urls[0]}/live.m3u8?_HLS_msn={number}").status == 200
            time.sleep(1.5)  # Between two bursts.
            readings.append(processor_s(edge.pid))
        sizes, waits = zip(*itertools.chain(*watching.get()))
    print(
        f"encrypted = {encrypted}: {readings[-1] - readings[SETTLING_SEGMENTS]:.3f} s,",
        f"{sum(sizes) / 1e6:.0f} MB in the run, slowest new key {1000 * max(waits):.0f} ms",
        flush=True,
    )


*others, last = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, others)
program = Path(sys.argv[1]).resolve()
with Rig(program, "--sites=1", "--machines=1", "--threads=1", "--capacity=2000") as rig:
    edge, source = rig.cluster.edges[0], rig.folder / "source.mkv"
    subprocess.run([*SOURCE.split(), source], check=True)
    for thread in os.listdir(f"/proc/{edge.pid}/task"):
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), {last})
    for choice in (False, True) * 3:
        measure(choice)
