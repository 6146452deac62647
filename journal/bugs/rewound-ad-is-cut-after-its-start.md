# A rewound ad is cut off after its start

**Found by** the tester of [the fix that caused it](next-edge-cut-into-an-ad.md), a model.

**How it showed.** Ten viewers had the CDN's match in a break. They went back at another edge, or at the same one after 45 s, with their sound two segments ahead of the picture. All got 2 s of the ad and then the match, and were billed only its start.
Pictures that are asked for in the order 1, 0, 2 are cut likewise. Before that fix they had the whole ad. What is billed is what was shown.

**Cause.** `had_match_in` takes the ad's first segment as missed until its picture is asked for again. So the second segment's sound gets the match, and the pictures follow it.

**Fix.** The rule that kept the match until the next ad is gone. It also kept tails from being billed, which is now done by having ads [counted from the stored set](../ads-from-the-stored-set.md).

**Test.** `house_break.a_slate_or_the_match_leaves_a_hole_that_any_edge_can_fill`.
