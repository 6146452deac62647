"""The product's main job, on real video.

`touchline ingest` sends a 720p ladder, encrypted and rewindable, to five sites on stated links. The ad
server's answers are 30 KB. The busiest site is killed as a break begins. No video may be late, and the bill
must be exact. The cluster is then restored from a backup onto empty disks, and the whole match is decoded.

    cd tests && python3 -m main_job ../build/release/touchline
    cd tests && sudo unshare --net python3 -m main_job ../build/release/touchline --shaped
"""
import argparse
import http.server
import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any
from urllib.parse import urljoin

from ad_breaks.match import AD_FRAMES, Match
from encoder.rig import CATALOGUE, until
from independent import cenc, segment
from independent.faults.network import Network, own_links
from takeover.players import frames_in
from takeover.processes import start
from takeover.rig import PlainRig
from takeover.source import broadcast

from .viewer import Viewer

_MATCH = CATALOGUE | {
    "compositor": "pixels",
    "protection": {"scheme": "cbcs", "rotate_s": 60},
    "rewind_s": 14400,
}
_INGEST = "--listen --languages en --layout fit"
_SPONSORS = ("aurora", "kestrel")
_LATE_S = 2.3  # after the first viewer's copy: promise 4's two seconds, past the usual 300 ms
_BREAK_SEGMENTS = 4


class _AdServer(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        if self.path.startswith("/vast"):
            self.wfile.write(f"<VAST>{self._ad(1, 'boots')}{self._ad(2, 'cola')}</VAST>".encode())

    def _ad(self, place: int, name: str) -> str:
        beacons = "".join(
            f'<Tracking event="{event}">http://{self.headers["Host"]}/{os.urandom(340).hex()}</Tracking>'
            for event in ("start", "firstQuartile", "midpoint", "thirdQuartile", "complete") * 4
        )
        return (
            f'<Ad id="{name}" sequence="{place}"><InLine><Creatives><Creative><Linear><TrackingEvents>'
            f"{beacons}</TrackingEvents></Linear></Creative></Creatives></InLine></Ad>"
        )

    def log_message(self, format: str, *args: Any) -> None:
        pass


def _command(options: argparse.Namespace, words: str) -> list[str]:
    return [str(options.program), *words.split(), f"--cluster={options.folder}/cluster"]


def _rig(options: argparse.Namespace) -> PlainRig:
    return PlainRig(options.program, options.folder, 5, more=f"--link-mbit-s={options.link_mbit_s}")


def _go_on_air(options: argparse.Namespace, rig: PlainRig) -> Match:
    server = rig.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), _AdServer))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    rig.callback(server.shutdown)
    match, feed = Match(rig, _MATCH), f"tcp://127.0.0.1:{rig.port + 97}"
    log = rig.enter_context((rig.folder / "ingest.log").open("ab"))
    start(
        rig,
        _command(options, f"ingest --match {match.name} --input {feed} {_INGEST}"),
        stderr=log,
    )
    until(lambda: f"0100007F:{rig.port + 97:04X}" in Path("/proc/net/tcp").read_text())
    broadcast(rig, 720, [feed])
    match.await_video()
    match.upload_ads()
    plan = {"vast": {"url": f"http://127.0.0.1:{server.server_port}/vast?[SESSION]", "requests_per_s": 500}}
    assert match.ask("PUT", "/ads", plan).status == 200
    return match


