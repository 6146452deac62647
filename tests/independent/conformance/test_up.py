import os
import signal
import subprocess
import tempfile
from pathlib import Path

from ..cluster import Cluster
from ..faults import launch
from ..faults.machines import is_running
from ..media import init_segment
from ..record import now_ms
from .rig import CHOICES, OTHER_CHOICES, Case, ask_once, program, until


class Up(Case):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        self.port = launch.reserve_ports()

    def up(self, *options: str, sites: int = 1, machines: int = 3) -> "subprocess.Popen[bytes]":
        shape = (f"--sites={sites}", f"--machines={machines}", f"--port={self.port}")
        process = self.enterContext(launch.up(program(), self.folder, *shape, *options))
        self.cluster = Cluster(self.folder)
        return process

    def stop(self, process: "subprocess.Popen[bytes]", how: signal.Signals) -> None:
        process.send_signal(how)
        self.assertEqual(process.wait(90), 0)
        self.assertEqual([node.name for node in self.cluster.nodes if is_running(node.pid)], [])

    def test_cluster_json_describes_separate_processes_and_a_match_plays(self) -> None:
        process = self.up()
        cluster = self.cluster
        self.assertEqual((self.folder / "cluster.json").stat().st_mode & 0o077, 0)
        self.assertEqual([node.name for node in cluster.edges], ["s0-m0", "s0-m1", "s0-m2"])
        self.assertEqual((list(cluster.sites), len(cluster.origins), len(cluster.etcd)), (["s0"], 3, 3))
        self.assertEqual(len({node.pid for node in cluster.nodes if is_running(node.pid)}), 9)
        self.assertEqual(min(node.port for node in cluster.nodes), self.port)
        for node in cluster.nodes:
            self.assertIn(self.folder, Path(node.data_dir).parents)
            self.assertEqual(bool(node.site), node.role == "edge")
        self.name = "final"
        choices = until(
            lambda: ask_once("GET", self.at_edge(), token=cluster.member_token("ann")),
            lambda answer: answer.ok,
        ).json()
        joined = self.join(
            {
                "language": choices["languages"][0],
                "stats": choices["stats"][0],
                "sponsor": choices["sponsors"][0],
            }
        )
        self.assertEqual(choices["compositor"], "pixels")
        overlay = self.fetch(joined["urls"][0], joined["next_segment"], pixels=True).overlay
        self.assertEqual((overlay["match"], overlay["compositor"]), ("final", "pixels"))
        self.stop(process, signal.SIGINT)

    def test_a_dead_node_stays_dead_and_up_reopens_what_was_stored(self) -> None:
        process = self.up("--no-feed")
        self.use(self.cluster)
        self.expect(
            404,
            "GET",
            f"{self.cluster.origins[0].url}/v1/matches/final/impressions",
            token=self.cluster.operator_token,
        )
        init = init_segment()
        self.expect(201, "PUT", self.at_origin("/init"), init, self.cluster.publisher_token, also=200)
        self.put_segment(0)
        joined = self.join()
        dead, url = self.cluster.edge_at(joined["urls"][0]), joined["urls"][1]
        os.kill(dead.pid, signal.SIGKILL)
        until(lambda: not Path(f"/proc/{dead.pid}").exists())
        receipt = self.fetch(url, 0).viewer["receipt"]
        self.expect(200, "POST", f"{url}/acks", {"receipts": [receipt]})
        changed = self.change_preferences(url, OTHER_CHOICES)
        self.assertRaises(ConnectionRefusedError, ask_once, "GET", f"{dead.url}/healthz")
        self.stop(process, signal.SIGTERM)

        self.up("--no-feed")
        self.put_segment(0, 200)
        self.assertEqual(self.fetch(joined["urls"][0], 0).viewer["preferences"], changed)
        self.assertEqual(self.expect(200, "GET", f"{url}/init.mp4").content, init)
        counted = self.expect(
            200, "GET", self.at_edge(f"/impressions/{joined['session']}"), token=self.cluster.operator_token
        )
        self.assertEqual(counted.json()["runs"], [{"first": 0, "last": 0, "sponsor": "aurora"}])

    def test_joins_stop_at_capacity_until_a_viewer_leaves_or_falls_silent(self) -> None:
        self.up("--no-feed", "--capacity=2")
        self.use(self.cluster)
        self.put_segment(0)
        urls = [self.join()["urls"][0] for _ in range(6)]
        token = self.cluster.member_token("bo")
        refusal = self.expect(503, "POST", self.at_edge("/sessions"), CHOICES, token)
        self.assertGreater(int(refusal.headers["retry-after"]), 0)
        self.expect(204, "DELETE", urls[0])
        self.join()
        self.assertEqual(self.fetch(urls[0], 0).base, b"video 0", "one who has joined is never refused")
        until(lambda: self.metric("touchline_viewers"), lambda viewers: viewers == [0, 0, 0])
        self.join()

    def test_one_delete_at_any_fallback_frees_the_place_at_the_viewers_own_machine(self) -> None:
        self.up("--no-feed", sites=3, machines=2)
        self.use(self.cluster)
        self.put_segment(0)
        for fallback in (1, 2):
            urls = self.join()["urls"]
            heard_ms = now_ms()
            self.fetch(urls[0], 0)
            own = self.cluster.edges.index(self.cluster.edge_at(urls[0]))
            self.assertEqual(self.metric("touchline_viewers")[own], 1)
            self.expect(204, "DELETE", urls[fallback])
            until(lambda: self.metric("touchline_viewers"), lambda viewers: not any(viewers))
            self.assertLess(now_ms() - heard_ms, 29_000, "only silence freed it")
        self.assertEqual(self.fetch(urls[0], 0).base, b"video 0", "the session can resume")
