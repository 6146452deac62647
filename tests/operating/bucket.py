"""A stand-in for an S3 bucket, which keeps its objects in a folder and checks no signature."""
import threading
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qs, quote, unquote, urlsplit


class Bucket:
    def __init__(self, stack: ExitStack, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(exist_ok=True)
        answer = self._answer

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def serve(self) -> None:
                given = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                status, body = answer(self.command, self.path, given)
                self.send_response_only(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            do_GET = do_PUT = do_DELETE = serve

        self._lock = threading.Lock()
        self._server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=self._server.serve_forever).start()
        stack.callback(self._server.shutdown)

    def add_to(self, settings: Path) -> None:
        (settings.parent / "keys/archive.txt").write_text("origins:secret\n")
        url = f"http://127.0.0.1:{self._server.server_port}/replays"
        section = f'[archive]\nurl = "{url}"\ncredentials_file = "keys/archive.txt"\n'
        before, rest = settings.read_text().split("\n[archive]\n")
        settings.write_text(f"{before}\n{section}" + rest[rest.index("\n[") :])

    def names(self) -> list[str]:
        return sorted(unquote(file.name) for file in self._folder.iterdir())

    def _answer(self, method: str, target: str, given: bytes) -> tuple[int, bytes]:
        parts = urlsplit(target)
        name = unquote(parts.path).removeprefix("/replays").removeprefix("/")
        file = self._folder / quote(name, safe="")
        with self._lock:
            if not name:
                return 200, self._listing(parse_qs(parts.query))
            if method == "GET":
                absent = (404, b"<Error><Code>NoSuchKey</Code></Error>")
                return (200, file.read_bytes()) if file.exists() else absent
            if method == "PUT":
                file.write_bytes(given)
                return 200, b""
            file.unlink(missing_ok=True)
            return 204, b""

    def _listing(self, query: dict[str, list[str]]) -> bytes:
        prefix, after = (query.get(field, [""])[0] for field in ("prefix", "start-after"))
        names = (name for name in self.names() if name.startswith(prefix) and name > after)
        contents = "".join(f"<Contents><Key>{name}</Key></Contents>" for name in names)
        return f"<ListBucketResult><IsTruncated>false</IsTruncated>{contents}</ListBucketResult>".encode()
