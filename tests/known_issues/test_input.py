"""Known issues: input is accepted, and then misread."""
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
