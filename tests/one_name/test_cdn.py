"""Overflow to a real nginx, with the settings that `touchline nginx` prints."""
import base64
import hashlib
import json
import re
import signal
import subprocess
import time
import unittest
from contextlib import closing
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

from encoder.rig import Response, until
from takeover.processes import kill

from .nginx import start_nginx
from .rig import MATCH, PlayingRig, is_ok, listed

JOINS_FILL = 0.92  # the share of a link at which joins stop, where no site is to be lost


def viewer_box(answer: Response) -> dict[str, Any]:
    found = re.search(rb"touchline.viewer\0(\{.*\})", answer.body[: int.from_bytes(answer.body[:4])])
    assert found, answer
    return dict(json.loads(found[1]))


class Overflow(unittest.TestCase):
    def start(self, carries: str, link_mbit_s: int, balancer: str = "--no-balancer") -> None:
        self.rig = self.enterContext(
            PlayingRig(
                f"--sites=1 {balancer} --cdn={{url}} --cdn-carries={carries} --link-mbit-s={link_mbit_s}"
            )
        )
        self.nginx = start_nginx(self.rig, self.rig.program, self.rig.folder)
        self.edge = self.rig.cluster.edges[0]
        until(lambda: "the CDN works" in (self.rig.folder / f"logs/{self.edge.name}.log").read_text())

    def secret(self, name: str) -> str:
        return str(json.loads((self.rig.folder / "keys/secrets.json").read_text())[name])

    def newest(self, session: str) -> int:
        return int(listed(self.rig.get(session + "/live.m3u8?movable=1"))[-1].split(".")[0])

    def segment(self, session: str, number: int, cdn: str = "1") -> Response:
        return until(lambda: self.rig.get(f"{session}/{number}.m4s?wait=3000&cdn={cdn}"), is_ok)

    def crowd(self) -> tuple[list[str], list[Response]]:
        """Their sessions and first answers. The link carries about half of them."""
        sessions, answers = [], []
        for index in range(80):
            sessions.append(self.rig.enter(f"member-{index}")["urls"][0])
            answers.append(self.segment(sessions[-1], self.newest(sessions[0])))
        self.fitting = [each for each, got in zip(sessions, answers) if "Touchline-Video" not in got.headers]
        self.most_fitting = 1_000_000 * 2 / 8 * JOINS_FILL / len(answers[0].body)
        self.everyone = list(sessions)
        return sessions, answers

    def stock_player_that_overflows(self, name: str, shared: bool = False) -> tuple[Any, str, Response]:
        """Its join's answer, the URL of its first segment, and the redirect. It is the next to join after one
        who has overflowed. An edge revises its limit once a period, so others may still fit before that one,
        and once just after it. Viewers who stop asking free their room, so none does."""
        played, is_full, revisions = -1, False, 0
        while True:
            if (newest := self.newest(self.fitting[0])) != played:
                played = newest
                self.fitting = [
                    each
                    for each in self.fitting
                    if "Touchline-Video" not in self.segment(each, newest).headers
                ]
            self.assertLessEqual(len(self.fitting), self.most_fitting)
            joined = self.rig.enter(f"{name}-{len(self.everyone)}")
            self.everyone.append(joined["urls"][0])
            url = joined["playlist"].removesuffix("/master.m3u8") if shared else joined["urls"][0]
            names = listed(self.rig.get(url + "/live.m3u8"))
            self.assertEqual([each for each in names if "/" in each], [])
            is_held = shared and is_full  # until it comes
            segment = f"{url}/{int(Path(names[-1]).stem) + is_held}.m4s"
            answer = self.rig.get(segment)
            if answer.status == 307 and is_full:
                return joined, segment, answer
            if answer.status != 307:
                self.assertEqual(answer.status, 200)
                self.fitting.append(joined["urls"][0])
                revisions += is_full
                self.assertLessEqual(revisions, 1)
            is_full = answer.status == 307

    def test_those_who_do_not_fit_get_their_video_there_until_they_do(self) -> None:
        self.start("overflow", 1)
        sessions, answers = self.crowd()
        self.assertIn(sessions[0], self.fitting)
        self.assertNotIn(sessions[-1], self.fitting)
        self.assertIn("receipt", viewer_box(answers[0]))
        self.assertIn("receipt", viewer_box(answers[-1]))
        self.check_signed_url(answers[-1].headers["Touchline-Video"])
        self.check_revocation_during_a_held_request()

        joined, _, redirect = self.stock_player_that_overflows("television")
        stock = joined["urls"][0]
        before = listed(self.rig.get(stock + "/live.m3u8"))
        self.assertEqual([name for name in before if "/" in name], [])
        self.assertTrue(redirect.headers["Location"].startswith(self.rig.spare_url))
        self.assertIn(b'"plain":false', self.rig.get(redirect.headers["Location"]).body)
        for each in set(self.everyone) - {*sessions[-2:], stock}:
            self.rig.request("DELETE", each)
        time.sleep(10)  # the stay of one who was sent to the CDN because the link was behind
        self.assertNotIn("Touchline-Video", self.segment(sessions[-1], self.newest(sessions[-1]) + 1).headers)
        # So few viewers bring back one in a period.
        self.assertIn(200, [self.rig.get(f"{stock}/{self.newest(stock) + 1}.m4s").status for _ in range(2)])
        self.assertEqual(listed(self.rig.get(stock + "/live.m3u8"))[: len(before)], before)

    def test_under_a_shared_url_segments_are_redirected_until_the_cdn_fails_the_player(self) -> None:
        self.start("overflow", 1, balancer="")
        self.crowd()
        _, segment, first = self.stock_player_that_overflows("television", shared=True)
        shared, name = segment.rsplit("/", 1)
        self.assertFalse(shared.startswith(self.edge.url))
        self.assertIn(b'"plain":false', self.rig.get(first.headers["Location"]).body)
        self.assertEqual([name for name in listed(self.rig.get(shared + "/live.m3u8")) if "/" in name], [])

        for each in self.everyone[:-1]:
            self.rig.request("DELETE", each)
        self.assertEqual(self.rig.get(segment).status, 200)
        # One who had come back only because there is room would stay.
        self.assertEqual(self.rig.get(f"{shared}/{int(Path(name).stem) + 1}.m4s").status, 307)

    def check_revocation_during_a_held_request(self) -> None:
        joined = self.stock_player_that_overflows("pirate")[0]
        playlist = joined["urls"][0] + "/live.m3u8"
        with closing(self.rig.connect(playlist)) as held, closing(self.rig.connect(playlist)) as reload:
            self.rig.feed.send_signal(signal.SIGSTOP)
            time.sleep(0.5)  # for an upload that is under way
            newest = listed(self.rig.get(playlist))[-1]
            coming = int(Path(newest).stem) + 1
            self.rig.send(held, "GET", f"{joined['urls'][0]}/{coming}.m4s")
            self.rig.send(reload, "GET", f"{playlist}?_HLS_msn={coming}")
            revoke = f"{self.edge.url}{MATCH}/sessions/{joined['session']}"
            self.rig.request("DELETE", revoke, token=self.rig.cluster.operator_token)
            until(lambda: self.rig.get(playlist).status == 403)
            self.rig.feed.send_signal(signal.SIGCONT)
            self.assertEqual([each.getresponse().status for each in (held, reload)], [403, 403])

    def check_signed_url(self, url: str) -> None:
        parts = urlsplit(url)
        (token,), (expires,) = (parse_qs(parts.query)[key] for key in ("token", "expires"))
        self.assertAlmostEqual(int(expires), time.time() + 15, delta=16)
        plain = self.rig.get(url)
        self.assertIn(b'"plain":true', plain.body)
        self.assertNotIn(b"touchline.viewer", plain.body)

        def signed(path: str, expiry: int) -> str:
            digest = hashlib.md5(f"{self.secret('cdn_secret')}{path}{expiry}".encode()).digest()
            made = base64.urlsafe_b64encode(digest).decode().rstrip("=")
            return f"{self.rig.spare_url}{path}?token={made}&expires={expiry}"

        self.assertEqual(signed(parts.path, int(expires)), url.split("&key=")[0])
        for wrong in (
            url.replace(token, token[::-1]),
            url.replace(expires, expires + "0"),
            signed(parts.path, int(time.time()) - 2),
        ):
            self.assertEqual(self.rig.get(wrong).status, 403)
        self.assertEqual(self.rig.get(signed(parts.path, int(expires) + 1)).body, plain.body)
        self.assertEqual((self.rig.folder / "cdn/pulls.log").read_text().split().count(parts.path), 1)

        def at_edge(path: str, bearer: str) -> Response:
            return self.rig.request("GET", self.edge.url + path, token=bearer)

        self.assertEqual(at_edge(parts.path, self.secret("cdn_token")).body, plain.body)
        for bearer in ("", self.rig.cluster.operator_token):
            self.assertEqual(at_edge(parts.path, bearer).status, 401)
        for path in (
            re.sub(r"\d+(/\d+/\d+\.m4s)", r"7\1", parts.path),
            parts.path.replace("/0/", "/9/"),
            parts.path + "x",
        ):
            self.assertEqual(at_edge(path, self.secret("cdn_token")).status, 404)

    def rotate(self, step: str) -> None:
        for secret in ("cdn_token", "cdn_secret"):
            command = [str(self.rig.program), "rotate", "--cluster", str(self.rig.folder), secret, step]
            until(lambda: subprocess.run(command, capture_output=True).returncode == 0)
        kill(self.nginx)
        self.nginx.wait()
        self.nginx = start_nginx(self.rig, self.rig.program, self.rig.folder)

    def test_an_app_gets_all_video_there_through_a_rotation_and_comes_back_if_it_fails(self) -> None:
        self.start("video", 100)
        session = self.rig.enter("ann")["urls"][0]

        def play() -> str:
            number = self.newest(session) + 1
            boxes = self.segment(session, number)
            self.assertIn("receipt", viewer_box(boxes))
            video = self.rig.get(boxes.headers["Touchline-Video"])
            self.assertEqual(video.status, 200)
            whole = self.rig.get(f"{self.rig.enter('bob')['urls'][0]}/{number}.m4s?wait=0").body
            joined = boxes.body + video.body[int.from_bytes(video.body[:4]) :]
            self.assertEqual(joined[int.from_bytes(joined[:4]) :], whole[int.from_bytes(whole[:4]) :])
            return boxes.headers["Touchline-Video"]

        old = play()
        for step in ("start", "switch"):
            self.rotate(step)
            play()
            self.assertEqual(self.rig.get(old).status, 200)
        self.rotate("finish")
        play()
        self.assertEqual(self.rig.get(old).status, 403)

        kill(self.nginx)
        back = self.segment(session, self.newest(session), "failed")
        self.assertNotIn("Touchline-Video", back.headers)
        self.assertIn("receipt", viewer_box(back))
