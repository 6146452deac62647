"""A client that keeps one connection to each node, and records every exchange, abandoned ones too."""
import asyncio
import http.client
import io
import itertools
import json
import ssl
from dataclasses import dataclass
from typing import Callable
from urllib.parse import SplitResult, urlsplit

from .record import Entry, Exchange, Json, now_ms

Sink = Callable[[Entry], None]
_serials = itertools.count(1)


@dataclass
class _Connection:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    serial: int


@dataclass
class Upload:
    """A chunked body, whose pieces are each written at a time of their own."""

    pieces: list[tuple[int, bytes]]
    ending: str = "end"  # Or reset, or silence.


class Client:
    def __init__(self, actor: str, role: str, sink: Sink, trust: ssl.SSLContext, member: str = "") -> None:
        self._member = member
        self._actor, self._role, self._sink, self._trust = actor, role, sink, trust
        self._idle: dict[str, _Connection] = {}

    async def ask(
        self,
        method: str,
        url: str,
        body: Json = b"",
        token: str = "",
        patience_ms: int = 5000,
        headers: dict[str, str] | None = None,
    ) -> Exchange:
        """`body` is bytes, an `Upload`, or a value to send as JSON."""
        upload = body if isinstance(body, Upload) else None
        payload = b"" if upload else body if isinstance(body, bytes) else json.dumps(body).encode()
        exchange = Exchange(
            self._actor,
            self._role,
            method,
            url,
            now_ms(),
            sent=payload.decode("latin-1"),
            sent_headers=headers or {},
            error="abandoned",
            member=self._member,
        )
        try:
            async with asyncio.timeout(patience_ms / 1000):
                await self._converse(exchange, token, upload)
            exchange.error = ""
        except (OSError, EOFError) as error:
            exchange.error = type(error).__name__
        finally:
            exchange.ended = now_ms()
            self._sink(exchange)
        return exchange

    def close(self) -> None:
        while self._idle:
            self._idle.popitem()[1].writer.transport.abort()

    async def _connect(self, target: SplitResult) -> _Connection:
        if kept := self._idle.pop(target.netloc, None):
            if not kept.reader.at_eof() and not kept.writer.is_closing():
                return kept
            kept.writer.transport.abort()
        secure = target.scheme == "https"
        streams = await asyncio.open_connection(
            target.hostname, target.port or (443 if secure else 80), ssl=self._trust if secure else None
        )
        return _Connection(*streams, next(_serials))

    async def _converse(self, exchange: Exchange, token: str, upload: Upload | None) -> None:
        target = urlsplit(exchange.url)
        connection = await self._connect(target)
        exchange.connection = connection.serial
        reusable = False
        writing = upload and asyncio.create_task(_write(upload, connection.writer, exchange))
        try:
            connection.writer.write(_request(exchange, target, token, chunked=upload is not None))
            await _read_answer(connection.reader, exchange)
            reusable = exchange.headers.get("connection", "").lower() != "close" and not upload
        finally:
            if writing:
                writing.cancel()
            if not reusable or self._idle.setdefault(target.netloc, connection) is not connection:
                connection.writer.transport.abort()


async def _write(upload: Upload, writer: asyncio.StreamWriter, exchange: Exchange) -> None:
    for due, piece in upload.pieces:
        if due > now_ms():
            await asyncio.sleep((due - now_ms()) / 1000)
        exchange.sent += piece.decode("latin-1")
        exchange.sent_at.append(now_ms())
        writer.write(b"%x\r\n%s\r\n" % (len(piece), piece))
    if upload.ending == "end":
        writer.write(b"0\r\n\r\n")
    elif upload.ending == "reset":
        writer.transport.abort()


def _request(exchange: Exchange, target: SplitResult, token: str, chunked: bool) -> bytes:
    headers = {"Host": target.netloc}
    if chunked:
        headers["Transfer-Encoding"] = "chunked"
    elif exchange.method in ("PUT", "POST"):
        headers["Content-Length"] = str(len(exchange.sent))
    if token:
        headers["Authorization"] = f"Bearer {token}"
    lines = [
        f"{exchange.method} {target.path}{'?' if target.query else ''}{target.query} HTTP/1.1",
        *(f"{name}: {value}" for name, value in (headers | exchange.sent_headers).items()),
        "",
        exchange.sent,
    ]
    return "\r\n".join(lines).encode("latin-1")


async def _read_answer(reader: asyncio.StreamReader, exchange: Exchange) -> None:
    head = io.BytesIO(await reader.readuntil(b"\r\n\r\n"))
    status = int(head.readline().split()[1])
    fields = http.client.parse_headers(head)
    if exchange.method != "HEAD":
        exchange.body = (await reader.readexactly(int(fields.get("content-length", 0)))).decode("latin-1")
    exchange.headers = {name.lower(): ",".join(fields.get_all(name, [])) for name in fields}
    exchange.status = status
