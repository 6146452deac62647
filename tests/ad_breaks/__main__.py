"""An ad break in hls.js, Shaka and GStreamer, judged by their screens and loudspeakers.

Their site is killed during the break. Each player must show the match, both ads and the match again, with no
frame out of order, and play the ads' sound with their picture. GStreamer has the shared URL, and is left out
if the match is encrypted. It needs an idle machine.

    cd tests && python3 -m ad_breaks ../build/release/touchline
"""
import argparse
import json
import os
import signal
import sys
import time
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from encoder.rig import until
from independent.cluster import Node
from takeover.players import COMMANDS, Player, serve_page
from takeover.rig import PlainRig

from .match import AD_FRAMES, AD_LANGUAGE, broadcast_match

_MAX_UNSEEN_FRAMES = 5  # the screen is only sampled
_MAX_SOUND_OFFSET_S = 0.4


def _judge(player: Player) -> list[str]:
    ads = sorted(
        AD_FRAMES.values(), key=lambda ad: min((at for at, n in player.frames if n in ad), default=0)
    )
    in_break = [at for at, number in player.frames if any(number in ad for ad in ads)]
    heard = [at for at, language in player.sounds if language == AD_LANGUAGE]
    if not in_break or not heard:
        return [f"{player.name} played no ad"]
    last_before = max(number for at, number in player.frames if at < in_break[0])
    places = {number: last_before + 1 + index for index, number in enumerate([*ads[0], *ads[1]])}
    shown = [places.get(number, number) for at, number in player.frames if at > in_break[0] - 2]
    steps = [after - before for before, after in zip(shown, shown[1:])]
    offset_s = max(abs(heard[0] - in_break[0]), abs(heard[-1] - in_break[-1]))
    print(
        f"{player.name}: {len(in_break)} of the ads' {len(places)} frames were seen, in steps of "
        f"{min(steps)} to {max(steps)}, and their sound was within {offset_s:.2f} s"
    )
    checks = {
        "skipped or repeated frames": min(steps) < 1 or max(steps) > _MAX_UNSEEN_FRAMES + 1,
        "did not return to the match": player.frames[-1][0] < in_break[-1] + 2,
        "played the ads' sound out of step": offset_s > _MAX_SOUND_OFFSET_S,
    }
    return [f"{player.name} {fault}" for fault, found in checks.items() if found]


def _segments_sent(rig: PlainRig, edge: Node) -> float:
    lines = rig.request("GET", edge.url + "/metrics", token=rig.cluster.operator_token).body.splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(b"touchline_segments_sent_total"))


def _play(rig: PlainRig, stack: ExitStack, options: argparse.Namespace) -> list[str]:
    match = broadcast_match(options.program, rig, stack, json.loads(options.catalogue), options.ingest)
    match.upload_ads()
    page = serve_page(stack)
    encrypted = "protection" in json.loads(options.catalogue)
    players, edge = [], rig.cluster.edges[0]
    if not encrypted:
        players.append(Player(stack, "GStreamer", rig.folder, looks_per_s=100))
        before = {each.url: _segments_sent(rig, each) for each in rig.cluster.edges}
        players[0].play(rig.join(match.path, edge, "GStreamer")["playlist"])
        edge, *_ = until(lambda: [e for e in rig.cluster.edges if _segments_sent(rig, e) > before[e.url] + 4])
    for name, file in {
        "hls.js": "ad_breaks/clear-key" if encrypted else "takeover/page",
        "Shaka": "ad_breaks/shaka",
    }.items():
        session = urlsplit(rig.join(match.path, edge, name)["urls"][0]).path
        players.append(Player(stack, name, rig.folder, looks_per_s=100))
        players[-1].play(
            f"{edge.url}{session}/master.m3u8",
            page.replace("takeover/page", file),
            {name: COMMANDS["hls.js"]},
        )
    until(lambda: all(each.frames and each.sounds for each in players), timeout_s=90)
    match.ask("POST", "/breaks", {"duration_s": 8})
    time.sleep(4)
    os.kill(edge.pid, signal.SIGKILL)
    time.sleep(25)
    return [fault for each in players for fault in _judge(each)]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument(
        "--catalogue", default='{"compositor": "pixels"}', help="more of the match's catalogue"
    )
    parser.add_argument("--ingest", default="", help="more options for the encoder")
    options = parser.parse_args()
    with PlainRig(options.program, None, balancer=True) as rig, ExitStack() as stack:
        faults = _play(rig, stack, options)
    sys.exit("\n".join(faults) or None)


main()
