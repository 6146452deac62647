"""What a rotation means for clients that are already connected, on a cluster on HTTPS."""
import socket
import ssl
import subprocess
from urllib.parse import urlsplit

from independent import segment

from . import test_ingest
from .rig import until


class Rotation(test_ingest.Case):
    def rotate(self, secret: str, *words: str) -> None:
        command = [test_ingest.PROGRAM, "rotate", "--cluster", self.rig.folder / "cluster", secret, *words]
        subprocess.run(list(map(str, command)), check=True, capture_output=True)

    def test_a_running_ingest_follows_the_publishers_token(self) -> None:
        def published() -> int:
            return len(segment.listed_numbers(self.get(f"{self.session}/live.m3u8").decode()))

        clip = self.make("clip.mp4", "-f lavfi -i testsrc2=s=320x180:d=4")
        process = self.ingest(clip, "--input-option", "stream_loop=-1", "--segment-seconds", "1")
        until(published)
        for step in ("start", "switch", "finish"):
            self.rotate("publisher_token", step)
        old_token, origin = self.rig.cluster.publisher_token, self.rig.cluster.origins[0].url
        until(lambda: self.rig.request("POST", f"{origin}/v1/matches/none/end", b"", old_token).status == 401)
        before = published()
        until(lambda: process.poll() is not None or published() >= before + 3)
        self.assertIsNone(process.poll(), self.log(process))

    def test_a_tls_ticket_resumes_until_its_key_is_retired(self) -> None:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        edge = urlsplit(self.rig.cluster.edges[0].url)

        def connect(ticket: ssl.SSLSession | None) -> tuple[bool | None, ssl.SSLSession | None]:
            address = (edge.hostname, edge.port or 0)
            with context.wrap_socket(socket.create_connection(address, 20), session=ticket) as connection:
                connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: edge\r\n\r\n")
                connection.recv(1)
                return connection.session_reused, connection.session

        _, old = connect(None)
        for step in ("start", "switch"):
            self.rotate("session_key", step)
            self.assertTrue(connect(old)[0])
        self.rotate("session_key", "finish", "--force")
        until(lambda: not connect(old)[0])
        self.assertTrue(connect(connect(None)[1])[0])
