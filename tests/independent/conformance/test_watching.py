import hashlib
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from urllib.parse import urljoin, urlsplit

from .. import segment
from ..cluster import jwt
from ..record import now_ms
from .rig import CHOICES, OTHER_CHOICES, Case, ask_once, until


class Joining(Case):
    def test_a_join_names_a_machine_and_fallbacks_in_other_sites(self) -> None:
        joined = self.join(edge=3)
        self.assertEqual((joined["next_segment"], joined["preferences"]), (0, {"version": 0, **CHOICES}))
        self.assertEqual(joined["playlist"], joined["urls"][0] + "/master.m3u8")
        [path] = {urlsplit(url).path for url in joined["urls"]}
        self.assertRegex(path, r"^/v1/s/[^/]+$")
        own, *fallbacks = (self.cluster.edge_at(url).site for url in joined["urls"])
        self.assertTrue(fallbacks)
        self.assertNotIn(own, fallbacks)
        self.assertNotEqual(joined["session"], self.join()["session"])
        for edge in self.cluster.edges:
            self.assertEqual(self.expect(200, "GET", f"{edge.url}{path}/preferences").json()["version"], 0)

    def test_next_segment_is_the_newest(self) -> None:
        for number in range(3):
            self.put_segment(number)
        self.assertEqual(until(lambda: self.join()["next_segment"], lambda newest: newest >= 2), 2)

    def test_only_a_live_hs256_token_joins(self) -> None:
        secret, claims = self.cluster.member_secret, {"sub": "ann", "exp": int(time.time()) + 600}
        for token in (
            "",
            "wrong",
            self.cluster.operator_token,
            jwt(claims, "another secret"),
            jwt(claims, secret, "HS512"),
            jwt(claims, secret, "none"),
            jwt({"sub": "ann"}, secret),
            jwt({"exp": claims["exp"]}, secret),
            jwt(claims | {"exp": 1_000_000}, secret),
        ):
            self.expect(401, "POST", self.at_edge("/sessions"), CHOICES, token)

    def test_bad_choices_are_refused(self) -> None:
        url = self.join()["urls"][0] + "/preferences"
        for status, body in (
            (400, b"{"),
            (400, {"language": "en"}),
            (400, CHOICES | {"stats": 3}),
            *((422, CHOICES | {key: "speed"}) for key in CHOICES),
            (413, b" " * (9 << 20)),
        ):
            self.join(body, status)
            self.expect(status, "PUT", url, body)
        self.name = "nowhere"
        self.join(status=404)

    def test_a_forged_path_is_401(self) -> None:
        url = self.join()["urls"][0]
        for forged in (url[:-9] + ("A" if url[-9] != "A" else "B") + url[-8:], url[:-4], urljoin(url, "x")):
            for method, name in (
                ("GET", "/0.m4s"),
                ("GET", "/preferences"),
                ("PUT", "/preferences"),
                ("POST", "/acks"),
                ("GET", "/live.m3u8"),
                ("DELETE", ""),
            ):
                self.expect(401, method, forged + name)


