"""Makes up an awkward event feed: stamps that tie, go back and run ahead, and retractions of anything."""
import random

from ..record import Json

PLAYERS = {"h4": "home", "h9": "home", "a4": "away", "a7": "away"}


class EventMaker:
    def __init__(self, dice: random.Random) -> None:
        self._dice = dice
        self._incidents: list[int] = []
        self._frame_time = 0

    def batch(self, first_seq: int, time_ms: int) -> list[Json]:
        """A tracking frame, which is always later than the last, and perhaps some other events."""
        self._frame_time = max(self._frame_time + 1, time_ms)
        events = [{"seq": first_seq, "time": self._frame_time, **self._frame()}]
        while self._dice.random() < 0.25:
            events.append(self.incident(first_seq + len(events), time_ms))
        return events

    def incident(self, seq: int, time_ms: int) -> Json:
        dice = self._dice
        boundary = time_ms - time_ms % 2000 + 2000  # Segments' own times are multiples of 2 s.
        stamp = dice.choice(
            [
                time_ms,
                time_ms,
                time_ms - dice.randrange(8000),
                time_ms + dice.randrange(2500),
                boundary,
                boundary + 1,
            ]
        )
        player, team = dice.choice(list(PLAYERS.items()))
        kinds: list[Json] = [
            {"type": "goal", "team": team, "player": player},
            {"type": "card", "team": team, "player": player, "colour": "yellow"},
            {"type": "weather", "team": team, "sky": "Überraschung"},
        ]
        if self._incidents:
            kinds.append({"type": "retract", "ref": dice.choice(self._incidents[-8:])})
        return {"seq": seq, "time": stamp, **dice.choice(kinds)}

    def stored(self, events: list[Json]) -> None:
        self._incidents += [event["seq"] for event in events if event["type"] in ("goal", "card")]

    def _frame(self) -> Json:
        frame = {
            "type": "tracking",
            "players": [
                {"id": player, "team": team, **self._place()}
                for player, team in PLAYERS.items()
                if self._dice.random() < 0.95
            ],
        }
        return frame | {"ball": self._place()} if self._dice.random() < 0.9 else frame

    def _place(self) -> Json:
        return {"x": self._dice.randrange(-500, 500) / 10, "y": self._dice.randrange(-300, 300) / 10}
