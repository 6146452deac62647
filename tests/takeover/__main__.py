"""A backup encoder's takeover, in real players.

Two `touchline ingest` make a ladder with two commentaries from one live feed, with overlays in the picture.
hls.js, GStreamer, VLC and mpv play it in Spanish, and the live encoder is killed. Each player must go on, in
order and with the right sound, within a second of the backup's first segment. Every rendition must have each
frame of the feed once, and the bill must be exact.

    cd tests && python3 -m takeover ../build/release/touchline

`--short` is for a busy machine. It has small pictures, and judges what was played but not how soon.
"""
import argparse
import os
import random
import re
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urljoin, urlsplit

from encoder.rig import CATALOGUE, Rig, now_ms, until
from encoder.viewer import Viewer

from .players import COMMANDS, Player, frames_in, serve_page
from .processes import kill, start
from .rig import PlainRig
from .source import FRAMES_PER_S, broadcast

_MAX_STOP_S = 1
_SHORT_TUNABLES = "render_deadline_ms=20000,old_render_ms=20000,lease_timeout_ms=2000"


@dataclass
class _Times:
    killed: float
    took_over: float
    ended: float


def _longest_stop_s(noted: list[tuple[float, Any]], begin: float, end: float) -> float:
    times = [begin, *(at for at, _ in noted if begin < at < end), end]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def _judge_player(player: Player, times: _Times, short: bool) -> list[str]:
    numbers = [number for at, number in player.frames if times.killed - 1 < at < times.ended]
    steps_s = [(later - earlier) / FRAMES_PER_S for earlier, later in zip(numbers, numbers[1:])]
    heard = {language for at, language in player.sounds if at < times.ended}
    still_s = _longest_stop_s(player.frames, times.took_over, times.ended)
    silent_s = _longest_stop_s(player.sounds, times.took_over, times.ended)
    print(
        f"{player.name}: after the takeover, still for {still_s:.1f} s and silent for {silent_s:.1f} s; "
        f"after the kill, still for {_longest_stop_s(player.frames, times.killed, times.ended):.1f} s; "
        f"steps of {min(steps_s):.2f} to {max(steps_s):.2f} s; heard {sorted(heard)}"
    )
    # A player that is short of time drops frames.
    max_step_s = _MAX_STOP_S * (4 if short else 1)
    checks = {
        "stopped": not short and max(still_s, silent_s) > _MAX_STOP_S,
        "repeated picture": min(steps_s) < 0,
        "skipped picture": max(steps_s) > max_step_s,
        "played the wrong commentary": heard != {"es"},
    }
    return [f"{player.name} {fault}" for fault, found in checks.items() if found]


def _judge_renditions(rig: Rig, master_url: str, rungs: int) -> list[str]:
    def get(url: str) -> bytes:
        return rig.request("GET", url).body

    faults = []
    for name in dict.fromkeys(re.findall(r"^[^#\n].*", get(master_url).decode(), re.M)[:rungs]):
        url = urljoin(master_url, name)
        playlist = get(url).decode()
        files = re.findall(r'MAP:URI="(.*)"', playlist) + re.findall(r"^[^#\n].*", playlist, re.M)
        numbers = frames_in(b"".join(get(urljoin(url, each)) for each in files))
        breaks = [pair for pair in zip(numbers, numbers[1:]) if pair[0] is None or pair[1] != pair[0] + 1]
        print(
            f"{urlsplit(url).path.rsplit('/', 2)[1:]}: frames {numbers[0]} to {numbers[-1]}; breaks: {breaks}"
        )
        faults += [f"{url} lost or repeated frames"] if breaks else []
    return faults


def _judge_bill(rig: Rig, match: str, confirmed: Counter[str]) -> list[str]:
    asked_ms = now_ms()
    totals = until(
        lambda: rig.request_anywhere("GET", match + "/impressions", None, rig.cluster.operator_token),
        lambda answer: answer.json()["complete_as_of"] > asked_ms,
    ).json()
    print(f"confirmed to viewers: {dict(confirmed)}; billed: {totals['sponsors']}")
    return [] if totals["sponsors"] == confirmed and all(confirmed.values()) else ["the bill is wrong"]


