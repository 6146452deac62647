"""Reads a host's own nodes, and can record all their metrics, to trace what a rehearsal found."""

import gzip
import json
import ssl
from http.client import HTTPException
from pathlib import Path
from typing import Any
from urllib.request import Request, urlopen

from host_faults import sleep_until
from phases import PERIOD_S
from servers import read_nodes


class Scraper:
    """It asks over loopback, which an isolated node still answers."""

    def __init__(self, folder: Path, host: str) -> None:
        self.nodes = [n for n in read_nodes(folder) if n["host"] == host and n.get("role") != "etcd"]
        self._token = json.loads((folder / "cluster.json").read_text())["operator_token"]
        self._tls = ssl.create_default_context(cafile=folder / "shared.pem")
        self._tls.check_hostname = False

    def get(self, node: dict[str, Any], path: str) -> str:
        """Empty if there is no answer."""
        url = f"https://127.0.0.1:{node['port']}{path}"
        request = Request(url, headers={"Authorization": f"Bearer {self._token}"})
        try:
            with urlopen(request, timeout=PERIOD_S * 0.75, context=self._tls) as answer:
                return str(answer.read().decode())
        except (OSError, HTTPException):
            return ""

    def metrics(self, node: dict[str, Any]) -> dict[str, float]:
        """Histograms' buckets are left out."""
        lines = self.get(node, "/metrics").splitlines()
        samples = (line.rpartition(" ") for line in lines if line[:1].isalpha() and "_bucket{" not in line)
        return {series: float(value) for series, _, value in samples}


def record(file: Path, scraper: Scraper, start_s: float, duration_s: float) -> None:
    """Between each two segments, writes a line of JSON for each node with the series that have changed."""
    known: dict[str, dict[str, float]] = {node["name"]: {} for node in scraper.nodes}
    with gzip.open(file, "wt") as lines:
        for second in range(0, int(duration_s) + 1, PERIOD_S):
            sleep_until(start_s + second)
            for node in scraper.nodes:
                before, now = known[node["name"]], scraper.metrics(node)
                changed = {series: value for series, value in now.items() if before.get(series, 0) != value}
                before.update(changed)
                print(json.dumps({"second": second, "node": node["name"], **changed}), file=lines)
