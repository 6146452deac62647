"""A real S3 store on this host, which checks signatures."""
import json
import subprocess
from contextlib import ExitStack
from pathlib import Path

from encoder.rig import until
from independent.faults import launch
from takeover.processes import start

_ACCESS_KEY, _SECRET = "origins", "a secret/of+the-test"


class Bucket:
    def __init__(self, stack: ExitStack, weed: Path, folder: Path) -> None:
        port = launch.reserve_ports()
        folder.mkdir()
        identity = {
            "name": "origins",
            "credentials": [{"accessKey": _ACCESS_KEY, "secretKey": _SECRET}],
            "actions": ["Admin", "Read", "Write", "List"],
        }
        (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))
        options = (
            "server -dir=. -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -s3 -s3.config=s3.json"
        )
        options += " -s3.port.iceberg=0 -master.volumeSizeLimitMB=100 -volume.max=50"
        for index, part in enumerate(("s3", "master", "volume", "filer")):
            options += f" -{part}.port={port + index} -{part}.port.grpc={port + 10 + index}"
        log = stack.enter_context((folder / "weed.log").open("wb"))
        start(stack, [str(weed.resolve()), *options.split()], cwd=folder, stdout=log, stderr=log)
        self.url = f"http://127.0.0.1:{port}/replays"
        self._credentials = folder / "credentials"
        self._credentials.write_text(f"{_ACCESS_KEY}:{_SECRET}\n")
        until(lambda: self._curl("PUT", "").returncode == 0, timeout_s=90)

    def add_to(self, settings: Path) -> None:
        section = f'[archive]\nurl = "{self.url}"\ncredentials_file = "{self._credentials}"\n'
        before, rest = settings.read_text().split("\n[archive]\n")
        settings.write_text(f"{before}\n{section}" + rest[rest.index("\n[") :])

    def is_empty(self) -> bool:
        listing = self._curl("GET", "/?list-type=2").stdout
        return b"ListBucketResult" in listing and b"<Contents>" not in listing

    def _curl(self, method: str, target: str) -> "subprocess.CompletedProcess[bytes]":
        signing = ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{_ACCESS_KEY}:{_SECRET}"]
        options = f"--fail --noproxy * -X {method} -H x-amz-content-sha256:UNSIGNED-PAYLOAD".split()
        return subprocess.run(["curl", *signing, *options, self.url + target], capture_output=True)
