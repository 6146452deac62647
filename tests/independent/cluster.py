"""What cluster.json says, and the tokens that follow from it."""
import base64
import hmac
import json
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from .record import Json


@dataclass(eq=False)
class Node:
    name: str
    role: str
    site: str
    url: str
    pid: int
    data_dir: str
    argv: list[str]

    @property
    def address(self) -> str:
        return urlsplit(self.url).netloc

    @property
    def port(self) -> int:
        return urlsplit(self.url).port or 0


def _base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def jwt(claims: Json, secret: str, algorithm: str = "HS256") -> str:
    head = ".".join(
        _base64url(json.dumps(part).encode()) for part in ({"alg": algorithm, "typ": "JWT"}, claims)
    )
    if algorithm == "none":
        return head + "."
    return head + "." + _base64url(hmac.digest(secret.encode(), head.encode(), "sha" + algorithm[2:]))


class Cluster:
    def __init__(self, path: Path) -> None:
        path = path / "cluster.json" if path.is_dir() else path
        self.path = path
        file = json.loads(path.read_text())
        self.publisher_token: str = file["publisher_token"]
        self.operator_token: str = file["operator_token"]
        self.member_secret: str = file["member_secret"]
        self.trust = ssl.create_default_context(
            cafile=path.parent / file["ca_file"] if file.get("ca_file") else None
        )
        self.nodes = [
            Node(
                node["name"],
                node["role"],
                node.get("site", ""),
                node["url"],
                node.get("pid", 0),
                node.get("data_dir", ""),
                node.get("argv", []),
            )
            for node in file["nodes"]
        ]
        self.edges, self.origins, self.etcd = (
            [node for node in self.nodes if node.role == role] for role in ("edge", "origin", "etcd")
        )
        self.sites = {
            edge.site: [mate for mate in self.edges if mate.site == edge.site] for edge in self.edges
        }

    def origin_regions(self, count: int) -> list[list[Node]]:
        """The origins and etcd members of each, as `touchline up --regions` deals them out."""
        return [self.origins[first::count] + self.etcd[first::count] for first in range(count)]

    def member_token(self, name: str, country: str = "") -> str:
        claims = {"sub": name, "exp": int(time.time()) + 6 * 3600}
        return jwt(claims | ({"country": country} if country else {}), self.member_secret)

    def edge_at(self, url: str) -> Node:
        return next(edge for edge in self.edges if url.startswith(edge.url + "/"))
