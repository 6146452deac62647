"""A cluster on HTTPS, the project's nginx configuration in front of it, and a blocking client for both."""
import http.client
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator, TypeVar
from urllib.parse import urlsplit

from independent.cluster import Cluster, Node
from independent.faults import launch

CATALOGUE = {"languages": ["en"], "stats": ["score"], "sponsors": ["aurora", "kestrel"], "cost": 10}
_NGINX_CONFIGURATION = Path(__file__).parents[2] / "packaging/nginx-publishing.conf"
_match_numbers = itertools.count()
Result = TypeVar("Result")


def now_ms() -> int:
    return time.time_ns() // 1_000_000


def until(attempt: Callable[[], Result], good: Callable[[Any], Any] = bool, timeout_s: int = 40) -> Result:
    deadline = time.monotonic() + timeout_s
    while not good(result := attempt()):
        if time.monotonic() > deadline:
            raise AssertionError(f"still {result!r:.1000}")
        time.sleep(0.1)
    return result


@dataclass
class Response:
    status: int  # 0 if none came
    body: bytes
    headers: dict[str, str]

    def json(self) -> Any:
        return json.loads(self.body)


@contextmanager
def frozen(*nodes: Node) -> Iterator[None]:
    try:
        for node in nodes:
            os.kill(node.pid, signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            os.kill(node.pid, signal.SIGCONT)


class Rig(ExitStack):
    """Closing it stops the cluster and nginx."""

    def __init__(self, program: Path, *options: str, port: int = 0, folder: Path | None = None) -> None:
        super().__init__()
        self.folder = folder or Path(self.enter_context(tempfile.TemporaryDirectory()))
        self.folder.mkdir(parents=True, exist_ok=True)
        port = port or launch.reserve_ports()
        certificate, key = self.folder / "certificate.pem", self.folder / "key.pem"
        subprocess.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=localhost "
            "-addext subjectAltName=DNS:localhost,IP:127.0.0.1".split()
            + ["-keyout", str(key), "-out", str(certificate)],
            check=True,
            capture_output=True,
        )
        tls = (f"--certificate={certificate}", f"--key={key}", f"--ca={certificate}")
        self.enter_context(
            launch.up(
                program,
                self.folder / "cluster",
                "--no-feed",
                "--no-balancer",
                f"--port={port}",
                *tls,
                *options,
            )
        )
        self.cluster = Cluster(self.folder / "cluster")
        self.proxy_url = f"https://127.0.0.1:{port + 99}"
        self._start_nginx(port + 99, certificate, key)

    def _start_nginx(self, port: int, certificate: Path, key: Path) -> None:
        changes = {
            "listen 443": f"listen 127.0.0.1:{port}",
            "/etc/nginx/touchline/fullchain.pem": str(certificate),
            "/etc/nginx/touchline/origins-ca.pem": str(certificate),
            "/etc/nginx/touchline/privkey.pem": str(key),
        }
        for index, origin in enumerate(self.cluster.origins):
            changes[f"origin{index}.example.com:8100"] = urlsplit(origin.url).netloc
        site = _NGINX_CONFIGURATION.read_text()
        for old, new in changes.items():
            site = site.replace(old, new)
        kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        temporary = " ".join(f"{kind}_temp_path {kind};" for kind in kinds)
        (self.folder / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; events {}\n"
            f"http {{ access_log nginx-access.log; {temporary}\n{site}}}\n"
        )
        nginx = self.enter_context(
            subprocess.Popen(
                ["/usr/sbin/nginx", "-p", self.folder, "-e", "nginx-error.log", "-c", "nginx.conf"]
            )
        )
        self.callback(nginx.terminate)
        until(lambda: self.request("GET", self.proxy_url + "/").status)

    def connect(self, url: str, timeout_s: float = 20) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(
            urlsplit(url).netloc, timeout=timeout_s, context=self.cluster.trust
        )

    def send(
        self,
        connection: http.client.HTTPConnection,
        method: str,
        url: str,
        body: Any = None,
        token: str = "",
        headers: dict[str, str] | None = None,
    ) -> None:
        """`body` is bytes, or a value to send as JSON."""
        connection.request(
            method,
            url.split(urlsplit(url).netloc, 1)[1],
            body if body is None or isinstance(body, bytes) else json.dumps(body),
            (headers or {}) | ({"Authorization": f"Bearer {token}"} if token else {}),
        )

    def request(
        self,
        method: str,
        url: str,
        body: Any = None,
        token: str = "",
        headers: dict[str, str] | None = None,
        timeout_s: float = 20,
    ) -> Response:
        try:
            with closing(self.connect(url, timeout_s)) as connection:
                self.send(connection, method, url, body, token, headers)
                answer = connection.getresponse()
                return Response(answer.status, answer.read(), dict(answer.headers))
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error).encode(), {})

    def request_anywhere(self, method: str, path: str, body: Any, token: str) -> Response:
        """As a publisher does: on 503 or silence, tries the next origin."""
        origins = itertools.cycle(self.cluster.origins)
        return until(
            lambda: self.request(method, next(origins).url + path, body, token, timeout_s=1),
            lambda response: response.status not in (0, 503),
        )

    def create_match(self, catalogue: Any = CATALOGUE) -> str:
        """Returns its path."""
        path = f"/v1/matches/match-{next(_match_numbers)}"
        assert self.request_anywhere("PUT", path, catalogue, self.cluster.operator_token).status in (200, 201)
        return path

    def join(
        self, match: str, edge: Node, member: str = "ann", sponsor: str = "aurora", language: str = "en"
    ) -> Any:
        choices = {"language": language, "stats": "score", "sponsor": sponsor}
        token = self.cluster.member_token(member)
        return until(
            lambda: self.request("POST", f"{edge.url}{match}/sessions", choices, token),
            lambda response: response.status == 201,
        ).json()

    def count(self, metric: str) -> float:
        """The sum over the origins of the series that start with this."""
        lines = itertools.chain.from_iterable(
            self.request("GET", origin.url + "/metrics", token=self.cluster.operator_token)
            .body.decode()
            .splitlines()
            for origin in self.cluster.origins
        )
        return sum(float(line.split()[-1]) for line in lines if line.startswith(metric))

    def origin_logs(self) -> str:
        return "".join(log.read_text() for log in (self.folder / "cluster/logs").glob("origin*"))
