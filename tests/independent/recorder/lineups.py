"""Which matches a recording publishes, and how each seat watches them."""
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Callable

from ..record import now_ms
from . import crowd
from .contract import AdvertisingPublisher, ArchivedPublisher
from .contract_players import CdnPlayer, DashPlayer, FullStockPlayer, NativePlayer, RewindingPlayer
from .ladder import LadderPublisher
from .parts import PartsPublisher
from .players import LivePlayer, PartsPlayer, Player, RenditionPlayer, StockPlayer
from .publisher import Publisher
from .session import Session
from .stage import Stage

_EVENT_LAGS_MS = (0, 2000, 3500)  # One match each.
_DELIVERIES_STORED_S = 14  # An edge keeps them for up to 10 s.


@dataclass
class Lineup:
    publishers: Callable[[Stage], list[Publisher]]
    player: Callable[[Session, int], Player]  # For a seat.
    viewers: int = 300
    settings: tuple[str, ...] = ()  # For `touchline up`, in place of a capacity of that many viewers.
    rest_s: int = 0  # Between the last viewer's leaving and the last readings.
    under_contract: bool = False  # With a CDN, a shared URL, countries, a package and a replay.
    hedgers: bool = True
    lists_allowed: bool = False  # As in a stage.


def usual_player(session: Session, seat: int) -> Player:
    return StockPlayer(session) if seat % 11 == 1 else LivePlayer(session)


def _publishers(kind: type[Publisher], stage: Stage) -> list[Publisher]:
    return [kind(stage, f"check-{now_ms()}-{lag}", lag) for lag in _EVENT_LAGS_MS]


WHOLE = Lineup(lambda stage: _publishers(Publisher, stage), usual_player)
PARTS = Lineup(
    lambda stage: _publishers(PartsPublisher, stage),
    lambda session, seat: PartsPlayer(session) if seat % 5 == 2 else usual_player(session, seat),
    viewers=150,
)
# Nobody watches until a case brings a crowd, and `capacity` keeps none of that out.
CROWD_ON_ALL_THREADS = Lineup(
    lambda stage: [crowd.CrowdPublisher(stage)], crowd.player, viewers=0, settings=("--capacity=4000",)
)
CROWD = replace(CROWD_ON_ALL_THREADS, settings=(*CROWD_ON_ALL_THREADS.settings, "--threads=1"))


def ladders(program: Path) -> Lineup:
    """One in whole segments and one in parts. A third of the viewers acknowledge almost nothing."""

    def publishers(stage: Stage) -> list[Publisher]:
        return [
            LadderPublisher(stage, f"ladder-{now_ms()}-{parts}", lag, program, parts)
            for lag, parts in ((0, 0), (2000, 5))
        ]

    def player(session: Session, seat: int) -> Player:
        in_parts = seat % 2 == 1
        kinds = (LivePlayer, RenditionPlayer, StockPlayer, PartsPlayer if in_parts else RenditionPlayer)
        chosen = kinds[seat // 2 % len(kinds)](session)
        chosen.hoard = [] if seat % 3 == 0 else None
        return chosen

    return Lineup(publishers, player, viewers=24, rest_s=_DELIVERIES_STORED_S)


def contract(program: Path) -> Lineup:
    """A `metadata` match whose apps take their video from the CDN, and two ladders with ads."""

    def publishers(stage: Stage) -> list[Publisher]:
        return [
            ArchivedPublisher(stage, f"archived-{now_ms()}", 2000),
            AdvertisingPublisher(stage, 0, program, parts=0, has_server=True),
            AdvertisingPublisher(stage, 1000, program, parts=5),
        ]

    def player(session: Session, seat: int) -> Player:
        special = (CdnPlayer, RenditionPlayer, PartsPlayer)[seat % 3]
        kinds = (special, CdnPlayer, FullStockPlayer, NativePlayer, DashPlayer, RewindingPlayer)
        return kinds[seat // 3 % len(kinds)](session)

    return Lineup(
        publishers, player, 72, ("--capacity=200", "--cdn-carries=video"), _DELIVERIES_STORED_S, True
    )


def overflow(program: Path) -> Lineup:
    """One ladder, whose audience is more than the links of five edges carry."""

    def player(session: Session, seat: int) -> Player:
        return (CdnPlayer, CdnPlayer, FullStockPlayer, NativePlayer, DashPlayer)[seat % 5](session)

    return replace(
        contract(program),
        publishers=lambda stage: [AdvertisingPublisher(stage, 0, program, parts=0)],
        player=player,
        viewers=80,
        settings=("--capacity=200", "--link-mbit-s=4"),
        hedgers=False,
    )
