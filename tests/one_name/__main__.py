"""Native players under a shared URL, while each site in turn is lost.

GStreamer, VLC, mpv and ffplay play on screens that are read 100 times a second, and each frame shows its
number. No frame may be skipped or repeated, and neither picture nor sound may stop for over 2 s.

    cd tests && sudo python3 -m one_name ../build/release/touchline

The fault `cut_short` kills each site in the middle of an answer.

With `--behind cdn` a crowd fills the edges' links, and each player must be at the CDN before each fault. With
`--faults cdn_killed,crowd_left` they must come back to the edges when it is killed, and when there is room.

It runs in a network of its own, and needs four idle cores: a player that is short of time drops frames.
"""
import argparse
import http.client
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any, Iterator
from urllib.parse import urlsplit

from encoder.rig import CATALOGUE, Rig, frozen, until
from independent.cluster import Cluster, Node
from independent.faults import launch
from takeover.players import COMMANDS, Player
from takeover.processes import kill, start
from takeover.source import broadcast

from .crowd import Crowd
from .haproxy import start_haproxy
from .nginx import start_nginx

_MAX_STOP_S = 2
_FAULT_S = 12  # longer than any player's buffer
_NAME = "live.test"
_SITES = {"a": "127.0.1.1,127.0.1.2", "b": "127.0.2.1,127.0.2.2", "c": "127.0.3.1,127.0.3.2"}
_PLAYERS = {
    "GStreamer": COMMANDS["GStreamer"],
    "hlsdemux": COMMANDS["GStreamer"].replace("playbin3", "playbin"),
    "VLC": COMMANDS["VLC"],
    "mpv": COMMANDS["mpv"],
    "ffplay": "ffplay -nostats -loglevel verbose -noborder -left 0 -top 0 -x 320 -y 180 {url}",
}


