"""Sorts a record into matches and viewers. What was published is worked out from the answers alone."""
import json
import re
from collections import defaultdict
from dataclasses import dataclass, field

from .. import segment
from ..record import Entry, Exchange, Json, Spell

NEVER = 1 << 62
_MATCH_PATH = re.compile(r"/v1/matches/([^/]+)/?(.*)")


@dataclass
class Finding:
    rule: str
    detail: str
    # The stretch in which the product was too slow. A wrong answer has none, and nothing excuses it.
    slow: tuple[int, int] | None = None


@dataclass
class Stored:
    """An event or a base segment that some origin confirmed."""

    value: Json  # An event's fields, or a segment's own time and bytes.
    sent: int  # When the first request for this place began, a rival's included.
    confirmed: int


@dataclass
class Match:
    name: str
    requests: dict[str, list[Exchange]] = field(default_factory=lambda: defaultdict(list))  # By route.
    events: dict[int, Stored] = field(default_factory=dict)
    segments: dict[int, Stored] = field(default_factory=dict)
    cost: int = 0
    sponsors: list[str] = field(default_factory=list)
    created: int = NEVER
    ending: int = NEVER


@dataclass
class Delivery:
    exchange: Exchange
    number: int
    segment: segment.Segment


@dataclass
class Viewer:
    match: Match
    join: Exchange
    session: str
    exchanges: list[Exchange] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)

    def requests(self, method: str, name: str) -> list[Exchange]:
        return [e for e in self.exchanges if e.method == method and e.path.endswith(name)]


def number_in(exchange: Exchange) -> int:
    return int(exchange.path.rsplit("/", 1)[1].removesuffix(".m4s"))


def offered(exchange: Exchange) -> dict[int, Json]:
    """What a publisher's request tries to store, by segment number or by seq."""
    if exchange.path.endswith("/events"):
        return {event["seq"]: event for event in map(json.loads, exchange.sent.splitlines())}
    own_time = int(exchange.sent_headers["Touchline-Time"])
    return {number_in(exchange): (own_time, exchange.sent.encode("latin-1"))}


def _stored(requests: list[Exchange]) -> dict[int, Stored]:
    sent: dict[int, int] = {}
    stored: dict[int, Stored] = {}
    for request in requests:
        for place, value in offered(request).items():
            sent.setdefault(place, request.began)
            if request.ok and (place not in stored or request.ended < stored[place].confirmed):
                stored[place] = Stored(value, sent[place], request.ended)
    return stored


class History:
    def __init__(self, entries: list[Entry], clock_slack_ms: int = 0) -> None:
        self.clock_slack_ms = clock_slack_ms
        self.spells = [entry for entry in entries if isinstance(entry, Spell)]
        self.exchanges = sorted((e for e in entries if isinstance(e, Exchange)), key=lambda e: e.began)
        self.matches: dict[str, Match] = {}
        self.viewers: dict[str, Viewer] = {}
        self.malformed: list[Finding] = []
        self.operating: list[Exchange] = []  # The operator's requests that are about no match.
        self.joins: dict[tuple[str, str], list[Exchange]] = defaultdict(list)  # By path and member.
        for exchange in self.exchanges:
            if route := _MATCH_PATH.fullmatch(exchange.path):
                self._add_to_match(exchange, *route.groups())
            elif exchange.role == "operator":
                self.operating.append(exchange)
            else:
                self._add_to_viewer(exchange, self.viewers[exchange.actor])
        for match in self.matches.values():
            match.events = _stored(match.requests["events"])
            match.segments = _stored(match.requests["segments"])

    def during(self, kind: str, began: int, ended: int) -> list[Spell]:
        return [spell for spell in self.spells if spell.kind == kind and spell.touches(began, ended)]

    def rival_joins(self, join: Exchange, by: int) -> list[Exchange]:
        """The member's other joins of the match that were sent by then, and may have made a session."""
        return [
            other
            for other in self.joins[join.path, join.member or join.actor]
            if other is not join and other.began <= by and not 400 <= other.status < 500
        ]

    def _add_to_match(self, exchange: Exchange, name: str, route: str) -> None:
        match = self.matches.setdefault(name, Match(name))
        match.requests["segments" if route.startswith("segments/") else route].append(exchange)
        if route == "sessions":
            self.joins[exchange.path, exchange.member or exchange.actor].append(exchange)
        if route == "" and exchange.ok:
            match.sponsors = json.loads(exchange.sent).get("sponsors", [])
            match.cost, match.created = json.loads(exchange.sent)["cost"], min(match.created, exchange.ended)
        elif route == "end":
            match.ending = min(match.ending, exchange.began)
        elif route == "sessions" and exchange.status == 201:
            self.viewers[exchange.actor] = Viewer(match, exchange, exchange.json()["session"])

    def _add_to_viewer(self, exchange: Exchange, viewer: Viewer) -> None:
        viewer.exchanges.append(exchange)
        if exchange.status == 200 and exchange.path.endswith(".m4s"):
            try:
                parts = segment.parse(exchange.content)
                viewer.deliveries.append(Delivery(exchange, number_in(exchange), parts))
            except segment.Malformed as error:
                self.malformed.append(Finding("bytes.malformed", f"{exchange}: {error}"))
