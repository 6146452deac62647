"""Restores that are repeated, or made with old keys."""
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from takeover.rig import PlainRig

from .support import PROGRAM


class Restores(unittest.TestCase):
    def test_one_attempt_is_repeated_only_with_the_same_data(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        whole, damaged = folder / "whole", folder / "damaged"
        with PlainRig(PROGRAM, folder):
            subprocess.run([PROGRAM, "backup", "--cluster", folder / "cluster", whole], check=True)
        shutil.copytree(whole, damaged)
        next(file for file in damaged.rglob("*") if file.is_file() and "s0-m0" in str(file)).unlink()

        def restore(*words: str | Path) -> subprocess.CompletedProcess[str]:
            settings = folder / "cluster/touchline.toml"
            return subprocess.run(
                [PROGRAM, "restore", "--settings", settings, *words], capture_output=True, text=True
            )

        for _ in range(2):
            self.assertEqual(restore("--partial", damaged).returncode, 0)
        self.assertIn("add --attempt 2", restore(whole).stderr)
        self.assertEqual(restore("--attempt", "2", whole).returncode, 0)

    def test_it_does_not_let_retired_keys_back_in(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        live = folder / "cluster"
        with PlainRig(PROGRAM, folder):
            subprocess.run([PROGRAM, "backup", "--cluster", live, folder / "backup"], check=True)
            kept = (live / "keys/secrets.json").read_bytes()
            for step in "start", "switch":
                subprocess.run([PROGRAM, "rotate", "--cluster", live, "member_secret", step], check=True)
        (live / "keys/secrets.json").write_bytes(kept)
        settings = ("--settings", live / "touchline.toml")
        subprocess.run([PROGRAM, "restore", *settings, folder / "backup"], check=True)
        refused = subprocess.run(
            [PROGRAM, "node", *settings, "--name", "s0-m0"], capture_output=True, text=True, timeout=20
        )
        self.assertIn("older than the keys that this node has had", refused.stderr)
