"""Edges take on no more viewers than their links carry."""
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from encoder.rig import until
from known_issues.case import Case

_LINK = "--link-mbit-s=50"
_SEGMENT_BYTES = 1_000_000
_CARRIED = 12  # by one such link


class Admission(Case):
    def crowd(self, people: range) -> list[str]:
        """The sessions of those who get in."""
        cluster, choices = self.rig.cluster, {"language": "en", "stats": "score", "sponsor": "aurora"}
        url = f"{cluster.edges[0].url}{self.match.path}/sessions"
        answers = [self.rig.request("POST", url, choices, cluster.member_token(f"fan-{n}")) for n in people]
        return [answer.json()["urls"][0] for answer in answers if answer.status == 201]

    def play(self, sessions: list[str], segments: int, padding: int = _SEGMENT_BYTES) -> int:
        """Gives how many had the last."""
        for _ in range(segments):
            due, number = time.monotonic() + 2, self.publish(padding=padding)
            statuses = [self.rig.request("GET", f"{each}/{number}.m4s").status for each in sessions]
            time.sleep(max(due - time.monotonic(), 0))
        return statuses.count(200)

    def fill(self, viewers: int, sites: int = 1) -> list[str]:
        self.start(_LINK, sites)
        self.encode(30)
        sessions = [self.join()]
        self.play(sessions, 3)
        return sessions + [self.join(f"early-{n}") for n in range(1, viewers)]

    def test_joins_during_a_still_picture(self) -> None:
        sessions = self.fill(7)
        self.play(sessions, 2)
        for wave in range(1, 13):
            self.play(sessions, 1, padding=0)
            sessions += self.crowd(range(100 * wave, 100 * wave + 10))
        self.assertLessEqual(len(sessions), _CARRIED)

    def test_joins_before_the_first_long_segment(self) -> None:
        admitted = []
        for seconds in (2, 6):
            self.start("--link-mbit-s=200", max_segment_s=seconds)
            self.join()
            admitted.append(len(self.crowd(range(60))))
        self.assertLess(admitted[1], admitted[0] / 2)

    def test_status_when_the_audience_would_not_fit_without_a_site(self) -> None:
        sessions = self.fill(14, sites=3)
        self.assertGreater(self.play(sessions, 1), _CARRIED)
        with ThreadPoolExecutor() as pool:
            drain = pool.submit(self.command, "drain s2")
            until(lambda: self.rig.request("GET", self.rig.cluster.edges[2].url + "/readyz").status == 503)
            moves = [self.rig.request("GET", each + "/3.m4s").headers.get("Location") for each in sessions]
            sessions = [to.rpartition("/")[0] if to else each for each, to in zip(sessions, moves)]
            self.assertGreater(self.play(sessions, 4), _CARRIED)
            self.assertIn("would not fit", self.command("status").stdout)
            self.assertEqual(drain.result().returncode, 0)

    def test_stock_players_who_all_come_to_one_edge(self) -> None:
        sessions = self.fill(14, sites=3)
        served = self.play([self.rig.cluster.edges[0].url + urlsplit(each).path for each in sessions], 1)
        self.assertLessEqual(served, _CARRIED)

    def test_edges_stay_ready_while_no_site_has_the_feed(self) -> None:
        self.start(sites=3)
        edge = self.rig.cluster.edges[0].url
        for origin in self.rig.cluster.origins:
            os.kill(origin.pid, signal.SIGSTOP)
            self.addCleanup(os.kill, origin.pid, signal.SIGCONT)
        until(lambda: self.rig.request("GET", edge + "/healthz").status == 503)
        for _ in range(3):
            time.sleep(1)
            self.assertEqual(self.rig.request("GET", edge + "/readyz").status, 200)