def _await_play(players: list[Player], frame: int) -> None:
    """Until each has shown that frame, and has been heard since."""

    def is_behind(player: Player) -> bool:
        shown_at = next((at for at, number in player.frames if number >= frame), None)
        return shown_at is None or not player.sounds or player.sounds[-1][0] < shown_at

    until(lambda: [each.name for each in players if is_behind(each)], lambda behind: not behind, 90)


def _play(rig: PlainRig, stack: ExitStack, options: argparse.Namespace) -> list[str]:
    match = rig.create_match(CATALOGUE | {"languages": ["en", "es"], "compositor": "pixels"})
    edge = rig.cluster.edges[0]
    rungs = ["240", "180"] if options.short else ["720", "480", "360"]
    feeds = [f"udp://127.0.0.1:{rig.port + offset}" for offset in (97, 98)]

    def ingest(feed: str, log: Path) -> Any:
        command = (
            f"{options.program} ingest --cluster {rig.folder}/cluster --match {match.rsplit('/', 1)[1]} "
            f"--input {feed} --languages en,es --rungs {','.join(rungs)} {options.ingest}"
        )
        output = stack.enter_context(log.open("wb"))
        return start(stack, command.split(), stdout=output, stderr=output)

    live = ingest(feeds[0], rig.folder / "live.log")
    broadcast(stack, int(rungs[0]), feeds)
    began = time.monotonic()
    players = [Player(stack, name, rig.folder) for name in COMMANDS]
    # It takes every segment, and is billed to the second sponsor.
    viewer = Viewer(rig, match, edge, 1, pixels=True)
    watching = threading.Thread(target=viewer.watch, args=(300,), daemon=True)
    watching.start()
    until(lambda: viewer.bases)
    backup = ingest(feeds[1], rig.folder / "backup.log")
    until(lambda: len(viewer.bases) >= (3 if options.short else 10))
    page = serve_page(stack)
    for player in players:
        player.play(rig.join(match, edge, player.name, language="es")["playlist"], page)
    _await_play(players, 0)
    until(lambda: "standing by" in (rig.folder / "backup.log").read_text())
    in_step_by = len(viewer.bases) + 4
    until(lambda: len(viewer.bases) >= in_step_by)
    time.sleep(random.uniform(0, 2) + (0 if options.short else 2))

    def takeovers() -> float:
        return rig.count("touchline_twin_takeovers_total")

    before = takeovers()  # on a busy host the two can have changed places
    kill(backup if before % 2 else live)
    killed = time.monotonic()
    until(lambda: takeovers() > before)
    took_over = time.monotonic()
    print(f"the backup took over {took_over - killed:.1f} s after the kill")
    _await_play(players, int((took_over - began + (0 if options.short else 20)) * FRAMES_PER_S))
    times = _Times(killed, took_over, time.monotonic())
    faults = [fault for player in players for fault in _judge_player(player, times, options.short)]
    session = rig.join(match, edge)["urls"][0]
    playlist = rig.request("GET", session + "/live.m3u8").body.decode()
    if "#EXT-X-DISCONTINUITY\n" in playlist or "#EXT-X-PROGRAM-DATE-TIME" not in playlist:
        faults.append("the playlist has a discontinuity, or no dates")

    rig.request_anywhere("POST", match + "/end", b"", rig.cluster.publisher_token)
    watching.join()
    faults += _judge_renditions(rig, session + "/master.m3u8", len(rungs))
    browser = players[0]
    until(lambda: "played to the end" in browser.log.read_text())
    acknowledged = sorted({int(each) for each in re.findall(r"confirmed (\d+)\.", browser.log.read_text())})
    # In parts, the end of the match can cut the last segment short of its receipt.
    if not options.short and set(range(acknowledged[0], len(viewer.bases) - 1)) - set(acknowledged):
        faults.append(f"hls.js earned only {acknowledged} of {len(viewer.bases)} segments")
    return faults + _judge_bill(rig, match, Counter(aurora=len(acknowledged), kestrel=len(viewer.confirmed)))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("--short", action="store_true")
    parser.add_argument(
        "--ingest", default="", help="more options for both encoders, as in --ingest='--parts 4'"
    )
    parser.add_argument("--folder", type=Path, help="a new folder in which to keep the logs")
    options = parser.parse_args()
    if options.short:
        os.environ["TOUCHLINE_TUNABLES"] = _SHORT_TUNABLES
    with PlainRig(options.program, options.folder) as rig, ExitStack() as stack:
        faults = _play(rig, stack, options)
    sys.exit("\n".join(faults) or None)


main()
