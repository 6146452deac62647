import json
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from .. import record
from ..judge import verdict
from ..judge.history import History
from ..record import Spell
from .honest import FEED, FIRST, MATCH, SECOND, SESSION, Record, runs, served, totals


class Planting(unittest.TestCase):
    def setUp(self) -> None:
        self.record = Record()

    def finds(self, *rules: str, excuse_busy_host: bool = False) -> None:
        """Expects exactly these rules to be broken, and then starts afresh."""
        decided = verdict.decide(History(self.record.entries), verdict.Leniency(excuse_busy_host))
        self.assertEqual({finding.rule for finding in decided.violations}, set(rules), decided)
        self.setUp()

    def serves(self, number: int, body: str, *rules: str) -> None:
        self.record.gets[number].body = body
        self.finds(*rules)

    def serves_aside(self, began: int, number: int, body: str, took: int = 10) -> None:
        self.record.add("aside", "GET", f"{SESSION}/{number}.m4s", began, 200, body=body, took=took)


class Planted(Planting):
    def test_an_honest_record_passes_also_from_a_file(self) -> None:
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "record.jsonl.gz"
        self.record.entries.append(Spell("fault", "a site dies", 3000, 9000))
        with closing(record.Writer(path)) as writer:
            for entry in self.record.entries:
                writer.write(entry)
        self.assertEqual(record.read([path]), self.record.entries)
        self.finds()

    def test_an_empty_record_fails(self) -> None:
        self.record.entries = []
        self.finds("record.empty")

    def test_publishing(self) -> None:
        self.record.put(1, 4001, 201, "a rival")
        self.finds("publishing.two_winners")
        self.record.put(1, 4001, 409, "a rival")
        self.finds()
        for status in (201, 409):
            self.record.put(1, 9000, status)
            self.finds("publishing.forgotten")
        self.record.add("publisher", "POST", f"{MATCH}/events", 900, 200, FEED[2], {"stored_through": 2})
        self.finds("publishing.forgotten")

    def test_events(self) -> None:
        self.serves(2, served(2, feed_seq=2), "events.spoiler")
        self.serves(1, served(1, feed_seq=0), "events.left_out")
        self.serves(4, served(4, feed_seq=2), "events.left_out", "events.feed_seq_changes")
        self.serves(3, served(3, overlay={"score": {"home": 1, "away": 1}}), "events.score")
        self.serves(3, served(3, overlay={"events": FEED[::-1]}), "events.list")
        self.serves(3, served(3, overlay={"events": FEED[1:]}), "events.list")
        self.serves(2, served(2, overlay={"events": FEED[:2]}), "events.list")
        self.serves(2, served(2, overlay={"layer": {"home": 1, "away": 1}}), "events.layer")

    def test_bytes(self) -> None:
        self.serves(5, served(5)[1:], "bytes.malformed")
        self.serves(5, served(5, base=b"other"), "bytes.base")
        self.serves(5, served(5, rounds=1), "bytes.proof")
        self.serves(5, served(5, own={"session": "bo"}), "bytes.someone_elses")
        self.serves(5, served(5, overlay={"plain": True}, rounds=1), "bytes.plain_or_not")
        self.serves_aside(12_500, 5, served(5, overlay={"title": "Score"}))
        self.finds("bytes.descriptors_differ")

    def test_only_an_edge_of_0_5_0_may_word_a_retraction_otherwise(self) -> None:
        def worded(text: str, **more: str) -> str:
            return served(5, overlay={"events": [*FEED[:2], FEED[2] | {"text": text}], **more})

        for upgraded, copy, differs in (
            (12_400, worded("Correction"), False),
            (0, worded("Correction"), True),
            (12_600, worded("Correction"), True),
            (12_400, worded("Goal disallowed", title="Score"), True),
        ):
            self.record.gets[5].body = worded("Goal disallowed")
            self.record.entries.append(Spell("reworded", self.record.gets[5].node, upgraded, upgraded))
            self.serves_aside(12_500, 5, copy)
            self.finds(*["bytes.descriptors_differ"] * differs)

    def test_preferences(self) -> None:
        self.serves(5, served(5, version=0), "preferences.stale_segment")
        self.serves(5, served(5, overlay={"sponsor": "aurora"}), "preferences.not_applied")
        self.serves(5, served(5, own={"preferences": None}), "preferences.unknown")
        self.serves(
            5,
            served(
                5, own={"preferences": {"version": 9, **SECOND, "sponsor": "x"}}, overlay={"sponsor": "x"}
            ),
            "preferences.invented",
        )
        for began, took, rules in (
            (8109, 10, ()),
            (8110, 10, ("preferences.stale_segment",)),
            (4000, 5000, ("preferences.sent_stale",)),
        ):
            self.serves_aside(began, 0, served(0), took)
            self.finds(*rules)
        self.record.change(5000, 7)
        self.finds("preferences.order")
        self.record.add("aside", "GET", f"{SESSION}/preferences", 4200, 200, body={"version": 0, **FIRST})
        self.finds("preferences.stale_read")

    def test_totals(self) -> None:
        self.record.read_totals(14_000, totals(12_111, aurora=4))
        self.finds("impressions.lost", "impressions.sum")
        for began, answer, rule in (
            (9000, totals(8000, aurora=1), "impressions.invented"),
            (9000, totals(8000, aurora=1) | {"total": 0}, "impressions.sum"),
            (27_000, totals(26_000, aurora=5), "impressions.sum"),
            (31_000, totals(1000), "impressions.stale_totals"),
        ):
            self.record.read_totals(began, answer)
            self.finds(rule)
        self.record.read_totals(13_000, totals(12_000, aurora=2), connection=1)
        self.record.read_totals(13_500, totals(12_000, aurora=1), connection=1)
        self.finds("impressions.total_falls")
        self.record.totals.status = 503
        self.finds("impressions.never_closed")

    def test_the_final_bill(self) -> None:
        bill = totals(3_800_000, aurora=4, kestrel=1) | {"final": True}
        stretch = bill | {"first": 0, "last": 149}
        ann = {"session": "ann"} | self.record.runs.json()
        honest = {
            "": bill,
            "?by=stretch": bill | {"stretches": [stretch]},
            "?by=session": {"sessions": [ann]},
        }
        for query, answer, *rules in (
            ("", bill),
            ("", bill | {"final": False}, "bills.not_final"),
            ("", bill | totals(0, aurora=5), "bills.sum"),
            ("", bill | {"total": 6}, "bills.sum"),
            ("?by=stretch", bill | {"stretches": []}, "bills.sum"),
            ("?by=stretch", bill | {"stretches": [stretch | {"first": 1}]}, "bills.sum"),
            ("?by=session", {"sessions": [ann, ann | {"session": "bob"}]}, "bills.sessions"),
            ("?by=session", {"sessions": []}, "bills.sessions", "bills.sum"),
            ("?by=session", {"sessions": [ann, ann]}, "bills.sessions", "bills.sum"),
        ):
            for asked, body in (honest | {str(query): answer}).items():
                url = f"{MATCH}/impressions{asked}"
                self.record.add("operator", "GET", url, 40_000, 200, body=body).actor = record.BILLER
            self.finds(*map(str, rules))

    def test_a_sessions_count(self) -> None:
        for rule, spans in (
            ("lost", [(0, 3, "aurora")]),
            ("sponsor", [(0, 4, "aurora")]),
            ("invented", [(0, 3, "aurora"), (4, 5, "kestrel")]),
            ("twice", [(0, 3, "aurora"), (3, 3, "aurora"), (4, 4, "kestrel")]),
        ):
            self.record.runs.body = runs(*spans)
            self.finds(f"impressions.{rule}", "impressions.sum")
        self.record.acknowledge(12_500, [], [5])
        self.finds("impressions.invented")

    def test_an_answer_may_confirm_what_another_request_sent_but_not_before(self) -> None:
        for ended, rules in ((12_099, ("impressions.invented",)), (12_105, ())):
            self.record.add(
                "aside",
                "GET",
                f"{SESSION}/6.m4s",
                12_090,
                204,
                took=ended - 12_090,
                headers={"touchline-acked": "4"},
            )
            self.finds(*rules)

    def test_the_lower_version_keeps_its_sponsor(self) -> None:
        self.serves_aside(12_200, 3, served(3, version=7))
        self.record.acknowledge(12_300, ["r3v7"], [3])
        self.record.runs.body = runs((0, 2, "aurora"), (3, 4, "kestrel"))
        self.record.totals.body = json.dumps(totals(24_000, aurora=3, kestrel=2))
        self.finds("impressions.sponsor")

    def test_sequence(self) -> None:
        self.serves(5, served(5, own={"segment": 4}), "sequence.wrong_number")
        self.record.add("live", "GET", f"{SESSION}/5.m4s", 12_200, 200, body=served(5))
        self.finds("sequence.skip_or_repeat")
        self.record.join.body = self.record.join.body.replace('"next_segment": 0', '"next_segment": 1')
        self.finds("sequence.join_ahead", "sequence.skip_or_repeat")
        for number, status in ((1, 404), (1, 410), (6, 410), (1, 500)):
            self.record.add("aside", "GET", f"{SESSION}/{number}.m4s", 5000, status)
            self.finds("sequence.refused")
        self.record.add("operator", "GET", f"{MATCH}/impressions", 5000, 404)
        self.finds("answers.status")

    def test_playlists(self) -> None:
        self.record.read_playlist(9000, [0, 1, 3])
        self.finds("sequence.playlist")
        self.record.read_playlist(9000, [0, 1], "?_HLS_msn=2")
        self.finds("sequence.playlist")
        self.record.read_playlist(9000, [0, 1, 2, 3])
        self.record.read_playlist(9100, [0, 1, 2])
        self.finds("sequence.playlist_goes_back")

    def test_delay(self) -> None:
        self.record.gets[5].ended += 2300
        self.finds("delay.video")
        self.record.puts[5].ended += 2000
        self.finds("delay.publishing")
        self.record.acks.ended += 15_000
        self.finds("delay.confirmation", "impressions.never_closed")
        self.record.read_totals(56_000, totals(55_000, aurora=4, kestrel=1))
        self.finds("delay.totals")

    def test_a_204_comes_only_once_wait_has_run_out_even_in_an_outage(self) -> None:
        for wait, took, rules in (
            (400, 397, ()),
            (400, 396, ("answers.early_204",)),
            (60_000, 25_000, ()),
            (60_000, 24_000, ("answers.early_204",)),
        ):
            self.record.entries.append(Spell("outage", "", 0, 30_000))
            self.record.add("aside", "GET", f"{SESSION}/3.m4s?wait={wait}", 300, 204, took=took)
            self.record.read_totals(25_900, totals(25_800, aurora=4, kestrel=1))
            self.finds(*rules)

    def test_named_cases(self) -> None:
        self.record.entries.append(Spell("encoder_stall", "", 4000, 6000))
        self.record.add("live", "GET", f"{SESSION}/2.m4s", 4100, 503)
        self.finds("delay.needless_failover")
        self.record.entries.append(Spell("outage", "", 4000, 6000))
        for began in range(4100, 4200):
            self.record.add("live", "GET", f"{SESSION}/2.m4s", began, 503)
        self.finds("delay.retry_storm")
        for kind in ("crash", "no_recovery"):
            self.record.entries.append(Spell(kind, "", 4000, 4000))
            self.finds(f"nodes.{kind}")

    def test_only_slowness_is_excused_and_only_near_its_cause(self) -> None:
        for kind, began, excuse, rules in (
            ("outage", 11_000, False, ()),
            ("busy_host", 11_000, True, ()),
            ("fault", 11_000, True, ("delay.video",)),
            ("busy_host", 11_000, False, ("delay.video",)),
            ("outage", 1000, True, ("delay.video",)),
            ("busy_host", 1000, True, ("delay.video",)),
        ):
            self.record.entries.append(Spell(kind, "", began, began + 2000))
            self.record.gets[5].ended += 2300
            self.record.gets[5].body = served(5, version=0)
            self.finds("preferences.stale_segment", *rules, excuse_busy_host=excuse)
