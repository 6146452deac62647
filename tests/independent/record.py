"""The record: all that the recorder hands to the judge, as JSON Lines (gzipped if the name ends in .gz).

Times are Unix milliseconds by one steady clock. Bodies are Latin-1 text, so any bytes survive.
"""
import gzip
import json
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any, Iterable
from urllib.parse import parse_qs, urlsplit

Json = Any
BILLER = "biller"  # The actor who reads final bills, once the nodes' clocks have skipped an hour.
_EPOCH_S = time.time() - time.monotonic()


def now_ms() -> int:
    return int((_EPOCH_S + time.monotonic()) * 1000)


@dataclass
class Exchange:
    """One request and its answer. Status 0 means that no whole answer came."""

    actor: str  # A viewer is one actor, with one session.
    # publisher or operator. For a viewer: live, stock, native, rewound, sharing, or aside from its playback.
    role: str
    method: str
    url: str
    began: int
    ended: int = 0
    sent: str = ""
    sent_headers: dict[str, str] = field(default_factory=dict)
    status: int = 0
    headers: dict[str, str] = field(default_factory=dict)  # Lower-case names; repeats are joined by commas.
    body: str = ""
    error: str = ""
    connection: int = 0  # Answers on one connection come from one process.
    member: str = ""  # Whose token a viewer joins with.
    country: str = ""  # That token's claim.
    sent_at: list[int] = field(default_factory=list)  # When each piece of a chunked body was written.
    # Only for a client that takes progress for life: when its request left, and when the first byte came.
    asked: int = 0
    heard: int = 0
    # By the kernel's account, which a busy recorder cannot delay: when the last byte left, and came.
    left: int = 0
    came: int = 0

    @property
    def ok(self) -> bool:
        return 200 <= self.status < 300

    @property
    def path(self) -> str:
        return urlsplit(self.url).path

    @property
    def node(self) -> str:
        return urlsplit(self.url).netloc

    @property
    def is_at_cdn(self) -> bool:
        return self.path.startswith("/v1/shared/")

    @property
    def content(self) -> bytes:
        return self.body.encode("latin-1")

    def parameter(self, name: str) -> str:
        return parse_qs(urlsplit(self.url).query).get(name, [""])[0]

    def json(self) -> Json:
        return json.loads(self.content)

    def __str__(self) -> str:
        part = self.parameter("part") and f"?part={self.parameter('part')}"
        return (
            f"{self.actor} {self.method} {self.node}/…/{self.path.rsplit('/', 1)[-1][:24]}{part} "
            f"at {self.began}+{self.ended - self.began} ms: {self.status or self.error}"
        )


@dataclass
class Spell:
    """A stretch of time in which something was wrong."""

    # fault (within the model), outage (beyond it), cdn_outage, encoder_stall, busy_host or relief (from
    # starvation).
    # A wrong_clock, cut_off, silent, killed or held (frozen or cut off) is named by its nodes' addresses.
    # A reworded is named by the address of an edge that ran 0.5.0 until then.
    # An old_origins or old_edge lasts until that node has been upgraded. An edge is named by its address.
    # A shared is named by the viewer whose session is on several screens.
    # The kinds of overload are in judge/overload.py.
    kind: str
    name: str
    began: int
    ended: int
    mbit_s: float = 0  # What the network to the viewers carried, if that was limited.
    edges: list[str] = field(default_factory=list)  # Those that a fault or outage stopped, cut off or slowed.

    def touches(self, began: int, ended: int) -> bool:
        return self.began <= ended and began <= self.ended


Entry = Exchange | Spell


def _open(path: Path, writing: bool) -> IO[str]:
    if path.suffix == ".gz":
        return gzip.open(path, "wt", compresslevel=1) if writing else gzip.open(path, "rt")
    return path.open("w" if writing else "r")


class Writer:
    def __init__(self, path: Path) -> None:
        self._file = _open(path, writing=True)

    def write(self, entry: Entry) -> None:
        self._file.write(json.dumps(vars(entry)) + "\n")

    def close(self) -> None:
        self._file.close()


def read(paths: Iterable[Path]) -> list[Entry]:
    entries: list[Entry] = []
    for path in paths:
        with _open(path, writing=False) as file:
            for fields in map(json.loads, filter(str.strip, file)):
                entries.append(Spell(**fields) if "kind" in fields else Exchange(**fields))
    return entries
