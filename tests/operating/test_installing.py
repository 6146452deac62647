"""A release is installed while the processes of another run."""
import os
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from .support import PROGRAM

PACKAGING = Path(__file__).parents[2] / "packaging"
OLD_FILES = ["bin/touchline-transcoder"] + [
    f"lib/touchline/touchline-{name}.so" for name in ("painter", "decoder", "downloader")
]


class Installing(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.root = self.folder / "root"
        (self.root / "var/lib/dpkg").mkdir(parents=True)
        # postinst would reach outside that root with these.
        for name in "getent", "install", "systemctl", "systemd-sysctl":
            (self.folder / name).symlink_to("/bin/true")

    def dpkg(self, *words: str | Path) -> None:
        options = [f"--root={self.root}", "--log=/dev/null", "--force-script-chrootless,not-root,bad-path"]
        path = {"PATH": f"{self.folder}:{os.environ['PATH']}"}
        subprocess.run(["dpkg", *options, *words], env=os.environ | path, check=True, stdout=subprocess.PIPE)

    def install(self, release: str, files: list[str], scripts: list[Path]) -> None:
        tree = self.folder / release
        (tree / "DEBIAN").mkdir(parents=True, exist_ok=True)
        (tree / "DEBIAN/control").write_text(
            f"Package: touchline\nVersion: {release}\nArchitecture: all\nMaintainer: us\nDescription: it\n"
        )
        for script in scripts:
            shutil.copy(script, tree / "DEBIAN")
        for name in files:
            (tree / "usr" / name).parent.mkdir(parents=True, exist_ok=True)
            (tree / "usr" / name).write_text(release)
        subprocess.run(["dpkg-deb", "--build", tree], check=True, stdout=subprocess.PIPE)
        self.dpkg("--unpack", f"{tree}.deb")

    def old_files(self) -> list[str]:
        return [file.read_text() for name in OLD_FILES if (file := self.root / "usr" / name).exists()]

    def test_an_upgrade_leaves_the_files_that_older_processes_have_yet_to_open(self) -> None:
        release = subprocess.check_output([PROGRAM, "--version"], text=True).strip()
        built = [f"lib/touchline/{file.name}" for file in PROGRAM.parent.glob(f"touchline-*-{release}*")]
        self.assertEqual(len(built), len(OLD_FILES) + 1)  # and the HEVC encoder, which is newer
        for old in "0.6.0", "0.5.0":
            self.install(old, OLD_FILES, [])
            self.dpkg("--configure", "touchline")
            self.install(release, built, [*PACKAGING.glob("pre*"), *PACKAGING.glob("post*")])
            self.assertEqual(self.old_files(), [old] * 4)
            self.dpkg("--configure", "touchline")
            self.assertEqual(self.old_files(), [old] * 4)
        self.dpkg("--remove", "touchline")
        self.assertEqual(self.old_files(), [])
