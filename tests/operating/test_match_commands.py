import json

from encoder.rig import CATALOGUE

from .support import OnACluster


class MatchCommands(OnACluster):
    def test_a_match_is_created_sold_and_ended_twice_under_one_name(self) -> None:
        catalogue = self.rig.folder / "derby.json"
        catalogue.write_text(json.dumps(CATALOGUE), encoding="utf-8-sig")
        players = self.rig.folder / "players.json"
        players.write_text('{"h9": "Inês Silva"}', encoding="utf-8-sig")
        reports, picture = self.rig.folder / "reports", self.rig.folder / "frame.pgm"
        picture.write_bytes(b"P5 16 16 255\n" + bytes(256))
        for frame in ["--frame", str(picture)], list[str]():
            self.command("create", "derby", catalogue)
            self.command("create", "derby", catalogue)
            self.command("sponsors", "derby", "Zest & Co/é", "--text", "Drink it", "--colour", "red")
            self.command("sponsors", "derby", "aurora", "--withdraw")
            listed = json.loads(self.command("sponsors", "derby", "Zest & Co/é", "--colour", "blue"))
            self.assertEqual(listed["allowed"], ["kestrel", "Zest & Co/é"])
            self.assertEqual(
                [listed["sponsors"]["Zest & Co/é"][key] for key in ("text", "colour")], ["Drink it", "blue"]
            )
            self.command("looks", "derby", "--players", players)
            self.command("looks", "derby", "--home-crest", players, status=2)
            self.assertIn("Inês Silva", self.command("looks", "derby"))
            self.command("sponsors", "derby", "ش" * 45)
            self.command("report", "derby", "--sponsor", "ش" * 45, "--out", reports, *frame)
            (page,) = reports.glob("*.html")
            self.assertEqual("<img" in page.read_text(), bool(frame), "only the first match has a frame")
            self.command("end", "derby")
            self.assertIn("has ended", self.command("sponsors", "derby", "late", status=2))
            self.command("delete", "derby", "--force")
