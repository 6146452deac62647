from ..record import Json, now_ms
from .rig import OTHER_CHOICES, Case, ask_once, until


class Counting(Case):
    def setUp(self) -> None:
        super().setUp()
        for number in range(3):
            self.put_segment(number)
        self.joined = self.join()
        self.urls = self.joined["urls"]
        self.receipts = [self.fetch(self.urls[0], number).viewer["receipt"] for number in range(3)]

    def acknowledge(self, url: str, receipts: list[str], status: int = 200) -> Json:
        return self.expect(status, "POST", f"{url}/acks", {"receipts": receipts}).json()

    def expect_counted(self, *runs: tuple[int, int, str]) -> None:
        token, since = self.cluster.operator_token, now_ms()
        sponsors = {sponsor: last - first + 1 for first, last, sponsor in runs}
        for url in (self.at_edge("/impressions", 4), self.at_origin("/impressions", 1)):
            totals = until(
                lambda: self.expect(200, "GET", url, token=token).json(),
                lambda totals: totals["complete_as_of"] > since,
            )
            self.assertEqual((totals["total"], totals["sponsors"]), (sum(sponsors.values()), sponsors))
            self.assertEqual(
                self.expect(200, "GET", f"{url}/{self.joined['session']}", token=token).json(),
                {"runs": [dict(zip(("first", "last", "sponsor"), run)) for run in runs]},
            )

    def test_only_what_is_acknowledged_counts_and_once(self) -> None:
        self.end_match()
        for url in self.urls:
            self.assertEqual(self.acknowledge(url, self.receipts[:2]), {"acked": [0, 1]})
        self.expect(200, "HEAD", f"{self.urls[0]}/2.m4s")
        self.expect_counted((0, 1, "aurora"))

    def test_an_origin_splits_the_totals_by_stretch(self) -> None:
        self.acknowledge(self.urls[0], self.receipts[:1] * 1001, 413)
        self.acknowledge(self.urls[0], self.receipts[1:] * 500)
        self.expect_counted((1, 2, "aurora"))
        url = self.at_origin("/impressions?by=stretch", 1)
        totals = self.expect(200, "GET", url, token=self.cluster.operator_token).json()
        [stretch] = totals["stretches"]
        self.assertEqual((stretch["first"], stretch["total"], stretch["sponsors"]), (0, 2, {"aurora": 2}))
        self.assertEqual((totals["total"], totals["final"]), (2, False))

    def test_a_segment_request_carries_acknowledgements(self) -> None:
        url = f"{self.urls[0]}/3.m4s?wait=1500&ack={self.receipts[1]},forged,{self.receipts[2]}"
        until(lambda: self.expect(204, "GET", url).headers.get("touchline-acked"), lambda got: got == "1,2")
        self.expect_counted((1, 2, "aurora"))

    def test_forged_and_borrowed_receipts_count_nothing(self) -> None:
        receipt = self.receipts[0]
        forged = [
            receipt[:place] + ("A" if receipt[place] != "A" else "B") + receipt[place + 1 :]
            for place in range(0, len(receipt) - 1, 3)
        ]
        borrowed = self.fetch(self.join()["urls"][0], 0).viewer["receipt"]
        for bad in (*forged, borrowed, "x"):
            self.acknowledge(self.urls[0], [self.receipts[1], bad], 403)
        answer = self.expect(200, "GET", f"{self.urls[0]}/1.m4s?ack={borrowed},{forged[0]}")
        self.assertFalse(answer.headers.get("touchline-acked"))
        self.expect(400, "POST", f"{self.urls[0]}/acks", {"receipts": receipt})
        self.expect_counted()

    def test_the_lower_version_wins_in_either_order(self) -> None:
        self.change_preferences(self.urls[0], OTHER_CHOICES)
        later = [
            until(lambda: self.fetch(self.urls[0], number).viewer, lambda own: own["preferences"]["version"])[
                "receipt"
            ]
            for number in range(3)
        ]
        for turn, receipt in enumerate([self.receipts[0], *later, self.receipts[1]]):
            self.acknowledge(self.urls[turn % len(self.urls)], [receipt])
        self.expect_counted((0, 1, "aurora"), (2, 2, "kestrel"))


class Operating(Case):
    def test_all_but_health_wants_the_operator_token(self) -> None:
        cluster = self.cluster
        for node in cluster.edges + cluster.origins:
            health = until(lambda: ask_once("GET", f"{node.url}/healthz"), lambda one: one.status == 200)
            self.assertIn(int(health.headers["touchline-now"]), range(health.began - 500, health.ended + 500))
            self.expect(200, "GET", f"{node.url}/v1/status", token=cluster.operator_token)
            totals = f"/v1/matches/{self.name}/impressions"
            for path in ("/metrics", "/v1/status", totals, f"{totals}/1"):
                for token in ("", cluster.publisher_token, cluster.member_token("ann")):
                    self.expect(401, "GET", node.url + path, token=token)
            self.expect(404, "GET", f"{node.url}/v1/matches/none/impressions", token=cluster.operator_token)
            page = self.expect(200, "GET", f"{node.url}/metrics", token=cluster.operator_token)
            self.assertTrue(page.headers["content-type"].startswith("text/plain"))
            for line in filter(None, page.body.splitlines()):
                self.assertRegex(line, r"^(# (HELP|TYPE) \w+ .*|\w+(\{.*\})? \S+)$")

    def test_edges_count_viewers_composites_and_bases(self) -> None:
        bases = "touchline_base_segments_received_total"
        page = self.expect(
            200, "GET", f"{self.cluster.edges[0].url}/metrics", token=self.cluster.operator_token
        ).body
        for source in ("origin", "site", "neighbour"):
            self.assertIn(f'{bases}{{from="{source}"}}', page)
        composites, received = sum(self.metric("touchline_composites_total")), self.metric(bases)
        self.put_segment(0)
        self.fetch(self.join()["urls"][0], 0)
        self.assertGreater(sum(self.metric("touchline_composites_total")), composites)
        self.assertGreater(sum(self.metric("touchline_viewers")), 0)
        until(lambda: self.metric(bases), lambda now: all(map(float.__gt__, now, received)))
