"""Commands that are run from an older copy of the cluster's folder."""
import shutil
import subprocess
from pathlib import Path

from takeover.processes import start

from .support import PROGRAM, OnACluster


class OlderFolder(OnACluster):
    def test_it_neither_rotates_nor_replaces_an_edge(self) -> None:
        newest, older = self.rig.folder / "cluster", self.rig.folder / "older"
        shutil.copytree(newest, older, ignore=shutil.ignore_patterns("data", "logs"))

        def append_edge(folder: Path, host: str) -> None:
            self.command("init", "--dir", folder, "--add", "--shared-hosts", "--site", f"s0={host}")

        self.command("drain", "s0")
        append_edge(newest, "127.0.0.2")
        node = [str(PROGRAM), "node", "--settings", str(newest / "touchline.toml"), "--name", "s0-m1"]
        edge = start(self.rig, node)
        self.assertIn("s0-m1 (once you undrain it)", self.command("add"))
        self.command("undrain", "s0")
        append_edge(older, "127.0.0.3")
        self.assertIn("would move s0-m1", self.command("add", "--cluster", older, "--no-wait", status=2))

        for step in "start", "switch":
            self.command("rotate", "member_secret", step)
        self.assertIn("newer keys", self.command("rotate", "--cluster", older, "mesh_key", "start", status=2))

        edge.kill()
        edge.wait()
        shutil.copy(older / "keys/secrets.json", newest / "keys")
        refused = subprocess.run(node, capture_output=True, text=True, timeout=20)
        self.assertIn("older than the keys that this node has had", refused.stderr)
