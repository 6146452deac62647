"""A blackout and a shared session, in real players, while a site is lost.

hls.js, GStreamer, VLC and mpv play a ladder, each on its own session, beside 30 clients that share one. The
players are blacked out, a site is killed, and the rule is lifted. No player may show a frame or play a sound
that was published between 4 s after the rule and its lifting, and each must then have the match back. The 30
must get about one screen's worth from 30 s on, and only their session may be named as shared.

    cd tests && python3 -m rights ../build/release/touchline
"""
import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from encoder.rig import CATALOGUE, until
from takeover.players import COMMANDS, Player, serve_page
from takeover.processes import start
from takeover.rig import PlainRig
from takeover.source import FRAMES_PER_S, broadcast

_SEGMENT_S = 2
_RULE_S = 4
_HELD_S = 30
_CLIENTS = 30


class _Crowd:
    """Each client asks for every segment once, at the first of its edges that answers."""

    def __init__(self, rig: PlainRig, stack: ExitStack, joined: Any) -> None:
        self.began = time.monotonic()
        self.sent: list[float] = []
        self._stopped = threading.Event()
        stack.callback(self._stopped.set)
        path = "/v1/s/" + joined["urls"][0].rsplit("/", 1)[1]
        urls = [edge.url + path for edge in rig.cluster.edges]
        for client in range(_CLIENTS):
            own = urls[client % len(urls) :] + urls
            threading.Thread(target=self._watch, args=(rig, own, joined["next_segment"]), daemon=True).start()

    def screens(self, begin: float, end: float) -> float:
        return sum(begin <= at < end for at in self.sent) * _SEGMENT_S / (end - begin)

    def _watch(self, rig: PlainRig, urls: list[str], number: int) -> None:
        while not self._stopped.is_set():
            answers = (rig.request("GET", f"{url}/{number}.m4s").status for url in urls)
            if next((status for status in answers if status in (200, 429)), 0) == 200:
                self.sent.append(time.monotonic())
            number += 1


def _judge(player: Player, blacked_out: tuple[float, float], frames: range) -> list[str]:
    """`frames` are those that were published during the blackout."""
    before = [(at, number) for at, number in player.frames if number < frames.start]
    after = [(at, number) for at, number in player.frames if number >= frames.stop]
    if not before or not after:
        return [f"{player.name} did not play both before and after the blackout"]
    gone, back = before[-1][0], after[0][0]
    print(
        f"{player.name}: the slate was on screen {gone - blacked_out[0]:.1f} s after the rule, and the match "
        f"{back - blacked_out[1]:.1f} s after its lifting"
    )
    checks = {
        "showed the match": any(number in frames for _, number in player.frames),
        "played sound": any(gone + _RULE_S < at < back - _RULE_S for at, _ in player.sounds),
        "stayed silent": player.sounds[-1][0] < back,
    }
    return [f"{player.name} {fault}" for fault, found in checks.items() if found]


def _play(rig: PlainRig, stack: ExitStack, options: argparse.Namespace) -> list[str]:
    match = rig.create_match(
        CATALOGUE | {"languages": ["en", "es"], "compositor": "pixels"} | json.loads(options.catalogue)
    )
    name, edges = match.rsplit("/", 1)[1], rig.cluster.edges
    cluster = ["--cluster", str(rig.folder / "cluster")]

    def command(*words: str) -> str:
        return subprocess.run([options.program, *words, *cluster], capture_output=True, text=True).stdout

    feed = f"udp://127.0.0.1:{rig.port + 97}"
    log = stack.enter_context((rig.folder / "ingest.log").open("wb"))
    ingest = f"ingest --match {name} --input {feed} --languages en,es --rungs 240,180 {options.ingest}"
    start(stack, [str(options.program), *ingest.split(), "--layout=fit", *cluster], stdout=log, stderr=log)
    broadcast(stack, 240, [feed])
    began = time.monotonic()
    players = [Player(stack, each, rig.folder) for each in COMMANDS]
    until(lambda: int(rig.join(match, edges[0], "early")["next_segment"]), lambda newest: newest >= 3)
    shared = rig.join(match, edges[-1], "lender")
    crowd = _Crowd(rig, stack, shared)
    page = serve_page(stack)
    for player in players:
        player.play(rig.join(match, edges[0], player.name)["playlist"], page)
    until(lambda: all(each.frames and each.sounds for each in players), timeout_s=90)

    print(command("rights", name, "--allow", "GB"), end="")
    ruled = time.monotonic()
    time.sleep(12)
    os.kill(edges[-1].pid, signal.SIGKILL)
    time.sleep(12)
    lifted = time.monotonic()
    print(command("rights", name, "--everywhere"), end="")
    time.sleep(30)

    # A frame is published between 0 and 4 s after it is made.
    first, end = (
        int((at - began) * FRAMES_PER_S) for at in (ruled + _RULE_S - _SEGMENT_S, lifted - 2 * _RULE_S)
    )
    faults = [fault for each in players for fault in _judge(each, (ruled, lifted), range(first, end))]
    free, held = crowd.screens(crowd.began + 2, crowd.began + 12), crowd.screens(
        crowd.began + _HELD_S, time.monotonic()
    )
    print(
        f"the {_CLIENTS} clients drew {free:.1f} screens' worth at first, and {held:.2f} from {_HELD_S} s on"
    )
    named = [line for line in command("status").splitlines() if line.startswith("SHARED")]
    print(*named, sep="\n")
    if not 0.8 < held < 1.4:
        faults.append("the shared session was not held to one screen")
    if len(named) != 1 or shared["session"] not in named[0]:
        return [*faults, "the status does not name the shared session alone"]
    print(command("revoke", "--member-id", named[0].split()[-1].rstrip(".")), end="")
    until(
        lambda: rig.request("GET", edges[0].url + urlsplit(shared["urls"][0]).path + "/master.m3u8").status
        == 403
    )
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
    parser.add_argument("--folder", type=Path, help="a new folder in which to keep the logs")
    options = parser.parse_args()
    with PlainRig(options.program, options.folder, sites=5) as rig, ExitStack() as stack:
        faults = _play(rig, stack, options)
    sys.exit("\n".join(faults) or None)


main()
