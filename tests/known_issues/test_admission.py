"""Known issues: edges take on more viewers than their links carry."""
import time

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

    def test_viewers_who_come_back_from_a_pause(self) -> None:
        paused = self.fill(7)
        self.play(paused, 1)
        self.play(paused[:1], 18)
        watching = self.play([self.join(f"late-{n}") for n in range(7)] + paused, 1)
        with self.known_issue():
            self.assertLessEqual(watching, _CARRIED)
