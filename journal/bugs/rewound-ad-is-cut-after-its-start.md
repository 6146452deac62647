# A rewound ad is cut off after its start

**Found by** the tester of [the fix that caused it](next-edge-cut-into-an-ad.md), a model.

**How it showed.** Ten viewers had the CDN's match in a break. They went back at another edge, or at the same one after 45 s, with their sound two segments ahead of the picture. All got 2 s of the ad and then the match, and were billed only its start.
Pictures that are asked for in the order 1, 0, 2 are cut likewise. Before that fix they had the whole ad. What is billed is what was shown.

**Cause.** `had_match_in` takes the ad's first segment as missed until its picture is asked for again. So the second segment's sound gets the match, and the pictures follow it.

**Open.** No fix has been tried, and there is no expected failure. A miss could be ignored once this edge has sent that segment's sound as the ad, which would leave only the order 1, 0.
The earlier fix was kept, since it also stops tails from being billed in plain use.
