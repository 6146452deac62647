"""Late writes, wrong clocks and hedges."""
from ..record import Json, Spell
from .honest import FIRST, MATCH, SECOND, SESSION, served
from .test_judge import Planting

THIRD: Json = SECOND | {"language": "de"}


class LateWrites(Planting):
    def tries(self, began: int, took: int, status: int, choices: Json = THIRD, version: int = 9) -> None:
        answer = {"version": version, **choices}
        self.record.add("aside", "PUT", f"{SESSION}/preferences", began, status, choices, answer, took)

    def reads(self, began: int, version: int = 9) -> None:
        answer = {"version": version, **THIRD}
        self.record.add("aside", "GET", f"{SESSION}/preferences", began, 200, body=answer)

    def test_an_earlier_choice_must_not_return_under_a_higher_version(self) -> None:
        for began, took, status, rules in (
            (3000, 600, 0, ("preferences.not_last_chosen",)),
            (3000, 600, 503, ("preferences.not_last_chosen",)),
            (2000, 9000, 0, ("preferences.not_last_chosen",)),
            (3000, 1100, 0, ()),
            (4200, 600, 0, ()),
        ):
            self.tries(began, took, status)
            self.reads(12_000)
            self.finds(*rules)
            self.tries(began, took, status)
            own = {"preferences": {"version": 9, **THIRD}}
            self.serves(5, served(5, own=own, overlay={"language": "de"}), *rules)

    def test_two_choices_never_share_a_version(self) -> None:
        self.tries(4050, 600, 0)
        self.reads(12_000, version=7)
        self.finds("preferences.invented")

    def test_an_attempt_that_a_proxy_held(self) -> None:
        for sender, status, shown, rules in (
            ("tv", 409, False, ()),
            ("tv", 200, False, ("preferences.late_attempt",)),
            ("tv", 503, True, ("preferences.not_last_chosen",)),
            ("phone", 200, True, ()),
            ("phone", 409, False, ("sequence.refused",)),
        ):
            self.tries(12_500, 10, 200, FIRST | {"sender": "tv", "attempt": 2}, version=8)
            self.tries(13_000, 10, status, THIRD | {"sender": sender, "attempt": 1})
            if shown:
                self.reads(14_000)
            self.finds(*rules)

    def test_an_old_init_must_not_return(self) -> None:
        for shown, rules in (("new", ()), ("old", ("publishing.late_init",))):
            self.record.add("operator", "PUT", f"{MATCH}/init", 1000, 0, "old", took=600)
            self.record.add("operator", "PUT", f"{MATCH}/init", 2000, 201, "new")
            self.record.add("aside", "GET", f"{SESSION}/init.mp4", 9000, 200, body=shown)
            self.finds(*rules)

    def test_an_old_drain_must_not_return(self) -> None:
        cluster = "http://node/v1/cluster"
        for undrained, state, rules in (
            (2000, "active", ()),
            (1500, "draining", ()),
            (2000, "draining", ("operating.late_drain",)),
        ):
            self.record.add("operator", "POST", f"{cluster}/machines/m/drain", 1000, 0, took=600)
            self.record.add("operator", "POST", f"{cluster}/machines/m/undrain", undrained, 200)
            self.record.add(
                "operator", "GET", cluster, 9000, 200, body={"nodes": [{"name": "m", "state": state}]}
            )
            self.finds(*rules)


class ClocksAndHedges(Planting):
    def test_a_wrong_clock_is_noticed_and_not_believed(self) -> None:
        for status, rules in ((503, ()), (200, ("clocks.unnoticed",))):
            self.record.entries.append(Spell("wrong_clock", "node", 3000, 5000))
            self.record.add("operator", "GET", "http://node/healthz", 4000, status)
            self.finds(*rules)
        for arrived, rules in ((12_020, ()), (9000, ("clocks.believed",)), (15_000, ("clocks.believed",))):
            self.record.gets[5].headers["touchline-arrived"] = str(arrived)
            self.finds(*rules)

    def test_only_a_first_hedge_may_be_told_to_stay(self) -> None:
        for query, rules in (("&hedge=1", ()), ("&hedge=2", ("answers.stay",)), ("", ("answers.stay",))):
            url = f"{SESSION}/3.m4s?wait=400{query}"
            self.record.add("aside", "GET", url, 300, 204, headers={"touchline-stay": "1"})
            self.finds(*rules)
        self.record.add("aside", "GET", f"{SESSION}/3.m4s?wait=400&hedge=1", 300, 204)
        self.finds("answers.early_204")
