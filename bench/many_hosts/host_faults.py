"""Faults that a host applies to itself. Each needs root, and lasts until a Unix time."""

import multiprocessing
import os
import subprocess
import time
from collections.abc import Iterable
from typing import Any

CPU_PERIOD_S = 0.02


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def nft_set(items: Iterable[object]) -> str:
    return "{" + ",".join(sorted({str(item) for item in items})) + "}"


def isolate(edges: list[dict[str, Any]], nodes: list[dict[str, Any]], until_s: float) -> None:
    """Drops all packets between a site's edges and viewers or other nodes. Viewers on this host play on."""
    site = nft_set(edge["host"] for edge in edges)
    ports = nft_set(edge["port"] for edge in edges)
    peer_ports = nft_set(node["peer_port"] for node in nodes)
    rules = f"""table inet isolated {{
      chain incoming {{
        type filter hook input priority 0
        tcp dport {ports} drop
        ip saddr != {site} tcp dport {peer_ports} drop
        ip saddr != {site} tcp sport {peer_ports} drop
      }}
      chain outgoing {{
        type filter hook output priority 0
        tcp sport {ports} drop
        ip daddr != {site} tcp dport {peer_ports} drop
        ip daddr != {site} tcp sport {peer_ports} drop
      }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    sleep_until(until_s)
    subprocess.run(["nft", "delete table inet isolated"], check=True)


def take_core(core: int, share: float, until_s: float) -> None:
    os.sched_setaffinity(0, {core})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while (began_s := time.time()) < until_s:
        while time.time() < began_s + share * CPU_PERIOD_S:
            pass
        sleep_until(began_s + CPU_PERIOD_S)


def take_cpu(share: float, until_s: float) -> None:
    """As a hypervisor would: from edges, viewers and the network alike, for that share of every 20 ms."""
    cores = os.sched_getaffinity(0)
    with multiprocessing.get_context("spawn").Pool(len(cores)) as pool:
        pool.starmap(take_core, [(core, share, until_s) for core in cores], chunksize=1)
