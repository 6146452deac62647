"""An encoder that sends its segments in parts, and now and then stalls or dies in the middle of one."""
import asyncio
import struct

from ..client import Upload
from ..record import Exchange, now_ms
from .publisher import SEGMENT_MS, Publisher
from .stage import sleep_until

_PATIENCE_MS = 6000
_REPEATED_FOR = 10  # Segments. So origins that are just starting are asked about one that closed short.
_STALL_EVERY, _STALL_MS = 5, 2000


class PartsPublisher(Publisher):
    """Every segment is settled in the end by repeats, so the record says how much of it was kept."""

    async def _video(self) -> None:
        start = now_ms() // SEGMENT_MS * SEGMENT_MS + SEGMENT_MS + self._phase_ms
        settling: asyncio.Task[None] | None = None
        number = 0
        broken_off: list[tuple[int, int, list[bytes]]] = []
        while self._playing:
            own_time = start + number * SEGMENT_MS
            await sleep_until(max(own_time, self.stalled_until))
            parts = [self._part() for _ in range(self._dice.choice([1, 2, 4, 4, 4, 5, 8]))]
            for old in (old for old in broken_off if 3 <= number - old[0] <= _REPEATED_FOR):
                self._stage.spawn(self._repeat(*old, first=number))
            if len(parts) > 1 and self._dice.random() < 0.25:
                broken_off.append((number, own_time, parts))
                settling = self._stage.spawn(self._die_amid(number, own_time, parts, settling))
                await asyncio.wait([settling], timeout=max(0, own_time + SEGMENT_MS - now_ms()) / 1000)
            else:
                await self._send_all(number, own_time, parts, settling)
            number += 1
        if settling:
            await settling

    async def _send_all(
        self, number: int, own_time: int, parts: list[bytes], previous: asyncio.Task[None] | None
    ) -> None:
        """Mostly to two origins at once, which is to lose nothing."""
        first = self._dice.randrange(len(self._stage.cluster.origins))
        stall_ms = _STALL_MS if len(parts) > 1 and (number + 1) % _STALL_EVERY == 0 else 0
        uploads = [
            self._upload(number, own_time, len(parts), _paced(own_time, parts, stall_ms), first + turn)
            for turn in range(2 if self._dice.random() < 0.7 else 1)
        ]
        await sleep_until(own_time + SEGMENT_MS + stall_ms)
        done, _ = await asyncio.wait(uploads, timeout=0.5, return_when="FIRST_COMPLETED")
        if previous:
            await previous
        if not any(upload.result().ok for upload in done) or self._dice.random() < 0.2:
            await self._repeat(number, own_time, parts, first + 1)

    async def _die_amid(
        self, number: int, own_time: int, parts: list[bytes], previous: asyncio.Task[None] | None
    ) -> None:
        """It comes back before the segment closes short, or after, and may have made other bytes."""
        dice = self._dice
        count, first = dice.randrange(1, len(parts)), dice.randrange(len(self._stage.cluster.origins))
        pieces = _paced(own_time, parts).pieces[:count]
        died = pieces[-1][0]
        if dice.random() < 0.5:
            pieces.append((died, parts[count][: dice.randrange(1, len(parts[count]))]))
        ending, pause_ms = dice.choice(["reset", "silence"]), dice.choice([200, 1000, 1700, 3000, 3000])
        shared = dice.choice([0, count - 1, count]) if dice.random() < 0.4 else len(parts)
        remade = parts[:shared] + [self._part() for _ in parts[shared:]]
        self._upload(number, own_time, len(parts), Upload(pieces, ending), first)
        await sleep_until(died + pause_ms)
        if previous:
            await previous
        if not (await self._repeat(number, own_time, remade, first + 1)).ok and remade != parts:
            await self._repeat(number, own_time, parts, first + 2)

    async def _repeat(self, number: int, own_time: int, parts: list[bytes], first: int) -> Exchange:
        headers = {"Touchline-Parts": str(len(parts))}
        upload = Upload([(0, part) for part in parts])
        return await self._settle("PUT", f"/segments/{number}", upload, first, own_time, headers=headers)

    def _upload(
        self, number: int, own_time: int, declared: int, upload: Upload, place: int
    ) -> asyncio.Task[Exchange]:
        cluster = self._stage.cluster
        url = f"{cluster.origins[place % len(cluster.origins)].url}/v1/matches/{self.match}/segments/{number}"
        headers = {"Touchline-Time": str(own_time), "Touchline-Parts": str(declared)}
        return self._stage.spawn(
            self._client.ask("PUT", url, upload, cluster.publisher_token, _PATIENCE_MS, headers)
        )

    def _part(self) -> bytes:
        content = self._dice.randbytes(self._dice.randrange(40, 300))
        return struct.pack(">I4s", len(content) + 8, b"mdat") + content


def _paced(own_time: int, parts: list[bytes], stall_ms: int = 0) -> Upload:
    """The stall comes before the last part."""
    times = [own_time + SEGMENT_MS * (place + 1) // len(parts) for place in range(len(parts))]
    times[-1] += stall_ms
    return Upload(list(zip(times, parts)))
