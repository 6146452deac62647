"""The main job from a real encoder, under faults.

ffmpeg sends H.264 and AAC over HTTPS, through nginx, to three origins. One origin is frozen for a while,
another's clock is stepped, and a site is killed. Every viewer must get every frame once and in order, no goal
may show before its picture, and the totals must be exact.

    cd tests && python3 -m encoder ../build/release/touchline --seconds 600
"""
import argparse
import os
import signal
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .camera import CODECS, FRAME_MS, FROM_CAMERA, Camera, frame_numbers, hls_output
from .rig import Rig, frozen, now_ms, until
from .viewer import Viewer

_TOLERANCE_MS = 500
_GOAL_PERIOD_S = 3.3
_VIEWERS = 12


def _inject_faults(rig: Rig, seconds: int) -> None:
    time.sleep(0.2 * seconds)
    print("freezing", rig.cluster.origins[0].name, flush=True)
    with frozen(rig.cluster.origins[0]):
        time.sleep(0.2 * seconds)
    time.sleep(0.1 * seconds)
    name = rig.cluster.origins[1].name
    print(f"putting {name}'s clock 6 minutes ahead", flush=True)
    draft = rig.folder / "offset"
    draft.write_text("+360\n")
    draft.replace(rig.folder / "cluster/clocks" / name)
    time.sleep(0.2 * seconds)
    site, edges = next(iter(rig.cluster.sites.items()))
    print("killing site", site, flush=True)
    for edge in edges:
        os.kill(edge.pid, signal.SIGKILL)


def _score_goals(rig: Rig, match: str, camera: Camera) -> list[int]:
    """Returns their stamps."""
    stamps: list[int] = []
    while now_ms() + _GOAL_PERIOD_S * 1000 < camera.filmed_ms(camera.numbers[-1]) - 4000:
        time.sleep(_GOAL_PERIOD_S)
        stamps.append(now_ms())
        goal = {"seq": len(stamps), "time": stamps[-1], "type": "goal", "team": "home"}
        response = rig.request_anywhere("POST", match + "/events", goal, rig.cluster.publisher_token)
        assert response.status == 200, response
    return stamps


def _check_video(viewers: list[Viewer], camera: Camera, stamps: list[int]) -> list[str]:
    first = viewers[0]
    faults = [f"{each.name} got other video" for each in viewers if each.bases != first.bases]
    frames = frame_numbers(first.init + b"".join(first.bases))
    print(f"{len(frames)} of {len(camera.numbers)} frames in {len(first.bases)} segments")
    if frames != list(camera.numbers):
        return faults + ["frames are missing, repeated or out of order"]
    filmed_ms = [camera.filmed_ms(number) for number in frames[:: 2000 // FRAME_MS]]
    errors_ms = [overlay["time"] - filmed for overlay, filmed in zip(first.overlays, filmed_ms, strict=True)]
    print(f"own times are {min(errors_ms):.0f} to {max(errors_ms):.0f} ms after the picture")
    if max(max(errors_ms), -min(errors_ms)) > _TOLERANCE_MS:
        faults.append("own times do not follow the picture")
    for viewer in viewers:
        for overlay, filmed in zip(viewer.overlays, filmed_ms):
            if overlay["score"]["home"] > sum(
                stamp <= min(overlay["time"], filmed + _TOLERANCE_MS) for stamp in stamps
            ):
                faults.append(f"{viewer.name} saw a goal early, in segment {overlay['segment']}")
        if viewer.overlays[-1]["score"]["home"] != len(stamps):
            faults.append(f"{viewer.name} did not see all {len(stamps)} goals")
    return faults


def _check_totals(rig: Rig, match: str, viewers: list[Viewer]) -> list[str]:
    expected: Counter[str] = Counter()
    for viewer in viewers:
        expected[viewer.sponsor] += len(viewer.confirmed)
    acknowledged_ms = now_ms()
    faults = []
    for origin in rig.cluster.origins:
        totals = until(
            lambda: rig.request("GET", f"{origin.url}{match}/impressions", token=rig.cluster.operator_token),
            lambda response: response.status == 200 and response.json()["complete_as_of"] >= acknowledged_ms,
        ).json()
        print(f"{origin.name} counts {totals['total']} of {expected.total()} impressions")
        if totals["sponsors"] != expected or totals["total"] != expected.total() or not totals["total"]:
            faults.append(f"{origin.name}'s totals are {totals}, not {dict(expected)}")
    return faults


def _run(rig: Rig, seconds: int) -> list[str]:
    match, token = rig.create_match(), rig.cluster.publisher_token
    rig.request_anywhere("PUT", match + "/delay", {"delay_ms": 350}, rig.cluster.operator_token)
    edges = rig.cluster.edges
    viewers = [Viewer(rig, match, edges[index % len(edges)], index) for index in range(_VIEWERS)]
    camera = Camera(
        f"ffmpeg -v error {FROM_CAMERA} -t {seconds} {CODECS} {hls_output(rig.proxy_url + match, token)}",
        seconds,
    )
    with ThreadPoolExecutor(len(viewers) + 1) as pool:
        tasks = [pool.submit(viewer.watch, seconds + 60) for viewer in viewers]
        tasks.append(pool.submit(_inject_faults, rig, seconds))
        stamps = _score_goals(rig, match, camera)
        camera.join()
        time.sleep(3)  # ffmpeg does not wait for its last upload to be answered
        assert rig.request("POST", f"{rig.proxy_url}{match}/end", b"", token).status == 200
        for task in tasks:
            task.result()
    faults = _check_video(viewers, camera, stamps) + _check_totals(rig, match, viewers)
    if discontinuities := rig.count("touchline_discontinuities_total"):
        faults.append(f"there were {discontinuities:.0f} discontinuities")
    return faults


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=Path)
    parser.add_argument("--seconds", type=int, default=600, help="of video: an even number")
    parser.add_argument("--port", type=int, default=0, help="the first of 100 to use")
    parser.add_argument("--dir", type=Path, help="a new folder, in which the logs are kept")
    options = parser.parse_args()
    size = ("--sites=3", "--machines=2", "--threads=1", "--steppable-clocks")
    with Rig(options.program, *size, port=options.port, folder=options.dir) as rig:
        faults = _run(rig, options.seconds)
    print("\n".join(faults[:20]) or "passed")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