class _NamedRig(Rig):
    """Each edge has an address of its own and the same port, as on real hosts."""

    def __init__(self, program: Path, folder: Path, behind: str) -> None:
        ExitStack.__init__(self)
        self.program, self.folder = program, folder
        cluster = folder / "cluster"
        url = {"haproxy": f"http://{_NAME}:8000", "addresses": f"http://{_NAME}:8100"}.get(behind)
        options = ["--no-feed", "--threads=1"]
        if url:
            sites = [f"--site={name}={hosts}" for name, hosts in _SITES.items()]
            origins = "--origins=127.0.9.1,127.0.9.2,127.0.9.3"
            subprocess.run(
                [program, "init", "--dir", cluster, f"--shared-url={url}", origins, *sites],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            settings = cluster / "touchline.toml"
            same_ports = r"\1port = 8100\nagent_port = 8200\n"
            settings.write_text(
                re.sub(r"(\nsite = .*\nhost = .*\n)port = .*\n", same_ports, settings.read_text())
            )
        elif behind == "cdn":
            options += "--sites=3 --machines=1 --link-mbit-s=27 --cdn=http://127.0.0.1:8000".split()
        else:
            options.append("--own-addresses")
        self.enter_context(launch.up(program, cluster, *options))
        self.cluster = Cluster(cluster)
        addresses = ["127.0.0.1"]
        if behind == "haproxy":
            start_haproxy(self, program, cluster, "127.0.0.1:8000")
        elif behind == "cdn":
            self._cdn = start_nginx(self, program, cluster)
        elif behind == "addresses":
            addresses = [line.split()[4] for line in self.command("dns").splitlines()]
            assert len(addresses) == len(self.cluster.edges), addresses
        (folder / "hosts").write_text("".join(f"{address} {_NAME}\n" for address in addresses))
        subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)

    def connect(self, url: str, timeout_s: float = 20) -> Any:
        return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)

    def command(self, *words: str) -> str:
        done = subprocess.run(
            [self.program, *words, "--cluster", self.folder / "cluster"], stdout=subprocess.PIPE, text=True
        )
        return done.stdout

    @contextmanager
    def killed(self, site: str) -> Iterator[None]:
        for edge in self.cluster.sites[site]:
            os.kill(edge.pid, signal.SIGKILL)
        yield
        for edge in self.cluster.sites[site]:
            self._restart(edge)

    def _restart(self, edge: Node) -> None:
        log = self.enter_context((self.folder / f"cluster/logs/{edge.name}.log").open("ab"))
        edge.pid = start(self, edge.argv, stdout=log, stderr=log).pid

    @contextmanager
    def cdn_killed(self, _site: str) -> Iterator[None]:
        kill(self._cdn)
        yield
        self._cdn = start_nginx(self, self.program, self.folder / "cluster")

    def video_from_cdn(self) -> int:
        """The segments of video that it has served."""
        log = (self.folder / "cluster/cdn/access.log").read_text()
        return len(re.findall(r'"GET /v1/shared/\d+/\d+/0/(?:\w+/)?\d+\.m4s\S* HTTP/1.1" 20', log))

    def await_at_cdn(self, players: int) -> None:
        """Until that many, and no more, take their video from there. The crowd never does."""
        for _ in range(5):
            before = self.video_from_cdn()
            time.sleep(8)
            if abs(self.video_from_cdn() - before - 4 * players) <= min(players, 2):
                return
        raise AssertionError(f"{self.video_from_cdn() - before} segments in 8 s, for {players} players")

    def well(self, _site: str) -> Any:
        return ExitStack()

    def frozen(self, site: str) -> Any:
        return frozen(*self.cluster.sites[site])

    def _hosts(self, site: str) -> str:
        return ", ".join(str(urlsplit(edge.url).hostname) for edge in self.cluster.sites[site])

    @contextmanager
    def cut_short(self, site: str) -> Iterator[None]:
        """Its next 10 KB of full packets pass, which is part of a segment. It may have no player."""
        rules = (
            f"type filter hook input priority 0; ip saddr {{ {self._hosts(site)} }} tcp sport 8100 "
            "meta length >= 1500 quota over 10 kbytes counter drop;"
        )
        subprocess.run(["nft", f"table ip cut {{ chain cut {{ {rules} }}; }}"], check=True)
        end = time.monotonic() + 5
        while time.monotonic() < end:
            if b"packets 0 " not in subprocess.check_output(["nft", "list table ip cut"]):
                print(f"site {site} is killed in the middle of an answer", flush=True)
                break
            time.sleep(0.05)
        with self.killed(site):
            # Its kernel would otherwise go on to send the rest.
            yield
            subprocess.run(["nft", "delete table ip cut"], check=True)

    @contextmanager
    def silent(self, site: str) -> Iterator[None]:
        hosts = self._hosts(site)
        rules = (
            f"type filter hook input priority 0; ip daddr {{ {hosts} }} drop; ip saddr {{ {hosts} }} drop;"
        )
        with self.frozen(site):  # or it would still call others, from the host's first address
            subprocess.run(["nft", f"table ip cut {{ chain cut {{ {rules} }}; }}"], check=True)
            yield
            subprocess.run(["nft", "delete table ip cut"], check=True)

    @contextmanager
    def drained(self, site: str) -> Iterator[None]:
        print(self.command("drain", site).splitlines()[0], flush=True)
        with self.killed(site):
            yield
        self.command("undrain", site)

    def await_ready(self) -> None:
        for edge in self.cluster.edges:
            until(lambda: self.request("GET", edge.url + "/readyz", timeout_s=1).status == 200)


def _longest_stop_s(noted: list[tuple[float, Any]], begin: float, end: float) -> float:
    times = [begin, *(at for at, _ in noted if begin < at < end), end]
    return max(later - earlier for earlier, later in zip(times, times[1:]))


