"""A player that knows only the shared URL never meets an error or a redirect."""
import http.client
import os
import signal
import socket
import subprocess
import tempfile
import threading
import unittest
from contextlib import ExitStack, closing
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import groupby
from pathlib import Path
from urllib.parse import urlsplit

from encoder.rig import frozen, until
from independent.faults import launch

from .haproxy import start_haproxy, start_haproxy_with
from .rig import PlayingRig, StockPlayer, is_ok, listed

_CAPACITY = 10


class LostInMidSegment(unittest.TestCase):
    """Stand-ins for edges fail once for each path, in the way that its query names."""

    def setUp(self) -> None:
        self.segment = segment = os.urandom(3_000_000)
        self.seen: list[tuple[str, Message]] = []
        seen, ended = self.seen, threading.Event()

        class Edges(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                fault = urlsplit(self.path).query
                fails = fault == "always" or (fault in ("closes", "silent") and self.path not in dict(seen))
                seen.append((self.path, self.headers))
                if fault == "full":
                    refusal = (
                        "HTTP/1.1 503 Full\r\nTouchline-Move: 1\r\nConnection: close\r\nContent-Length: 0"
                    )
                    self.wfile.write(f"{refusal}\r\n\r\n".encode())
                    return
                if fault.startswith("held"):
                    ended.wait(3.5)
                head = f"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {len(segment)}\r\n"
                self.wfile.write(f"{head}Touchline-Site: {len(seen)}\r\n\r\n".encode())
                # Another edge's bytes differ, so none of the first answer may reach the player.
                self.wfile.write(bytes(len(segment) // 2) if fails else segment)
                if fails and fault == "silent":
                    ended.wait()

        stack = self.enterContext(ExitStack())
        edges = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Edges))
        threading.Thread(target=edges.serve_forever, args=(0.01,)).start()
        stack.callback(edges.shutdown)
        stack.callback(ended.set)
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (folder / "logs").mkdir()
        port = launch.reserve_ports()
        servers = "".join(f"  server {name} 127.0.0.1:{edges.server_port} no-check\n" for name in "ab")
        start_haproxy_with(stack, servers, folder, f"127.0.0.1:{port}")
        self.stack, self.servers, self.folder = stack, servers, folder
        self.player = stack.enter_context(closing(http.client.HTTPConnection("127.0.0.1", port)))
        self.player.sock = socket.socket()
        self.player.sock.bind(("127.0.0.7", 0))
        until(lambda: self.player.sock.connect_ex(("127.0.0.1", port)) == 0)

    def get(self, query: str, **headers: str) -> tuple[http.client.HTTPResponse, bytes]:
        self.player.request("GET", "/v1/s/token/7.m4s" + query, headers=headers)
        answer = self.player.getresponse()
        return answer, answer.read()

    def test_haproxy_gives_the_whole_of_another_answer(self) -> None:
        for fault in ("closes", "silent"):
            with self.subTest(fault):
                answer, body = self.get("?" + fault)
                self.assertTrue(body == self.segment)
                self.assertEqual(answer.headers["Touchline-Site"], str(len(self.seen)))
        with self.subTest("no edge can finish it"):
            self.assertEqual(self.get("?always")[0].status, 502)
        with self.subTest("the edge still learns who asks, and by which name"):
            sent = {"Host": "live.test", "User-Agent": "VLC/3.0 (a, b)", "X-Forwarded-For": "192.0.2.9"}
            self.get("", **sent)
            path, fields = self.seen[-1]
            self.assertEqual(path, "/v1/s/token/7.m4s")
            self.assertEqual((fields["Host"], fields["User-Agent"]), (sent["Host"], sent["User-Agent"]))
            self.assertEqual(fields.get_all("X-Forwarded-For"), ["192.0.2.9", "127.0.0.7"])

    def test_haproxy_does_the_same_over_http2(self) -> None:
        folder, port = self.folder / "tls", launch.reserve_ports()
        (folder / "logs").mkdir(parents=True)
        pem = folder / "live.pem"
        request = (
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=localhost"
        )
        pem.write_bytes(
            subprocess.check_output([*request.split(), "-keyout", "-"], stderr=subprocess.DEVNULL)
        )
        start_haproxy_with(self.stack, self.servers, folder, f"127.0.0.1:{port}", pem)
        curl = ["curl", "-s", "--noproxy", "*", "--cacert", str(pem), "-w", "%{stderr}%{http_version}"]
        url = f"https://localhost:{port}/v1/s/token/7.m4s?closes"
        got = until(
            lambda: subprocess.run([*curl, url], capture_output=True), lambda run: run.returncode == 0
        )
        self.assertEqual(got.stderr, b"2")
        self.assertTrue(got.stdout == self.segment)
        asked = [(path, fields["Host"]) for path, fields in self.seen]
        self.assertEqual(asked, [("/v1/s/token/7.m4s?closes", f"localhost:{port}")] * 2)

    def test_haproxy_has_a_player_served_although_each_edge_that_it_tries_is_full(self) -> None:
        answer, body = self.get("?full")
        self.assertEqual(answer.status, 200)
        self.assertTrue(body == self.segment)
        self.assertEqual(self.seen[-1][0], "/v1/s/token/7.m4s?full&hops=1")

    def test_haproxy_lets_an_edge_hold_a_playlist_until_the_next_segment(self) -> None:
        self.player.request("GET", "/v1/s/token/live.m3u8?held&_HLS_msn=8")
        self.assertEqual((self.player.getresponse().status, len(self.seen)), (200, 1))


class Balancers(unittest.TestCase):
    def settled_player(self, rig: PlayingRig) -> StockPlayer:
        """Only while no edge is over its limit, since such an edge asks some players to move."""
        player = StockPlayer(rig, rig.enter("ann")["playlist"])
        first = player.site()
        self.assertEqual({player.site() for _ in range(10)}, {first})
        return player

    def survive_each_loss(self, rig: PlayingRig, player: StockPlayer) -> None:
        first = player.site()
        with frozen(*rig.cluster.sites[first]):
            second = player.site()
            self.assertNotEqual(second, first)
        until(lambda: rig.get(rig.cluster.sites[first][0].url + "/readyz"), is_ok)

        drain = subprocess.Popen([rig.program, "drain", "--cluster", rig.folder, second])
        rig.callback(drain.wait)
        rig.callback(drain.kill)
        third = until(player.site, lambda site: site != second)
        os.kill(rig.cluster.sites[third][0].pid, signal.SIGKILL)
        until(
            player.site, lambda site: site not in (second, third)
        )  # the drained one serves until its check fails

    def test_the_balancer_of_up(self) -> None:
        rig = self.enterContext(PlayingRig("--sites=5"))
        joined = rig.enter("browser")
        until(lambda: rig.get(joined["urls"][0] + "/0.m4s?wait=1000"), is_ok)  # the match has begun
        master = rig.request("GET", joined["playlist"], headers={"Accept-Encoding": "gzip"})
        self.assertEqual(master.status, 200, master.body)
        self.assertEqual((master.headers["Content-Encoding"], master.body[:2]), ("gzip", b"\x1f\x8b"))
        self.survive_each_loss(rig, self.settled_player(rig))

    def test_haproxy(self) -> None:
        rig = self.enterContext(PlayingRig(f"--sites=5 --capacity={_CAPACITY} --shared-url={{url}}"))
        log = start_haproxy(rig, rig.program, rig.folder, urlsplit(rig.spare_url).netloc)
        player = self.settled_player(rig)
        self.fill_one_edge(rig)
        self.move_only_when_asked(rig, log)
        self.survive_each_loss(rig, player)

    def move_only_when_asked(self, rig: PlayingRig, log: Path) -> None:
        player = StockPlayer(rig, rig.enter("bob")["playlist"])
        moves = len(list(groupby(player.site() for _ in range(11)))) - 1
        request = f'{{1}} "GET {urlsplit(player.playlist).path}'
        until(lambda: log.read_text().count(request), lambda asked: asked >= moves)

    def fill_one_edge(self, rig: PlayingRig) -> None:
        """As a name with several addresses might."""
        edge, other = rig.cluster.edges[:2]
        host = {"Host": urlsplit(rig.spare_url).netloc}
        playlists = [rig.enter(f"member-{index}", other.url)["playlist"] for index in range(3 * _CAPACITY)]
        self.assertTrue(all(each.startswith(rig.spare_url + "/v1/s/") for each in playlists))
        sessions = [edge.url + urlsplit(each).path.removesuffix("master.m3u8") for each in playlists]
        newest = until(lambda: listed(rig.get(sessions[0] + "live.m3u8", **host)))[-1]
        answers = [rig.get(each + newest, **host) for each in sessions]
        self.assertEqual({each.status for each in answers}, {200, 503})
        self.assertLessEqual(sum(map(is_ok, answers)), 2 * _CAPACITY)
        refused = next(each for each, answer in zip(sessions, answers) if not is_ok(answer))
        self.assertEqual(rig.get(refused + newest + "?hops=1", **host).status, 200)

        self.assertEqual(rig.get(edge.url + "/readyz").headers["X-Load-Balancing-Endpoint-Weight"], "1")
        agent_port = max(node.port for node in rig.cluster.nodes) + 2
        with closing(socket.create_connection(("127.0.0.1", agent_port))) as agent:
            self.assertEqual(agent.recv(100), b"1%\n")
        asked_to_move = until(
            lambda: sum("Touchline-Move" in rig.get(each + "live.m3u8", **host).headers for each in sessions)
        )
        self.assertLess(asked_to_move, len(sessions))
        for each in playlists:
            StockPlayer(rig, each).play()
