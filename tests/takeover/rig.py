"""A cluster for real players."""
import http.client
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from encoder.rig import Rig
from independent.cluster import Cluster
from independent.faults import launch


class PlainRig(Rig):
    """On HTTP, as each player has a different way to trust a certificate, or none."""

    def __init__(
        self, program: Path, folder: Path | None, sites: int = 3, balancer: bool = False, more: str = ""
    ) -> None:
        ExitStack.__init__(self)
        self.folder = folder or Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.folder.mkdir(exist_ok=True)
        self.port = launch.reserve_ports()
        options = f"--no-feed --port={self.port} --sites={sites} --machines=1 --threads=1 {more}"
        options += "" if balancer else " --no-balancer"
        self.enter_context(launch.up(program, self.folder / "cluster", *options.split()))
        self.cluster = Cluster(self.folder / "cluster")

    def connect(self, url: str, timeout_s: float = 20, source: str = "") -> Any:
        return http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout_s)
