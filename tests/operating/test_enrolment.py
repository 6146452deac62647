"""Hosts that join and leave by themselves. Each is another loopback address."""
import base64
import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from encoder.rig import until
from takeover.processes import start

from .support import PROGRAM, OnACluster


class Enrolment(OnACluster):
    def setUp(self) -> None:
        super().setUp()
        self.address = f"127.0.0.1:{self.rig.port + 98}"
        self.log = self.enterContext((self.rig.folder / "hosts.log").open("wb"))
        self.run_on("enrol", "--listen", self.address)
        until(lambda: self.rig.request("GET", f"http://{self.address}/").status == 403)
        self.token = self.command("token", "join", "--site", "s1").strip()

    def run_on(self, *words: str) -> Any:
        return start(self.rig, [str(PROGRAM), *words], env=self.environment, stderr=self.log)

    def joining(self, folder: str, host: str, token: str) -> list[str]:
        options = f"--token {token} --host {host} --data-dir {self.rig.folder / folder}"
        return f"start --join http://{self.address} {options}".split()

    def edges(self, state: str) -> list[str]:
        cluster = self.rig.cluster
        nodes = self.rig.request_anywhere("GET", "/v1/cluster", None, cluster.operator_token).json()["nodes"]
        return [node["url"] for node in nodes if node["role"] == "edge" and node["state"] == state]

    def edges_that_commands_know(self) -> list[str]:
        nodes = json.loads((self.rig.folder / "cluster/cluster.json").read_text())["nodes"]
        return [node["url"] for node in nodes if node["role"] == "edge"]

    def test_hosts_join_at_once_and_leave_at_once(self) -> None:
        hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
        for host in hosts:
            self.run_on(*self.joining(host, host, self.token))
        for url in until(lambda: self.edges("active"), lambda urls: len(urls) == 6):
            until(lambda: self.rig.request("GET", url + "/readyz").status == 200)

        # Neither another host's keys nor an origin's can be had, and the claims cannot be changed.
        for host in ("127.0.0.1", "127.0.0.2"):
            self.assertIn("already runs", self.command(*self.joining("other", host, self.token), status=2))
        self.assertIn(
            "give the host as", self.command(*self.joining("other", "localhost", self.token), status=2)
        )
        claims = base64.urlsafe_b64encode(json.dumps({"site": "s1"}).encode()).decode().rstrip("=")
        changed = f"{claims}.{self.token.split('.')[1]}"
        self.assertIn("token is wrong", self.command(*self.joining("other", "127.0.0.5", changed), status=2))

        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda host: self.command("leave", "--data-dir", self.rig.folder / host), hosts))
        self.assertEqual((len(self.edges("active")), len(self.edges("removed"))), (3, 3))
        self.command("leave", "--data-dir", self.rig.folder / hosts[0])
        targets = self.rig.request_anywhere(
            "GET", "/v1/cluster/targets", None, self.rig.cluster.operator_token
        )
        scraped = [f"http://{each['targets'][0]}" for each in targets.json() if each["labels"]["site"]]
        self.assertEqual(scraped, self.edges("active"))
        self.assertEqual(self.edges_that_commands_know(), scraped)

        self.run_on(*self.joining(hosts[0], hosts[0], self.token))
        until(lambda: len(self.edges("active")) == 4)
        self.assertEqual(self.edges_that_commands_know(), self.edges("active"))
