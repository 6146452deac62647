"""Promise 1: a segment shows a prefix of the feed, with no event from its future. And its bytes are right."""
import hashlib
import math
import re
from typing import Callable, Iterator

from .. import media
from ..record import Spell, Json
from . import members, parts
from .history import Delivery, Finding, History, Match, Stored, Viewer

_INCIDENTS = ("goal", "card", "retract")
_RETRACTION_TEXT = re.compile(rb'("retract"[^{}]*?"text": ?)"[^"]*"')
CHOICES = ("language", "stats", "sponsor")


def judge(history: History) -> Iterator[Finding]:
    yield from history.malformed
    # Release 0.5.0 has other words for a retracted goal. Its edges' copies may differ in that, and no more.
    reworded = {spell.name: spell.began for spell in history.spells if spell.kind == "reworded"}
    for match in history.matches.values():
        variants: dict[tuple[int, bytes, str | None], Delivery] = {}
        descriptors: dict[tuple[Json, ...], dict[bool, bytes]] = {}
        for viewer in (viewer for viewer in history.viewers.values() if viewer.match is match):
            for delivery in viewer.deliveries:
                yield from _judge_copy(history, viewer, delivery)
                where, served = delivery.exchange, delivery.segment
                combination = (delivery.number, *map(served.overlay.get, CHOICES))
                is_reworded = where.began >= reworded.get(where.node, math.inf)
                copies = descriptors.setdefault(combination, {})
                if copies.setdefault(is_reworded, served.descriptor) != served.descriptor or (
                    len({_RETRACTION_TEXT.sub(rb"\1", copy) for copy in copies.values()}) > 1
                ):
                    yield Finding(
                        "bytes.descriptors_differ", f"{where} differs from another copy of {combination}"
                    )
                variants[delivery.number, delivery.segment.descriptor, delivery.segment.proof] = delivery
        yield from _judge_variants(history, match, [variants[key] for key in sorted(variants)])


def _judge_copy(history: History, viewer: Viewer, delivery: Delivery) -> Iterator[Finding]:
    own, overlay, where = delivery.segment.viewer, delivery.segment.overlay, delivery.exchange
    if where.is_at_cdn:
        own = {"segment": delivery.number, "session": viewer.session}
    if not own["segment"] == overlay["segment"] == delivery.number:
        yield Finding("sequence.wrong_number", f"{where} holds {own['segment']} and {overlay['segment']}")
    stored = viewer.match.segments.get(delivery.number)
    if not stored or stored.value[0] != overlay["time"] or not _is_base(viewer.match, stored, delivery):
        yield Finding("bytes.base", f"{where} is not the base and time that were confirmed")
    if own["session"] != viewer.session or overlay["match"] != viewer.match.name:
        yield Finding("bytes.someone_elses", f"{where} is for {own['session']} of {overlay['match']}")
    personal = [key in overlay for key in (*CHOICES, "layer")]
    if delivery.part is not None and own.get("receipt"):
        if not parts.may_be_last(viewer.match, delivery.number, delivery.part):
            yield Finding("parts.early_receipt", f"{where} is not the last part")
    completes = delivery.part is None or stored is not None and delivery.part + 1 == stored.declared
    if delivery.ads:
        earns = (
            delivery.part is None
            and not where.is_at_cdn
            and not viewer.match.may_have_forgotten_pod(delivery)
        )
        if not overlay["plain"] or earns and not own.get("receipt"):
            yield Finding("bytes.plain_or_not", f"{where} is an ad with an overlay, or with no receipt")
    elif not where.is_at_cdn and (
        overlay["plain"] or completes and members.must_earn(history, viewer, delivery.number)
    ):
        personal.append(own.get("receipt") is not None)
    if any(personal) if overlay["plain"] else not all(personal):
        yield Finding("bytes.plain_or_not", f"{where} is neither wholly plain nor wholly personal")


def _is_base(match: Match, stored: Stored, delivery: Delivery) -> bool:
    """The pictures of a pixels match are judged by decoding them."""
    if match.pixels:
        return True
    if match.rotate_s:
        uploaded, served = stored.value[1], delivery.clear
        if delivery.is_slate:
            return set(media.samples(uploaded)).isdisjoint(media.samples(served))
        return all(read(uploaded) == read(served) for read in (media.samples, media.timing))
    if delivery.part is None:
        return bool(stored.value[1] == delivery.segment.base)
    return stored.parts[delivery.part :][:1] == [delivery.segment.base]


