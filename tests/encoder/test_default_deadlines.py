"""Parts from a real encoder, with no more time than a real cluster gives them."""
import re

from .camera import FRAME_MS
from .test_ingest import Case
from .test_parts import outlive_two_origins


class FaultsOnTheDefaults(Case):
    def test_no_frame_is_lost_but_from_a_segment_that_closed_short(self) -> None:
        """Whether one does depends on the host's speed."""
        camera, playlist, frames = outlive_two_origins(self)
        self.assertEqual(frames, sorted(frames))
        lengths_s = [float(each) for each in re.findall(r"EXTINF:([\d.]+)", playlist)]
        lacking_s = sum(2 - each for each in lengths_s)
        lost = set(camera.numbers) - set(frames)
        print(f"{len(lost)} frames were lost, and the segments last {lengths_s}")
        self.assertLessEqual(len(lost), round(lacking_s * 1000 / FRAME_MS))
