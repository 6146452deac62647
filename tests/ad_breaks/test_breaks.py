"""What viewers get through an ad break, frame by frame, and what is counted."""
import http.server
import os
import signal
import threading
import unittest
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from encoder.rig import until
from takeover.players import frames_in
from takeover.rig import PlainRig

from .match import AD_FRAMES, Match, Viewer, broadcast_match

PROGRAM = Path(os.environ["TOUCHLINE"])
EVENTS = ("start", "first_quartile", "midpoint", "third_quartile", "complete")


class AdServer(http.server.BaseHTTPRequestHandler):
    """It never gives one session the same order twice running, and fails each beacon once."""

    heard: list[str] = []

    def do_GET(self) -> None:
        kind, _, session = self.path.partition("?")
        self.heard.append(self.path)
        self.send_response(200 if kind == "/vast" or self.heard.count(self.path) > 1 else 503)
        self.end_headers()
        if kind == "/vast":
            order = sorted(AD_FRAMES, reverse=self.heard.count(self.path) % 2 == 1)
            beacon = f"http://{self.headers['Host']}/complete"
            ads = "".join(
                f'<Ad id="{name}" sequence="{place}"><InLine><Creatives><Creative><Linear><TrackingEvents>'
                f'<Tracking event="complete">{beacon}/{name}?{session}</Tracking>'
                "</TrackingEvents></Linear></Creative></Creatives></InLine></Ad>"
                for place, name in enumerate(["unknown", *order], 1)
            )
            self.wfile.write(f"<VAST>{ads}</VAST>".encode())

    def log_message(self, format: str, *args: Any) -> None:
        pass


class Breaks(unittest.TestCase):
    def start(self, catalogue: Any, ingest: str = "") -> Match:
        rig = self.enterContext(PlainRig(PROGRAM, None))
        match = broadcast_match(PROGRAM, rig, self.enterContext(ExitStack()), catalogue, ingest)
        self.assertEqual(match.ask("POST", "/breaks", {"duration_s": 10}).status, 409)
        match.upload_ads()
        return match

    def test_viewers_keep_their_ads_through_a_lost_site_and_each_event_counts_once(self) -> None:
        match = self.start({"compositor": "pixels"}, "--parts 5 --whole-playlists")
        viewers = [Viewer(match, f"member-{n}", "?stream=1" if n % 2 else "") for n in range(16)]
        first = match.ask("POST", "/breaks", {"duration_s": 10}).json()["first_segment"]
        for number in range(first - 1, first + 5):
            for viewer in reversed(viewers):
                viewer.watch(number)
            if number == first:
                os.kill(match.rig.cluster.edges[0].pid, signal.SIGKILL)
        orders = set()
        for viewer in viewers:
            frames = [number or 0 for number in frames_in(viewer.video)]
            order = sorted(AD_FRAMES.values(), key=lambda ad: frames.index(ad.start))
            own = range(frames[0], frames[0] + 300)
            self.assertEqual(frames, [*own[:50], *order[0], *order[1], *own[250:]])
            orders.add(order[0])
            viewer.acknowledge()
            viewer.acknowledge()
        self.assertEqual(len(orders), 2)
        ads = {name: dict.fromkeys(EVENTS, 16) for name in AD_FRAMES}
        until(
            lambda: dict(match.ask("GET", "/impressions").json()),
            lambda got: (got.get("ads"), got.get("total")) == (ads, 32),
        )

    def test_an_early_return_cuts_back_at_the_next_segment_and_completes_no_ad(self) -> None:
        match = self.start({})
        self.assertEqual(match.ask("PUT", "/creatives/junk", b"junk").status, 422)
        self.assertEqual(match.ask("PUT", "/ads", {"ads": [{"creative": "boots"}]}).status, 200)
        viewer = Viewer(match, "ann")
        first = match.ask("POST", "/breaks", {"duration_s": 60}).json()["first_segment"]
        self.assertEqual(match.ask("POST", "/breaks", {"duration_s": 60}).json()["first_segment"], first)
        self.assertEqual(match.ask("DELETE", "/creatives/boots").status, 409)
        viewer.watch(first - 1)
        viewer.watch(first)
        self.assertEqual(match.ask("DELETE", "/breaks").status, 204)
        shown = match.ask("GET", "/ads").json()["latest_break"]["end_segment"] - first
        self.assertLess(shown, 3)
        viewer.watch(first + 1)
        viewer.watch(first + 2)
        frames = [number or 0 for number in frames_in(viewer.video)]
        own = range(frames[0], frames[0] + 200)
        self.assertEqual(frames, [*own[:50], *AD_FRAMES["boots"][: 50 * shown], *own[50 + 50 * shown :]])
        viewer.acknowledge()
        counts = until(lambda: dict(match.ask("GET", "/impressions").json().get("ads", {})))["boots"]
        self.assertEqual((counts["start"], counts["complete"]), (1, 0))

        # The match in the place of a withdrawn ad has no receipt, which would replace the ad's.
        self.assertEqual(match.ask("DELETE", "/creatives/boots").status, 204)
        again = until(lambda: viewer.ask("GET", f"/{first}.m4s"), lambda body: b'"ads":' not in body)
        self.assertNotIn(b'"receipt"', again)

    def test_an_ad_servers_choice_outlives_the_edge_that_asked_and_its_beacons_are_retried(self) -> None:
        match = self.start({})
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), AdServer))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        vast = {"url": f"http://127.0.0.1:{server.server_port}/vast?[SESSION]", "requests_per_s": 30}
        self.assertEqual(match.ask("PUT", "/ads", {"vast": vast}).status, 200)
        ad_free, viewer = match.join_without_ads(), Viewer(match, "ann")

        def watch_without_ads(number: int) -> bytes:
            url = f"{ad_free['urls'][0]}/{number}.m4s"
            return until(lambda: match.rig.request("GET", url), lambda got: got.status == 200).body

        # An edge asks about its viewers in order, so the ad-free member's turn would come before Ann's.
        for number in range(viewer.next, viewer.next + 3):
            watch_without_ads(number)
            viewer.ask("GET", f"/{number}.m4s")
        first = match.ask("POST", "/breaks", {"duration_s": 8}).json()["first_segment"]
        viewer.watch(first)
        self.assertNotIn(b'"ads":', watch_without_ads(first))
        os.kill(
            next(e.pid for e in match.rig.cluster.edges if viewer.urls[0].startswith(e.url)), signal.SIGKILL
        )
        for number in range(first + 1, first + 4):
            viewer.watch(number)
        self.assertEqual(frames_in(viewer.video), [*AD_FRAMES["cola"], *AD_FRAMES["boots"]])
        self.assertEqual(AdServer.heard.count(f"/vast?{viewer.session}"), 1)
        until(lambda: AdServer.heard.count(f"/complete/boots?{viewer.session}") == 2)
        self.assertNotIn(f"/vast?{ad_free['session']}", AdServer.heard)
