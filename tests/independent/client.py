"""A client that keeps one connection to each node, and records every exchange, abandoned ones too."""
import asyncio
import http.client
import io
import itertools
import json
import socket
import ssl
import struct
from contextlib import suppress
from dataclasses import dataclass
from typing import Callable
from urllib.parse import SplitResult, urljoin, urlsplit

from .record import Entry, Exchange, Json, now_ms

Sink = Callable[[Entry], None]
_serials = itertools.count(1)
_READ_BYTES = 1 << 20
_DATA_AGES = struct.Struct("44xI4xI")  # tcpi_last_data_sent and tcpi_last_data_recv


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


@dataclass
class Silence:
    """A request is given up once no byte has come for `limit_ms`, after the hold that it asked for."""

    hold_ms: int
    limit_ms: int


class Client:
    def __init__(
        self, actor: str, role: str, sink: Sink, trust: ssl.SSLContext, member: str = "", country: str = ""
    ) -> None:
        self._member, self._country = member, country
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
        silence: Silence | None = None,
    ) -> Exchange:
        """`body` is bytes, an `Upload`, or a value to send as JSON.

        `patience_ms` is for the whole exchange, or with `silence` only for opening the connection.
        """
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
            country=self._country,
        )

        def on_progress() -> None:
            """Called as the request leaves, and then whenever bytes come."""
            if silence and not timeout.expired():
                now = now_ms()
                if exchange.asked:
                    exchange.heard = exchange.heard or now
                exchange.asked = exchange.asked or now
                left_ms = max(0, exchange.asked + silence.hold_ms - now) + silence.limit_ms
                timeout.reschedule(asyncio.get_running_loop().time() + left_ms / 1000)

        try:
            async with asyncio.timeout(patience_ms / 1000) as timeout:
                await self._converse(exchange, url, token, upload, on_progress)
                ordered = method != "GET" and (url.endswith("/preferences") or self._role == "operator")
                if exchange.status == 307 and ordered:  # As a browser does.
                    exchange.status = 0
                    await self._converse(
                        exchange, urljoin(url, exchange.headers["location"]), token, upload, on_progress
                    )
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

    async def _converse(
        self, exchange: Exchange, url: str, token: str, upload: Upload | None, on_progress: Callable[[], None]
    ) -> None:
        target = urlsplit(url)
        connection = await self._connect(target)
        exchange.connection = connection.serial
        reusable = False
        writing = upload and asyncio.create_task(_write(upload, connection.writer, exchange))
        try:
            connection.writer.write(_request(exchange, target, token, chunked=upload is not None))
            on_progress()
            await _read_answer(connection.reader, exchange, on_progress)
            reusable = exchange.headers.get("connection", "").lower() != "close" and not upload
        finally:
            _note_kernel_times(exchange, connection)
            if writing:
                writing.cancel()
            if not reusable or self._idle.setdefault(target.netloc, connection) is not connection:
                connection.writer.transport.abort()


def _note_kernel_times(exchange: Exchange, connection: _Connection) -> None:
    with suppress(OSError, AttributeError):  # It has been closed.
        own = connection.writer.get_extra_info("socket")
        info = own.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _DATA_AGES.size)
        exchange.left, exchange.came = (now_ms() - age for age in _DATA_AGES.unpack(info))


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


async def _read_answer(
    reader: asyncio.StreamReader, exchange: Exchange, on_progress: Callable[[], None]
) -> None:
    received = bytearray()

    async def read_more() -> None:
        if not (more := await reader.read(_READ_BYTES)):
            raise EOFError
        received.extend(more)
        on_progress()

    while b"\r\n\r\n" not in received:
        await read_more()
    body_at = received.index(b"\r\n\r\n") + 4
    head = io.BytesIO(received[:body_at])
    status = int(head.readline().split()[1])
    fields = http.client.parse_headers(head)
    end = body_at + (0 if exchange.method == "HEAD" else int(fields.get("content-length", 0)))
    while len(received) < end:
        await read_more()
    exchange.body = received[body_at:].decode("latin-1")
    exchange.headers = {name.lower(): ",".join(fields.get_all(name, [])) for name in fields}
    exchange.status = status
