#!/usr/bin/env python3
"""Plays a scenario with lay_out.py and play.py on this machine, and prints its table.

Each host is a network namespace, and nothing is left of them afterwards. It needs root. The hosts share this
machine's cores, so the table's rows about a host's cores are the whole machine's.
"""

import argparse
import os
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

from time_table import print_tables

SCRIPTS = Path(__file__).resolve().parent
PRIVATE = ["unshare", "--net", "--mount", "sh", "-c", 'mount -t tmpfs none /run && exec "$@"', "--"]


def ip(commands: str, *options: str) -> None:
    subprocess.run(["ip", *options, "-batch", "-"], input=commands, text=True, check=True)


def make_hosts(count: int) -> list[str]:
    """Each one's namespace is named by its address."""
    hosts = [f"10.0.{index // 250}.{index % 250 + 1}" for index in range(count)]
    ip("link add switch up type bridge")
    for index, host in enumerate(hosts):
        ip(f"netns add {host}\nlink add port{index} master switch up type veth peer name eth0 netns {host}")
        ip(f"address add {host}/16 dev eth0\nlink set eth0 up\nlink set lo up", "-netns", host)
    return hosts


def play(hosts: list[str], out: Path, name: str, arguments: list[str]) -> int:
    """Returns the status of the first host, which is the coordinator's."""
    players = []
    with ExitStack() as stack:
        for host in hosts:
            (out / host).mkdir(parents=True, exist_ok=True)
            command = ["ip", "netns", "exec", host, sys.executable, str(SCRIPTS / "play.py"), *arguments]
            command += [f"--host={host}", f"--out={out / host / name}"]
            players.append(stack.enter_context(subprocess.Popen(command)))
    return players[0].returncode


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other options go to play.py.", allow_abbrev=False
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--out", type=Path, required=True, help="a folder for the reports, records and logs")
    parser.add_argument("--sites", type=int, default=5)
    parser.add_argument("--machines", type=int, default=2, help="edges in each site, all on one host")
    parser.add_argument("--capacity", default="1500", help="of an edge")
    parser.add_argument("--control", metavar="MBIT_S", help="then play the control too")
    parser.add_argument("--private", action="store_true", help=argparse.SUPPRESS)
    options, for_play = parser.parse_known_args()
    if not options.private:
        os.execvp("unshare", [*PRIVATE, sys.executable, *sys.argv, "--private"])
    hosts = make_hosts(4 + options.sites)
    runs: dict[str, list[str]] = {"run": []}
    if options.control:
        runs["control"] = [f"--control={options.control}"]
    with tempfile.TemporaryDirectory() as scratch:
        layout = [
            f"{scratch}/live",
            f"--sites={options.sites}",
            f"--machines={options.machines}",
            "--workers=1",
        ]
        layout += [f"--capacity={options.capacity}", f"--coordinator={hosts[0]}", "--origins", *hosts[1:4]]
        subprocess.run([sys.executable, SCRIPTS / "lay_out.py", *layout, "--hosts", *hosts[4:]], check=True)
        arguments = [f"{scratch}/live", str(options.scenario), *for_play]
        statuses = [play(hosts, options.out, name, arguments + more) for name, more in runs.items()]
    print_tables(options.out, list(runs))
    return max(statuses)


if __name__ == "__main__":
    sys.exit(main())
