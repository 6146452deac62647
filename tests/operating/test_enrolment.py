"""Hosts that join and leave by themselves. Each is another loopback address."""
import base64
import hashlib
import hmac
import itertools
import json
import re
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from encoder.rig import until
from independent.cluster import Cluster
from takeover.processes import start

from .support import PROGRAM, OnACluster


class Enrolment(OnACluster):
    def setUp(self) -> None:
        super().setUp()
        self.address = f"127.0.0.1:{self.rig.port + 98}"
        self.log = self.enterContext((self.rig.folder / "hosts.log").open("wb"))
        self.enrol_in(self.rig.folder / "cluster")
        self.token = self.command("token", "join", "--site", "s1").strip()

    def enrol_in(self, folder: Path) -> None:
        self.server = self.run_on("enrol", "--cluster", str(folder), "--listen", self.address)
        until(lambda: self.rig.request("GET", f"http://{self.address}/").status == 403)

    def copy_of_folder(self) -> Path:
        older = self.rig.folder / "older"
        shutil.copytree(self.rig.folder / "cluster", older, ignore=shutil.ignore_patterns("data", "logs"))
        return older

    def move_server_to(self, folder: Path) -> None:
        self.server.terminate()
        self.server.wait()
        self.enrol_in(folder)

    def logged(self, text: str) -> bool:
        return text in (self.rig.folder / "hosts.log").read_text()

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
        services = [self.run_on(*self.joining(host, host, self.token)) for host in hosts]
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

        services[0].terminate()
        services[0].wait()
        self.run_on(*self.joining(hosts[0], hosts[0], self.token))
        until(lambda: len(self.edges("active")) == 4)
        self.assertEqual(self.edges_that_commands_know(), self.edges("active"))
        self.assertIn(self.edges("active")[-1], self.edges("removed"), "it has its old port")

    def test_an_edge_with_a_viewer_who_stays_leaves_only_by_force(self) -> None:
        self.run_on(*self.joining("host", "127.0.0.2", self.token))
        edge = until(lambda: self.edges("active"), lambda urls: len(urls) == 4)[-1]
        until(lambda: self.rig.request("GET", edge + "/readyz").status == 200)
        match = self.rig.create_match()
        segment = self.rig.cluster.origins[0].url + match + "/segments/0"
        stamp = {"Touchline-Time": str(int(time.time() * 1000))}
        until(
            lambda: self.rig.request("PUT", segment, b"video", self.rig.cluster.publisher_token, stamp).status
            // 100
            == 2
        )
        joined = Cluster(self.rig.folder / "cluster").edges[-1]
        members = (f"member-{number}" for number in itertools.count())
        session = until(
            lambda: str(self.rig.join(match, joined, next(members))["urls"][0]),
            lambda url: url.startswith(edge),
        )
        words = ["leave", "--data-dir", str(self.rig.folder / "host")]
        leaving = self.run_on(*words)
        while leaving.poll() is None:
            for name in "live.m3u8", "0.m4s":
                self.rig.request("GET", f"{session}/{name}")
            time.sleep(0.5)
        self.assertEqual((leaving.returncode, self.edges("draining")), (1, [edge]))
        self.command(*words, "--force")
        self.assertEqual(self.edges("removed"), [edge])

    def test_force_is_advised_for_a_dead_edge_only_if_no_viewer_needs_the_key(self) -> None:
        host = self.run_on(*self.joining("host", "127.0.0.2", self.token))
        until(lambda: len(self.edges("active")) == 4)
        self.rig.create_match()
        for step in "start", "switch":
            self.command("rotate", "session_key", step)
        host.terminate()
        host.wait()
        self.assertIn("may need the old key", self.command("rotate", "session_key", "finish", status=2))

    def test_a_host_follows_rotations_and_joins_again_after_it_was_removed(self) -> None:
        words = self.joining("host", "127.0.0.2", self.token)
        settings = self.rig.folder / "cluster/touchline.toml"
        unfinished = 'name = "s0-m0"\npublic_url = "http://127.0.0.9:1"\n'
        settings.write_text(settings.read_text().replace('name = "s0-m0"\n', unfinished))
        before = self.edges("active")
        host = self.run_on(*words)
        self.assertEqual(until(lambda: self.edges("active"), lambda urls: len(urls) == 4)[:3], before)
        self.assertEqual(self.edges_that_commands_know(), self.edges("active"))
        settings.write_text(settings.read_text().replace(unfinished, 'name = "s0-m0"\n'))

        enrolment = self.rig.folder / "host/enrolment"
        given = self.rig.folder / "cluster/hosts/127.0.0.2/keys/secrets.json"
        for step in "start", "switch", "finish":
            self.command("rotate", "monitor_token", step)
            until(lambda: (enrolment / "keys/secrets.json").read_text() == given.read_text())

        self.command("backup", self.rig.folder / "backup")
        self.command("remove", "s1-m1")
        host.terminate()
        host.wait()
        restored = self.command("restore", "--data-dir", self.rig.folder / "host", self.rig.folder / "backup")
        self.assertIn("Restored", restored)
        self.run_on(*words)
        until(lambda: len(self.edges("active")) == 4)

    def test_an_older_folder_gives_no_host_its_keys(self) -> None:
        words = self.joining("host", "127.0.0.2", self.token)
        host = self.run_on(*words)
        edge = until(lambda: self.edges("active"), lambda urls: len(urls) == 4)[-1]
        until(lambda: self.rig.request("GET", edge + "/readyz").status == 200)
        older = self.copy_of_folder()
        held = self.rig.folder / "host/enrolment/keys/secrets.json"
        given = self.rig.folder / "cluster/hosts/127.0.0.2/keys/secrets.json"
        for step in "start", "switch":
            self.command("rotate", "member_secret", step)
            until(lambda: held.read_text() == given.read_text())

        self.move_server_to(older)
        until(lambda: self.logged("has older keys") or held.read_text() != given.read_text())
        self.assertEqual(held.read_text(), given.read_text())
        host.terminate()
        host.wait()
        self.run_on(*words)
        until(lambda: self.logged("starts with the settings and keys that it has"))
        self.assertEqual(held.read_text(), given.read_text())
        self.assertIn("newer keys", self.command(*self.joining("other", "127.0.0.3", self.token), status=2))

    def test_an_older_folder_neither_reuses_nor_retires_an_edge_that_it_lacks(self) -> None:
        older = self.copy_of_folder()
        words = self.joining("host", "127.0.0.2", self.token)
        host = self.run_on(*words)
        edges = until(lambda: self.edges("active"), lambda urls: len(urls) == 4)
        until(lambda: self.rig.request("GET", edges[-1] + "/readyz").status == 200)

        self.move_server_to(older)
        other = self.run_on(*self.joining("other", "127.0.0.3", self.token))
        until(lambda: other.poll() is not None or (self.rig.folder / "other/s1-m1").exists())
        self.assertEqual((other.poll(), self.logged("settings lack s1-m1")), (2, True))

        host.terminate()
        host.wait()
        self.run_on(*words)
        until(lambda: self.rig.request("GET", edges[-1] + "/readyz").status == 200)
        self.assertFalse(self.logged("removed for good"))
        self.assertEqual(self.edges("active"), edges)

    def test_a_running_host_exchanges_the_token_that_0_6_0_gave_it(self) -> None:
        self.run_on(*self.joining("host", "127.0.0.2", self.token))
        record = self.rig.folder / "host/enrolment/enrolled.json"
        edge = until(lambda: self.edges("active"), lambda urls: len(urls) == 4)[-1]
        until(lambda: self.rig.request("GET", edge + "/readyz").status == 200)
        claims, proof = json.loads(record.read_text())["token"].split(".")
        key = hashlib.sha256(f"touchline enrolment {self.rig.cluster.operator_token}".encode()).digest()
        old_proof = base64.urlsafe_b64encode(hmac.digest(key, claims.encode(), "sha256")).decode().rstrip("=")
        held = record.parent / "keys/secrets.json"
        given = self.rig.folder / "cluster/hosts/127.0.0.2/keys/secrets.json"
        record.write_text(record.read_text().replace(proof, old_proof))

        for step in "start", "switch", "finish":
            self.command("rotate", "operator_token", step)
            until(lambda: held.read_text() == given.read_text())
        self.assertIn(proof, record.read_text())

    def test_a_host_keeps_its_settings_if_the_new_ones_name_a_file_that_it_lacks(self) -> None:
        words = self.joining("host", "127.0.0.2", self.token)
        host = self.run_on(*words)
        edge = until(lambda: self.edges("active"), lambda urls: len(urls) == 4)[-1]
        until(lambda: self.rig.request("GET", edge + "/readyz").status == 200)
        settings = self.rig.folder / "cluster/touchline.toml"
        text = re.sub(r"(?m)^database = .*\n", "", settings.read_text())
        self.assertIn("\n[geo]\n", text)
        settings.write_text(text.replace("\n[geo]\n", '\n[geo]\ndatabase = "absent.mmdb"\n'))
        host.terminate()
        host.wait()
        self.run_on(*words)
        until(lambda: self.rig.request("GET", edge + "/readyz").status == 200)
        self.assertTrue(self.logged("absent.mmdb cannot be read"))
