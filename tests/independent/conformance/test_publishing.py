import json

from ..record import now_ms
from .rig import CATALOGUE, Case


class Publishing(Case):
    def test_a_match_is_created_once(self) -> None:
        token = self.cluster.operator_token
        self.expect(200, "PUT", self.at_origin(origin=1), dict(reversed(CATALOGUE.items())), token)
        self.expect(409, "PUT", self.at_origin(origin=2), CATALOGUE | {"cost": 51}, token)
        self.expect(400, "PUT", self.at_origin("-2"), b"{", token)

    def test_each_route_wants_its_own_token(self) -> None:
        cluster = self.cluster
        for token in ("", "wrong", cluster.publisher_token):
            self.expect(401, "PUT", self.at_origin(), CATALOGUE, token)
        for method, path in (("PUT", "/segments/0"), ("PUT", "/init"), ("POST", "/events"), ("POST", "/end")):
            for token in ("", "wrong", cluster.member_token("ann")):
                self.expect(401, method, self.at_origin(path), b"x", token)

    def test_an_unknown_match_is_404(self) -> None:
        self.name = "nowhere"
        self.put_segment(0, 404)
        self.post_events([self.goal(1)], 404)
        self.expect(404, "POST", self.at_origin("/end"), b"", self.cluster.publisher_token)

    def test_segments_are_numbered_without_gaps_and_written_once(self) -> None:
        self.assertEqual(self.put_segment(1, 409).json()["expected"], 0)
        self.put_segment(0)
        self.put_segment(0, 200, origin=1)
        self.assertEqual(self.put_segment(0, 409, b"other", origin=2).json()["expected"], 1)
        self.assertEqual(self.put_segment(2, 409).json()["expected"], 1)
        self.put_segment(1, 422, own_time=self.start_ms)
        self.put_segment(1, 422, own_time=self.start_ms - 1)
        self.put_segment(1, own_time=self.start_ms + 1, origin=1)

    def test_a_malformed_segment_request_is_400(self) -> None:
        url, token = self.at_origin("/segments/0"), self.cluster.publisher_token
        self.expect(400, "PUT", url, b"x", token)
        self.expect(400, "PUT", url, b"x", token, {"Touchline-Time": "noon"})

    def test_a_segment_may_have_8_mib(self) -> None:
        self.put_segment(0, 413, b"x" * (8 << 20) + b"x")
        self.put_segment(0, body=b"x" * (8 << 20))
        self.assertEqual(len(self.fetch(self.join()["urls"][0], 0).base), 8 << 20)

    def test_nothing_follows_the_end(self) -> None:
        self.put_segment(0)
        self.end_match()
        self.end_match()
        self.put_segment(1, 409, origin=1)
        self.put_segment(0, 200, origin=2)

    def test_events_are_numbered_without_gaps_and_stored_whole(self) -> None:
        self.assertEqual(self.post_events([self.goal(2)], 409)["expected"], 1)
        self.assertEqual(self.post_events([self.goal(1), self.goal(2, -5)]), {"stored_through": 2})
        self.assertEqual(self.post_events([self.goal(1)], origin=1), {"stored_through": 2})
        self.assertEqual(self.post_events([self.goal(2), self.goal(3)], 409, origin=2)["expected"], 3)
        self.assertEqual(self.post_events([self.goal(3), self.goal(5)], 409)["expected"], 3)
        self.post_events([self.goal(3), self.goal(4) | {"time": now_ms() + 600_000}], 422)
        self.post_events(json.dumps(self.goal(3)).encode() + b"\n{", 400)
        self.assertEqual(self.post_events([self.goal(3, team="away")], origin=1), {"stored_through": 3})

    def test_a_stamp_may_be_up_to_10_s_ahead(self) -> None:
        self.assertEqual(self.post_events([self.goal(1) | {"time": now_ms() + 9900}]), {"stored_through": 1})

    def test_crlf_a_bom_and_blank_lines_are_fine(self) -> None:
        untidy = f"\ufeff{json.dumps(self.goal(1))}\r\n\r\n{json.dumps(self.goal(2))}\r\n\n".encode()
        self.assertEqual(self.post_events(untidy), {"stored_through": 2})
        self.assertEqual(self.post_events([self.goal(1), self.goal(2)], origin=1), {"stored_through": 2})

    def test_a_segment_shows_the_longest_prefix_up_to_its_time(self) -> None:
        self.post_events(
            [
                self.goal(1) | {"assist": "h4"},
                self.goal(2, -9000) | {"type": "rain"},
                self.goal(3, 1),
                self.goal(4, -1, "away"),
                {"seq": 5, "time": self.start_ms + 4000, "type": "retract", "ref": 1},
            ]
        )
        for number in range(3):
            self.put_segment(number, origin=number)
        url = self.join()["urls"][0]
        shown = [self.fetch(url, number).overlay for number in range(3)]
        self.assertEqual(
            [(one["feed_seq"], one["score"]["home"], one["score"]["away"]) for one in shown],
            [(2, 1, 0), (4, 2, 1), (5, 1, 1)],
        )
        self.assertEqual([event["seq"] for event in shown[2]["events"]], [1, 3, 4, 5])

    def test_all_new_events_are_listed_and_then_at_least_five(self) -> None:
        self.post_events([self.goal(seq) for seq in range(1, 41)])
        self.put_segment(0)
        self.put_segment(1)
        url = self.join()["urls"][0]
        self.assertEqual([event["seq"] for event in self.fetch(url, 0).overlay["events"]], [*range(1, 41)])
        self.assertEqual(
            [event["seq"] for event in self.fetch(url, 1).overlay["events"]][-5:], [*range(36, 41)]
        )
