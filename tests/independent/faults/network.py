"""Partitions between processes on loopback, by nftables in a network namespace of the check's own.

Each node runs under a group id of its own, which marks the connections that it opens. The ports say whom
a connection leads to. Packets are dropped on arrival, so that the sender sees silence and no error.
"""
import socket
import subprocess
import sys
from contextlib import AbstractContextManager, contextmanager
from itertools import permutations
from pathlib import Path
from typing import Iterable, Iterator, Literal

from ..cluster import Cluster, Node
from . import delay_line

Side = Literal["ingress", "egress"]

_FIRST_GROUP = 40_000
_CLIENTS = 0
_QUEUE_MS = 50


def _nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def _tc(command: str) -> None:
    subprocess.run(["tc", *command.split()], check=True)


def _ip(command: str) -> None:
    subprocess.run(["ip", *command.split()], check=True)


def _set(members: Iterable[int]) -> str:
    return "{" + ",".join(map(str, members)) + "}"


def _ports(nodes: list[Node]) -> str:
    return _set(port for node in nodes for port in (node.port, node.port + 1))


@contextmanager
def own_links(sites: list[list[Node]], kbit_s: int) -> Iterator[None]:
    """Caps what each site sends to its clients."""
    _tc("qdisc add dev lo root handle 1: htb")
    for n, site in enumerate(sites, 1):
        _tc(f"class add dev lo parent 1: classid 1:{n} htb rate {kbit_s}kbit")
        for edge in site:
            _tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {edge.port} 0xffff flowid 1:{n}")
    yield
    _tc("qdisc del dev lo root")


class Network:
    @staticmethod
    def prepare() -> None:
        """Refuses any namespace but a fresh one, in which loopback is alone and still down."""
        loopback = subprocess.run(["ip", "-o", "link", "show", "up"], capture_output=True, check=True)
        if loopback.stdout or "lo" not in dict(socket.if_nameindex()).values():
            raise SystemExit("--partitions needs a fresh network namespace: run it under `unshare --net`")
        _ip("link set lo up")

    def __init__(self, cluster: Cluster) -> None:
        self._nodes: list[Node] = []
        self._queue = ""
        _nft(
            """table ip check {
                   chain marks { type filter hook output priority 0; }
                   chain far { type route hook output priority 1; }
                   chain cuts { type filter hook input priority 0; }
                 }"""
        )
        self.add(cluster.nodes)

    def add(self, nodes: list[Node]) -> None:
        self._nodes += nodes
        for group in map(self.group_of, nodes):
            _nft(f"add rule ip check marks ct state new meta skgid {group} ct mark set {group}")

    def group_of(self, node: Node) -> int:
        return _FIRST_GROUP + self._nodes.index(node)

    def set_regions(self, regions: list[tuple[list[Node], list[Node]]]) -> None:
        """Each is its origins' machines and its edges. Only edges are never far from each other."""
        rules = (
            f"add rule ip check far meta l4proto tcp ct mark {_set(map(self.group_of, near))} "
            f"ct original proto-dst {_ports(far)} meta mark set 1"
            for (origins, edges), (far_origins, far_edges) in permutations(regions, 2)
            for near, far in ((origins, far_origins + far_edges), (edges, far_origins))
            if near and far
        )
        _nft("\n".join(["flush chain ip check far", *rules]))

    @contextmanager
    def distance(self, rtt_ms: int) -> Iterator[None]:
        """Packets between two regions take half that round trip each way."""
        command = [sys.executable, delay_line.__file__, str(rtt_ms / 2)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as line:
            assert line.stdout
            line.stdout.readline()
            _ip(f"link set {delay_line.DEVICE} mtu 65535 txqueuelen 32767 up")
            for option in ("route_localnet", "accept_local"):
                Path(f"/proc/sys/net/ipv4/conf/{delay_line.DEVICE}/{option}").write_text("1")
            _ip(f"route add default dev {delay_line.DEVICE} table 10")
            _ip("rule add pref 20 lookup local")
            _ip("rule del pref 0")
            _ip("rule add pref 10 fwmark 1 iif lo lookup 10")
            yield

    def cut(self, side: list[Node], other: list[Node]) -> None:
        self._drop(map(self.group_of, side), other)
        self._drop(map(self.group_of, other), side)

    def cut_clients_from(self, side: list[Node]) -> None:
        self._drop([_CLIENTS], side)

    def heal(self) -> None:
        _nft("flush chain ip check cuts")

    def capped(self, site: list[Node], kbit_s: int) -> AbstractContextManager[None]:
        return own_links([site], kbit_s)

    @contextmanager
    def shared_queue(self, edges: list[Node], mbit_s: float, side: Side) -> Iterator[None]:
        """All that the edges send to their clients shares one short queue, which drops what overflows.

        A queue on the sending side tells TCP at once what it drops, so TCP counts no loss.
        """
        _ip("link set lo mtu 1500 gso_max_segs 1")
        if side == "ingress":
            _ip("link add name shared up type ifb")
            _tc("qdisc add dev lo ingress")
            self._queue, hook, into = "dev shared root", "ingress", "action mirred egress redirect dev shared"
        else:
            _tc("qdisc add dev lo root handle 1: htb")
            _tc("class add dev lo parent 1: classid 1:2 htb rate 10gbit burst 1m cburst 1m quantum 1514")
            self._queue, hook, into = "dev lo parent 1:2 handle 2:", "parent 1:", "flowid 1:2"
        self.set_shared_rate(mbit_s)
        for edge in edges:
            _tc(f"filter add dev lo {hook} protocol ip u32 match ip sport {edge.port} 0xffff {into}")
        yield
        if side == "ingress":
            _tc("qdisc del dev lo ingress")
            _ip("link del shared")
        else:
            _tc("qdisc del dev lo root")
        _ip("link set lo mtu 65536 gso_max_segs 65535")

    def set_shared_rate(self, mbit_s: float) -> None:
        _tc(f"qdisc replace {self._queue} tbf rate {mbit_s}mbit burst 15k latency {_QUEUE_MS}ms")

    def _drop(self, callers: Iterable[int], called: list[Node]) -> None:
        _nft(
            f"add rule ip check cuts meta l4proto tcp ct mark {_set(callers)} "
            f"ct original proto-dst {_ports(called)} drop"
        )
