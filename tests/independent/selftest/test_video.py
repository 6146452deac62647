"""Parts, deliveries, erasures and standby requests. Pictures are decoded only in a real run."""
import hashlib
import json
import struct

from ..judge import deliveries
from ..judge.history import History
from ..judge.parts import judge as judge_parts
from ..judge.parts import may_be_last
from ..record import Exchange, Json, Spell
from .honest import MATCH, SESSION, served, totals
from .test_judge import Planting

PARTS = [struct.pack(">I4s", 9, b"mdat") + bytes([place]) for place in range(3)]


class Parts(Planting):
    """Segment 5 is to have three parts, at a cost of one round each, and closes short after two."""

    def setUp(self) -> None:
        super().setUp()
        self.record.entries.remove(self.record.puts[5])
        self.first = self.upload(10_000, PARTS[:2], 0)
        self.upload(11_950, PARTS, 409, {"parts_kept": 2})
        self.record.gets[5].body = self.copy(PARTS[:2])

    def upload(self, began: int, parts: list[bytes], status: int, answer: Json = "") -> Exchange:
        return self.record.add(
            "publisher",
            "PUT",
            f"{MATCH}/segments/5",
            began,
            status,
            b"".join(parts).decode("latin-1"),
            answer,
            sent_headers={"Touchline-Time": "10000", "Touchline-Parts": "3"},
            sent_at=[began] * len(parts),
        )

    def copy(self, parts: list[bytes], **own: Json) -> str:
        def prove(descriptor: bytes) -> str:
            return ",".join(hashlib.pbkdf2_hmac("sha256", part, descriptor, 1).hex() for part in parts)

        return served(5, base=b"".join(parts), own=own, prove=prove)

    def answers_part(self, place: int, status: int, body: str = "") -> None:
        self.record.add("aside", "GET", f"{SESSION}/5.m4s?part={place}", 11_000, status, body=body)

    def test_a_segment_keeps_the_parts_that_were_seen(self) -> None:
        self.finds()
        self.serves(5, self.copy(PARTS), "bytes.base", "bytes.proof")
        self.serves(5, served(5, base=b"".join(PARTS[:2])), "bytes.proof")
        for place, part, rules in ((0, 0, ()), (0, 1, ("bytes.base",)), (2, 2, ("bytes.base",))):
            self.answers_part(place, 200, self.copy([PARTS[part]], receipt="r" if part == 2 else None))
            self.finds(*rules)
        self.answers_part(0, 200, self.copy(PARTS[:1]))
        self.finds("parts.early_receipt")

    def test_a_receipt_is_early_even_after_two_segments_that_were_as_short(self) -> None:
        match = History(self.record.entries).matches["cup"]
        for number in (3, 4):
            match.segments[number].parts, match.segments[number].declared = PARTS[:1], 3
        self.assertEqual([may_be_last(match, 5, part) for part in (0, 1)], [False, True])

    def test_only_a_part_that_is_absent_gets_404(self) -> None:
        for place, rules in ((2, ()), (1, ("sequence.refused",))):
            self.answers_part(place, 404)
            self.finds(*rules)

    def test_a_segment_that_closed_short_stays_so(self) -> None:
        self.upload(12_500, PARTS, 200)
        self.finds("publishing.two_winners")
        self.upload(12_500, PARTS, 409, {"parts_kept": 1})
        self.finds("parts.kept_changes")
        self.upload(12_500, PARTS, 409, {"expected": 6})
        self.finds("parts.kept_changes")

    def test_it_closes_short_in_time_and_only_if_the_rest_does_not_come(self) -> None:
        self.record.gets[5].ended = 12_400
        self.record.entries[-1].began = self.record.entries[-1].ended = 12_500
        self.finds("parts.closed_late")
        self.upload(10_000, PARTS, 0)
        self.finds("parts.needlessly_short")

    def test_a_stall_is_waited_out_only_while_its_upload_is_connected(self) -> None:
        def rules(sent: int, connected_until: int, served_at: int, *spells: Spell) -> list[str]:
            self.setUp()
            self.first.url = f"http://origin:1{self.first.path}"
            self.first.sent = b"".join(PARTS[:sent]).decode("latin-1")
            self.first.sent_at = [10_000, 10_000, 13_500][:sent]
            self.first.ended, self.record.gets[5].ended = connected_until, served_at
            self.record.entries[-1].began = self.record.entries[-1].ended = 16_000
            return [finding.rule for finding in judge_parts(History([*self.record.entries, *spells]))]

        self.assertEqual(rules(2, 16_000, 15_000), [])
        self.assertEqual(rules(2, 16_000, 15_200), ["parts.closed_late"])
        self.assertEqual(rules(2, 10_500, 12_400), ["parts.closed_late"])
        self.assertEqual(rules(3, 16_000, 12_400), ["parts.needlessly_short", "parts.closed_late"])
        for node, thawed, served_at, found in (
            ("origin:1", 18_000, 13_400, []),
            ("origin:1", 18_000, 13_600, ["parts.closed_late"]),
            ("origin:1", 12_000, 15_000, []),
            ("origin:2", 18_000, 15_000, []),
        ):
            self.assertEqual(rules(2, 16_000, served_at, Spell("held", node, 11_200, thawed)), found)


