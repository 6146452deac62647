"""One viewer's trouble, as a support desk, the status and real Prometheus see it."""
import json
import os
import signal
import tomllib
from pathlib import Path
from urllib.parse import quote, urlsplit
from urllib.request import Request, urlopen
from typing import Any

from encoder.rig import CATALOGUE, until
from takeover.processes import start

from .support import PROGRAM, OnACluster

DASHBOARD = Path(__file__).parents[2] / "packaging/grafana.json"


class Monitoring(OnACluster):
    def start_prometheus(self, log: Any) -> str:
        monitor: dict[str, Any] = {
            "authorization": {"type": "Bearer", "credentials": self.command("token", "monitor").strip()}
        }
        sources = [
            {"url": f"{each.url}/v1/cluster/targets", "refresh_interval": "1s", **monitor}
            for each in self.rig.cluster.origins
        ]
        job = {"job_name": "touchline", "scrape_interval": "1s", "http_sd_configs": sources, **monitor}
        settings = self.rig.folder / "prometheus.yml"
        settings.write_text(json.dumps({"scrape_configs": [job]}))
        address = f"127.0.0.1:{self.rig.port + 98}"
        options = f"--config.file={settings} --storage.tsdb.path={self.rig.folder}/series"
        start(self.rig, ["prometheus", *options.split(), f"--web.listen-address={address}"], stderr=log)
        return f"http://{address}/api/v1/query?query="

    def test_the_monitor_gets_the_operators_answers_without_their_secrets(self) -> None:
        rig, match = self.rig, self.rig.create_match(CATALOGUE | {"compositor": "pixels"})
        operator, monitor = rig.cluster.operator_token, self.command("token", "monitor").strip()
        server = f"http://127.0.0.1:{rig.port + 98}/vast?key=secret&s=[SESSION]"
        for path, body in ("/ads", {"vast": {"url": server, "requests_per_s": 5}}), (
            "/mark",
            {"duration_s": 60},
        ):
            self.assertEqual(rig.request_anywhere("PUT", match + path, body, operator).status, 200)

        def read(path: str, token: str) -> Any:
            return rig.request_anywhere("GET", match + path, None, token).json()

        ads, marks = read("/ads", operator), read("/mark", operator)
        self.assertTrue(ads["vast"]["url"] and marks["marks"][0]["key"])
        ads["vast"]["url"] = marks["marks"][0]["key"] = None
        self.assertEqual([read("/ads", monitor), read("/mark", monitor)], [ads, marks])

    def test_a_stall_and_a_failover_show_everywhere_and_no_log_has_the_url(self) -> None:
        rig, log = self.rig, self.enterContext((self.rig.folder / "others.log").open("wb"))
        prometheus = self.start_prometheus(log)
        start(rig, [str(PROGRAM), "feed", "--match", "final"], env=self.environment, stdout=log, stderr=log)
        joined = rig.join("/v1/matches/final", rig.cluster.edges[0], "alice")
        first, second = joined["urls"][:2]
        numbers = iter(range(joined["next_segment"], 10_000))

        def watch(url: str, said: str) -> None:
            self.assertEqual(rig.request("GET", f"{url}/{next(numbers)}.m4s?CMCD={quote(said)}").status, 200)

        watch(first, 'br=3200,cid="a,bs,b",msd=840')
        for _ in range(2000):
            rig.request("GET", f"{first}/result?ack=secret")
        lost = next(edge for edge in rig.cluster.edges if first.startswith(edge.url))
        os.kill(lost.pid, signal.SIGKILL)

        def stall_again() -> Any:
            watch(second, "br=(128;a 800;v),bs,msd=840,v=2")
            return rig.request_anywhere("GET", "/v1/status", None, rig.cluster.operator_token).json()[
                "matches"
            ][0]

        until(stall_again, lambda match: match["viewers"] == 1 and match["stalls_per_s"] > 0)
        find = ("POST", "/v1/matches/final/members/find", {"sub": "alice"}, rig.cluster.operator_token)
        until(lambda: bool(rig.request_anywhere(*find).json()["sessions"]))
        session = f"/v1/matches/final/sessions/{joined['session']}"
        self.assertIn("member", rig.request_anywhere("GET", session, None, rig.cluster.operator_token).json())
        monitor = self.command("token", "monitor").strip()
        self.assertEqual(list(rig.request_anywhere("GET", session, None, monitor).json()), ["joined"])
        found = json.loads(self.command("viewer", "alice", "--format", "json"))
        self.assertEqual(found["silent_edges"], [lost.name])
        (account,) = found["sessions"][0]["edges"]
        self.assertEqual(
            (account["start_ms"], account["kbit_s"], account["stalls"]), (840, 800, account["segments"])
        )
        self.assertEqual([each["event"] for each in account["events"]][:2], ["failed_over", "stall"])
        self.assertIn("the player stalled", self.command("viewer", "alice"))
        self.command("viewer", "bob", status=1)

        text = (rig.folder / f"cluster/logs/{lost.name}.log").read_text()
        self.assertIn('"path":"/v1/s/*/result","status":"200"', text)
        self.assertNotIn(first.rsplit("/", 1)[1], text)
        self.assertNotIn("secret", text)

        for panel in json.loads(DASHBOARD.read_text())["panels"]:
            for target in panel.get("targets", []):
                url = prometheus + quote(target["expr"].replace("$__rate_interval", "1m"))
                answer = until(lambda: rig.request("GET", url), lambda got: b'"metric"' in got.body)
                if (label := target["legendFormat"]).startswith("{{"):
                    self.assertIn(
                        label.strip("{}"), answer.json()["data"]["result"][0]["metric"], panel["title"]
                    )


class BehindABalancer(OnACluster):
    balancer = True

    def test_a_session_that_the_balancer_sends_elsewhere_has_not_failed_over(self) -> None:
        rig, log = self.rig, self.enterContext((self.rig.folder / "others.log").open("wb"))
        start(rig, [str(PROGRAM), "feed", "--match", "final"], env=self.environment, stdout=log, stderr=log)
        joined = rig.join("/v1/matches/final", rig.cluster.edges[0], "alice")
        shared = urlsplit(tomllib.loads((rig.folder / "cluster/touchline.toml").read_text())["shared_url"])
        request = Request(
            f"{joined['urls'][1]}/{joined['next_segment']}.m4s", headers={"Host": shared.netloc}
        )
        urlopen(request, timeout=20).read()
        find = ("POST", "/v1/matches/final/members/find", {"sub": "alice"}, rig.cluster.operator_token)
        until(lambda: bool(rig.request_anywhere(*find).json()["sessions"]))
        self.assertIn("came to this edge", self.command("viewer", "alice"))
