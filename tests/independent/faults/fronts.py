"""What stands between viewers and edges: nginx as the CDN, and HAProxy behind the shared URL."""
import re
import subprocess
from pathlib import Path

_HAPROXY_SETTINGS = Path(__file__).parents[3] / "packaging/haproxy.cfg"


class Fronts:
    """Each is set up as the manual says."""

    def __init__(self, program: Path, folder: Path, first_port: int) -> None:
        self._program, self._folder = program.resolve(), folder
        self._cdn, self._balancer = (f"127.0.0.1:{first_port + offset}" for offset in (98, 99))
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self.options = (f"--cdn=http://{self._cdn}", f"--shared-url=http://{self._balancer}")

    @property
    def cdn(self) -> "subprocess.Popen[bytes]":
        return self._running["nginx"]

    def start(self) -> None:
        self.start_cdn()
        own = re.sub(":443 ssl crt .*", self._balancer, _HAPROXY_SETTINGS.read_text())
        own = own.replace("/usr/share/touchline", f"'{_HAPROXY_SETTINGS.parent}'")
        own = own.replace("unix@/run/haproxy/", f"abns@{self._balancer.rsplit(':', 1)[1]}-")
        (self._folder / "haproxy.cfg").write_text(own + self._printed("haproxy"))
        self._start("haproxy", "-db", "-f", str(self._folder / "haproxy.cfg"))

    def start_cdn(self) -> None:
        site = self._printed("nginx", f"--listen={self._cdn}", f"--cache-dir={self._folder}/cache")
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        (self._folder / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; events { worker_connections 4096; }\n"
            f"http {{ access_log off; {' '.join(f'{kind}_temp_path temp;' for kind in kinds)}\n{site}}}\n"
        )
        self._start("nginx", "-p", str(self._folder), "-e", "stderr", "-c", "nginx.conf")

    def stop(self) -> None:
        for process in self._running.values():
            process.kill()
            process.wait()

    def _printed(self, *words: str) -> str:
        return subprocess.check_output([str(self._program), *words, f"--cluster={self._folder}"], text=True)

    def _start(self, name: str, *options: str) -> None:
        with (self._folder / "logs" / f"{name}.log").open("ab") as log:
            self._running[name] = subprocess.Popen([f"/usr/sbin/{name}", *options], stdout=log, stderr=log)
