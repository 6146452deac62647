"""Promise 3: what was confirmed is counted, once, under the right sponsor, and nothing else is."""
import json
from bisect import bisect_left, bisect_right
from collections import Counter
from dataclasses import dataclass, field
from typing import Iterator

from ..record import Exchange
from .history import NEVER, Finding, History, Match, Viewer

FRESH_MS = 30_000


@dataclass
class Impression:
    acknowledged: int  # When a receipt for it was first sent.
    confirmed: int = NEVER
    sponsors: dict[int, str] = field(default_factory=dict)  # Of the receipts sent, by preference version.
    lowest_confirmed_version: int = NEVER
    creative: str = ""  # If the receipt is an ad's.

    @property
    def is_confirmed(self) -> bool:
        return self.confirmed != NEVER


def _receipts_and_confirmations(exchange: Exchange) -> tuple[list[str], list[int]]:
    if exchange.path.endswith("/acks"):
        return json.loads(exchange.sent)["receipts"], exchange.json()["acked"] if exchange.ok else []
    return (
        list(filter(None, exchange.parameter("ack").split(","))),
        [int(number) for number in exchange.headers.get("touchline-acked", "").split(",") if number],
    )


class Book:
    """One viewer's impressions by segment number, as its own exchanges tell them."""

    def __init__(self, viewer: Viewer) -> None:
        self.impressions: dict[int, Impression] = {}
        self.findings: list[Finding] = []
        confirmations: list[tuple[Exchange, int]] = []
        issued = {delivery.segment.viewer.get("receipt"): delivery for delivery in viewer.deliveries}
        for exchange in viewer.exchanges:
            receipts, confirmed = _receipts_and_confirmations(exchange)
            for delivery in (issued[receipt] for receipt in receipts if receipt in issued):
                impression = self.impressions.setdefault(delivery.number, Impression(exchange.began))
                impression.creative = "".join(delivery.ads)
                choices = delivery.segment.viewer["preferences"] or {"version": 0}
                impression.sponsors[choices["version"]] = delivery.segment.overlay.get("sponsor", "")
                if delivery.number in confirmed:
                    impression.lowest_confirmed_version = min(
                        impression.lowest_confirmed_version, choices["version"]
                    )
            confirmations += [(exchange, number) for number in confirmed]
        for exchange, number in confirmations:
            self._confirm(exchange, number)
        self.ads = {n: self.impressions.pop(n) for n, one in list(self.impressions.items()) if one.creative}

    def _confirm(self, exchange: Exchange, number: int) -> None:
        """An answer may confirm a receipt that another request of the session carried."""
        impression = self.impressions.get(number)
        if impression and impression.acknowledged <= exchange.ended:
            impression.confirmed = min(impression.confirmed, exchange.ended)
        else:
            self.findings.append(Finding("impressions.invented", f"{exchange} confirms {number} unasked"))


def judge(history: History) -> Iterator[Finding]:
    for match in history.matches.values():
        books = {viewer.session: Book(viewer) for viewer in history.viewers.values() if viewer.match is match}
        impressions = [one for book in books.values() for one in book.impressions.values()]
        last_ack = max((one.acknowledged for one in impressions), default=0)
        quiet = max(
            [
                last_ack,
                *(
                    exchange.ended
                    for viewer in history.viewers.values()
                    for exchange in viewer.exchanges
                    if viewer.match is match
                ),
            ]
        )
        readings = [reading for reading in match.requests["impressions"] if reading.ok]
        yield from _judge_totals(readings, impressions, history.clock_slack_ms)
        closing = [
            reading
            for reading in readings
            if reading.json()["complete_as_of"] > quiet + history.clock_slack_ms
        ]
        closed = min((reading.ended for reading in closing), default=NEVER)
        for session, book in books.items():
            yield from book.findings
            for reading in (r for r in match.requests[f"impressions/{session}"] if r.ok):
                yield from judge_runs(reading, book, reading.began >= closed)
        yield from _judge_closing(match, list(books), closing, closed)


def _judge_totals(readings: list[Exchange], impressions: list[Impression], slack: int) -> Iterator[Finding]:
    acknowledged = sorted(one.acknowledged for one in impressions)
    confirmed = sorted(one.confirmed for one in impressions)
    highest: dict[int, int] = {}
    for reading in readings:
        totals = reading.json()
        total, as_of, where = totals["total"], totals["complete_as_of"], f"{reading} {reading.body}"
        if total < (least := bisect_left(confirmed, as_of - slack)):
            yield Finding("impressions.lost", f"{where}, but {least} were confirmed by then")
        if total > (most := bisect_right(acknowledged, reading.ended)):
            yield Finding("impressions.invented", f"{where}, but only {most} were acknowledged")
        if total != sum(totals["sponsors"].values()):
            yield Finding("impressions.sum", f"{where} does not add up")
        if not reading.began - FRESH_MS - slack < as_of <= reading.ended + slack + 1:
            yield Finding("impressions.stale_totals", f"{where} is {reading.began - as_of} ms old")
        if total < highest.get(reading.connection, 0):
            yield Finding("impressions.total_falls", f"{where} after {highest[reading.connection]}")
        highest[reading.connection] = total


def counted_in(reading: Exchange) -> list[tuple[int, str]]:
    return [
        (number, run["sponsor"])
        for run in reading.json()["runs"]
        for number in range(run["first"], run["last"] + 1)
    ]


def judge_runs(reading: Exchange, book: Book, closed: bool) -> Iterator[Finding]:
    counted = dict(counted_in(reading))
    if len(counted) != len(counted_in(reading)):
        yield Finding("impressions.twice", f"{reading} has runs that overlap: {reading.body}")
    for number, sponsor in counted.items():
        one = book.impressions.get(number)
        if not one or one.acknowledged > reading.ended:
            yield Finding("impressions.invented", f"{reading} counts {number}, which nobody acknowledged")
        elif sponsor not in [
            name
            for version, name in one.sponsors.items()
            if not closed or version <= one.lowest_confirmed_version
        ]:
            yield Finding("impressions.sponsor", f"{reading} counts {number} for {sponsor}, given {one}")
    due = reading.began if closed else reading.began - FRESH_MS
    if lost := [n for n, one in book.impressions.items() if one.confirmed < due and n not in counted]:
        yield Finding("impressions.lost", f"{reading} lacks {lost}")


def _judge_closing(
    match: Match, sessions: list[str], closing: list[Exchange], closed: int
) -> Iterator[Finding]:
    """Once nobody acknowledges any more, the totals at every node are the sum of the sessions."""
    last = [
        [r for r in match.requests[f"impressions/{session}"] if r.ok and r.began >= closed][-1:]
        for session in sessions
    ]
    if not closing or not all(last):
        yield Finding("impressions.never_closed", f"{match.name} has no complete reading at the end")
        return
    counted = Counter(sponsor for [reading] in last for _, sponsor in counted_in(reading))
    for reading in closing:
        if Counter(reading.json()["sponsors"]) != counted:
            yield Finding("impressions.sum", f"{reading} {reading.body}, but the sessions have {counted}")
