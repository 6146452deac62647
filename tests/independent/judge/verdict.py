"""Runs every rule, sets aside the slowness that is not the product's, and writes the report."""
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Iterator

from ..record import Spell
from . import clocks, deliveries, erasing, impressions, joins, late_writes, members, overlays, overload
from . import parts, pictures, preferences, publishing, renditions, sequence, sponsors, standby, timeliness
from . import ads, bills, encryption, extras, listings, packages, screens, territories
from .history import NEVER, Finding, History

_RULES = (
    publishing,
    overlays,
    preferences,
    impressions,
    sequence,
    timeliness,
    late_writes,
    members,
    sponsors,
    clocks,
    joins,
    parts,
    pictures,
    deliveries,
    renditions,
    erasing,
    standby,
    overload,
    encryption,
    territories,
    screens,
    ads,
    packages,
    listings,
    extras,
    bills,
)
_AFTER_OUTAGE_MS = 5000  # The longest that a player backs off, and a little more.
_AFTER_BUSY_HOST_MS = 4000  # A lease that ran out meanwhile is renewed by then.
_EXAMPLES = 3


@dataclass
class Verdict:
    violations: list[Finding] = field(default_factory=list)
    excused: Counter[str] = field(default_factory=Counter)


@dataclass(frozen=True)
class Leniency:
    excuse_busy_host: bool = False
    known_issue: str = ""  # A rule that must be broken.
    unjudged: tuple[str, ...] = ()


def decide(history: History, leniency: Leniency) -> Verdict:
    verdict = Verdict()
    findings = [finding for rule in _RULES for finding in rule.judge(history)]
    if leniency.known_issue and all(finding.rule != leniency.known_issue for finding in findings):
        findings.append(Finding("known_issue.did_not_show", f"{leniency.known_issue} held"))
    for finding in findings:
        began, ended = finding.slow or (NEVER, 0)
        if finding.rule in (leniency.known_issue, *leniency.unjudged):
            verdict.excused[f"by {finding.rule}"] += 1
        elif finding.rule != "preferences.sent_stale" and history.during(
            "outage", began - _AFTER_OUTAGE_MS, ended
        ):
            verdict.excused[f"beyond the fault model ({finding.rule})"] += 1
        elif finding.rests_on_cdn and history.during("cdn_outage", began - _AFTER_OUTAGE_MS, ended):
            verdict.excused[f"for the viewers of a CDN that had failed ({finding.rule})"] += 1
        elif overload.must_wait(history, finding):
            verdict.excused[f"while the network could not carry everyone ({finding.rule})"] += 1
        elif leniency.excuse_busy_host and history.during("busy_host", began - _AFTER_BUSY_HOST_MS, ended):
            verdict.excused[f"on a busy host ({finding.rule})"] += 1
        else:
            verdict.violations.append(finding)
    if not any(viewer.deliveries for viewer in history.viewers.values()):
        verdict.violations.append(Finding("record.empty", "no viewer got a segment"))
    return verdict


def report(history: History, verdict: Verdict) -> str:
    viewers = history.viewers.values()
    counted = [one for viewer in viewers for one in impressions.Book(viewer).impressions.values()]
    changes = sum(change.ok for viewer in viewers for change in viewer.requests("PUT", "/preferences"))
    lines = [
        *_spell_table(history),
        f"{len(history.exchanges)} exchanges, {len(viewers)} sessions, "
        f"{sum(len(viewer.deliveries) for viewer in viewers)} segments, {changes} confirmed changes, "
        f"{len(counted)} impressions acknowledged, "
        f"{sum(one.confirmed != NEVER for one in counted)} confirmed",
        *_video_lines(history),
        *overload.lines(history),
        *(f"slow {why}, and not judged: {count}" for why, count in verdict.excused.items()),
    ]
    by_rule = defaultdict(list)
    for finding in verdict.violations:
        by_rule[finding.rule].append(finding.detail[:500])
    for rule, details in by_rule.items():
        lines += [f"VIOLATION {rule}: {len(details)}", *(f"    {one}" for one in details[:_EXAMPLES])]
    return "\n".join([*lines, f"{len(verdict.violations)} violations"])


def _video_lines(history: History) -> Iterator[str]:
    for match in history.matches.values():
        bases = match.segments.values()
        short = sum(len(base.parts) < base.declared for base in bases)
        copies = [copy for copies in match.copies.values() for copy in copies]
        if any(copy.part is not None for copy in copies):
            yield (
                f"{match.name}: {len(bases)} segments, {short} known to "
                f"have closed short, {sum(copy.part is not None for copy in copies)} parts fetched"
            )
        if match.rotate_s:
            yield (
                f"{match.name}: {len(copies)} decrypted, {sum(copy.by_cdn for copy in copies)} from the CDN, "
                f"{sum(copy.exchange.role == 'rewound' for copy in copies)} rewound, "
                f"{sum(bool(copy.ads) for copy in copies)} ads, "
                f"{sum(copy.is_slate for copy in copies)} slates"
            )
        if match.pixels:
            least, most = deliveries.bounds(history, match)
            lowered = sum(copy.track > 0 and "/tracks/" not in copy.exchange.path for copy in copies)
            yield f"{match.name}: {least} to {most} deliveries, {lowered} segments in a lower rendition"


def _spell_table(history: History) -> list[str]:
    """The figures that are goals and not promises, for each fault and the 3 s after it."""
    viewers = history.viewers.values()
    waits = [wait for viewer in viewers for wait in timeliness.waits(viewer)]
    plain = [
        delivery.exchange.ended
        for viewer in viewers
        for delivery in viewer.deliveries
        if delivery.segment.overlay["plain"]
    ]
    bases = [
        base
        for match in history.matches.values()
        for base in match.segments.values()
        if len(base.parts) == base.declared
    ]
    lags = [
        (reading.began, reading.began - reading.json()["complete_as_of"], reading.node)
        for match in history.matches.values()
        for reading in match.requests["impressions"]
        if reading.ok
    ]
    lines = ["        began   s  wait_ms  publish_ms  plain  totals_lag_ms  busy  what"]
    whole = Spell("", "the whole record", history.exchanges[0].began, history.exchanges[-1].ended)
    listed = (
        spell
        for spell in history.spells
        if spell.kind not in ("busy_host", "killed", "held", "reworded", "old_origins", "old_edge")
    )
    for spell in [*listed, whole]:
        span = range(spell.began - 2000, spell.ended + 3000)
        freshest: dict[int, int] = {}
        for began, lag, _ in (reading for reading in lags if reading[0] in span):
            freshest[began // 1000] = min(lag, freshest.get(began // 1000, lag))
        lines.append(
            f"{spell.began} {(spell.ended - spell.began) // 1000:3} "
            f"{max((w.ended - w.began for w in waits if w.began in span), default=0):8} "
            f"{max((b.confirmed - b.complete for b in bases if b.sent in span), default=0):11} "
            f"{sum(time in span for time in plain):6} {max(freshest.values(), default=0):14} "
            f"{len(history.during('busy_host', span.start, span.stop)):5}  {spell.name}"
        )
    return lines
