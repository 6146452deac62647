"""Restores: by the service's user, and under a running `touchline ingest`, which carries on."""
import ctypes
import re
import signal
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from independent.faults import launch

from . import test_ingest
from .rig import Rig, until
from .test_ingest import PROGRAM

PR_CAPBSET_DROP = 24
CAP_NET_BIND_SERVICE = 10


def give_up_low_ports() -> None:
    """The call fails for any user but root, since they have nothing to give up."""
    ctypes.CDLL(None).prctl(PR_CAPBSET_DROP, CAP_NET_BIND_SERVICE, 0, 0, 0)


class Restore(test_ingest.Case):
    @classmethod
    def setUpClass(cls) -> None:
        """Each test stops its cluster, and so has its own."""

    def setUp(self) -> None:
        kept = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.rig = self.enterContext(Rig(PROGRAM, "--sites=1", "--machines=1", "--threads=1", folder=kept))
        super().setUp()

    def operate(self, *words: Any) -> None:
        subprocess.run([PROGRAM, *words], check=True, stdout=subprocess.DEVNULL)

    def restore_under(self, *options: str) -> None:
        cluster, backup = self.rig.folder / "cluster", self.folder / "backup"
        self.operate("backup", "--cluster", cluster, backup)
        backed_up = self.published()
        ingest, _ = self.ingest_live(120, *options)
        until(lambda: self.published() > backed_up)

        self.rig.close()
        self.operate("restore", "--settings", cluster / "touchline.toml", backup)
        self.enterContext(launch.up(PROGRAM, cluster, "--no-feed"))
        self.session = self.rig.join(self.match, self.rig.cluster.edges[0])["urls"][0]
        until(lambda: self.published() >= backed_up + 3)
        ingest.send_signal(signal.SIGINT)
        self.expect_exit(ingest, 0)
        self.rig.request_anywhere("POST", self.match + "/end", b"", self.rig.cluster.publisher_token)

    def test_by_a_user_who_may_not_listen_on_a_nodes_port(self) -> None:
        settings, backup = self.rig.folder / "cluster/touchline.toml", self.folder / "backup"
        self.operate("backup", "--cluster", settings.parent, backup)
        self.rig.close()
        text, changed = re.subn(r"(?m)^port = \d+", "port = 4", settings.read_text(), count=1)
        self.assertEqual(changed, 1)
        settings.write_text(text)
        restore: list[str | Path] = [PROGRAM, "restore", "--settings", settings, backup]
        done = subprocess.run(restore, preexec_fn=give_up_low_ports, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stderr)
        self.assertNotIn('"level":"error"', done.stderr)

    def test_a_picture_with_separate_sound(self) -> None:
        self.restore_under()
        for track, kind in (("", "video"), ("/tracks/1", "audio")):
            _, init, segments = self.download(f"{self.session}{track}/live.m3u8")
            self.assertEqual(test_ingest.streams_of(init + segments[-2])[0]["codec_type"], kind)

    def test_in_parts_after_an_encoder_with_another_init(self) -> None:
        earlier = self.make("earlier.mp4", "-f lavfi -i testsrc=size=160x90:d=2 -pix_fmt yuv420p")
        self.expect_exit(self.ingest(earlier), 0)
        until(self.published)
        self.restore_under("--parts=4")
        _, init, segments = self.download(self.session + "/live.m3u8")
        self.assertEqual(test_ingest.streams_of(init + b"".join(segments[1:]))[0]["height"], 180)
