"""Records the metrics of a host's own nodes, to trace what a rehearsal found."""

import gzip
import json
import ssl
from pathlib import Path
from urllib.request import Request, urlopen

from host_faults import sleep_until
from servers import read_nodes

PERIOD_S = 2


def scrape(port: int, token: str, tls: ssl.SSLContext) -> dict[str, float]:
    """Over loopback, which an isolated node still answers. Histograms' buckets are left out."""
    request = Request(f"https://127.0.0.1:{port}/metrics", headers={"Authorization": f"Bearer {token}"})
    try:
        with urlopen(request, timeout=PERIOD_S, context=tls) as answer:
            lines = answer.read().decode().splitlines()
    except OSError:
        return {}
    samples = (line.rpartition(" ") for line in lines if line[:1].isalpha() and "_bucket{" not in line)
    return {series: float(value) for series, _, value in samples}


def record(file: Path, folder: Path, host: str, start_s: float, duration_s: float) -> None:
    """Between each two segments, writes a line of JSON for each node with the series that have changed."""
    token = json.loads((folder / "cluster.json").read_text())["operator_token"]
    tls = ssl.create_default_context(cafile=folder / "shared.pem")
    tls.check_hostname = False
    nodes = [node for node in read_nodes(folder) if node["host"] == host and node.get("role") != "etcd"]
    known: dict[str, dict[str, float]] = {node["name"]: {} for node in nodes}
    with gzip.open(file, "wt") as lines:
        for second in range(0, int(duration_s) + 1, PERIOD_S):
            sleep_until(start_s + second)
            for node in nodes:
                before, now = known[node["name"]], scrape(node["port"], token, tls)
                changed = {series: value for series, value in now.items() if before.get(series, 0) != value}
                before.update(changed)
                print(json.dumps({"second": second, "node": node["name"], **changed}), file=lines)
