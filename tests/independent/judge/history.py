"""Sorts a record into matches and viewers. What was published is worked out from the answers alone."""
import json
import re
from collections import defaultdict
from dataclasses import dataclass, field, replace

from .. import cenc, media, segment
from ..record import BILLER, Entry, Exchange, Json, Spell

NEVER = 1 << 62
SEGMENT_MS = 2000
_SEGMENTS_TO_NEXT_DECISION = 15
_CDN_OUTAGE_MS = 30_000  # The longest that the faults make, with the time to recover from it.
_MATCH_PATH = re.compile(r"/v1/matches/([^/]+)/?(.*)")


@dataclass
class Finding:
    rule: str
    detail: str
    # The stretch in which the product was too slow. A wrong answer has none, and nothing excuses it.
    slow: tuple[int, int] | None = None
    rests_on_cdn: bool = False


@dataclass
class Stored:
    """An event or a base segment that some origin confirmed."""

    value: Json  # An event's fields, or a segment's own time and bytes.
    sent: int  # When the first request for this place began, a rival's included.
    confirmed: int  # For a segment that closed short, when a refusal first said so.
    complete: int = 0  # When its last byte was first sent.
    parts: list[bytes] = field(default_factory=list)
    declared: int = 0  # How many parts it was to have.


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
    pixels: bool = False
    rotate_s: int = 0  # The recorder's protected matches all rotate their keys.
    rewinds: bool = False
    packages: dict[str, list[Json]] = field(default_factory=dict)  # The terms of each one's sponsors.
    breaks: dict[int, int] = field(default_factory=dict)  # For a segment in one, that break's first.
    viewers: list["Viewer"] = field(default_factory=list, repr=False)
    copies: dict[int, list["Delivery"]] = field(default_factory=lambda: defaultdict(list), repr=False)

    def may_have_forgotten_pod(self, copy: "Delivery") -> bool:
        """An ad server's next answer replaces its last. Other ads then stand in, and earn nothing."""
        has_server = any("vast" in json.loads(plan.sent) for plan in self.requests.get("ads", []))
        later = self.segments.get(copy.number + _SEGMENTS_TO_NEXT_DECISION)
        is_old = later is not None and later.sent < copy.exchange.ended
        return has_server and is_old and not copy.segment.viewer.get("receipt")


@dataclass
class Delivery:
    exchange: Exchange
    number: int
    segment: segment.Segment
    clear: bytes = b""  # The base, decrypted if need be.
    is_slate: bool = False
    follows_slate: bool = (
        False  # An earlier part of its segment was one, so there is no key frame to go on from.
    )
    tone_hz: int | None = None  # Of sound.
    redirect: Exchange | None = None  # The edge's answer that sent a stock player to the CDN for it.

    @property
    def ads(self) -> list[str]:
        named = self.redirect.headers.get("touchline-ads") if self.redirect else None
        return named.split(",") if named else list(self.segment.viewer.get("ads", []))

    @property
    def by_cdn(self) -> bool:
        return self.exchange.is_at_cdn or "touchline-video" in self.exchange.headers

    @property
    def part(self) -> int | None:
        return int(part) if (part := self.exchange.parameter("part")) else None

    @property
    def track(self) -> int:
        in_path = re.search(r"/(?:tracks|shared/\d+/\d+)/(\d+)/", self.exchange.path)
        return int(self.exchange.headers.get("touchline-track", in_path[1] if in_path else 0))


@dataclass
class Viewer:
    match: Match
    join: Exchange
    session: str
    exchanges: list[Exchange] = field(default_factory=list)
    deliveries: list[Delivery] = field(default_factory=list)
    extras: list[Delivery] = field(default_factory=list)  # Sound and single frames, which have no boxes.

    def requests(self, method: str, name: str) -> list[Exchange]:
        return [e for e in self.exchanges if e.method == method and e.path.endswith(name)]

    def rests_on_cdn(self, at: int) -> bool:
        return self.was_sent_to_cdn(at - _CDN_OUTAGE_MS, at)

    def was_sent_to_cdn(self, began: int, ended: int) -> bool:
        return any(
            began <= one.began <= ended and (one.is_at_cdn or "touchline-video" in one.headers)
            for one in self.exchanges
        )


def number_in(exchange: Exchange) -> int:
    return segment.number_of(exchange.path)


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
                stored[place] = Stored(value, sent[place], request.ended, sent[place])
    return stored


def parts_sent(upload: Exchange) -> list[bytes]:
    """The whole ones. The recorder's parts are each a single box."""
    return [
        (len(content) + 8).to_bytes(4) + kind + content
        for kind, content in media.boxes(upload.sent.encode("latin-1"))
    ]


