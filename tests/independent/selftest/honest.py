"""Writes the record of a small honest match, which a test can then spoil.

Segment n has own time 2000 n and is published 2 s later. Ann plays 0 to 5, changes her choices at 4.1 s,
and acknowledges all but the last.
"""
import hashlib
import json
import struct
from typing import Any, Callable

from ..record import Entry, Exchange, Json
from ..segment import SCHEME

MATCH = "http://node/v1/matches/cup"
SESSION = "http://node/v1/s/ticket"
FIRST: Json = {"language": "en", "stats": "score", "sponsor": "aurora"}
SECOND: Json = {"language": "es", "stats": "score", "sponsor": "kestrel"}
FEED: list[Json] = [
    {"seq": 1, "time": 2000, "type": "goal", "team": "home"},
    {"seq": 2, "time": 4001, "type": "goal", "team": "away"},
    {"seq": 3, "time": 100, "type": "retract", "ref": 1},
]
_SCORES = ({"home": 0, "away": 0}, {"home": 1, "away": 0}, {"home": 1, "away": 1}, {"home": 0, "away": 1})


def _emsg(frames: dict[str, bytes]) -> bytes:
    def sized(data: bytes, flags: bytes = b"") -> bytes:
        return bytes(len(data) >> shift & 127 for shift in (21, 14, 7, 0)) + flags + data

    tag = b"ID3\4\0\0" + sized(
        b"".join(
            b"TXXX" + sized(b"\3%s\0%s" % (name.encode(), value), b"\0\0") for name, value in frames.items()
        )
    )
    content = b"emsg\1\0\0\0" + struct.pack(">IQII", 1000, 0, 0, 0) + SCHEME + b"\0\0" + tag
    return struct.pack(">I", len(content) + 4) + content


def served(
    number: int,
    feed_seq: int | None = None,
    version: int | None = None,
    own: Json = None,
    overlay: Json = None,
    base: bytes = b"",
    rounds: int = 3,
    without: tuple[str, ...] = (),
    prove: Callable[[bytes], str] | None = None,
) -> str:
    """Segment `number` as it should be, but for what the other arguments replace."""
    feed_seq = (0, 1, 1, 3, 3, 3)[number] if feed_seq is None else feed_seq
    version = (7 if number >= 4 else 0) if version is None else version
    choices, score, base = SECOND if version else FIRST, _SCORES[feed_seq], base or b"video %d" % number
    fields = {
        "match": "cup",
        "segment": number,
        "time": 2000 * number,
        "plain": False,
        **choices,
        "feed_seq": feed_seq,
        "score": score,
        "events": FEED[:feed_seq],
        "layer": score | {"cards": _SCORES[0]},
    } | (overlay or {})
    descriptor = json.dumps({key: value for key, value in fields.items() if key not in without}).encode()
    viewer = {
        "session": "ann",
        "segment": number,
        "preferences": {"version": version, **choices},
        "receipt": f"r{number}v{version}",
    } | (own or {})
    proof = (
        prove(descriptor) if prove else hashlib.pbkdf2_hmac("sha256", base, descriptor, rounds).hex()
    ).encode()
    return (
        _emsg({"touchline.viewer": json.dumps(viewer).encode()})
        + _emsg({"touchline.overlay": descriptor, "touchline.proof": proof})
        + base
    ).decode("latin-1")


def totals(as_of: int, **sponsors: int) -> Json:
    return {"total": sum(sponsors.values()), "sponsors": sponsors, "complete_as_of": as_of}


def runs(*spans: tuple[int, int, str]) -> str:
    return json.dumps({"runs": [dict(zip(("first", "last", "sponsor"), span)) for span in spans]})


class Record:
    def __init__(self) -> None:
        self.entries: list[Entry] = []
        self.add("publisher", "PUT", MATCH, 0, 201, {"cost": 3, "sponsors": ["aurora", "kestrel"]})
        self.add(
            "publisher",
            "POST",
            f"{MATCH}/events",
            50,
            200,
            "\n".join(map(json.dumps, FEED)),
            {"stored_through": 3},
        )
        self.join = self.add(
            "aside",
            "POST",
            f"{MATCH}/sessions",
            100,
            201,
            FIRST,
            {"session": "ann", "next_segment": 0, "preferences": {"version": 0, **FIRST}},
        )
        self.puts = [self.put(number, 2000 * number + 2000, 201) for number in range(6)]
        self.gets = [
            self.add(
                "live",
                "GET",
                f"{SESSION}/{number}.m4s",
                2000 * number + 200,
                200,
                body=served(number),
                took=1850,
            )
            for number in range(6)
        ]
        self.changed = self.change(4100, 7)
        self.acks = self.acknowledge(12_100, ["r0v0", "r1v0", "r2v0", "r3v0", "r4v7"], [0, 1, 2, 3, 4])
        self.add("publisher", "POST", f"{MATCH}/end", 13_000, 200)
        self.totals = self.read_totals(25_000, totals(24_000, aurora=4, kestrel=1))
        self.runs = self.add(
            "operator",
            "GET",
            f"{MATCH}/impressions/ann",
            26_000,
            200,
            body=runs((0, 3, "aurora"), (4, 4, "kestrel")),
        )

    def add(
        self,
        role: str,
        method: str,
        url: str,
        began: int,
        status: int,
        sent: Json = "",
        body: Json = "",
        took: int = 10,
        actor: str = "ann",
        **more: Any,
    ) -> Exchange:
        sent, body = (part if isinstance(part, str) else json.dumps(part) for part in (sent, body))
        actor = role if role in ("publisher", "operator") else actor
        exchange = Exchange(
            actor, role, method, url, began, began + took, sent, status=status, body=body, **more
        )
        self.entries.append(exchange)
        return exchange

    def put(self, number: int, began: int, status: int, base: str = "") -> Exchange:
        return self.add(
            "publisher",
            "PUT",
            f"{MATCH}/segments/{number}",
            began,
            status,
            base or f"video {number}",
            sent_headers={"Touchline-Time": str(2000 * number)},
        )

    def change(self, began: int, version: int) -> Exchange:
        return self.add(
            "aside", "PUT", f"{SESSION}/preferences", began, 200, SECOND, {"version": version, **SECOND}
        )

    def acknowledge(self, began: int, receipts: list[str], acked: list[int]) -> Exchange:
        return self.add(
            "aside", "POST", f"{SESSION}/acks", began, 200, {"receipts": receipts}, {"acked": acked}
        )

    def read_totals(self, began: int, answer: Json, connection: int = 0) -> Exchange:
        return self.add(
            "operator", "GET", f"{MATCH}/impressions", began, 200, body=answer, connection=connection or began
        )

    def read_playlist(self, began: int, numbers: list[int], query: str = "") -> Exchange:
        return self.add(
            "stock",
            "GET",
            f"{SESSION}/live.m3u8{query}",
            began,
            200,
            body="".join(
                [f"#EXT-X-MEDIA-SEQUENCE:{numbers[0]}\n", *(f"{number}.m4s\n" for number in numbers)]
            ),
        )
