"""One recording, from creating the matches to the last reading of the totals."""
import asyncio
from contextlib import closing, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Awaitable, Callable

from ..cluster import Cluster
from ..record import Writer
from . import host
from .audience import Audience
from .auditor import Auditor
from .contract import PACKAGE
from .lineups import WHOLE, Lineup
from .publisher import Publisher
from .stage import Stage

_SET_UP_S = 400  # Origins encode ads at a low priority.
_WARM_UP_S = 8
_WIND_DOWN_S = 90


@dataclass
class MatchDay:
    stage: Stage
    publishers: list[Publisher]
    audience: Audience
    matches: list[str]  # Those whose totals are read.


async def record(
    cluster: Cluster,
    path: Path,
    seed: int,
    viewers: int,
    meanwhile: Callable[[MatchDay], Awaitable[None]],
    lineup: Lineup = WHOLE,
) -> None:
    """The matches last as long as `meanwhile` does. If the end cannot be reached, the judge says so."""
    with closing(Writer(path)) as writer:
        async with asyncio.TaskGroup() as tasks:
            stage = Stage(cluster, writer.write, seed, tasks, lists_allowed=lineup.lists_allowed)
            if lineup.under_contract:
                stage.countries, stage.packages = ("GB", "FR", "US"), (PACKAGE,)
            publishers = lineup.publishers(stage)
            matches = [publisher.match for publisher in publishers]
            audience, auditor = Audience(stage, lineup.player), Auditor(stage, matches)
            async with asyncio.timeout(_SET_UP_S):
                await asyncio.gather(*(publisher.create() for publisher in publishers))
            playing = [stage.spawn(publisher.play()) for publisher in publishers]
            playing.append(stage.spawn(audience.watch(viewers, matches, hedgers=lineup.hedgers)))
            stage.spawn(auditor.watch(audience.sessions))
            stage.spawn(host.watch(writer.write, path.parent))
            await asyncio.sleep(_WARM_UP_S)
            await meanwhile(MatchDay(stage, publishers, audience, matches))
            for publisher in publishers:
                publisher.finish()
            with suppress(TimeoutError):
                async with asyncio.timeout(_WIND_DOWN_S):
                    await asyncio.wait(playing)
                    await asyncio.gather(
                        *map(audience.watch_replay, matches if lineup.under_contract else [])
                    )
                    await asyncio.sleep(lineup.rest_s)
                    await auditor.close_books(audience.sessions)
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()
