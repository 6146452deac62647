# A replay bill earned nothing where the match had had a break

**Found by** a tester, a model, that checked its record of requests against the promises.

**How it showed.** A viewer on a replay bill was shown its sponsor in twelve segments, and the bill had eight. The four of a former ad break had no receipt.

**Cause.** In a break, a segment earns what the viewer's pod says or nothing, since the ledger keeps one receipt for it. A replay bill's creatives are all withdrawn, but its pods were still drawn from them.
So an ad was due that could never be shown. By reading, that also made an edge take a segment's earlier parts for an ad's, when a viewer of parts came from another edge.

**Fix.** A replay bill has no breaks. Edges decide that in the one place that already leaves out members who get no ads.

**Test.** `past_break.a_replay_bill_earns_for_its_sponsor_where_the_ad_was`.
