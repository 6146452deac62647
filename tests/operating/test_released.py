"""The archive, bucket, content keys, ads and packages of 0.6.0 open whole, and so does their backup."""
import json
import shutil
import socket
import subprocess
import tempfile
import tomllib
import unittest
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

from encoder.rig import now_ms, until

from .bucket import Bucket
from .released.rig import IN_BUCKET, ON_DISKS, ReleasedRig, digest
from .support import PROGRAM

_FIXTURE = Path(__file__).parent / "released/7e6ba0cf.tar.xz"


def _is_bound(turn: socket.socket) -> bool:
    try:
        turn.bind("\0touchline-test-released")
    except OSError:
        return False
    return True


class Released(unittest.TestCase):
    def setUp(self) -> None:
        # etcd's data fixes the cluster's addresses, so two copies of this test must take turns.
        turn = self.enterContext(socket.socket(socket.AF_UNIX))
        until(lambda: _is_bound(turn), timeout_s=300)
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run(["tar", "-C", self.folder, "-xJf", _FIXTURE], check=True)
        self.expected = json.loads((self.folder / "expected.json").read_text())
        self.bucket = Bucket(self.enterContext(ExitStack()), self.folder / "bucket")
        self.bucket.add_to(self.folder / "touchline.toml")

    def test_its_data(self) -> None:
        with ReleasedRig(PROGRAM, self.folder) as rig:
            for number, shown in self.expected["shown"].items():
                until(lambda: rig.shown(self.expected["session"], int(number)), lambda got: got == shown)
            self._expect_whole(rig)

    def test_its_backup_with_one_origin_hosts_disk_left(self) -> None:
        settings = self.folder / "touchline.toml"
        nodes = tomllib.loads(settings.read_text())["node"]
        for data in (self.folder / "data").iterdir():
            if data.name != "origin2":
                shutil.rmtree(data) if data.is_dir() else data.unlink()
        for host in {node["host"] for node in nodes}:
            restore = ["restore", "--settings", settings, "--host", host, self.folder / "backup"]
            subprocess.run([PROGRAM, *restore], check=True)
        with ReleasedRig(PROGRAM, self.folder) as rig:
            self._expect_whole(rig)

    def _expect_whole(self, rig: ReleasedRig) -> None:
        until(partial(rig.totals, IN_BUCKET), lambda got: got == self.expected["totals"])
        for route in "packages", "ads":
            self._expect_within(self.expected[route], rig.operate("GET", f"{IN_BUCKET}/{route}").json())
        self._expect_the_old_ad_in_a_new_break(rig)
        for match in IN_BUCKET, ON_DISKS:
            self._expect_replay(rig, match)
        self.assertTrue(self.bucket.names())
        rig.settled("POST", f"{rig.cluster.origins[0].url}{IN_BUCKET}/end", token=rig.cluster.publisher_token)
        rig.command("delete", "in-bucket", "--force")
        until(self.bucket.names, lambda names: not names)

    def _expect_within(self, old: Any, new: Any) -> None:
        """A later release may add fields."""
        if isinstance(old, dict):
            for name, value in old.items():
                self._expect_within(value, new[name])
        elif isinstance(old, list):
            for pair in zip(old, new, strict=True):
                self._expect_within(*pair)
        else:
            self.assertEqual(old, new)

    def _expect_the_old_ad_in_a_new_break(self, rig: ReleasedRig) -> None:
        session = rig.join(IN_BUCKET, rig.cluster.edges[0], "bea", sponsor="rota")["urls"][0]
        shown = []
        for index, body in enumerate(self.expected["unpublished"]):
            if index == 2:
                rig.operate("POST", f"{IN_BUCKET}/breaks", {"duration_s": 4})
            number = self.expected[IN_BUCKET]["segments"] + index
            rig.publish(f"{IN_BUCKET}/segments/{number}", bytes.fromhex(body), now_ms())
            shown.append(rig.shown(session, number))
        self.assertLessEqual({sponsor for _, sponsor, _ in shown[:2]}, {"aurora", "kestrel"})
        self.assertEqual(shown[2:], [each for each in self.expected["shown"].values() if each[2]])

    def _expect_replay(self, rig: ReleasedRig, match: str) -> None:
        session, rig.keys = rig.join(match, rig.cluster.edges[2], "cy")["urls"][0], {}
        ads = {int(number) for number, shown in self.expected["shown"].items() if shown[2]}
        for number in set(range(self.expected[match]["segments"])) - ads:
            self.assertEqual(digest(rig.fetch(session, number)[1]), self.expected["video"][number], number)
        self.assertEqual(rig.keys, self.expected[match]["keys"])