class Deliveries(Planting):
    """Ann was delivered six segments, and acknowledged five."""

    def counts(self, delivered: int | None, *rules: str) -> None:
        history = History(self.record.entries)
        history.matches["cup"].pixels = True
        figure = None if delivered is None else totals(0, kestrel=delivered)
        self.record.totals.body = json.dumps(self.record.totals.json() | {"delivered": figure})
        self.assertEqual({finding.rule for finding in deliveries.judge(history)}, set(rules))
        self.setUp()

    def test_exactly_the_unacknowledged_count(self) -> None:
        self.counts(1)
        self.counts(0, "deliveries.lost")
        self.counts(2, "deliveries.invented")
        self.counts(None, "deliveries.never_closed")

    def test_only_the_edge_that_was_killed_may_lose_its_last_ones(self) -> None:
        for name, rules in (("node", ()), ("other", ("deliveries.lost",))):
            self.record.entries.append(Spell("killed", name, 15_000, 16_000))
            self.counts(0, *rules)


class Erasing(Planting):
    def erases(self, began: int, ended: int = 1) -> None:
        self.record.join.member = "ann"
        answer = {"sessions_ended": ended}
        self.record.add("operator", "POST", f"{MATCH}/members/erase", began, 200, {"sub": "ann"}, answer)

    def test_an_erased_session_is_refused_within_3_s(self) -> None:
        self.erases(10_000)
        self.record.add("aside", "GET", f"{SESSION}/5.m4s", 10_100, 403)
        self.finds()
        self.erases(9000)
        self.finds("erasing.still_earns")
        self.erases(10_000)
        self.serves_aside(13_100, 5, served(5))
        self.finds("erasing.still_served")
        self.record.add("operator", "DELETE", f"{MATCH}/sessions/ann", 7000, 204)
        self.finds("erasing.still_served", "erasing.still_earns")

    def test_a_record_is_found_once(self) -> None:
        for first, second, rules in ((1, 0, ()), (0, 0, ("erasing.count",)), (1, 1, ("erasing.count",))):
            self.erases(14_000, first)
            self.erases(15_000, second)
            self.finds(*rules)


class Standby(Planting):
    def test_it_is_answered_when_the_machine_goes_silent_or_its_wait_ends(self) -> None:
        for machine, took, headers, rules in (
            ("own:1", 1200, {"touchline-silent": "1"}, ()),
            ("own:1", 2100, {"touchline-silent": "1"}, ("standby.no_alarm",)),
            ("own:1", 6000, {}, ("standby.no_alarm",)),
            ("other:1", 6000, {}, ()),
            ("other:1", 6600, {}, ("standby.held_too_long",)),
        ):
            self.record.entries.append(Spell("silent", "own:1", 2000, 5000))
            url = f"http://node/v1/standby?wait=6000&from={machine}"
            self.record.add("aside", "GET", url, 1000, 204, took=took, headers=headers)
            self.finds(*rules)
