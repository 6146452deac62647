"""A cluster, and its commands."""
import os
import subprocess
import unittest
from pathlib import Path

from takeover.rig import PlainRig

PROGRAM = Path(os.environ.get("TOUCHLINE", "touchline"))


class OnACluster(unittest.TestCase):
    balancer = False

    def setUp(self) -> None:
        self.rig = self.enterContext(PlainRig(PROGRAM, None, balancer=self.balancer))
        self.environment = os.environ | {"TOUCHLINE_CLUSTER": str(self.rig.folder / "cluster")}

    def command(self, *words: str | Path, status: int = 0) -> str:
        """Gives what it printed, or its complaint if it is expected to fail."""
        ran = subprocess.run(
            [PROGRAM, *words], env=self.environment, capture_output=True, text=True, timeout=300
        )
        self.assertEqual(ran.returncode, status, ran.stdout + ran.stderr)
        return ran.stderr if status else ran.stdout
