"""Pirates restream a match with ffmpeg while it is marked and a site is lost. Each must be named and cut off.

Each pirate plays its session's playlist through the balancer, and encodes it again in a way of its own. Other
members watch with the same choices. The first seconds of each clip must name nobody.

    cd tests && python3 -m restream ../build/release/touchline
"""
import argparse
import json
import os
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from encoder.rig import CATALOGUE, until
from takeover.processes import start
from takeover.rig import PlainRig
from takeover.source import broadcast

_MARK_S = 70
_OTHERS = 200
# The rendition that each takes, and what it does to it.
_PIRATES = {
    "small": ("live.m3u8", "-vf scale=426:240 -c:v libx264 -preset veryfast -b:v 150k"),
    "boxed": (
        "tracks/1/live.m3u8",
        "-vf scale=720:404,pad=720:576:0:86,fps=15,eq=contrast=0.7 -c:v mpeg2video -q:v 12",
    ),
    "blurred": (
        "live.m3u8",
        "-vf scale=640:360,gblur=sigma=1,noise=alls=12:allf=t -c:v libx264 -preset veryfast -crf 33",
    ),
}


def _play(rig: PlainRig, stack: ExitStack, options: argparse.Namespace) -> list[str]:
    match = rig.create_match(CATALOGUE | {"compositor": "pixels"} | json.loads(options.catalogue))
    name, edges = match.rsplit("/", 1)[1], rig.cluster.edges
    cluster = ["--cluster", str(rig.folder / "cluster")]

    def command(*words: str) -> str:
        done = subprocess.run([options.program, *words, *cluster], stdout=subprocess.PIPE, text=True)
        print(done.stdout, end="")
        return done.stdout

    feed = f"udp://127.0.0.1:{rig.port + 97}"
    log = stack.enter_context((rig.folder / "ffmpeg.log").open("wb"))
    ingest = f"ingest --match {name} --input {feed} --rungs 720,360 {options.ingest}"
    start(stack, [str(options.program), *ingest.split(), *cluster], stdout=log, stderr=log)
    broadcast(stack, 720, [feed])
    until(lambda: int(rig.join(match, edges[0], "early")["next_segment"]), lambda newest: newest >= 3)
    for other in range(_OTHERS):
        rig.request(
            "GET", rig.join(match, edges[other % len(edges)], f"member {other}")["urls"][0] + "/3.m4s"
        )
    joined = {pirate: rig.join(match, edges[0], pirate) for pirate in _PIRATES}
    for pirate, (playlist, output) in _PIRATES.items():
        url = joined[pirate]["playlist"].replace("master.m3u8", playlist)
        clip = str(rig.folder / f"{pirate}.ts")
        start(
            stack,
            ["ffmpeg", "-v", "error", "-i", url, "-an", *output.split(), "-flush_packets", "1", clip],
            stderr=log,
        )
    time.sleep(4)
    command("mark", name, "--for", str(_MARK_S))
    time.sleep(_MARK_S / 4)
    lost = next(edge for edge in edges if joined["small"]["urls"][0].startswith(edge.url))
    os.kill(lost.pid, signal.SIGKILL)
    time.sleep(_MARK_S * 3 / 4 + 10)

    faults = []
    alive = next(edge for edge in edges if edge is not lost)
    for pirate, session in joined.items():
        whole, short = (str(rig.folder / f"{pirate}{suffix}.ts") for suffix in ("", "-short"))
        subprocess.run(["ffmpeg", "-v", "fatal", "-i", whole, "-t", "30", "-c", "copy", short], check=True)
        if "too little" not in command("trace", short):
            faults.append(f"30 s of {pirate}'s clip were not called too little")
        traced = command("trace", whole)
        if traced.count("is of session") != 1 or session["session"] not in traced:
            faults.append(f"{pirate} was not named, or not alone")
            continue
        command("revoke", "--member-id", traced.split()[-1])
        url = alive.url + urlsplit(session["urls"][0]).path + "/master.m3u8"
        until(lambda: rig.request("GET", url).status == 403)  # noqa: B023
    return faults


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("--catalogue", default="{}", help="more of the match's catalogue")
    parser.add_argument(
        "--ingest", default="", help="more options for the encoder, as in --ingest='--parts 4'"
    )
    parser.add_argument("--folder", type=Path, help="a new folder in which to keep the logs and clips")
    options = parser.parse_args()
    with PlainRig(options.program, options.folder, sites=5, balancer=True) as rig, ExitStack() as stack:
        faults = _play(rig, stack, options)
    sys.exit("\n".join(faults) or None)


main()
