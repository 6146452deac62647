"""Compares designs for sharing composites, on two sites of six machines and on one of full size.

The catalogue shrinks with the audience, to keep the six viewers a combination of a full-size site.
Slow links need root: each is a class of an HTB queue on the loopback of a private network namespace.
"""

import ctypes
import itertools
import subprocess
from functools import partial
from urllib.parse import urlsplit

from harness import Node
from plays import Figures, Play, Stage, compare, parser, verdict

CLONE_NEWNET = 0x40000000
DESIGNS = ("none", "machine", "unplaced", "site", "pooled")
SKEWS = {"skewed": 1.1, "flat": 0.0}
SIZES: dict[str, tuple[int, dict[str, float]]] = {
    "4 KB": (7200, {"segment_bytes": 4096, "languages": 10, "stats": 6, "sponsors": 10}),
    "500 KB": (360, {"segment_bytes": 500_000, "languages": 5, "stats": 2, "sponsors": 3}),
}
LINKS = {"loopback": "", "200 Mbit/s": "200mbit"}


def enter_private_network() -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        raise SystemExit("Only root may make the network namespace for slow links.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def limit_links(edges: list[Node], rate: str) -> None:
    """Limits what each edge sends to the other edges. Viewers are not held back."""
    addresses = [urlsplit(edge.url).hostname for edge in edges]
    rules = ["qdisc add dev lo root handle 1: htb"]
    limit = f"htb rate {rate} burst 64k cburst 64k quantum 65536"
    for number, source in enumerate(addresses, 1):
        rules.append(f"class add dev lo parent 1: classid 1:{number} {limit}")
        sent = f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip src {source}"
        rules += (f"{sent} match ip dst {to} flowid 1:{number}" for to in addresses)
    subprocess.run(["tc", "-batch", "-"], input="\n".join(rules), text=True, check=True)


def measure(play: Play, rate: str, seed: int) -> Figures:
    def meanwhile(stage: Stage) -> Figures:
        if rate:
            limit_links(stage.cluster.having("edge"), rate)
        return stage.work_a_segment()

    if rate:
        enter_private_network()
    report, work = play.perform(seed, meanwhile)
    if rate:
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
    return verdict(report) | work


def main() -> None:
    arguments = parser(__doc__)
    arguments.add_argument("programs", help="the folder that experiments/sharing/build filled")
    options = arguments.parse_args()
    cases = {}
    for size, link, choices, design in itertools.product(SIZES, LINKS, SKEWS, DESIGNS):
        if LINKS[link] and design in ("none", "machine"):
            continue  # no composite crosses a link
        viewers, match = SIZES[size]
        play = Play(
            f"{options.programs}/{design}",
            2,
            6,
            viewers,
            match=match,
            audience={"choice_skew": SKEWS[choices]},
        )
        cases[f"{size}, {link}, {choices}, {design}"] = partial(measure, play, LINKS[link])
    for design in DESIGNS[:4]:
        cases[f"full site, {design}"] = partial(
            measure, Play(f"{options.programs}/{design}", 1, 25, 30_000), ""
        )
    compare(dict(cases), options)


if __name__ == "__main__":
    main()
