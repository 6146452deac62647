"""Shows what compositing follows: ten times the viewers, then ten times the combinations.

Choices are flat and the catalogue is small, so that nearly every combination in it is watched.
"""

from functools import partial

from plays import Figures, Play, Stage, compare, parser, verdict

LANGUAGES, STATS = 10, 6
AUDIENCES = ((2400, 1), (24_000, 1), (2400, 10), (24_000, 10))  # viewers and sponsors


def measure(play: Play, seed: int) -> Figures:
    report, work = play.perform(seed, Stage.work_a_segment)
    return verdict(report) | work


def main() -> None:
    arguments = parser(__doc__)
    arguments.add_argument("program")
    options = arguments.parse_args()
    plays = {
        f"{viewers:,} viewers, {LANGUAGES * STATS * sponsors} combinations": Play(
            options.program,
            sites=1,
            machines=4,
            viewers=viewers,
            server_cores="0-3",
            worker_cores="4-7",
            match={"languages": LANGUAGES, "stats": STATS, "sponsors": sponsors},
            audience={"choice_skew": 0},
        )
        for viewers, sponsors in AUDIENCES
    }
    compare({name: partial(measure, play) for name, play in plays.items()}, options)


if __name__ == "__main__":
    main()
