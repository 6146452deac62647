"""Members, sponsors, refused joins, and overlays after an overload."""
import json

from ..judge.overlays import as_listed, card_orders
from ..record import Exchange, Json, Spell
from .honest import FIRST, MATCH, SECOND, SESSION, runs, served, totals
from .test_judge import Planting


class Members(Planting):
    def setUp(self) -> None:
        super().setUp()
        self.counts: dict[str, Exchange] = {}

    def joins(self, count: int, began: int = 200, newest: int = 0) -> list[str]:
        """More sessions of Ann's, in which nothing is counted."""
        self.record.join.member = "ann"
        names = [f"ann {began}.{turn}" for turn in range(count)]
        for name in names:
            answer = {"session": name, "next_segment": newest, "preferences": {"version": 0, **FIRST}}
            self.record.add(
                "aside", "POST", f"{MATCH}/sessions", began, 201, FIRST, answer, 10, name, member="ann"
            )
            self.counts[name] = self.record.add(
                "operator", "GET", f"{MATCH}/impressions/{name}", 26_000, 200, body=runs()
            )
        return names

    def fetches(self, name: str, began: int, **own: Json) -> None:
        body = served(0, own={"session": name, **own})
        self.record.add("aside", "GET", f"{SESSION}/0.m4s", began, 200, body=body, actor=name)

    def test_a_receipt_is_for_the_five_segments_before_a_join_and_no_older(self) -> None:
        for newest, receipt, rules in (
            (5, "r", ()),
            (5, None, ("bytes.plain_or_not",)),
            (6, None, ()),
            (6, "r", ("members.old_receipt",)),
        ):
            self.record.put(6, 12_400, 201)
            self.fetches(self.joins(1, 12_710, newest)[0], 12_800, receipt=receipt)
            self.finds(*rules)
        self.record.put(6, 12_400, 201)
        self.fetches(self.joins(1, 12_400, 6)[0], 12_800, receipt="r")
        self.finds()

    def test_a_session_that_replaces_another_in_a_fault_earns_after_3_s(self) -> None:
        for count, after_ms, edges, fault_ends, rules in (
            (5, 3000, ["s3-m0"], 11_000, ()),
            (5, 3001, ["s3-m0"], 11_000, ("bytes.plain_or_not",)),
            (5, 3000, ["s3-m0"], 8500, ("bytes.plain_or_not",)),
            (4, 3000, ["s3-m0"], 11_000, ("bytes.plain_or_not",)),
            (5, 3000, list[str](), 11_000, ("bytes.plain_or_not",)),
        ):
            self.record.entries.append(Spell("fault", "frozen: s3-m0", 8000, fault_ends, edges=edges))
            name = self.joins(count, self.record.puts[5].began - after_ms - 10, 3)[-1]
            body = served(5, version=0, own={"session": name, "receipt": None})
            self.record.add("aside", "GET", f"{SESSION}/5.m4s", 12_500, 200, body=body, actor=name)
            self.finds(*rules)

    def test_only_a_sixth_join_is_refused_or_ends_an_earlier_session(self) -> None:
        for count, began, rules in (
            (5, 200, ()),
            (4, 200, ("sequence.refused",)),
            (5, 50, ("sequence.refused",)),
        ):
            self.joins(count, began)
            self.record.add("aside", "GET", f"{SESSION}/5.m4s", 12_500, 403)
            self.finds(*rules)
        for count, rules in ((4, ()), (3, ("answers.status",))):
            self.joins(count)
            self.record.add(
                "aside", "POST", f"{MATCH}/sessions", 300, 429, FIRST, actor="sixth", member="ann"
            )
            self.finds(*rules)

    def test_a_node_that_knows_a_session_has_ended_does_not_move_it(self) -> None:
        for began, rules in ((12_000, ()), (12_500, ("members.ended_is_moved",))):
            self.joins(5)
            self.record.add("aside", "GET", f"{SESSION}/5.m4s", 12_500, 403)
            self.record.add("aside", "GET", f"{SESSION}/4.m4s", began, 307, took=400)
            self.finds(*rules)

    def test_at_most_five_sessions_are_served(self) -> None:
        for others, rules in ((4, ()), (5, ("members.too_many_sessions",))):
            for name in self.joins(5)[:others]:
                self.fetches(name, 5000)
            self.finds(*rules)

    def test_at_most_five_sessions_earn_a_segment(self) -> None:
        for others, rules in ((4, ()), (5, ("members.earns_too_much",))):
            for name in self.joins(5)[:others]:
                self.fetches(name, 2500)
                self.record.add(
                    "aside",
                    "POST",
                    f"{SESSION}/acks",
                    2600,
                    200,
                    {"receipts": ["r0v0"]},
                    {"acked": [0]},
                    actor=name,
                )
                self.counts[name].body = runs((0, 0, "aurora"))
            self.record.totals.body = json.dumps(totals(24_000, aurora=4 + others, kestrel=1))
            self.finds(*rules)


