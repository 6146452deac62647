"""A match of three hours, published as fast as the origins take it, and then watched again.

It prints how memory grows and what the playlists weigh. It then kills an origin and a site, and fails unless
every segment, init and key in the replay's playlist can still be had, and deletion empties the archive.

    cd tests && python3 -m replay ../build/release/touchline [--weed PATH] [--encrypted]
"""
import argparse
import os
import re
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

from encoder.rig import CATALOGUE, Response, now_ms, until
from replay.seaweed import Bucket
from takeover.rig import PlainRig


def _encode(folder: Path, segments: int) -> None:
    options = f"""-v error -f lavfi -i testsrc=size=64x36:rate=2 -t {2 * segments} -c:v libx264
        -preset ultrafast -pix_fmt yuv420p -g 4 -f hls -hls_time 2 -hls_segment_type fmp4
        -hls_segment_filename %d.m4s own.m3u8"""
    folder.mkdir()
    subprocess.run(["ffmpeg", *options.split()], cwd=folder, check=True)


def _print_memory(rig: PlainRig, when: str) -> None:
    def mib(pid: int) -> float:
        return int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024

    origin, edge = rig.cluster.origins[0], rig.cluster.edges[0]
    metrics = rig.request("GET", f"{edge.url}/metrics", token=rig.cluster.operator_token).body.decode()
    cached = sum(map(float, re.findall(r"^touchline_\w*cache_bytes (\S+)", metrics, re.MULTILINE))) / 2**20
    print(f"{when}: origin {mib(origin.pid):.1f} MiB, edge {mib(edge.pid):.1f} with caches of {cached:.1f}")


def _publish(rig: PlainRig, match: str, video: Path, segments: int) -> None:
    url, token = rig.cluster.origins[0].url + match, rig.cluster.publisher_token
    assert rig.request("PUT", f"{url}/init", (video / "init.mp4").read_bytes(), token).status < 300
    kickoff_ms = now_ms() - 2000 * segments
    for number in range(segments):
        body, time_ms = (video / f"{number}.m4s").read_bytes(), str(kickoff_ms + 2000 * number)
        until(
            lambda: rig.request("PUT", f"{url}/segments/{number}", body, token, {"Touchline-Time": time_ms}),
            lambda answer: answer.status in (200, 201),
        )
        if number % 64 == 0:  # real time would leave the archive five minutes
            until(lambda: rig.count("touchline_archive_waiting_segments") < 3 * 64)
        if (number + 1) % (segments // 3) == 0:
            _print_memory(rig, f"After {number + 1} segments")


def _get(rig: PlainRig, url: str, coding: str = "identity") -> Response:
    answer = until(
        lambda: rig.request("GET", url, headers={"Accept-Encoding": coding}), lambda got: got.status != 503
    )
    assert answer.status == 200, (url, answer)
    return answer


def _weigh_playlists(rig: PlainRig, session: str) -> None:
    began = time.monotonic()
    for name in ("master.m3u8?start=0", "live.m3u8?start=0", "init.mp4", "0.m4s"):
        _get(rig, f"{session}/{name}")
    print(f"From the master to the first segment, at a cold site: {1000 * (time.monotonic() - began):.0f} ms")
    for query in ("", "?start=0", "?start=0&_HLS_skip=YES"):
        plain, packed = (
            len(_get(rig, f"{session}/live.m3u8{query}", each).body) for each in ("identity", "gzip")
        )
        print(f"live.m3u8{query}: {plain} bytes, and {packed} in gzip")
    _print_memory(rig, "After those")


def _watch_again(rig: PlainRig, session: str, video: Path, options: argparse.Namespace) -> None:
    playlist = until(
        lambda: _get(rig, f"{session}/live.m3u8?start=0").body.decode(), lambda got: "ENDLIST" in got
    )
    names = re.findall(r"^\d+\.m4s$", playlist, re.MULTILINE)
    assert names == [f"{number}.m4s" for number in range(options.segments)] and "GAP" not in playlist
    others = {_get(rig, f"{session}/{name}").body for name in re.findall(r'URI="(.*?)"', playlist)}
    assert len(others) == playlist.count("URI=")

    def check(name: str) -> None:
        samples, got = (video / name).read_bytes().split(b"mdat", 1)[1], _get(rig, f"{session}/{name}").body
        assert f'"segment":{name[:-4]},'.encode() in got and got[: -len(samples)].endswith(b"mdat"), name
        assert got.endswith(samples) != options.encrypted, name

    with ThreadPoolExecutor(4) as players:
        list(players.map(check, names))
    _print_memory(rig, f"After all the segments and {len(others)} inits and keys")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=Path)
    parser.add_argument("--weed", type=Path, help="SeaweedFS, which then holds the archive")
    parser.add_argument("--encrypted", action="store_true", help="with a new key every ten minutes")
    parser.add_argument("--segments", type=int, default=5400)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        _encode(folder / "video", options.segments)
        bucket = Bucket(stack, options.weed, folder / "weed") if options.weed else None
        if bucket:
            PlainRig(options.program, folder).close()
            bucket.add_to(folder / "cluster/touchline.toml")
        rig = stack.enter_context(PlainRig(options.program, folder))
        protection = {"protection": {"scheme": "cbcs", "rotate_s": 600}} if options.encrypted else {}
        match = rig.create_match({**CATALOGUE, **protection, "rewind_s": 86400})
        _publish(rig, match, folder / "video", options.segments)
        edge = rig.cluster.edges[0]
        session = edge.url + urlsplit(rig.join(match, edge)["urls"][0]).path
        _weigh_playlists(rig, session)

        for lost in (rig.cluster.origins[1], rig.cluster.edges[1]):
            os.kill(lost.pid, signal.SIGKILL)
        assert rig.request_anywhere("POST", f"{match}/end", None, rig.cluster.publisher_token).status == 200
        _watch_again(rig, session, folder / "video", options)

        pages = Path(rig.cluster.origins[0].data_dir) / "archive-1/1"
        if bucket:  # the disks keep only indexes and seals
            until(lambda: len(list(pages.glob("*/*"))) < int(options.segments) / 8, timeout_s=120)
        assert not bucket.is_empty() if bucket else pages.exists()
        deletion = ["delete", match.rsplit("/", 1)[1], "--force", "--cluster", str(folder / "cluster")]
        subprocess.run([options.program, *deletion], check=True)
        until(bucket.is_empty if bucket else lambda: not pages.exists(), timeout_s=300)
        print("The replay was whole, and its deletion emptied the archive.")


if __name__ == "__main__":
    main()
