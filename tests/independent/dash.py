"""Reads the timelines of a DASH manifest."""
from collections import defaultdict
from xml.etree import ElementTree


def starts(manifest: str) -> dict[int, dict[int, int]]:
    """The time at which each listed segment starts, by track and then by number."""
    tracks: dict[int, dict[int, int]] = defaultdict(dict)
    for track in ElementTree.fromstring(manifest).iterfind(".//{*}Representation"):
        for template in track.iterfind("{*}SegmentTemplate"):
            number, time = int(template.attrib["startNumber"]), 0
            for run in template.iterfind(".//{*}S"):
                time = int(run.get("t", time))
                for _ in range(int(run.get("r", 0)) + 1):
                    tracks[int(track.attrib["id"])][number] = time
                    number, time = number + 1, time + int(run.attrib["d"])
    return tracks
