#!/usr/bin/env python3
"""Writes a cluster in which each host runs edges of one site, and plays viewers of several other hosts.

So every segment crosses the network, and each host's link is used in both directions. One certificate names
all the hosts, which lets viewers resume their TLS sessions. Give hosts as IPv4 addresses, and copy the folder
to the same path on each.
"""

import argparse
import json
import math
import shutil
import subprocess
from pathlib import Path

SPREAD = 6


def make_certificate(folder: Path, hosts: list[str]) -> list[str]:
    """Returns the options that give it to `touchline init`."""
    certificate, key = folder / "shared.pem", folder / "shared.key"
    names = ",".join(f"IP:{host}" for host in dict.fromkeys(hosts))
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc"]
        + ["-subj", "/CN=rehearsal", "-addext", f"subjectAltName={names}"]
        + ["-keyout", str(key), "-out", str(certificate)],
        check=True,
        capture_output=True,
    )
    return [f"--certificate={certificate}", f"--key={key}", f"--ca={certificate}"]


def spread_viewers(hosts: list[str], players: list[str]) -> dict[str, list[str]]:
    """Maps each player to the hosts whose viewers it shares with others.

    A network may drop a burst that goes to one peer, so each host's viewers are on SPREAD players, if there
    are as many. Those are far apart in the list, and so in other sites.
    """
    played: dict[str, list[str]] = {player: [] for player in players}
    spread = max(SPREAD, math.ceil(len(players) / len(hosts)))
    for index, host in enumerate(hosts):
        first = index * len(players) // len(hosts)
        ring = [player for player in players[first:] + players[:first] if player != host]
        for player in {ring[(step + 1) * len(ring) // (spread + 1)] for step in range(spread)}:
            played[player].append(host)
    return {player: others for player, others in played.items() if others}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `touchline init`.")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--sites", type=int, required=True)
    parser.add_argument("--hosts", nargs="+", required=True, help="shared evenly among the sites, in order")
    parser.add_argument("--viewer-hosts", nargs="+", help="these play all the viewers, in place of --hosts")
    parser.add_argument("--machines", type=int, default=25, help="edges in each site")
    parser.add_argument("--threads", type=int, default=1, help="of each edge")
    parser.add_argument("--origins", nargs=3, required=True)
    parser.add_argument("--coordinator", required=True)
    parser.add_argument("--workers", type=int, default=2, help="processes of viewers on each host")
    options, for_init = parser.parse_known_args()
    folder, hosts = options.folder.resolve(), options.hosts
    folder.mkdir()
    subprocess.run(
        [
            "touchline",
            "init",
            f"--dir={folder}",
            f"--sites={options.sites}",
            f"--machines={options.machines}",
            f"--threads={options.threads}",
        ]
        + [f"--hosts={','.join(hosts)}", f"--origins={','.join(options.origins)}", "--emulate-distance"]
        + make_certificate(folder, hosts + options.origins)
        + for_init,
        check=True,
    )
    shutil.rmtree(folder / "hosts")
    layout = {
        "coordinator": options.coordinator,
        "workers": options.workers,
        "sites": options.sites,
        "plays_viewers_of": spread_viewers(hosts, options.viewer_hosts or hosts),
    }
    (folder / "layout.json").write_text(json.dumps(layout))


if __name__ == "__main__":
    main()
