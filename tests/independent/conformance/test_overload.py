"""The suites `overload` and `quotas`, each in a network namespace of its own."""
import os
import subprocess
import sys
import unittest

# All that faults/network.py and faults/hog.py ask of the host.
_PROBE = """set -e
ip link add name shared up type ifb
tc qdisc add dev shared root tbf rate 1mbit burst 15k latency 50ms
tc qdisc add dev lo root handle 1: htb
tc qdisc add dev lo ingress
tc filter add dev lo ingress protocol ip u32 match ip sport 1 0xffff action mirred egress redirect dev shared
nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }'
nft 'add rule ip t c ct state new meta skgid 1 ct mark set 1'
setpriv --regid 40000 --clear-groups chrt --fifo 1 true"""
# These depend on what else the host does, above all with the one core that the edges are left.
_UNJUDGED = ("delay.video", "delay.confirmation", "delay.overlays", "overload.late", "overload.silent")


class KnownIssue(unittest.TestCase):
    """A squeeze keeps too few of the simplest players on time. Numbers and totals must be right."""

    def play(self, suite: str, seed: int) -> None:
        probe = subprocess.run(["unshare", "--net", "sh", "-c", _PROBE], capture_output=True, text=True)
        if probe.returncode != 0:
            self.skipTest(f"it needs root, traffic control and real-time scheduling: {probe.stderr}")
        run = [sys.executable, "-B", "-m", "independent", "run", os.environ["TOUCHLINE_PROGRAM"]]
        options = [f"--suite={suite}", f"--seed={seed}", "--machines=1", "--partitions", "--excuse-busy-host"]
        known = ["--known-issue=overload.too_few_on_time", "--unjudged", *_UNJUDGED]
        self.assertEqual(subprocess.call(["unshare", "--net", *run, *options, *known]), 0)

    def test_overload(self) -> None:
        self.play("overload", 1)

    def test_quotas(self) -> None:
        self.play("quotas", 2)  # Another seed starves another core.
