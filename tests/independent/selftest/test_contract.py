"""Plants violations of the rules for a rights contract, in the honest record."""
import json
import unittest

from .. import cenc, segment
from ..judge import ads, overlays, pictures, preferences
from ..judge.history import Delivery, History
from ..record import Spell
from .honest import FIRST, MATCH, SESSION, served, totals
from .test_judge import Planting

# The first block of NIST SP 800-38A, F.2.1.
_KEY, _IV = bytes.fromhex("2b7e151628aed2a6abf7158809cf4f3c"), bytes(range(16))
_CLEAR = bytes.fromhex("6bc1bee22e409f96e93d7e117393172a")
_HIDDEN = bytes.fromhex("7649abac8119b246cee98e9b12e9197d")
_AT_CDN = "http://cdn/v1/shared/1/0/0/0.m4s"
_PERSONAL = ("language", "stats", "sponsor", "layer")


def _box(kind: bytes, *contents: bytes) -> bytes:
    return (8 + sum(map(len, contents))).to_bytes(4) + kind + b"".join(contents)


def _fragment(protected: int, block: bytes = _HIDDEN) -> bytes:
    """One picture of one slice, which has 64 bytes after its header."""
    picture = b"\0\0\0\x41\x65" + block + bytes(48)
    track = _box(
        b"traf",
        _box(b"tfhd", b"\0\0\0\x10", bytes(4), len(picture).to_bytes(4)),
        _box(b"trun", (1).to_bytes(8)),
        _box(b"sgpd", b"\1\0\0\0seig", bytes(8), b"\0\x19\1\0", bytes(16), b"\x10", _IV),
        _box(b"senc", b"\0\0\0\2\0\0\0\1\0\1", (len(picture) - protected).to_bytes(2), protected.to_bytes(4)),
    )
    return _box(b"moof", track) + _box(b"mdat", picture)


class Decrypting(unittest.TestCase):
    def test_one_block_in_ten_is_decrypted_and_clear_video_is_noticed(self) -> None:
        keys = {bytes(16).hex(): _KEY}
        self.assertEqual(cenc.decrypt(_fragment(64), keys), _fragment(64, _CLEAR))
        for clear in (_fragment(0), _fragment(64).replace(b"senc", b"free")):
            self.assertRaises(cenc.Unprotected, cenc.decrypt, clear, keys)