def _stored_in_parts(uploads: list[Exchange], copies: list[Delivery]) -> Stored | None:
    """A refusal says how many parts were kept and not whose, so among rivals the first copy decides."""
    closing = [one for one in uploads if one.ok or one.status == 409 and "parts_kept" in one.json()]
    if not closing:
        return None
    first = min(closing, key=lambda upload: upload.ended)
    count = len(parts_sent(first)) if first.ok else first.json()["parts_kept"]
    offers = [parts_sent(one)[:count] for one in ([first] if first.ok else uploads)]
    seen = next((copy.segment.base for copy in copies if copy.part is None), b"")
    parts = max(offers, key=lambda offer: (len(offer), b"".join(offer) == seen))
    complete = min(one.sent_at[len(parts) - 1] for one in uploads if parts_sent(one)[:count] == parts)
    own_time, declared = (int(first.sent_headers[name]) for name in ("Touchline-Time", "Touchline-Parts"))
    return Stored((own_time, b"".join(parts)), uploads[0].began, first.ended, complete, parts, declared)


def _stored_by_encoder(match: Match) -> dict[int, Stored]:
    """Its uploads are not in the record. A segment is sent after its own time, and sealed before a copy."""
    stored: dict[int, Stored] = {}
    # A match that can be rewound is under way before its audience comes, which takes 3 s.
    first_awaited = match.viewers[0].join.json()["next_segment"] + 3 if match.rewinds and match.viewers else 0
    for number, copies in sorted(match.copies.items()):
        whole = [copy for copy in copies if copy.part is None]
        first = min(whole or copies, key=lambda copy: copy.exchange.ended)
        own_time, confirmed = first.segment.overlay["time"], first.exchange.ended
        is_awaited = number - 1 in stored and number >= first_awaited
        due = stored[number - 1].confirmed + SEGMENT_MS if is_awaited else confirmed
        stored[number] = Stored((own_time, b""), own_time, confirmed, due)
    return stored


def _stored_segments(match: Match) -> dict[int, Stored]:
    if match.pixels:
        return _stored_by_encoder(match)
    uploads: dict[int, list[Exchange]] = defaultdict(list)
    for request in match.requests["segments"]:
        uploads[number_in(request)].append(request)
    stored = _stored([one for one in match.requests["segments"] if not is_in_parts(one)])
    for number, requests in uploads.items():
        if is_in_parts(requests[0]) and (base := _stored_in_parts(requests, match.copies[number])):
            stored[number] = base
    return stored


def _recognise_extras(match: Match) -> None:
    """Nothing but its content says that one is a slate: silence, or the frame that starts a slate's video."""
    last = max(match.segments, default=0)  # An encoder that is stopping may fill its sound with silence.
    for viewer in match.viewers:
        viewer.extras = [one for one in viewer.extras if one.number != last]
    extras = [one for viewer in match.viewers for one in viewer.extras]
    sounds = [one for one in extras if _is_sound(one.exchange)]
    distinct = list({one.clear for one in sounds})
    tones = dict(zip(distinct, media.tones_hz(distinct)))
    for sound in sounds:
        sound.tone_hz, sound.is_slate = tones[sound.clear], tones[sound.clear] == 0
    copies = (copy for copies in match.copies.values() for copy in copies)
    slates = {media.first_slice(copy.clear) for copy in copies if copy.is_slate and not copy.part}
    for frame in (one for one in extras if one.tone_hz is None):
        frame.is_slate = media.first_slice(frame.clear) in slates


def _is_sound(answer: Exchange) -> bool:
    return answer.headers.get("content-type") == "audio/mp4"


def _is_extra(answer: Exchange) -> bool:
    return _is_sound(answer) or "/iframes/" in answer.path


