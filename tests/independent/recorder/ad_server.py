"""A VAST server that draws a new order for every request, so two edges that both ask will disagree."""
import asyncio
import random
from contextlib import closing, suppress


async def start(dice: random.Random) -> tuple[asyncio.Server, str]:
    """Returns it with the URL for a match's plan."""

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError):
            request = await reader.readuntil(b"\r\n\r\n")
            offered = ["boots", "cola", *(["tea"] if b"country=GB" in request else [])]
            ads = "".join(
                f'<Ad id="{name}" sequence="{place}">'
                "<InLine><Creatives><Creative><Linear/></Creative></Creatives></InLine></Ad>"
                for place, name in enumerate(dice.sample(offered, 2), 1)
            )
            writer.write(f"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n<VAST>{ads}</VAST>".encode())

    server = await asyncio.start_server(answer, "127.0.0.1")
    return server, f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/vast?country=[COUNTRY]"
