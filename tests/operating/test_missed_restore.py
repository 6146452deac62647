"""An origin machine that is cut off, and runs on, while the cluster is restored."""
import shutil
import signal
import subprocess
import tempfile
import unittest
from contextlib import ExitStack
from pathlib import Path

from encoder.rig import until
from takeover.processes import start
from takeover.rig import PlainRig

from .support import PROGRAM


class MissedRestore(unittest.TestCase):
    def test_its_etcd_member_is_ended_and_joins_when_its_supervisor_starts_it(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        with PlainRig(PROGRAM, folder, sites=1) as rig:
            subprocess.run(
                [PROGRAM, "backup", "--cluster", folder / "cluster", folder / "backup"], check=True
            )
        running = self.enterContext(ExitStack())
        member, origin = rig.cluster.etcd[0], rig.cluster.origins[0]
        others = [node for node in rig.cluster.nodes if node is not member and node.argv]

        def health() -> bytes:
            return rig.request("GET", origin.url + "/healthz").body

        def is_healthy(body: bytes) -> bool:
            return b'"healthy":true' in body

        absent = start(running, member.argv, stderr=subprocess.DEVNULL)
        with ExitStack() as before:
            for node in others:
                start(before, node.argv, stderr=subprocess.DEVNULL)
            until(health, is_healthy)
            absent.send_signal(signal.SIGSTOP)
        Path(member.data_dir).rename(folder / "out-of-reach")
        settings = folder / "cluster/without-its-port.toml"
        text = (folder / "cluster/touchline.toml").read_text()
        settings.write_text(text.replace(f"port = {member.port}\n", f"port = {rig.port + 98}\n"))
        subprocess.run([PROGRAM, "restore", "--settings", settings, folder / "backup"], check=True)
        shutil.rmtree(member.data_dir)
        (folder / "out-of-reach").rename(member.data_dir)
        for node in others:
            start(running, node.argv, stderr=subprocess.DEVNULL)
        until(lambda: rig.request("GET", rig.cluster.origins[1].url + "/healthz").body, is_healthy)
        absent.send_signal(signal.SIGCONT)

        absent.wait(timeout=30)
        start(running, member.argv, stderr=subprocess.DEVNULL)
        until(health, is_healthy)