def _proof(match: Match, delivery: Delivery) -> str | None:
    served, stored = delivery.segment, match.segments[delivery.number]

    def share(place: int) -> int:
        return max(1, match.cost * (place + 1) // stored.declared - match.cost * place // stored.declared)

    if match.pixels:
        return None
    if served.overlay["plain"] or not stored.declared:
        work = [(served.base, 1 if served.overlay["plain"] else match.cost)]
    elif delivery.part is None:
        work = [(part, share(place)) for place, part in enumerate(stored.parts)]
    else:
        work = [(served.base, share(delivery.part))]
    return ",".join(
        hashlib.pbkdf2_hmac("sha256", data, served.descriptor, rounds).hex() for data, rounds in work
    )


def _judge_variants(history: History, match: Match, variants: list[Delivery]) -> Iterator[Finding]:
    """`variants` has each distinct descriptor once, in order of segment number."""
    lengths: dict[int, int] = {}
    feed = [match.events[seq] for seq in sorted(match.events)]
    last_length = 0
    for delivery in (variant for variant in variants if variant.number in match.segments):
        served, number, where = delivery.segment, delivery.number, delivery.exchange
        length = served.overlay["feed_seq"]
        if served.proof != _proof(match, delivery):
            yield Finding("bytes.proof", f"{where} has a wrong proof")
        if number not in lengths:
            yield from _judge_length(feed, match.segments[number], delivery)
        if lengths.setdefault(number, length) != length or length < last_length:
            yield Finding("events.feed_seq_changes", f"{where} has feed_seq {length} after {last_length}")
        last_length = length
        prefix = [event.value for event in feed[:length]]
        orders = card_orders(history.spells, match.segments[number].sent, match.segments[number].confirmed)
        yield from _judge_figures(prefix, lengths.get(number - 1, length if number else 0), delivery, orders)


def card_orders(spells: list[Spell], sent: int, confirmed: int) -> tuple[str, ...]:
    """How a segment's origin may have counted yellow cards. Up to 0.6.0 they count in the feed's order."""
    upgrades = [spell.ended for spell in spells if spell.kind == "old_origins"]
    if all(upgraded < sent for upgraded in upgrades):
        return ("time",)
    return ("seq",) if confirmed < min(upgrades) else ("time", "seq")


def _judge_length(feed: list[Stored], base: Stored, delivery: Delivery) -> Iterator[Finding]:
    def longest(known: Callable[[Stored], bool]) -> int:
        return next(
            (
                place
                for place, event in enumerate(feed)
                if event.value["time"] > base.value[0] or not known(event)
            ),
            len(feed),
        )

    length, where = delivery.segment.overlay["feed_seq"], delivery.exchange
    if length > (most := longest(lambda event: event.sent <= base.confirmed)):
        yield Finding("events.spoiler", f"{where} has feed_seq {length}, but only {most} may be shown")
    if length < (least := longest(lambda event: event.confirmed < base.sent)):
        yield Finding("events.left_out", f"{where} has feed_seq {length}, but {least} were confirmed")


def _judge_figures(
    prefix: list[Json], earlier_length: int, delivery: Delivery, orders: tuple[str, ...]
) -> Iterator[Finding]:
    overlay, where = delivery.segment.overlay, delivery.exchange
    incidents = [event for event in prefix if event["type"] in _INCIDENTS]
    retracted = {event["ref"] for event in incidents if event["type"] == "retract"}
    standing = [event for event in incidents if event["seq"] not in retracted]
    if overlay["score"] != (score := _tally(standing, "goal")):
        yield Finding("events.score", f"{where} has {overlay['score']}, not {score}")

    listed = [{key: value for key, value in event.items() if key != "text"} for event in overlay["events"]]
    needed = incidents[-5:] + [event for event in incidents if event["seq"] > earlier_length]
    seqs = {event["seq"] for event in listed + needed}
    shown = [event for event in incidents if event["seq"] in seqs]
    if all(listed != [as_listed(event, standing, order) for event in shown] for order in orders):
        yield Finding("events.list", f"{where} lists {listed}; it needs {needed}")

    layer = overlay.get("layer", {})
    for key, value in _layer_figures(overlay.get("stats"), prefix, standing).items():
        if layer.get(key) != value:
            yield Finding("events.layer", f"{where} has {key} = {layer.get(key)}, not {value}")


def as_listed(event: Json, standing: list[Json], order: str = "time") -> Json:
    """Its published fields, and the mark of a second yellow card."""
    yellows = [
        one for one in standing if one.get("colour") == "yellow" and one["player"] == event.get("player")
    ]
    yellows.sort(key=lambda one: (one[order], one["seq"]))
    return event | {"second_yellow": True} if event in yellows[1:] else event


def _tally(standing: list[Json], kind: str) -> Json:
    return {
        team: sum(event["type"] == kind and event["team"] == team for event in standing)
        for team in ("home", "away")
    }


def _layer_figures(stats: str | None, prefix: list[Json], standing: list[Json]) -> Json:
    """Those figures of a layer that the documents fix exactly."""
    frame: Json = next((event for event in reversed(prefix) if event["type"] == "tracking"), {})
    if stats == "score":
        return _tally(standing, "goal") | {"cards": _tally(standing, "card")}
    if stats == "radar" and frame:
        return {"ball": [frame["ball"]["x"], frame["ball"]["y"]] if "ball" in frame else None} | {
            team: {one["id"]: [one["x"], one["y"]] for one in frame["players"] if one["team"] == team}
            for team in ("home", "away")
        }
    if stats and stats.startswith("player:") and frame:
        own = [event["type"] for event in standing if event.get("player") == stats.removeprefix("player:")]
        return {"goals": own.count("goal"), "cards": own.count("card")}
    return {}
