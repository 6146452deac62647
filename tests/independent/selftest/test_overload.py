"""A full network and a starved host. The honest record's one viewer stands for the crowd."""
import asyncio
import ssl
import unittest

from ..client import Client, Silence
from ..judge import verdict
from ..judge.history import History
from ..record import Exchange, Spell
from .honest import FIRST, MATCH, SESSION, served, totals
from .test_judge import Planting

_FITS_TWO = 0.012  # Mbit/s


class Overload(Planting):
    def spell(self, kind: str, began: int = 0, ended: int = 13_000, mbit_s: float = _FITS_TWO) -> None:
        self.record.entries.append(Spell(kind, kind, began, ended, mbit_s))

    def crowd(self, refused: int = 3, retry_after: str = "2", mbit_s: float = _FITS_TWO) -> None:
        self.spell("crowded", mbit_s=mbit_s)
        for turn in range(refused):
            join = self.record.add("aside", "POST", f"{MATCH}/sessions", 900, 503, FIRST, actor=f"bo {turn}")
            join.headers = {"retry-after": retry_after} if retry_after else {}

    def arrive(self, *times: int) -> None:
        """The last segments come at these times, and each is asked for as the one before comes."""
        gets = self.record.gets
        for place, time in enumerate(times, len(gets) - len(times)):
            gets[place].began, gets[place].ended = gets[place - 1].ended, time
        # So that the old choices are not yet out of date.
        self.record.changed.ended = max(self.record.changed.ended, gets[3].ended - 4000)
        self.record.acks.began, self.record.acks.ended = times[-1] + 10, times[-1] + 20

    def hold(self, heard_after: int | None) -> None:
        """A request whose `wait` ends at 1,200."""
        status, took = (0, 700) if heard_after is None else (204, 200 + heard_after)
        request = self.record.add("aside", "GET", f"{SESSION}/0.m4s?wait=200", 1000, status, took=took)
        request.asked, request.heard = 1000, status and request.ended
        request.error = "" if status else "TimeoutError"

    def test_a_crowd_is_refused_with_a_time_to_come_back(self) -> None:
        self.crowd()
        self.finds()
        self.crowd(retry_after="")
        self.finds("overload.no_retry_after")

    def test_refusing_nearly_everyone_is_no_way_to_pass(self) -> None:
        self.crowd(refused=30, mbit_s=10 * _FITS_TWO)
        self.finds("overload.too_few_admitted")

    def test_a_run_that_overloads_nothing_fails(self) -> None:
        self.crowd(refused=0)
        self.finds("overload.not_tried")
        self.spell("starved", 20_000, 22_000, 0)
        self.finds("overload.not_tried")

    def test_falling_behind_is_late_though_no_single_wait_is(self) -> None:
        self.arrive(12_200, 14_400)
        self.finds()
        for kind in ("relieved", "starved"):
            self.spell(kind)
            self.arrive(12_200, 14_400)
            self.finds("overload.late")
        self.crowd()
        self.arrive(12_200, 14_400)
        self.finds("overload.late")

    def test_a_segment_that_never_comes_is_late(self) -> None:
        self.spell("starved")
        self.record.gets[5].status, self.record.gets[5].ended = 0, 14_400
        self.finds("overload.late", "delay.video")

    def test_an_answer_begins_soon_after_its_wait(self) -> None:
        for heard_after, rules in ((440, ()), (460, ("overload.silent",)), (None, ("overload.silent",))):
            self.spell("starved", mbit_s=0)
            self.hold(heard_after)
            self.finds(*rules)

    def test_a_queue_may_lose_one_beginning_in_a_hundred(self) -> None:
        for lost, rules in ((1, ()), (2, ("overload.silent",))):
            self.spell("squeezed")
            for turn in range(100):
                self.hold(None if turn < lost else 10)
            self.finds(*rules)

    def test_in_a_squeeze_as_many_as_fit_stay_on_time(self) -> None:
        self.spell("squeezed", 2000, 15_000)
        self.arrive(13_000, 13_100, 15_000)
        self.finds("overload.too_few_on_time")
        self.spell("squeezed", 2000, 15_000, _FITS_TWO / 8)
        self.arrive(13_000, 13_100, 15_000)
        self.finds()

    def test_those_who_waited_catch_up(self) -> None:
        for times, rules in (
            ((8000, 9000, 10_100, 12_100), ()),
            ((8000, 10_200, 12_400, 12_500), ("overload.late",)),
        ):
            self.spell("squeezed", 3000, 5000)
            self.spell("relieved", 5000)
            self.arrive(*times)
            self.finds(*rules)

    def test_a_squeeze_excuses_no_skip_and_no_old_or_wrong_totals(self) -> None:
        self.spell("squeezed", 0, 60_000)
        self.record.gets[5].url, self.record.gets[5].body = f"{SESSION}/4.m4s", served(4)
        self.record.read_totals(55_000, totals(24_000, aurora=4, kestrel=1))
        self.record.read_totals(58_000, totals(13_000, aurora=3, kestrel=1))
        self.finds(
            "sequence.skip_or_repeat", "impressions.stale_totals", "impressions.lost", "impressions.sum"
        )

    def test_old_preferences_are_judged_by_the_last_byte_even_in_a_squeeze(self) -> None:
        for took, rules in ((1000, ()), (1500, ("preferences.sent_stale",))):
            self.spell("squeezed")
            self.serves_aside(7000, 2, served(2), took=took)
            answer = self.record.entries[-1]
            assert isinstance(answer, Exchange)
            answer.heard = 7010
            self.finds(*rules)

    def test_a_known_issue_must_show_and_hides_no_other_rule(self) -> None:
        known = verdict.Leniency(known_issue="overload.too_few_admitted", unjudged=("overload.late",))
        for retry_after, mbit_s, rules in (
            ("2", 100 * _FITS_TWO, {"overload.not_tried"}),
            ("", _FITS_TWO, {"overload.no_retry_after", "known_issue.did_not_show"}),
        ):
            self.setUp()
            self.crowd(retry_after=retry_after, mbit_s=mbit_s)
            self.arrive(12_200, 14_400)
            decided = verdict.decide(History(self.record.entries), known)
            self.assertEqual({finding.rule for finding in decided.violations}, rules)


class TakingProgressForLife(unittest.IsolatedAsyncioTestCase):
    async def fetch(self, sent: bytes) -> Exchange:
        """From a server that sends those bytes one at a time, and then nothing."""

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            self.addCleanup(writer.close)
            for byte in sent:
                writer.write(bytes([byte]))
                await asyncio.sleep(0)
            await reader.read()

        async with await asyncio.start_server(serve, "127.0.0.1", 0) as server:
            client = Client("ann", "live", lambda entry: None, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT))
            url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
            silence = Silence(0, 60_000 if sent else 50)
            answer = await client.ask("GET", url, patience_ms=60_000, silence=silence)
            client.close()
            return answer

    async def test_the_first_byte_and_silence_are_recorded(self) -> None:
        answer = await self.fetch(b"HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nvideo")
        self.assertEqual((answer.status, answer.body), (200, "video"))
        self.assertTrue(answer.began <= answer.asked <= answer.heard <= answer.ended)
        answer = await self.fetch(b"")
        self.assertEqual((answer.error, answer.heard), ("TimeoutError", 0))
        self.assertLess(answer.ended - answer.asked, 30_000)
