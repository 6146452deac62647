"""Publishes a ladder with the overlay in the picture, through `touchline ingest`."""
import asyncio
import json
import os
import signal
from contextlib import suppress
from pathlib import Path

from .publisher import CATALOGUE, Publisher
from .stage import Stage

_RUNGS = ("360:120", "180:60")
_COLOURS = {"aurora": "#e00000", "kestrel": "#00c000", "marlin": "#0000e0", "quince": "#e0e000"}


class LadderPublisher(Publisher):
    catalogue = {key: CATALOGUE[key] for key in ("languages", "stats", "sponsors")} | {"compositor": "pixels"}
    _source = "testsrc=size=640x360:rate=25,realtime"

    def __init__(self, stage: Stage, match: str, event_lag_ms: int, program: Path, parts: int) -> None:
        super().__init__(stage, match, event_lag_ms)
        self._command = [
            str(program),
            "ingest",
            f"--cluster={stage.cluster.path}",
            f"--match={match}",
            f"--input={self._source}",
            "--input-option=f=lavfi",
            f"--rungs={','.join(_RUNGS)}",
            *([f"--parts={parts}"] if parts else []),
        ]
        self._encoder: asyncio.subprocess.Process | None = None

    async def create(self) -> None:
        await super().create()
        for sponsor, colour in _COLOURS.items():
            details = json.dumps({"colour": colour, "text": "."}).encode()
            await self._settle(
                "PUT", f"/sponsors/{sponsor}", details, 0, token=self._stage.cluster.operator_token
            )

    def finish(self) -> None:
        super().finish()
        if self._encoder and self._encoder.returncode is None:
            self._encoder.terminate()

    def upgrade_encoder(self, program: Path) -> None:
        self._command[0] = str(program)
        if self._encoder and self._encoder.returncode is None:
            self._encoder.terminate()

    def kill_encoder(self) -> None:
        """With its ffmpeg. It is started again, as a supervisor would."""
        if self._encoder and self._encoder.returncode is None:
            with suppress(ProcessLookupError):
                os.killpg(self._encoder.pid, signal.SIGKILL)

    async def _video(self) -> None:
        with (self._stage.cluster.path.parent / "logs" / f"ingest-{self.match}.log").open("ab") as log:
            try:
                while self._playing:
                    self._encoder = await asyncio.create_subprocess_exec(
                        *self._command,
                        stdin=asyncio.subprocess.DEVNULL,
                        stdout=log,
                        stderr=log,
                        start_new_session=True,
                    )
                    await self._encoder.wait()
                    await asyncio.sleep(1)
            finally:
                self.kill_encoder()
