"""What a viewer of a pixels match decodes: everyone's play, no frame lost, and their own sponsor below."""
import json
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from .. import media
from . import territories
from .history import Delivery, Finding, History, Match, Viewer

_COLOUR_TOLERANCE = 48  # Of 255. The sponsors' colours are at least 192 apart.
_RESTART_MS = 2000
# The picture above the bands as the first viewer decoded it, by what is shown, track, segment and frame.
_Plays = dict[tuple[str, int, int, int], str]


def judge(history: History) -> Iterator[Finding]:
    for match in (match for match in history.matches.values() if match.pixels):
        streams: dict[tuple[str, int], list[Delivery]] = defaultdict(list)
        for viewer in match.viewers:
            for delivery in (one for one in viewer.deliveries if one.exchange.role != "aside"):
                streams[viewer.join.actor, delivery.track].append(delivery)
        with ThreadPoolExecutor(8) as pool:
            decoded = list(pool.map(_decode, streams.values()))
        plays: _Plays = {}
        for ((actor, _), deliveries), (frames, errors) in zip(streams.items(), decoded):
            yield from _judge_stream(history.viewers[actor], deliveries, frames, errors, plays)
            yield from judge_lead_ins(history, deliveries)
        yield from _judge_subjects(match, plays)
        yield from _judge_timeline(history, match)


def _decode(deliveries: list[Delivery]) -> tuple[list[media.Frame], str]:
    return media.decode(b"".join(delivery.clear for delivery in deliveries))


def _judge_stream(
    viewer: Viewer,
    deliveries: list[Delivery],
    frames: list[media.Frame],
    errors: str,
    plays: _Plays,
) -> Iterator[Finding]:
    match = viewer.match
    counts = [media.timing(delivery.segment.base)[1] for delivery in deliveries]
    if errors or len(frames) != sum(counts):
        yield Finding(
            "pictures.damaged", f"from {deliveries[0].exchange}: {len(frames)} of {sum(counts)} {errors}"
        )
        return
    first = place = 0
    in_picture = None  # In a segment's first part.
    for delivery, count in zip(deliveries, counts):
        own, first, place = frames[first : first + count], first + count, place if delivery.part else 0
        if delivery.ads and delivery.part:
            own = own[media.lead_in(delivery.segment.base) :]
        subject = "a slate" if delivery.is_slate else " ".join(delivery.ads) or "the match"
        # After a segment's first part, a slate can only hold the picture still. It has no header once the
        # blackout is over, or when it stands in for the rest of an ad.
        is_still = delivery.part and len({frame.play for frame in frames[first - count - 1 : first]}) == 1
        may_be_slate = is_still and (
            delivery.is_slate
            or territories.may_be_held(viewer, delivery)
            or delivery.number in match.breaks
            and not delivery.ads
        )
        if delivery.is_slate and delivery.part and not is_still:
            yield Finding("pictures.subject", f"{delivery.exchange} is a slate that moves")
        elif not may_be_slate and any(
            plays.setdefault((subject, delivery.track, delivery.number, place + turn), frame.play)
            != frame.play
            for turn, frame in enumerate(own)
        ):
            yield Finding("pictures.play_differs", f"{delivery.exchange} is not what another viewer saw")
        place += len(own)
        if delivery.part and delivery.segment.viewer.get("receipt") and not delivery.ads:
            if (sponsor := delivery.segment.overlay["sponsor"]) != in_picture:
                yield Finding(
                    "pictures.sponsor", f"{delivery.exchange} earns for {sponsor}, not {in_picture}"
                )
        if not delivery.part:
            in_picture = delivery.segment.overlay.get("sponsor")
        colour = _colour_of(match, delivery.segment.overlay.get("sponsor"))
        if colour and any(
            abs(shown - wanted) > _COLOUR_TOLERANCE
            for frame in own
            for shown, wanted in zip(frame.corner, colour)
        ):
            yield Finding(
                "pictures.sponsor", f"{delivery.exchange} shows {own[0].corner.hex()}, not {colour.hex()}"
            )


def judge_lead_ins(history: History, deliveries: list[Delivery]) -> Iterator[Finding]:
    """An edge that has just sent the ad's part before knows that the player needs none."""
    for before, part in zip(deliveries, deliveries[1:]):
        earlier, later = before.exchange, part.exchange
        if (
            before.ads
            and part.ads
            and part.part
            and (before.number, before.part, earlier.node) == (part.number, part.part - 1, later.node)
            and earlier.ended <= later.began
            and history.is_calm(earlier.began, later.ended)
            and media.lead_in(part.segment.base)
        ):
            yield Finding("pictures.needless_lead_in", f"{later} follows {earlier}")


def _judge_subjects(match: Match, plays: _Plays) -> Iterator[Finding]:
    """The match, the slate and each ad have no frame in common."""
    subjects: dict[str, str] = {}
    for (subject, track, number, _), play in plays.items():
        if subjects.setdefault(play, subject) != subject:
            yield Finding(
                "pictures.subject", f"{match.name} {track}/{number} has {subjects[play]} as {subject}"
            )


def _colour_of(match: Match, sponsor: str | None) -> bytes:
    details = match.requests.get(f"sponsors/{sponsor}")
    return bytes.fromhex(json.loads(details[0].sent)["colour"][1:]) if details else b""


def _judge_timeline(history: History, match: Match) -> Iterator[Finding]:
    """Each track's segments have the same frames for everyone, and follow each other without a hole."""
    timings: dict[tuple[int, int], tuple[int, int]] = {}
    for viewer in match.viewers:
        for delivery in (one for one in viewer.deliveries if one.part is None):
            timing = media.timing(delivery.segment.base)
            if timings.setdefault((delivery.track, delivery.number), timing) != timing:
                yield Finding("pictures.play_differs", f"{delivery.exchange} has other frames: {timing}")
    of_parts: dict[tuple[int, int, int | None], tuple[int, int]] = {}
    for part in (one for copies in match.copies.values() for one in copies if one.part is not None):
        start, count = media.timing(part.segment.base)
        timing = start, count - (media.lead_in(part.segment.base) if part.ads else 0)
        if of_parts.setdefault((part.track, part.number, part.part), timing) != timing:
            yield Finding("pictures.play_differs", f"{part.exchange} has other frames: {timing}")
    ticks: dict[int, float] = {}
    for (track, number), (start, count) in sorted(timings.items()):
        if following := timings.get((track, number + 1)):
            tick = (following[0] - start) / count
            # A timeline that starts again says nothing of how long a frame is.
            if tick <= 0 or ticks.setdefault(track, tick) != tick:
                yield Finding(
                    "pictures.frames_lost",
                    f"{match.name} {track}/{number} has {count} frames from {start} to {following[0]}",
                    (match.segments[number].sent, match.segments[number + 1].sent + _RESTART_MS),
                )