class Planted(Planting):
    def bar(self, began: int, country: str = "US") -> None:
        self.record.join.country = "US"
        self.record.add("operator", "PUT", f"{MATCH}/rights", began, 200, {"deny": [country]})

    def test_territories(self) -> None:
        for began, rules in ((6190, ()), (6189, ("territories.shown",))):
            self.bar(began)
            self.finds(*rules)
        self.bar(-4000)
        self.finds("territories.joined", "territories.shown")
        for country, rule in (("US", "territories.slate_earns"), ("FR", "territories.needless_slate")):
            self.bar(6000, country)
            self.record.gets[5].headers["touchline-blackout"] = "5"
            self.finds(rule, "territories.slate_earns")

    def test_screens(self) -> None:
        for copies, rules in ((0, ()), (4, ("screens.not_held",))):
            self.record.entries.append(Spell("shared", "ann", -30_000, 12_100))
            for _ in range(copies):
                self.serves_aside(3000, 0, served(0))
            self.finds(*rules)

    def test_packages(self) -> None:
        for term, value, rules in (
            ("cap_s", 8, ()),
            ("cap_s", 6, ("packages.terms",)),
            ("countries", ["GB"], ("packages.terms",)),
        ):
            package = {"sponsors": [{"sponsor": "aurora", term: value}]}
            self.record.add("operator", "PUT", f"{MATCH}/packages/{FIRST['sponsor']}", 0, 201, package)
            self.finds(*rules)

    def run_break(self, *shown: str, counted: int = 1) -> None:
        """It covers segment 5 alone."""
        record, plan = self.record, [{"creative": "boots"}, {"creative": "cola"}]
        record.add("operator", "PUT", f"{MATCH}/ads", 0, 200, {"ads": plan})
        record.add("operator", "POST", f"{MATCH}/breaks", 0, 201, body={"first_segment": 5, "end_segment": 6})
        bodies = [
            served(5, own={"ads": [name]}, overlay={"plain": True}, rounds=1, without=_PERSONAL)
            for name in shown
        ]
        record.gets[5].body = bodies[0] if bodies else served(5)
        for body in bodies[1:]:
            self.serves_aside(12_100, 5, body)
        if bodies:
            record.acknowledge(12_200, ["r5v7"], [5])
            counts = {shown[0]: {"start": counted, "first_quartile": counted}}
            record.totals.body = json.dumps(totals(24_000, aurora=4, kestrel=1) | {"ads": counts})

    def test_ads(self) -> None:
        for counted, rules in ((1, ()), (0, ("ads.lost",)), (2, ("ads.invented",))):
            self.run_break("boots", counted=counted)
            self.finds(*rules)
        self.run_break()
        self.finds("ads.missing", "ads.match_earns")
        self.run_break("tea")
        self.finds("ads.out_of_place")
        self.run_break("boots", "cola", "boots")
        self.finds("ads.pod_changes")

    def test_an_ads_rest_has_a_receipt_and_counts_only_for_a_viewer_who_began_it(self) -> None:
        def half(number: int, earns: bool = True) -> str:
            own = {"ads": ["boots"]} | ({} if earns else {"receipt": None})
            return served(number, own=own, overlay={"plain": True}, rounds=1, without=_PERSONAL)

        rules = {"bytes.plain_or_not", "ads.invented", "ads.lost"}
        for began, earns, completed, expected in (
            (True, True, 1, set[str]()),
            (True, True, 0, {"ads.lost"}),
            (False, True, 0, set[str]()),
            (False, True, 1, {"ads.invented"}),
            (False, False, 0, {"bytes.plain_or_not"}),
        ):
            self.setUp()
            self.run_break("boots")
            span = {"first_segment": 4, "end_segment": 6}
            self.record.add("operator", "POST", f"{MATCH}/breaks", 1, 201, body=span)
            if began:
                self.record.gets[4].body = half(4)
            self.record.gets[5].body = half(5, earns)
            events = dict.fromkeys(("start", "first_quartile"), int(began))
            events |= dict.fromkeys(("third_quartile", "complete"), completed)
            self.record.totals.body = json.dumps(totals(24_000) | {"ads": {"boots": events}})
            history = History(self.record.entries)
            broken = {finding.rule for judged in (overlays, ads) for finding in judged.judge(history)}
            self.assertEqual(broken & rules, expected, (began, earns, completed))

    def test_the_match_for_some_of_an_ad_is_no_reason_to_keep_it(self) -> None:
        self.run_break()
        span = {"first_segment": 4, "end_segment": 6}
        self.record.add("operator", "POST", f"{MATCH}/breaks", 1, 201, body=span)
        broken = [finding.rule for finding in ads.judge(History(self.record.entries))]
        self.assertEqual(broken.count("ads.missing"), 2)

    def test_a_viewer_of_the_cdn_may_not_get_the_plain_match_in_a_break(self) -> None:
        self.run_break()
        self.record.gets[5].body = served(
            5, own={"receipt": None}, overlay={"plain": True}, rounds=1, without=_PERSONAL
        )
        self.record.add("aside", "GET", _AT_CDN, 3000, 0)
        self.finds("ads.missing")

    def test_a_segment_from_the_cdn_shows_the_viewers_own_choices(self) -> None:
        for overlay, rules in (({}, set[str]()), ({"language": "xx"}, {"cdn.someone_elses"})):
            self.setUp()
            whole = served(0, overlay=overlay)
            got = self.record.add("aside", "GET", _AT_CDN, 3000, 200)
            got.body = whole[int.from_bytes(whole[:4].encode("latin-1")) :]
            found = {finding.rule for finding in preferences.judge(History(self.record.entries))}
            self.assertEqual(found, rules)

    def test_an_ads_part_has_a_lead_in_only_after_a_change_of_edge(self) -> None:
        def part(place: int, node: str, *ticks: int) -> Delivery:
            run = _box(b"trun", b"\0\0\1\0", *(one.to_bytes(4) for one in (len(ticks), *ticks)))
            body = served(5, own={"ads": ["boots"]}, base=_box(b"moof", _box(b"traf", run)))
            got = self.record.add("aside", "GET", f"http://{node}/5.m4s?part={place}", 100 * place, 200)
            return Delivery(got, 5, segment.parse(body.encode("latin-1")))

        for node, ticks, findings in (("a", (512, 512), 0), ("b", (1, 511, 512), 0), ("a", (1, 511, 512), 1)):
            parts = [part(0, "a", 512, 512), part(1, node, *ticks)]
            self.assertEqual(len(list(pictures.judge_lead_ins(History([]), parts))), findings)

    def test_a_proxys_error_needs_a_fault(self) -> None:
        for fault_began, edges, rules in (
            (2000, ["s3-m0"], ()),
            (2000, list[str](), ("sequence.refused",)),
            (4000, ["s3-m0"], ("sequence.refused",)),
        ):
            self.record.entries.append(Spell("fault", "", fault_began, 9000, edges=edges))
            self.record.add("aside", "GET", _AT_CDN, 3000, 502)
            self.finds(*rules)

    def test_a_failed_cdn_excuses_only_its_own_viewers(self) -> None:
        for has_used_cdn in (False, True):
            self.record.entries.append(Spell("cdn_outage", "", 9000, 15_000))
            self.record.gets[5].ended += 3000
            if has_used_cdn:
                self.record.add("aside", "GET", _AT_CDN, 9000, 0)
            self.finds(*["delay.video"] * (not has_used_cdn))

    def test_listings(self) -> None:
        for numbers, rules in (([1, 2, 3], ()), ([1, 3], ("rewind.playlist",))):
            self.record.read_playlist(9000, numbers, "?start=1")
            self.finds(*rules)
        timeline = {"first": 0, "newest": 2, "goals": [{"segment": 2, "team": "away"}]}
        self.record.add("rewound", "GET", f"{SESSION}/timeline", 7000, 200, body=timeline)
        self.finds("rewind.timeline")
        self.record.add("native", "GET", f"{SESSION}/live.m3u8", 7000, 503)
        self.finds("one_name.failed")

    def test_a_recorder_that_reads_late_is_told_from_an_answer_that_comes_late(self) -> None:
        for came, rules in ((8409, ()), (8410, ("preferences.sent_stale",))):
            self.record.add("aside", "GET", f"{SESSION}/0.m4s", 4000, 200, "", served(0), 5000, came=came)
            self.finds(*rules)
        for came, late_from, has_failed in (
            (4800, 4200, False),
            (4801, 4200, True),
            (4100, 4200, True),
            (4800, 5101, True),
        ):
            self.record.entries.append(Spell("encoder_stall", "", 4000, 6000))
            self.record.entries.append(Spell("busy_host", "the recorder's timer was late", late_from, 5300))
            url = f"{SESSION}/2.m4s?wait=200"
            self.record.add(
                "live", "GET", url, 4100, 0, took=1000, error="TimeoutError", left=4100, came=came
            )
            self.finds(*["delay.needless_failover"] * has_failed)
