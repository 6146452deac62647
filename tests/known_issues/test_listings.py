"""Known issues: what is listed is not what can be had."""
import re

from encoder.rig import until
from independent.segment import listed_numbers

from .case import H264, PICTURE, Case


class Listings(Case):
    def test_tracks_that_only_part_of_the_match_has(self) -> None:
        self.start(rewind_s=3600)
        session, silent = self.join(), self.make("silent.mp4", f"{PICTURE} -t 4 {H264}")
        self.ingest(silent, "--rungs=180")
        self.ingest(self.make("loud.mp4", f"{PICTURE} -f lavfi -i sine -t 14 {H264}"), "--rungs=240,180")
        master = until(lambda: self.get(session + "/master.m3u8?start=0"), lambda got: b"TYPE=AUDIO" in got)
        later = set(re.findall(r"/tracks/\d/live.m3u8", master.decode()))
        self.assertEqual(len(later), 2)
        for playlist in later:
            first = listed_numbers(self.get(f"{session}{playlist}?start=0").decode())[0]
            with self.known_issue():
                self.assertEqual(first, 0)
        self.ingest(silent, "--rungs=180 --input-option=stream_loop=3 --end")
        until(lambda: b"ENDLIST" in self.get(session + "/live.m3u8"))
        master = self.get(session + "/master.m3u8?start=0")
        with self.known_issue():
            self.assertIn(b"TYPE=AUDIO", master)

    def test_a_start_in_old_video(self) -> None:
        self.start(rewind_s=300)
        self.encode(161)
        session, newest = self.join(), self.publish(160)
        self.get(f"{session}/{newest}.m4s")
        self.rig.request("GET", session + "/manifest.mpd", headers={"User-Agent": "Lavf/59"}, timeout_s=1)
        self.get(f"{session}/{newest - 1}.m4s", "Lavf/59")
        manifest = self.get(session + "/manifest.mpd?start=100", "Lavf/59")
        with self.known_issue():  # ffmpeg starts two before the last that is counted
            self.assertIn(b' r="102"', manifest)

        long = session + "/live.m3u8?start=0"
        first = listed_numbers(self.get(long).decode())[0]
        self.upload("POST", "/end")
        ended = until(lambda: self.get(long).decode(), lambda got: "ENDLIST" in got)
        with self.known_issue():
            self.assertGreaterEqual(listed_numbers(ended)[0], first)
