"""What viewers' master playlists say of real encoders' tracks."""
import re
import subprocess

from .rig import until
from .test_ingest import PROGRAM, Case
from .test_tracks import attributes
from .test_uploads import encoded


class Master(Case):
    def listed(self, tag: str) -> list[dict[str, str]]:
        master = self.get(f"{self.session}/master.m3u8").decode()
        return [attributes(line) for line in re.findall(f"^#EXT-X-{tag}:(.*)", master, re.M)]

    def expect_the_rates_of_play_during_a_still_card(self, *options: str) -> None:
        card = self.make("card.mp4", "-f lavfi -i color=navy:s=426x240:r=25 -f lavfi -i sine -t 4")
        self.expect_exit(self.ingest(card, "--end", "--rungs", "240:1000,180:500", *options), 0)
        for variant, rate in zip(self.listed("STREAM-INF"), (1_128_000, 628_000), strict=True):
            self.assertTrue(1.05 < int(variant["BANDWIDTH"]) / rate < 1.25, variant)
            self.assertTrue(1 < int(variant["AVERAGE-BANDWIDTH"]) / rate < 1.05, variant)
            self.assertEqual(variant["FRAME-RATE"], "25.000")
        self.assertEqual([each["CHANNELS"] for each in self.listed("MEDIA")], ["2"])
        self.assertIn(b"TARGETDURATION:4\n", self.get(f"{self.session}/live.m3u8"))

    def test_ingest_states_its_rates(self) -> None:
        self.expect_the_rates_of_play_during_a_still_card()

    def test_ingest_states_its_rates_in_parts(self) -> None:
        self.expect_the_rates_of_play_during_a_still_card("--parts", "5")

    def test_ingest_carries_an_audio_description_that_comes_first_as_such(self) -> None:
        inputs = (
            "-f lavfi -i testsrc=s=320x180:r=10 -f lavfi -i sine -t 4 -map 0 -map 1 -map 1 -c:v libx264 "
            "-pix_fmt yuv420p -preset ultrafast -g 20 -c:a aac -metadata:s:a language=eng"
        )
        flagged = self.make("flagged.ts", f"{inputs} -disposition:a:0 visual_impaired")
        dash = self.make("roles.mpd", f"{inputs} -metadata:s:1 role=description -hls_playlist 1")
        hls = self.folder / "master.m3u8"
        described = "public.accessibility.describes-video"
        hls.write_text(hls.read_text().replace("TYPE=AUDIO", f'TYPE=AUDIO,CHARACTERISTICS="{described}"', 1))
        for source, parts in ((flagged, 1), (flagged, 5), (dash, 1), (str(hls), 1)):
            with self.subTest(source=source, parts=parts):
                self.match = self.rig.create_match()
                self.session = self.rig.join(self.match, self.rig.cluster.edges[0])["urls"][0]
                self.expect_exit(self.ingest(source, "--end", "--parts", str(parts)), 0)
                self.assertCountEqual(
                    [(each["DEFAULT"], each.get("CHARACTERISTICS")) for each in self.listed("MEDIA")],
                    [("YES", None), ("NO", described)],
                )

    def test_dash_roles_are_carried_or_listed_as_left_out(self) -> None:
        files = dict(
            encoded(
                output="-filter_complex split[a][b];[a]scale=32:18[c];sine,asplit=3[s][t][u] -map [c] "
                "-map [b] -map [s] -map [t] -map [u] -metadata:s:0 role=sign -metadata:s:2 role=description "
                "-metadata:s:a language=eng -f dash -seg_duration 2"
            )
        )
        files["init-stream4.m4s"] = files["init-stream4.m4s"].replace(b"soun", b"meta")
        for name in sorted(files, key=lambda name: (name.startswith("chunk"), name.rsplit("-")[-1])):
            path, token = f"{self.match}/hls/{name}", self.rig.cluster.publisher_token
            self.assertIn(self.rig.request_anywhere("PUT", path, files[name], token).status, (200, 201), name)
        until(lambda: self.published() == 6)
        self.assertEqual([each["RESOLUTION"] for each in self.listed("STREAM-INF")], ["64x36"])
        self.assertEqual(
            [(each["DEFAULT"], each.get("CHARACTERISTICS")) for each in self.listed("MEDIA")],
            [("YES", None), ("NO", "public.accessibility.describes-video")],
        )
        command = [str(PROGRAM), "status", f"--cluster={self.rig.folder / 'cluster'}"]
        said = b"LEFT OUT: video with sign language, tracks that are neither video nor sound"
        until(lambda: said in subprocess.run(command, capture_output=True).stdout)
