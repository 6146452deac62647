"""Notes when this host was too busy for a wait to say anything about the product."""
import asyncio
import os
import tempfile
from pathlib import Path

from ..client import Sink
from ..record import Spell, now_ms

_SLOW_MS = 100


async def watch(sink: Sink, folder: Path) -> None:
    await asyncio.gather(_watch_timers(sink), _watch_cores(sink), _watch_disk(sink, folder))


async def _watch_timers(sink: Sink) -> None:
    while True:
        began = now_ms()
        await asyncio.sleep(0.02)
        if now_ms() - began > 20 + _SLOW_MS:
            sink(Spell("busy_host", "the recorder's timer was late", began, now_ms()))


def _idle_and_all_ticks() -> tuple[int, int]:
    mine = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [
        list(map(int, row[1:9]))
        for row in map(str.split, Path("/proc/stat").read_text().splitlines())
        if row[0] in mine
    ]
    return sum(row[3] + row[4] for row in rows), sum(sum(row) for row in rows)


async def _watch_cores(sink: Sink) -> None:
    while True:
        began, (idle, ticks) = now_ms(), _idle_and_all_ticks()
        await asyncio.sleep(0.5)
        later_idle, later_ticks = _idle_and_all_ticks()
        if later_idle - idle < 0.1 * (later_ticks - ticks):
            sink(Spell("busy_host", "the cores were over 90% busy", began, now_ms()))


async def _watch_disk(sink: Sink, folder: Path) -> None:
    with tempfile.TemporaryFile(dir=folder) as file:
        while True:
            began = now_ms()
            os.pwrite(file.fileno(), b"x", 0)
            await asyncio.to_thread(os.fdatasync, file.fileno())
            if now_ms() - began > _SLOW_MS:
                sink(Spell("busy_host", "a flush was slow", began, now_ms()))
            await asyncio.sleep(0.25)