class Sponsors(Planting):
    def test_the_first_that_remains_stands_in_from_the_next_segment(self) -> None:
        for withdrawn, shown, rules in (
            (11_000, "aurora", ()),
            (11_000, "kestrel", ("sponsors.withdrawn",)),
            (11_000, "quince", ("preferences.not_applied",)),
            (12_500, "kestrel", ()),
            (12_500, "aurora", ("preferences.not_applied",)),
        ):
            self.record.add("publisher", "DELETE", f"{MATCH}/sponsors/kestrel", withdrawn, 204)
            self.serves(5, served(5, overlay={"sponsor": shown}), *rules)

    def test_a_sponsor_is_refused_only_once_it_is_withdrawn(self) -> None:
        for withdrawn, rules in ((12_500, ()), (12_700, ("sequence.refused",))):
            self.record.add("publisher", "DELETE", f"{MATCH}/sponsors/kestrel", withdrawn, 204)
            self.record.add("aside", "PUT", f"{SESSION}/preferences", 12_600, 422, SECOND)
            self.finds(*rules)


class Degraded(Planting):
    def test_a_cut_off_site_names_edges_that_take_the_join(self) -> None:
        for edges, second, rules in (
            (["http://node"], 99, ()),
            ([], 99, ("joins.no_other_edges",)),
            (["http://cut"], 99, ("joins.no_other_edges",)),
            (["http://node"], 1099, ("delay.join",)),
        ):
            self.record.entries.append(Spell("cut_off", "cut", 0, 1000))
            self.record.add(
                "aside", "POST", "http://cut/v1/matches/cup/sessions", 80, 503, FIRST, {"edges": edges}
            )
            self.record.join.ended = self.record.join.began + second
            self.finds(*rules)

    def test_overlays_come_back_after_relief(self) -> None:
        plain = served(5, own={"receipt": None}, overlay={"plain": True}, rounds=1, without=(*FIRST, "layer"))
        for began, rules in ((13_000, ()), (10_000, ("delay.overlays",))):
            self.record.entries.append(Spell("relief", "", began, began + 4000))
            self.serves(5, plain, *rules)

    def test_a_yellow_card_is_marked_only_while_an_earlier_one_stands(self) -> None:
        one, two, other = (
            {"seq": seq, "time": 5, "colour": "yellow", "player": who} for seq, who in enumerate("aab")
        )
        marked = ["second_yellow" in as_listed(card, [one, two, other]) for card in (one, two, other)]
        self.assertEqual(marked, [False, True, False])
        self.assertEqual(as_listed(two, [two, other]), two)
        self.assertIn("second_yellow", as_listed(one, [one, two | {"time": 4}]))
        self.assertNotIn("second_yellow", as_listed(one, [one, two | {"time": 4}], "seq"))

    def test_yellow_cards_may_count_in_either_order_only_while_the_origins_differ(self) -> None:
        spells = [Spell("old_origins", "origin0", 0, 100), Spell("old_origins", "origin1", 0, 200)]
        orders = [card_orders(spells, sent, sent + 10) for sent in (50, 95, 195, 201)]
        self.assertEqual(orders, [("seq",), ("time", "seq"), ("time", "seq"), ("time",)])
        self.assertEqual(card_orders([], 50, 60), ("time",))
