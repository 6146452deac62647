#!/usr/bin/env python3
"""Writes a cluster in which each host runs edges of one site, and plays the viewers of another site's host.

So every segment crosses the network, and each host's link is used in both directions. One certificate names
all the hosts, which lets viewers resume their TLS sessions. Give hosts as IPv4 addresses, and copy the folder
to the same path on each.
"""

import argparse
import itertools
import json
import shutil
import subprocess
from pathlib import Path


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


def pair_hosts(hosts: list[str], sites: int, spare_hosts: list[str]) -> dict[str, str]:
    """Maps each host to the one whose viewers it plays."""
    half = len(hosts) // 2
    partners = dict(zip(hosts, hosts[half:] + hosts[:half]))
    relieved = dict(zip(spare_hosts, itertools.cycle(hosts[: len(hosts) // sites])))
    return {host: other for host, other in partners.items() if other not in relieved.values()} | relieved


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to `touchline init`.")
    parser.add_argument("folder", type=Path)
    parser.add_argument("--sites", type=int, required=True)
    parser.add_argument("--hosts", nargs="+", required=True, help="shared evenly among the sites, in order")
    parser.add_argument(
        "--spare-hosts", nargs="+", default=[], help="these only play the first site's viewers"
    )
    parser.add_argument("--origins", nargs=3, required=True)
    parser.add_argument("--coordinator", required=True)
    parser.add_argument("--workers", type=int, default=2, help="processes of viewers on each host")
    options, for_init = parser.parse_known_args()
    folder, hosts = options.folder.resolve(), options.hosts
    folder.mkdir()
    subprocess.run(
        ["touchline", "init", f"--dir={folder}", f"--sites={options.sites}", "--machines=25", "--threads=1"]
        + [f"--hosts={','.join(hosts)}", f"--origins={','.join(options.origins)}", "--emulate-distance"]
        + make_certificate(folder, hosts + options.origins)
        + for_init,
        check=True,
    )
    shutil.rmtree(folder / "hosts")
    layout = {
        "coordinator": options.coordinator,
        "workers": options.workers,
        "plays_viewers_of": pair_hosts(hosts, options.sites, options.spare_hosts),
    }
    (folder / "layout.json").write_text(json.dumps(layout))


if __name__ == "__main__":
    main()
