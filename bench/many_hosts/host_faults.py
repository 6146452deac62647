"""Faults that a host applies to itself. Each needs root, and lasts until a Unix time."""

import json
import multiprocessing
import os
import ssl
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any
from urllib.request import urlopen

CPU_PERIOD_S = 0.02


def sleep_until(unix_s: float) -> None:
    time.sleep(max(0, unix_s - time.time()))


def nft_set(items: Iterable[object]) -> str:
    return "{" + ",".join(sorted({str(item) for item in items})) + "}"


def leads_etcd(member: dict[str, Any], keys: Path) -> bool:
    tls = ssl.create_default_context(cafile=keys / "etcd-ca.pem")
    tls.load_cert_chain(keys / "etcd.pem", keys / "etcd-key.pem")
    url = f"https://{member['host']}:{member['port']}/v3/maintenance/status"
    with urlopen(url, b"{}", timeout=5, context=tls) as answer:
        status = json.load(answer)
    return bool(status["leader"] == status["header"]["member_id"])


def isolate(lost: list[dict[str, Any]], nodes: list[dict[str, Any]], until_s: float) -> None:
    """Drops all packets between the lost nodes and their clients or other hosts' nodes.

    Viewers on a host of edges play on. An origin's host has none, so it reaches no port of any other node.
    """
    hosts = nft_set(node["host"] for node in lost)
    ports = nft_set(node["port"] for node in lost if node.get("role") != "etcd")
    unreachable = ("peer_port",) if "site" in lost[0] else ("peer_port", "port")
    peer_ports = nft_set(node[port] for node in nodes for port in unreachable)
    rules = f"""table inet isolated {{
      chain incoming {{
        type filter hook input priority 0
        ip saddr 127.0.0.1 accept
        tcp dport {ports} drop
        ip saddr != {hosts} tcp dport {peer_ports} drop
        ip saddr != {hosts} tcp sport {peer_ports} drop
      }}
      chain outgoing {{
        type filter hook output priority 0
        ip daddr 127.0.0.1 accept
        tcp sport {ports} drop
        ip daddr != {hosts} tcp dport {peer_ports} drop
        ip daddr != {hosts} tcp sport {peer_ports} drop
      }}
    }}
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    print(f"isolated from {time.time():.3f} until {until_s:.3f}", flush=True)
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
