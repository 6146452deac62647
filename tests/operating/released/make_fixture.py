"""Packs a cluster of an old release that has an archive, a bucket, content keys, ads and a package.

    cd tests && python3 -m operating.released.make_fixture OLD_TOUCHLINE OUT.tar.xz

It needs libfaketime: the cluster runs years ago, so that no clock finds its data or certificates too new.
"""
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from encoder.rig import CATALOGUE, now_ms, until
from independent import media

from ..bucket import Bucket
from .rig import IN_BUCKET, ON_DISKS, ReleasedRig, digest

_AGE_S = 3 * 365 * 86400
_TERMS = CATALOGUE | {"rewind_s": 14_400, "protection": {"scheme": "cbcs", "rotate_s": 60}}
_PACKAGE = {"rotate_s": 4, "sponsors": [{"sponsor": "aurora", "weight": 2}, {"sponsor": "kestrel"}]}
_SEGMENTS = 170  # More than the live store keeps.
_WATCHED = 10
_UNPUBLISHED = 4


def _encode(folder: Path) -> tuple[bytes, list[bytes]]:
    count = _SEGMENTS + _UNPUBLISHED
    options = f"""-v error -f lavfi -i testsrc2=size=64x48:rate=1 -t {2 * count} -c:v libx264 -crf 45
        -preset ultrafast -g 2 -f hls -hls_segment_type fmp4 -hls_segment_filename %d.m4s all.m3u8"""
    subprocess.run(["ffmpeg", *options.split()], cwd=folder, check=True)
    return (folder / "init.mp4").read_bytes(), [(folder / f"{n}.m4s").read_bytes() for n in range(count)]


def _begin(rig: ReleasedRig, match: str, init: bytes, video: list[bytes], kickoff_ms: int) -> None:
    rig.operate("PUT", match, _TERMS)
    rig.operate("PUT", f"{match}/packages/rota", _PACKAGE)
    rig.publish(f"{match}/init", init)
    for number, body in enumerate(video):
        rig.publish(f"{match}/segments/{number}", body, kickoff_ms + 2000 * number)
        until(lambda: number % 32 or rig.count("touchline_archive_waiting_segments") < 3 * 32)


def _watch_a_break(rig: ReleasedRig, video: list[bytes], kickoff_ms: int) -> dict[str, Any]:
    rig.operate("PUT", f"{IN_BUCKET}/creatives/boots", media.advert("magenta", 4))
    rig.operate("PUT", f"{IN_BUCKET}/ads", {"ads": [{"creative": "boots", "weight": 3}]})
    session = rig.join(IN_BUCKET, rig.cluster.edges[0], sponsor="rota")["urls"][0]
    time.sleep(3)  # Edges fetch the creative.
    shown = {}
    for number in range(_SEGMENTS - _WATCHED, _SEGMENTS):
        if number == _SEGMENTS - 5:
            rig.operate("POST", f"{IN_BUCKET}/breaks", {"duration_s": 4})
        rig.publish(f"{IN_BUCKET}/segments/{number}", video[number], kickoff_ms + 2000 * number)
        shown[number] = rig.shown(session, number)
        rig.settled(
            "POST", f"{session}/acks", {"receipts": [rig.fetch(session, number)[0].viewer["receipt"]]}
        )
        time.sleep(2)
    totals = until(lambda: rig.totals(IN_BUCKET), lambda got: got["total"] == _WATCHED - 2)
    assert totals["ads"]["boots"]["complete"] == 1 and len(totals["sponsors"]) == 2, totals
    return {"session": session, "shown": shown, "totals": totals}


def _read_keys(rig: ReleasedRig, match: str, count: int) -> dict[str, str]:
    session, rig.keys = rig.join(match, rig.cluster.edges[1], "keys")["urls"][0], {}
    for number in range(count):
        rig.fetch(session, number)
    return rig.keys


def main(program: Path, archive: Path) -> None:
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        init, video = _encode(Path(stack.enter_context(tempfile.TemporaryDirectory())))
        os.environ["LD_PRELOAD"] = "/usr/$LIB/faketime/libfaketimeMT.so.1"
        os.environ.update(FAKETIME=f"-{_AGE_S}", FAKETIME_DONT_FAKE_MONOTONIC="1")
        kickoff_ms = now_ms() - 1000 * _AGE_S - 2000 * _SEGMENTS
        options = "--sites=3 --machines=1 --capacity=100 --threads=1 --own-addresses --port=14900"
        with ReleasedRig(program, folder, *options.split()) as rig:
            _begin(rig, ON_DISKS, init, video[:40], kickoff_ms)
            rig.settled(
                "POST", f"{rig.cluster.origins[0].url}{ON_DISKS}/end", token=rig.cluster.publisher_token
            )
            expected: dict[str, Any] = {ON_DISKS: {"segments": 40, "keys": _read_keys(rig, ON_DISKS, 40)}}
            time.sleep(5)  # Its last page is archived.
        Bucket(stack, folder / "bucket").add_to(folder / "touchline.toml")
        with ReleasedRig(program, folder) as rig:
            _begin(rig, IN_BUCKET, init, video[: _SEGMENTS - _WATCHED], kickoff_ms)
            expected |= _watch_a_break(rig, video, kickoff_ms)
            expected[IN_BUCKET] = {"segments": _SEGMENTS, "keys": _read_keys(rig, IN_BUCKET, _SEGMENTS)}
            expected |= {
                route: rig.operate("GET", f"{IN_BUCKET}/{route}").json() for route in ("packages", "ads")
            }
            rig.command("backup", folder / "backup")
        expected["video"] = [digest(each) for each in video]
        expected["unpublished"] = [each.hex() for each in video[_SEGMENTS:]]
        (folder / "expected.json").write_text(json.dumps(expected))
        names = ("touchline.toml", "keys", "data", "bucket", "backup", "expected.json")
        subprocess.check_call(
            ["tar", "-C", folder, "--sparse", "--owner=0", "--group=0", "-cJf", archive, *names]
        )


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]).absolute())
