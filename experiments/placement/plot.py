"""Draws load by site over time as SVG: a panel for each design and a line for each site.

Usage: plot.py SITE_CAPACITY TITLE=LOADS.csv ... > plot.svg
Each CSV row is a second, then every site's viewers.
"""

import csv
import sys
from html import escape

WIDTH, HEIGHT, LEFT, TOP, GAP = 400, 200, 50, 34, 70
TOP_SHARE = 3.0  # of a site's capacity


def corners(points: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """Leaves out the points in the middle of a level stretch."""
    inner = zip(points, points[1:], points[2:])
    return [points[0], *(b for a, b, c in inner if not a[1] == b[1] == c[1]), points[-1]]


def panel(title: str, rows: list[list[float]], capacity: float) -> list[str]:
    """One design's plot. A site that stays over capacity for more than 10 s is red, and a lost one black."""
    end_s = rows[-1][0]

    def x(second: float) -> int:
        return round(WIDTH * second / end_s)

    def y(share: float) -> int:
        return round(HEIGHT * (1 - min(share, TOP_SHARE) / TOP_SHARE))

    parts = [f'<text y="-12" font-weight="bold">{escape(title)}</text>']
    for share in range(int(TOP_SHARE) + 1):
        parts.append(f'<path d="M0 {y(share)}H{WIDTH}" stroke="#ddd"/>')
        parts.append(f'<text x="-6" y="{y(share) + 4}" text-anchor="end">{share:.0%}</text>')
    for second in range(0, int(end_s) + 1, 60):
        parts.append(f'<text x="{x(second)}" y="{HEIGHT + 16}" text-anchor="middle">{second} s</text>')
    for site in range(1, len(rows[0])):
        shares = [row[site] / capacity for row in rows]
        colour = "#4878a8"
        if sum(share > 1 for share in shares) > 10:
            colour = "#d03020"
        elif 0 in shares[len(shares) // 4 :]:
            colour = "#000"
        line = corners([(x(row[0]), y(share)) for row, share in zip(rows, shares)])
        points = " ".join(f"{across},{down}" for across, down in line)
        parts.append(f'<polyline points="{points}" fill="none" stroke="{colour}" stroke-opacity=".7"/>')
    return parts


def main(capacity: float, panels: list[str]) -> None:
    """Prints the picture, two panels to a row."""
    height = (HEIGHT + GAP) * ((len(panels) + 1) // 2) + 20
    print(f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {2 * (WIDTH + GAP)} {height}"')
    print(' font-family="sans-serif" font-size="12"><rect width="100%" height="100%" fill="#fff"/>')
    for place, argument in enumerate(panels):
        title, path = argument.rsplit("=", 1)
        with open(path, encoding="utf-8", newline="") as file:
            rows = [[float(cell) for cell in row] for row in csv.reader(file)]
        left, top = LEFT + place % 2 * (WIDTH + GAP), TOP + place // 2 * (HEIGHT + GAP)
        print(f'<g transform="translate({left} {top})">', *panel(title, rows, capacity), "</g>", sep="\n")
    legend = (
        "Each line is a site's viewers as a share of its capacity. "
        "Black: lost. Red: over capacity for more than 10 s."
    )
    print(f'<text x="{LEFT}" y="{height - 10}">{legend}</text></svg>')


if __name__ == "__main__":
    main(float(sys.argv[1]), sys.argv[2:])
