"""Known issues: input is accepted, and then misread."""
import subprocess

from encoder.rig import until

from .case import H264, PICTURE, Case

_SOUND = "-f lavfi -i sine"


class Input(Case):
    def test_an_audio_description_that_comes_first(self) -> None:
        self.start()
        streams = "-map 0 -map 1 -map 1 -metadata:s:a language=eng -disposition:a:0 visual_impaired"
        self.ingest(self.make("a.ts", f"{PICTURE} {_SOUND} -t 4 {streams} {H264} -c:a aac"))
        master = self.get(self.join() + "/master.m3u8")
        self.assertIn(b"TYPE=AUDIO", master)
        with self.known_issue():
            self.assertIn(b"describes-video", master)

    def test_a_drawing_among_subtitles(self) -> None:
        self.start()
        (self.rig.folder / "a.srt").write_text("1\n00:00:00,500 --> 00:00:01,500\nWORDS\n")
        styled = self.make("a.ass", "-i a.srt")
        styled.write_text(styled.read_text().replace("WORDS", r"Goal{\p1}m 0 0 l 9 0 9 9{\p0}"))
        self.ingest(self.make("a.mkv", f"{PICTURE} -i a.ass -t 6 {H264} -c:s copy"))
        cues = self.get(self.join() + "/subtitles/0/0.vtt")
        self.assertIn(b"Goal", cues)
        with self.known_issue():
            self.assertNotIn(b"m 0 0", cues)

    def test_a_slate_of_avc3(self) -> None:
        self.start()
        self.encode(2, "-tag:v avc3")
        answer = self._slate()
        with self.known_issue():
            self.assertEqual(answer, 200)

    def test_a_slate_of_mp3(self) -> None:
        self.start()
        self.encode(2, f"{_SOUND} -c:a mp3")
        answer = self._slate()
        with self.known_issue():  # it is filled with AAC
            self.assertEqual(answer, 403)

    def _slate(self) -> int:
        session = self.join()
        self.get(f"{session}/{self.publish()}.m4s")
        until(lambda: self.match.ask("PUT", "/rights", {"allow": ["GB"]}).status == 200)
        return until(
            lambda: self.rig.request("GET", session + "/0.m4s"),
            lambda got: got.status == 403 or "Touchline-Blackout" in got.headers,
        ).status

    def test_saving_a_protected_match(self) -> None:
        self.start(protection={"scheme": "cbcs"}, rewind_s=300)
        self.encode(3)
        self.publish(3)
        self.upload("POST", "/end")
        until(lambda: "replay" in self.rig.join(self.match.path, self.rig.cluster.edges[0]))
        saved = self.rig.folder / "saved.mp4"
        done = self.command(f"watch --match {self.match.name} --segments 2 --output {saved}")
        decoded = subprocess.run(f"ffmpeg -v error -i {saved} -f null -".split(), capture_output=True)
        with self.known_issue():
            self.assertTrue(done.returncode != 0 or not decoded.stderr)