def _play(options: argparse.Namespace, match: Match) -> tuple[list[Viewer], range]:
    """Gives the viewers, and the break's segments."""
    rig, edges = match.rig, match.rig.cluster.edges
    first = rig.join(match.path, edges[0], "usher")["next_segment"]
    viewers: list[Viewer] = []
    for n in range(options.viewers):
        joined = rig.join(match.path, edges[n % 6 % 5], f"member-{n}", _SPONSORS[n % 2])
        viewers.append(Viewer(rig, joined, first + options.segments))
        viewers[-1].start()
    until(lambda: first + options.segments // 3 in viewers[0].arrivals, timeout_s=40 + options.segments)
    ads = match.ask("POST", "/breaks", {"duration_s": 2 * _BREAK_SEGMENTS}).json()["first_segment"]
    until(lambda: any(ads in viewer.arrivals for viewer in viewers))
    ((busiest, count),) = Counter(rig.cluster.edge_at(viewer.edge) for viewer in viewers).most_common(1)
    os.kill(busiest.pid, signal.SIGKILL)
    print(f"{busiest.site} was killed in segment {ads}, with {count} of {len(viewers)} viewers.")
    for viewer in viewers:
        viewer.join()
    return viewers, range(ads, ads + _BREAK_SEGMENTS)


def _check_times(viewers: list[Viewer]) -> None:
    assert all(list(viewer.arrivals) == list(viewer.numbers) for viewer in viewers)
    earliest: dict[int, float] = {}
    for viewer in viewers:
        earliest |= {number: min(at, earliest.get(number, at)) for number, at in viewer.arrivals.items()}
    waits = [
        viewer.arrivals[number] - earliest[number] for viewer in viewers for number in viewer.numbers[1:]
    ]
    print(f"The slowest of {len(waits)} segments came {max(waits):.2f} s after its first copy.")
    assert max(waits) <= _LATE_S
    assert all(earliest.get(number + 1, at) - at <= 2 + _LATE_S for number, at in earliest.items())


def _check_bill(match: Match, viewers: list[Viewer], ads: range) -> None:
    sponsors = Counter(
        _SPONSORS[n % 2]
        for n, viewer in enumerate(viewers)
        for number in viewer.confirmed
        if number not in ads
    )
    events = dict.fromkeys(
        ("start", "first_quartile", "midpoint", "third_quartile", "complete"), len(viewers)
    )
    wanted = {"total": sponsors.total(), "sponsors": sponsors, "ads": dict.fromkeys(AD_FRAMES, events)}
    until(lambda: dict(match.ask("GET", "/impressions").json()), lambda bill: bill | wanted == bill, 30)
    print(f"The bill has exactly the {sponsors.total()} confirmed impressions, and every viewer's two ads.")


def _watch_again(match: Match, count: int) -> None:
    def get(url: str) -> bytes:
        return until(lambda: match.rig.request("GET", url), lambda answer: answer.status == 200).body

    def decode(playlist: str, names: tuple[str, str]) -> list[int | None]:
        init, served = (get(urljoin(playlist, name)) for name in names)
        base = segment.parse(served, pixels=True).base
        keys = {key_id: get(f"{session}keys/{key_id}") for key_id in cenc.key_ids(base)}
        return frames_in(init + cenc.decrypt(base, keys))

    session = match.join_without_ads()["urls"][0] + "/"
    master = get(session + "master.m3u8?start=0").decode()
    playlists = {urljoin(session, uri).split("/", 3)[3] for uri in re.findall(r"^[^#].*", master, re.M)}
    assert len(playlists) == 3, master
    for url in (urljoin(session, "/" + path) for path in sorted(playlists)):
        listed = segment.listed(get(url).decode())
        assert list(listed) == list(range(count))
        with ThreadPoolExecutor(os.cpu_count()) as decoders:
            frames = list(chain.from_iterable(decoders.map(partial(decode, url), listed.values())))
        wrong = [(due, shown) for due, shown in enumerate(frames, frames[0] or 0) if due != shown]
        assert not wrong, wrong[:20]
        assert len(frames) >= 50 * (count - 1)
    print(f"After the restore, each rendition's {count} segments gave all {len(frames)} frames in order.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("--viewers", type=int, default=200)
    parser.add_argument("--segments", type=int, default=230, help="over 182 reach the archive")
    parser.add_argument("--link-mbit-s", type=int, default=500)
    parser.add_argument("--shaped", action="store_true", help="hold what edges send viewers to that rate")
    parser.add_argument("--folder", type=Path, help="keep the cluster's files there")
    options = parser.parse_args()
    with ExitStack() as stack:
        options.folder = options.folder or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if options.shaped:
            Network.prepare()
        with _rig(options) as rig:
            if options.shaped:
                rig.enter_context(
                    own_links([[edge] for edge in rig.cluster.edges], 1000 * options.link_mbit_s)
                )
            match = _go_on_air(options, rig)
            viewers, ads = _play(options, match)
            _check_bill(match, viewers, ads)
            ended = rig.request_anywhere("POST", f"{match.path}/end", None, rig.cluster.publisher_token)
            subprocess.run(_command(options, f"backup {options.folder}/backup"), check=True)
        for node in rig.cluster.nodes:
            shutil.rmtree(node.data_dir, ignore_errors=True)
        restore = f"restore --settings={options.folder}/cluster/touchline.toml {options.folder}/backup"
        subprocess.run(
            [options.program, *restore.split(), "--host=127.0.0.1", "--no-revocations"], check=True
        )
        with _rig(options) as match.rig:
            _check_bill(match, viewers, ads)
            _watch_again(match, ended.json()["segments"])
        _check_times(viewers)


if __name__ == "__main__":
    main()
