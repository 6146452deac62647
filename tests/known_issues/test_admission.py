"""Known issues: edges take on more viewers than their links carry."""
import time
from urllib.parse import urlsplit

from encoder.rig import until

from .case import Case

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
        with self.known_issue():
            self.assertLessEqual(len(sessions), _CARRIED)

    def test_viewers_who_come_back_from_a_pause(self) -> None:
        paused = self.fill(7)
        self.play(paused, 1)
        self.play(paused[:1], 18)
        watching = self.play([self.join(f"late-{n}") for n in range(7)] + paused, 1)
        with self.known_issue():
            self.assertLessEqual(watching, _CARRIED)

    def test_joins_before_the_first_long_segment(self) -> None:
        admitted = []
        for seconds in (2, 6):
            self.start("--link-mbit-s=200", max_segment_s=seconds)
            self.join()
            admitted.append(len(self.crowd(range(60))))
        with self.known_issue():  # a whole segment must leave within the same two seconds
            self.assertLess(admitted[1], admitted[0] / 2)

    def test_status_when_the_audience_would_not_fit_without_a_site(self) -> None:
        sessions = self.fill(14, sites=3)
        self.assertGreater(self.play(sessions, 1), _CARRIED)
        self.assertEqual(self.command("drain s2").returncode, 0)
        self.play(sessions, 2)
        status = until(lambda: self.command("status").stdout)
        with self.known_issue():
            self.assertIn("would not fit", status)

    def test_stock_players_who_all_come_to_one_edge(self) -> None:
        sessions = self.fill(14, sites=3)
        served = self.play([self.rig.cluster.edges[0].url + urlsplit(each).path for each in sessions], 1)
        with self.known_issue():
            self.assertLessEqual(served, _CARRIED)