def _judge(player: Player, fault: str, begin: float, end: float) -> list[str]:
    numbers = [number for at, number in player.frames if begin - 1 < at < end]
    steps = [later - earlier for earlier, later in zip(numbers, numbers[1:])]
    skipped, repeated = sum(step - 1 for step in steps if step > 1), sum(step < 1 for step in steps)
    still_s, silent_s = _longest_stop_s(player.frames, begin, end), _longest_stop_s(player.sounds, begin, end)
    verdict = (
        f"{fault}, {player.name}: {len(numbers)} frames, {skipped} skipped, {repeated} repeated; "
        f"still for {still_s:.2f} s, silent for {silent_s:.2f} s"
    )
    print(verdict, [step for step in steps if step != 1] or "", flush=True)
    return [verdict] if skipped or repeated or max(still_s, silent_s) > _MAX_STOP_S else []


def _play(rig: _NamedRig, stack: ExitStack, options: argparse.Namespace) -> list[str]:
    match = rig.create_match(CATALOGUE | {"languages": ["en", "es"], "compositor": "pixels"})
    feed = "udp://127.0.0.1:9000"
    ingest = (
        f"{rig.program} ingest --cluster {rig.folder}/cluster --match {match.rsplit('/', 1)[1]} "
        f"--input {feed} --languages en,es --rungs 180 {options.ingest}"
    )
    log = stack.enter_context((rig.folder / "ingest.log").open("wb"))
    start(stack, ingest.split(), stdout=log, stderr=log)
    broadcast(stack, 180, [feed])
    players = [Player(stack, name, rig.folder, looks_per_s=100) for name in options.players.split(",")]
    edge = rig.cluster.edges[0]
    probe = rig.join(match, edge)["urls"][0]
    until(lambda: rig.request("GET", probe + "/live.m3u8").body.count(b"#EXTINF") >= int(options.listed))
    crowd = stack.enter_context(ExitStack())
    if options.behind == "cdn":
        crowd.enter_context(Crowd(rig, match))
    playlists = {}
    for player in players:
        playlists[player.name] = rig.join(match, edge, player.name)["playlist"]
        player.play(playlists[player.name], commands=_PLAYERS)
    until(lambda: all(len(player.frames) > 100 and len(player.sounds) > 0 for player in players))

    failures = []
    for fault in options.faults.split(","):
        begin = time.monotonic()
        for site in rig.cluster.sites:  # so that each player loses its own, wherever it is
            if options.behind == "cdn":
                rig.await_at_cdn(len(players))
            if fault == "crowd_left":
                crowd.close()
                rig.await_at_cdn(0)
                break
            with getattr(rig, fault)(site):
                time.sleep(_FAULT_S if fault != "drained" else 1)
            rig.await_ready()
            time.sleep(2)
        failures += [each for player in players for each in _judge(player, fault, begin, time.monotonic())]
    if options.behind == "cdn":
        print(
            "the CDN's log has", len((rig.folder / "cluster/cdn/pulls.log").read_text().splitlines()), "pulls"
        )
    return failures


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program", type=lambda path: Path(path).resolve())
    parser.add_argument("--behind", choices=("haproxy", "addresses", "up", "cdn"), default="haproxy")
    parser.add_argument(
        "--faults", default="killed,cut_short,frozen,silent,drained", help="or well, as a control"
    )
    parser.add_argument(
        "--listed", type=int, default=10, help="segments to wait for, before the players start"
    )
    parser.add_argument("--players", default=",".join(_PLAYERS))
    parser.add_argument(
        "--ingest", default="", help="more options for the encoder, as in --ingest='--parts 4'"
    )
    parser.add_argument("--folder", type=Path, help="a new folder in which to keep the logs")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not options.inside:
        os.execvp("unshare", ["unshare", "-mn", sys.executable, "-Bm", "one_name", "--inside", *sys.argv[1:]])
    subprocess.run("ip link set lo up mtu 1500 gso_max_segs 1".split(), check=True)
    # GStreamer looks up no name on a host that has only loopback addresses.
    subprocess.run("ip address add 192.0.2.1/32 dev lo".split(), check=True)
    with ExitStack() as stack:
        folder = options.folder or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.mkdir(exist_ok=True)
        failures = _play(
            stack.enter_context(_NamedRig(options.program, folder, options.behind)), stack, options
        )
    sys.exit(f"{len(failures)} failed" if failures else None)


main()
