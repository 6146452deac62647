"""A restore that is repeated before the cluster starts."""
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