def is_in_parts(request: Exchange) -> bool:
    return "Touchline-Parts" in request.sent_headers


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
        self.keys = {
            e.path.rsplit("/", 1)[1]: e.content for e in self.exchanges if e.ok and "/keys/" in e.url
        }
        self._decrypted: dict[bytes, bytes] = {}
        self._pointers: dict[
            tuple[str, str], Exchange
        ] = {}  # Answers with a URL at the CDN, by actor and URL.
        self._redirects = {
            (e.actor, e.headers["location"]): e
            for e in self.exchanges
            if e.status == 307 and "location" in e.headers
        }
        for exchange in self.exchanges:
            if route := _MATCH_PATH.fullmatch(exchange.path):
                self._add_to_match(exchange, *route.groups())
            elif exchange.role == "operator":
                self.operating.append(exchange)
            else:
                self._add_to_viewer(exchange, self.viewers[exchange.actor])
        for viewer in self.viewers.values():
            for answer in (one for one in viewer.exchanges if one.status == 200 and _is_extra(one)):
                self._add_copy(answer, viewer)
        for match in self.matches.values():
            match.events = _stored(match.requests["events"])
            match.segments = _stored_segments(match)
            _recognise_extras(match)

    def during(self, kind: str, began: int, ended: int) -> list[Spell]:
        return [spell for spell in self.spells if spell.kind == kind and spell.touches(began, ended)]

    def is_calm(self, began: int, ended: int) -> bool:
        return not any(self.during(kind, began, ended) for kind in ("fault", "outage"))

    def rival_joins(self, join: Exchange, by: int) -> list[Exchange]:
        """The member's other joins of the match that were sent by then, and may have made a session."""
        return [
            other
            for other in self.joins[join.path, join.member or join.actor]
            if other is not join and other.began <= by and not 400 <= other.status < 500
        ]

    def _add_to_match(self, exchange: Exchange, name: str, route: str) -> None:
        match = self.matches.setdefault(name, Match(name))
        route = "bill" if exchange.actor == BILLER else route
        match.requests["segments" if route.startswith("segments/") else route].append(exchange)
        if route == "sessions":
            self.joins[exchange.path, exchange.member or exchange.actor].append(exchange)
        if route == "" and exchange.ok:
            catalogue = json.loads(exchange.sent)
            match.sponsors, match.pixels = (
                catalogue.get("sponsors", []),
                catalogue.get("compositor") == "pixels",
            )
            match.cost, match.created = catalogue.get("cost", 1000), min(match.created, exchange.ended)
            match.rotate_s = catalogue.get("protection", {}).get("rotate_s", 0)
            match.rewinds = "rewind_s" in catalogue
        elif route.startswith("packages/") and exchange.ok:
            match.packages[route.removeprefix("packages/")] = json.loads(exchange.sent)["sponsors"]
        elif route == "breaks" and exchange.ok:
            first, end = exchange.json()["first_segment"], exchange.json()["end_segment"]
            match.breaks |= dict.fromkeys(range(first, end), first)
        elif route == "end":
            match.ending = min(match.ending, exchange.began)
        elif route == "sessions" and exchange.status == 201:
            self.viewers[exchange.actor] = Viewer(match, exchange, exchange.json()["session"])
            match.viewers.append(self.viewers[exchange.actor])

    def _add_to_viewer(self, exchange: Exchange, viewer: Viewer) -> None:
        viewer.exchanges.append(exchange)
        if exchange.status != 200 or not exchange.path.endswith(".m4s") or _is_sound(exchange):
            return
        if url := exchange.headers.get("touchline-video"):
            self._pointers[exchange.actor, url] = exchange
            return
        if pointer := self._pointers.pop((exchange.actor, exchange.url), None):
            body = segment.joined(pointer.content, exchange.content).decode("latin-1")
            exchange = replace(pointer, body=body, ended=exchange.ended, came=exchange.came)
        self._add_copy(exchange, viewer)

    def _add_copy(self, answer: Exchange, viewer: Viewer) -> None:
        try:
            copy = self._read_copy(answer, viewer.match)
        except segment.Malformed as error:
            self.malformed.append(Finding("bytes.malformed", f"{answer}: {error}"))
        except cenc.Unprotected as error:
            self.malformed.append(Finding("encryption.clear", f"{answer}: {error}"))
        else:
            if _is_extra(answer):
                viewer.extras.append(copy)
            else:
                copy.follows_slate = bool(copy.part) and any(
                    one.is_slate and one.part is not None and one.number == copy.number
                    for one in viewer.deliveries
                )
                viewer.deliveries.append(copy)
                viewer.match.copies[copy.number].append(copy)

    def _read_copy(self, answer: Exchange, match: Match) -> Delivery:
        number = number_in(answer)
        served = (
            segment.Segment({}, b"", {}, None, answer.content)
            if _is_extra(answer)
            else segment.parse(answer.content, match.pixels, answer.is_at_cdn)
        )
        if match.rotate_s and served.base not in self._decrypted:
            # A single frame's key is in its init, which the recorder does not fetch.
            wholes = match.copies.get(number, [])[:1] if "/iframes/" in answer.path else []
            like = b"".join(whole.segment.base for whole in wholes)
            self._decrypted[served.base] = cenc.decrypt(served.base, self.keys, not _is_sound(answer), like)
        clear = self._decrypted[served.base] if match.rotate_s else served.base
        redirect = self._redirects.get((answer.actor, answer.url)) if answer.is_at_cdn else None
        is_slate = "touchline-blackout" in answer.headers
        return Delivery(answer, number, served, clear, is_slate, redirect=redirect)