class Watching(Case):
    def setUp(self) -> None:
        super().setUp()
        self.post_events([self.goal(1)])
        self.put_segment(0)
        self.joined = self.join()
        self.url = self.joined["urls"][0]
        self.first = self.fetch(self.url, 0)

    def test_a_segment_is_two_boxes_and_the_base(self) -> None:
        first = self.first
        self.assertEqual(first.base, b"video 0")
        self.assertRegex(first.viewer.pop("receipt"), r"^[A-Za-z0-9._~-]+$")
        self.assertEqual(
            first.viewer,
            {"session": self.joined["session"], "segment": 0, "preferences": {"version": 0, **CHOICES}},
        )
        self.assertEqual(first.proof, hashlib.pbkdf2_hmac("sha256", first.base, first.descriptor, 50).hex())
        self.assertIsInstance(first.overlay["layer"], dict)
        self.assertEqual(
            first.overlay,
            first.overlay
            | CHOICES
            | {
                "match": self.name,
                "segment": 0,
                "time": self.start_ms,
                "plain": False,
                "feed_seq": 1,
                "score": {"home": 1, "away": 0},
                "events": [self.goal(1) | {"text": "¡Gol!"}],
            },
        )
        for url in self.joined["urls"][1:]:
            self.assertEqual(self.fetch(url, 0).descriptor, first.descriptor)

    def test_an_unknown_language_gets_english(self) -> None:
        welsh, english = (
            self.fetch(self.join(CHOICES | {"language": tag})["urls"][0], 0).overlay["events"]
            for tag in ("cy", "en")
        )
        self.assertEqual(welsh, english)

    def test_a_request_is_held_until_the_segment_exists(self) -> None:
        with ThreadPoolExecutor() as pool:
            held = pool.submit(self.expect, 200, "GET", f"{self.url}/1.m4s?wait=25000")
            time.sleep(0.5)
            published = self.put_segment(1)
        answer = held.result()
        self.assertEqual(segment.parse(answer.content).base, b"video 1")
        self.assertIn(int(answer.headers["touchline-arrived"]), range(published.began - 500, now_ms() + 5))

    def test_a_hold_ends_in_204_or_without_wait_in_503(self) -> None:
        answer = self.expect(204, "GET", f"{self.url}/3.m4s?wait=400")
        self.assertGreater(answer.ended - answer.began, 396)
        until(lambda: self.expect(503, "GET", f"{self.url}/1.m4s"), lambda one: one.ended - one.began > 5800)
        self.expect(400, "GET", f"{self.url}/1.m4s?wait=soon")

    def test_a_33rd_held_request_is_429(self) -> None:
        with ThreadPoolExecutor(33) as pool:
            held = [pool.submit(ask_once, "GET", f"{self.url}/1.m4s?wait=25000") for _ in range(33)]
            first = next(as_completed(held)).result()
            self.put_segment(1)
        if first.status == 503:
            self.skipTest("this host was so slow that the edge lost the feed, which ends every hold")
        self.assertEqual([one.result().status for one in held].count(429), 1)
        self.check_form(first)

    def test_far_ahead_is_404_and_past_the_end_is_410(self) -> None:
        self.expect(404, "GET", f"{self.url}/4.m4s?wait=100")
        self.end_match()
        self.expect(410, "GET", f"{self.url}/1.m4s?wait=25000")
        self.expect(410, "GET", f"{self.url}/9.m4s")
        self.assertEqual(self.fetch(self.url, 0).base, b"video 0")

    def test_over_five_minutes_old_is_410(self) -> None:
        for number in range(1, 165):
            self.put_segment(number)
        self.fetch(self.url, 164)
        self.assertEqual(self.fetch(self.url, 20).base, b"video 20")
        self.expect(410, "GET", f"{self.url}/1.m4s?wait=1000")

    def test_a_change_is_read_everywhere_and_shown_after_4_s(self) -> None:
        first = self.change_preferences(self.url, CHOICES)
        other = self.joined["urls"][1]
        location = self.expect(307, "PUT", f"{other}/preferences", OTHER_CHOICES).headers["location"]
        second = self.expect(200, "PUT", f"{other}/{location}", OTHER_CHOICES).json()
        self.assertEqual(second, {"version": second["version"], **OTHER_CHOICES})
        self.assertTrue(0 < first["version"] < second["version"] < 2**53)
        self.assertEqual(self.expect(200, "GET", f"{self.url}/preferences").json(), second)
        time.sleep(4)
        self.assertEqual(self.fetch(self.url, 0).viewer["preferences"], second)

    def test_a_session_resumes_after_delete(self) -> None:
        self.expect(204, "DELETE", self.url)
        self.expect(204, "DELETE", self.url)
        self.assertEqual(self.fetch(self.url, 0).viewer["session"], self.joined["session"])

    def test_what_browsers_and_players_send_works(self) -> None:
        for url in (f"{self.url}/preferences", self.at_edge("/sessions"), self.at_origin("/impressions")):
            allowed = self.expect(
                204,
                "OPTIONS",
                url,
                headers={
                    "Origin": "https://app.example",
                    "Access-Control-Request-Method": "PUT",
                    "Access-Control-Request-Headers": "authorization,content-type",
                },
            ).headers
            self.assertIn("PUT", allowed["access-control-allow-methods"])
            self.assertIn("authorization", allowed["access-control-allow-headers"].lower())
        whole = self.expect(200, "GET", f"{self.url}/0.m4s?CMCD=br%3D3200%2Cot%3Dv&x")
        head = self.expect(200, "HEAD", f"{self.url}/0.m4s")
        self.assertEqual(int(head.headers["content-length"]), len(whole.body))
        self.assertEqual(
            self.expect(200, "GET", f"{self.url}/0.m4s", headers={"Range": "bytes=0-"}).body, whole.body
        )

    def test_playlists_list_every_url_block_and_end(self) -> None:
        master = self.expect(200, "GET", self.joined["playlist"])
        self.assertEqual(master.headers["content-type"], "application/vnd.apple.mpegurl")
        self.assertCountEqual(
            [urljoin(master.url, line) for line in master.body.split() if line[0] != "#"],
            [f"{url}/live.m3u8" for url in self.joined["urls"]],
        )
        with ThreadPoolExecutor() as pool:
            held = pool.submit(self.expect, 200, "GET", f"{self.url}/live.m3u8?_HLS_msn=1")
            time.sleep(0.5)
            self.put_segment(1)
        self.assertEqual(segment.listed_numbers(held.result().body), [0, 1])
        for tag in ("#EXT-X-TARGETDURATION:", "CAN-BLOCK-RELOAD=YES", "#EXT-X-PROGRAM-DATE-TIME:"):
            self.assertIn(tag, held.result().body)
        self.end_match()
        ended = {
            until(lambda: ask_once("GET", f"{url}/live.m3u8").body, lambda text: "-ENDLIST" in text)
            for url in self.joined["urls"]
        }
        self.assertEqual(len(ended), 1)
