"""Promise 5: nothing that a node says makes a viewer skip or repeat a number. No other status is wrong."""
from typing import Iterator

from ..record import Exchange
from ..segment import listed_numbers
from . import erasing, members, parts, preferences, sponsors, territories
from .history import Finding, History, Match, Viewer, number_in

_KEPT_MS = 300_000
_SPREAD_MS = 2300  # What the origins confirmed this long ago has reached every node that answers.
_ALWAYS_POSSIBLE = (0, 200, 201, 204, 503)
_ORDERED_ROUTES = ("rights", "breaks", "creatives/")  # A repeat can come after its own first attempt.
_PLAYING_ROLES = ("live", "stock", "native")


def judge(history: History) -> Iterator[Finding]:
    for match in history.matches.values():
        for route, requests in match.requests.items():
            for request in requests:
                if not members.is_surplus(history, request) and not sponsors.is_withdrawn(match, request):
                    yield from _judge_match_status(match, route, request)
    for viewer in history.viewers.values():
        yield from _judge_playback(viewer)
        yield from _judge_playlists(viewer)
        for exchange in viewer.exchanges:
            if exchange.status not in (*_ALWAYS_POSSIBLE, 307) and not (
                _is_gone(viewer.match, exchange)
                or (exchange.status, exchange.role) == (429, "sharing")
                or _is_proxys_error(history, viewer, exchange)
                or members.is_ended(history, viewer, exchange)
                or erasing.is_ended(viewer, exchange)
                or parts.is_absent(viewer.match, exchange)
                or preferences.is_outranked(viewer, exchange)
                or sponsors.is_withdrawn(viewer.match, exchange)
            ):
                yield Finding("sequence.refused", f"{exchange} {exchange.body}")


def _judge_match_status(match: Match, route: str, request: Exchange) -> Iterator[Finding]:
    if request.status == 404 and request.role != "publisher" and request.began < match.created + _SPREAD_MS:
        return
    if territories.is_barred(match, request) or request.status == 409 and route.startswith(_ORDERED_ROUTES):
        return
    if request.status not in _ALWAYS_POSSIBLE and (request.status != 409 or request.role != "publisher"):
        yield Finding("answers.status", f"{request} {request.body}")
    if route == "sessions" and request.status == 201:
        newest = max((n for n, base in match.segments.items() if base.sent <= request.ended), default=0)
        if request.json()["next_segment"] > newest:
            yield Finding("sequence.join_ahead", f"{request} starts past {newest}: {request.body}")


def _is_proxys_error(history: History, viewer: Viewer, exchange: Exchange) -> bool:
    """It stands for an edge's silence, so some edge must have a fault."""
    faults = history.during("fault", exchange.began, exchange.ended)
    if not any(spell.edges for spell in faults) and not history.during(
        "outage", exchange.began, exchange.ended
    ):
        return False
    joined = viewer.join.json()
    has_balancer = not joined.get("playlist", "").startswith(tuple(joined.get("urls", [""])))
    is_at_balancer = has_balancer and f"//{exchange.node}/" in joined["playlist"]
    return exchange.status in (502, 504) and (exchange.is_at_cdn or is_at_balancer)


def _is_gone(match: Match, exchange: Exchange) -> bool:
    if exchange.status != 410 or not exchange.path.endswith(".m4s"):
        return False
    if base := match.segments.get(number_in(exchange)):
        own_time: int = base.value[0]
        return not match.rewinds and exchange.ended - own_time > _KEPT_MS
    return exchange.ended >= match.ending


def _judge_playback(viewer: Viewer) -> Iterator[Finding]:
    expected = viewer.join.json()["next_segment"]
    for delivery in (
        delivery
        for delivery in viewer.deliveries
        if delivery.exchange.role in _PLAYING_ROLES and not delivery.part
    ):
        if (played := delivery.segment.overlay["segment"]) != expected:
            yield Finding("sequence.skip_or_repeat", f"{delivery.exchange} plays {played}, not {expected}")
        expected = played + 1


def _judge_playlists(viewer: Viewer) -> Iterator[Finding]:
    seen = -1
    for answer in (answer for answer in viewer.requests("GET", "/live.m3u8") if answer.status == 200):
        if answer.parameter("start"):  # `listings` judges it.
            continue
        numbers = listed_numbers(answer.body) or [-1]
        ended = "#EXT-X-ENDLIST" in answer.body
        first = f"#EXT-X-MEDIA-SEQUENCE:{max(0, numbers[0])}\n"
        if numbers != list(range(numbers[0], numbers[-1] + 1)) or first not in answer.body:
            yield Finding("sequence.playlist", f"{answer} lists {numbers}")
        if ended and (answer.ended < viewer.match.ending or numbers[-1] != max(viewer.match.segments)):
            yield Finding("sequence.playlist", f"{answer} ends early, at {numbers[-1]}")
        if not ended and numbers[-1] < int(answer.parameter("_HLS_msn") or -1):
            yield Finding("sequence.playlist", f"{answer} did not block: it ends at {numbers[-1]}")
        played = max(
            (
                d.number
                for d in viewer.deliveries
                if d.part is None and d.exchange.ended < answer.began - _SPREAD_MS
            ),
            default=-1,
        )
        if numbers[-1] < (floor := seen if answer.role in ("stock", "native") else played):
            yield Finding("sequence.playlist_goes_back", f"{answer} ends at {numbers[-1]}, after {floor}")
        if answer.role in ("stock", "native"):
            seen = max(seen, numbers[-1])
