"""One match for every screen: HEVC in HDR beside H.264, and 5.1 beside stereo, with bands, ads and a key."""
import array
import re
import shlex
import subprocess
from typing import Any
from urllib.parse import urljoin

from independent import segment

from .rig import CATALOGUE, until
from .test_ingest import PROGRAM, Case

BANDS = CATALOGUE | {"compositor": "pixels"}
del BANDS["cost"]
X265 = "-preset ultrafast -forced-idr 1 -x265-params log-level=none:pools=2:open-gop=0"


class Screens(Case):
    def begin(self, catalogue: Any) -> None:
        self.match = self.rig.create_match(catalogue)
        self.session = self.rig.join(self.match, self.rig.cluster.edges[0])["urls"][0]

    def operate(self, method: str, path: str, body: Any) -> None:
        origin, token = self.rig.cluster.origins[0].url, self.rig.cluster.operator_token
        answer = self.rig.request(method, origin + self.match + path, body, token, timeout_s=200)
        self.assertIn(answer.status, (200, 201), answer.body)

    def status(self) -> str:
        command = [str(PROGRAM), "status", "--cluster", str(self.rig.folder / "cluster")]
        return subprocess.run(command, capture_output=True, text=True).stdout

    def playlists(self) -> dict[str, str]:
        """By the first four letters of each track's codec."""
        master = self.get(self.session + "/master.m3u8").decode()
        urls = {urljoin(self.session + "/", each) for each in re.findall(r'[^"\s]*live\.m3u8', master)}
        named = {url: re.search(rb"hvc1|hev1|avc1|mp4a|ec-3|mp4v", self.init(url)) for url in urls}
        return {found[0].decode(): url for url, found in named.items() if found}

    def init(self, url: str) -> bytes:
        return self.get(urljoin(url, re.findall(r'MAP:URI="(.*)"', self.get(url).decode())[-1]))

    def decode(self, url: str, number: int, options: str) -> bytes:
        keys = re.findall(r'KEY:.*?URI="(.*?)"', self.get(url).decode())
        key = ["-decryption_key", self.get(urljoin(url, keys[0])).hex()] if keys else []
        played = subprocess.run(
            ["ffmpeg", "-v", "error", "-xerror", *key, "-i", "-", *options.split(), "-"],
            input=self.init(url) + self.get(urljoin(url, f"{number}.m4s")),
            capture_output=True,
        )
        self.assertEqual((played.returncode, played.stderr), (0, b""))
        return played.stdout

    def luma(self, url: str, number: int, area: str) -> list[int]:
        """In 10 bits, of the segment's last frame."""
        raw = self.decode(url, number, f"-vf format=yuv420p10,crop={area},extractplanes=y -f rawvideo")
        width, height = map(int, area.split(":")[:2])
        return list(array.array("H", raw[-2 * width * height :]))

    def show_ad(self) -> int:
        """It is white, and sounds from the left surround. Returns its first segment."""
        ad = self.make(
            "ad.mov",
            "-f lavfi -i color=white:s=64x36:r=5 -f lavfi -i aevalsrc=0|0|0|0|0.3*sin(3142*t)|0:c=5.1 -t 2",
        )
        with open(ad, "rb") as file:
            self.operate("PUT", "/creatives/white", file.read())
        edge, token = self.rig.cluster.edges[0].url, self.rig.cluster.operator_token
        until(
            lambda: b"\ntouchline_creatives_missing 0"
            in self.rig.request("GET", edge + "/metrics", token=token).body
        )
        self.operate("POST", "/breaks", {"duration_s": 2})
        return self.published()

    def test_ingest_makes_every_track_and_each_has_bands_ads_and_a_key(self) -> None:
        self.begin(BANDS | {"protection": {"scheme": "cbcs"}})
        source = self.make(
            "source.mkv",
            "-f lavfi -i color=0x808080:s=640x360:r=5 "
            "-f lavfi -i aevalsrc=0|0|0.2*sin(3000*t)|0|0|0:c=5.1:s=48000 "
            "-t 6 -pix_fmt yuv420p10 -color_trc arib-std-b67 -colorspace bt2020nc "
            f"-c:v libx265 {X265} -c:a ac3",
        )
        options = ("--rungs=360:hevc,180", "--surround")
        self.expect_exit(self.ingest(source, *options), 0)
        until(lambda: self.published() == 3)
        first = self.show_ad()
        self.expect_exit(self.ingest(source, *options), 0)
        until(lambda: self.published() == 6)

        master = self.get(self.session + "/master.m3u8").decode()
        self.assertRegex(master, r'STREAM-INF(?=.*hvc1\.2\.4[^"]*,ec-3)(?=.*640x360)(?=.*VIDEO-RANGE=HLG)')
        self.assertIn('CHANNELS="6"', master)
        tracks = self.playlists()
        self.assertEqual(sorted(tracks), ["avc1", "ec-3", "hvc1", "mp4a"])
        for url in tracks.values():
            self.assertIn(b"senc", self.get(urljoin(url, "1.m4s")))
        self.assertAlmostEqual(self.luma(tracks["hvc1"], 1, "2:2:320:50")[0], 504, delta=6)
        self.assertAlmostEqual(max(self.luma(tracks["hvc1"], 1, "640:64:0:288")), 721, delta=60)
        self.assertAlmostEqual(self.luma(tracks["hvc1"], first, "2:2:320:50")[0], 721, delta=8)
        self.assertAlmostEqual(self.luma(tracks["avc1"], first, "2:2:160:50")[0], 940, delta=8)
        for number, loud in ((1, 2), (first, 4)):
            levels = array.array("h", self.decode(tracks["ec-3"], number, "-ss 0.2 -t 1.5 -f s16le"))
            self.assertEqual([channel for channel in range(6) if max(levels[channel::6]) > 500], [loud])
        self.assertNotRegex(self.status(), rf"{self.match.rsplit('/', 1)[1]}\b.*(LEFT OUT|\n  track)")

    def publish(self, name: str, options: str) -> None:
        """Two renditions and a commentary, from ffmpeg as an outside encoder."""
        header = shlex.quote(f"Authorization: Bearer {self.rig.cluster.publisher_token}\r\n")
        subprocess.run(
            "ffmpeg -nostdin -v fatal -readrate 4 -f lavfi -i color=0x404040:s=640x360:r=5 "
            f"-f lavfi -i sine=r=48000 -t 8 -map 0 -map 0 -map 1 {options} "
            "-force_key_frames 'expr:gte(t,n_forced*2)' -f hls -hls_time 2 -hls_segment_type fmp4 "
            "-master_pl_name master.m3u8 -var_stream_map 'v:0,agroup:a v:1,agroup:a a:0,agroup:a' "
            f"-method PUT -headers {header} {self.rig.proxy_url}{self.match}/hls/{name}_%v.m3u8",
            shell=True,
        )

    def test_a_track_that_cannot_have_bands_or_ads_goes_without_and_the_others_keep_them(self) -> None:
        self.begin(BANDS)
        options = (
            "-filter:v:0 scale=320:96,pad=320:112,addroi=0:96:320:16:-1 -c:v:0 libx264 -profile:v:0 main "
            "-preset:v:0 veryfast -x264-params slice-max-mbs=120:bframes=0 -c:v:1 libx265 "
            "-preset:v:1 ultrafast -x265-params log-level=none:pools=2:scaling-list=default"
        )
        self.publish("first", options)
        until(lambda: self.published() == 4)
        first = self.show_ad()
        self.publish("second", options)
        until(lambda: self.published() > first)

        tracks = self.playlists()
        for codec, has_them in (("avc1", True), ("hev1", False)):
            parsed = segment.parse(self.get(urljoin(tracks[codec], "1.m4s")), pixels=None)
            self.assertEqual(parsed.overlay.get("compositor") == "pixels", has_them)
            self.assertEqual(self.luma(tracks[codec], first, "2:2:160:50")[0] > 900, has_them)
        self.assertEqual(len(set(self.luma(tracks["hev1"], 1, "640:360:0:0"))), 1)
        for feature in ("bands or marks", "ads"):
            self.assertRegex(self.status(), rf"\(hev1.*\) has no {feature}, since it has scaling lists")

    def test_a_track_that_cannot_be_encrypted_is_left_out_and_the_status_says_so(self) -> None:
        self.begin(CATALOGUE | {"protection": {"scheme": "cbcs"}})
        self.publish("live", "-c:v:0 libx264 -preset:v:0 ultrafast -c:v:1 mpeg4")
        until(lambda: self.published() >= 3)
        self.assertEqual(sorted(self.playlists()), ["avc1", "mp4a"])
        self.assertRegex(self.status(), "LEFT OUT: a track that got 422.*cannot be encrypted")
