"""Restores that are repeated, or made with old keys."""
import re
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

    def test_a_former_address_is_ignored_only_in_a_restore_in_place(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        settings = folder / "cluster/touchline.toml"

        def url_in_map(rig: PlainRig) -> str:
            nodes = rig.request_anywhere("GET", "/v1/cluster", None, rig.cluster.operator_token).json()[
                "nodes"
            ]
            return next(str(node["url"]) for node in nodes if node["name"] == "s0-m0")

        with PlainRig(PROGRAM, folder) as rig:
            url, first = url_in_map(rig), settings.read_text()
            subprocess.run([PROGRAM, "drain", "--cluster", settings.parent, "s0-m0"], check=True)
            named = re.compile(r"""name = ["']s0-m0["']""")
            settings.write_text(named.sub(r'\g<0>\npublic_url = "http://localhost:9"', first))
            subprocess.run([PROGRAM, "add", "--cluster", settings.parent], check=True)
            self.assertEqual(url_in_map(rig), "http://localhost:9")
            subprocess.run([PROGRAM, "backup", "--cluster", settings.parent, folder / "backup"], check=True)
        origin_port = re.compile(r'(role = "origin"\n.*\npeer_port = )\d+')
        origin_moved = origin_port.sub(rf"\g<1>{rig.port + 90}", first, count=1)
        cases = ("1", first, "http://localhost:9"), ("2", origin_moved, url), ("3", first, url)
        for attempt, text, expected in cases:
            settings.write_text(text)
            if attempt == "3":
                shutil.rmtree(settings.parent / "data")
            restore = ("restore", "--settings", settings, "--attempt", attempt, folder / "backup")
            said = subprocess.run([PROGRAM, *restore], check=True, capture_output=True, text=True).stderr
            self.assertEqual("move nodes back" in said, expected == url, said)
            with PlainRig(PROGRAM, folder) as rig:
                self.assertEqual(url_in_map(rig), expected)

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
