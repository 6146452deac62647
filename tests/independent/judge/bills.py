"""At every node, the final bill has what each viewer's own exchanges earned, and its sums agree."""
import json
from collections import Counter
from dataclasses import replace
from typing import Iterator

from ..record import Exchange, Json
from .history import Finding, History
from .impressions import Book, counted_in, judge_runs


def judge(history: History) -> Iterator[Finding]:
    for match in (match for match in history.matches.values() if match.requests["bill"]):
        books = {viewer.session: Book(viewer) for viewer in match.viewers}
        for node in {reading.node for reading in match.requests["bill"]}:
            yield from _judge_node([one for one in match.requests["bill"] if one.node == node], books)


def _judge_node(readings: list[Exchange], books: dict[str, Book]) -> Iterator[Finding]:
    pages = [one for one in readings if one.ok and one.parameter("by") == "session"]
    runs: dict[str, list[Json]] = {}
    for listed in (listed for page in pages for listed in page.json()["sessions"]):
        runs.setdefault(listed["session"], []).extend(listed["runs"])
    earned: list[tuple[int, str]] = []
    for session, book in books.items():
        body = json.dumps({"runs": runs.pop(session, [])})
        own = replace(readings[0], url=f"{readings[0].url}/{session}", body=body)
        yield from (Finding("bills.sessions", one.detail) for one in judge_runs(own, book, closed=True))
        earned += counted_in(own)
    if any(runs.values()):
        yield Finding("bills.sessions", f"{readings[0].node} bills sessions that nobody had: {runs}")
    for reading in (one for one in readings if one not in pages):
        if reading.ok and reading.json()["final"]:
            yield from _judge_sums(reading, earned)
        else:
            yield Finding("bills.not_final", f"{reading} {reading.body}")


def _judge_sums(reading: Exchange, earned: list[tuple[int, str]]) -> Iterator[Finding]:
    def is_exact(row: Json) -> bool:
        due = Counter(name for n, name in earned if row.get("first", n) <= n <= row.get("last", n))
        return Counter(row["sponsors"]) == due and row["total"] == due.total()

    bill = reading.json()
    rows = bill["stretches"] if reading.parameter("by") == "stretch" else [bill]
    if not all(map(is_exact, [bill, *rows])) or sum(row["total"] for row in rows) != len(earned):
        yield Finding("bills.sum", f"{reading} {reading.body}, but the sessions had {len(earned)}")
