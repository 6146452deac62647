"""A crowd that wants more than the cluster has: large segments, and dear overlays."""
import asyncio

from ..client import Silence
from ..record import now_ms
from .audience import Audience
from .players import PatientStockPlayer, Player, SimplestPlayer
from .publisher import CATALOGUE, Publisher
from .session import Session
from .stage import Stage

SIZE = 600  # They need about 56 Mbit/s.
ARRIVING_S = 20
TRYING_S = 36  # After that, those who have not been admitted give up.
_BASE_BYTES = 20_000
_STOCK_SILENCE_MS = 10_000


class CrowdPublisher(Publisher):
    catalogue = CATALOGUE | {"cost": 10_000}

    def __init__(self, stage: Stage) -> None:
        super().__init__(stage, f"crowd-{now_ms()}", 0)

    def _base(self, number: int) -> bytes:
        """It is mostly padding, which keeps the record small."""
        return super()._base(number).ljust(_BASE_BYTES, b".")


def player(session: Session, seat: int) -> Player:
    if seat % 20 != 1:
        return SimplestPlayer(session)
    stock = PatientStockPlayer(session)
    stock.silence = Silence(0, _STOCK_SILENCE_MS)  # So that its first bytes are recorded too.
    return stock


async def watch(stage: Stage, audience: Audience, match: str, size: int, seconds: int) -> None:
    """They arrive evenly and obey `Retry-After`. Those who get in all leave after `seconds`."""
    began = now_ms()

    async def come(seat: int) -> None:
        await asyncio.sleep(ARRIVING_S * seat / size)
        session = Session(stage, f"crowd {began}.{seat}", match)
        nearest = stage.cluster.edges[seat % len(stage.cluster.edges)]
        while not (answer := await session.join_at(nearest.url)).ok:
            pause_s = int(answer.headers.get("retry-after", 1))
            if now_ms() + 1000 * pause_s > began + 1000 * TRYING_S:
                return session.aside.close()
            await asyncio.sleep(pause_s)
        await audience.admit(session, seat, began + 1000 * seconds)

    await asyncio.gather(*map(come, range(size)))
