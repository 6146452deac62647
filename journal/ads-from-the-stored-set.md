# Counting ads from the stored set

An ad's quartiles should count only for a viewer who has had the ad up to them. Up to 0.7.0 the edge decided that as it sent each segment, and gave a receipt or none.
[Four attempts](which-segments-a-session-has-had.md) ended in seven sets of ranges a session, claims on the next eight segments, and a wait of up to 400 ms before video. With no fault at all, [a bill still had 6 starts and 12 midpoints](bugs/ad-events-counted-without-a-start.md).

No fifth attempt could have worked. A request for an ad's third segment is honest if the first two are about to be asked for, and a skip if they never are. The edge must answer before it can know.

## What is built

The edge now only records. Every segment of an ad has a receipt, and **an event counts once the session's stored set holds every segment from the ad's first up to the event's own** (`sessions/model/counting.h`). The set only grows, so the counts only grow, whatever the order, the edge or the fault.

Replicas have no catalogue, so the receipt describes the *play*: the creative, its first segment and its length (`model/ad_play.h`). That fits in the two fields that a receipt already had. The sponsor's field has the creative, in a new range from 2,000. The version's field has the rest, since an ad's segment does not depend on the preferences. All of a play's receipts are then equal but for their segment, and merge into one run.

One function turns runs into what they count for, under the counters that 0.7.0 used for events. Totals, stretches, exports and the bill all go through it, so none of their formats changed.

- **Earlier data.** A receipt of 0.7.0 names its event, and counts as it did. If a segment has both kinds, the ledger keeps the lower version, and a play's is above all others. So nothing that was counted is replaced by something that may not be.
  On real processes, a ledger that 0.7.0 wrote gave the same totals, deliveries and export, and its unposted receipts still counted.
- **`delivered`** is what receipts and deliveries together count for, less what receipts alone do. To bill deliveries, count the union.
- **A segment that two ads share** has the earlier ad's receipt. The later ad needs it too, so the test for a hole ignores labels. That also means that no replacement of a label can open a hole.

| Option, by reading | Why it was not built |
|---|---|
| A second set in the record, for ads | It needs its own merging, refusal at a session's end, repair and bill. |
| Count when totals are read, at the origin | Totals are sums over sessions, and the rule needs each session's set. |
| Put the creative's length in the replicas' catalogue | A replica that is behind the feed would count otherwise than the others. |
| A receipt only at each event, listing the segments before it | The edge would again have to know what other edges had sent. |

## Beacons

Beacons used to leave when a segment reached the player, if it had a receipt. Every segment has one now, so they follow the stored set too. When an edge has stored a viewer's deliveries, it reads that break from the replicas, sends the beacons of the events that count and are not marked as *reported*, and writes the mark (`sessions/client/beacon_turns.h`).

The first idea was for a replica to answer a write with the events that the write had newly reached, which needs no mark. But receipts arrive before deliveries, so for most players no delivery would reach anything. Going by deliveries alone loses the rest of an ad at each failover, even for a player whose receipts fill the hole. With the mark, the next edge sends what the dead one had yet to, which 0.7.0 did not.

## What is shown

An edge used to keep the match on until the next ad, for a viewer who had been sent the match for an ad's start. That needed the same knowledge of other edges, and [cut rewound ads short](bugs/rewound-ad-is-cut-after-its-start.md). Now the picture goes by the seal and the pod, so such a viewer sees the ad's tail, as on television.

Three things can still put the match in an ad's place: the CDN, a creative that this edge lacks, and a pod that it cannot read in time. In the segment where one of those begins or ends, the sound and the picture can differ. [Subtitles](bugs/subtitles-in-a-break-differed-by-edge.md) ignore all three.

## What it costs

These are by counting the encodings, for one session and an ad of 30 s. None was measured.

| | 0.7.0 | Now |
|---|---|---|
| Receipts for the ad | 5 | 15 |
| Stored for them | 5 runs: 25 bytes packed, 120 in memory | 1 run: 12 bytes packed, 24 in memory |
| Stored for its deliveries | 5 runs, about 55 bytes | 1 run, about 20 bytes |
| In a round during the break | A report of about 20 bytes, and 6 more in every third | A run of 13 bytes |
| In a round outside a break | That report | Nothing |
| In each replica's memory besides | About 200 bytes | Nothing |
| Rounds of its own | One for a join, a seek, a pause, or eight segments of fast play | None |
| The longest that video waits for this | 400 ms | 0 |

So a break now has as many flushes as play does, where it had about a third for viewers with the same pod. With an ad server, an edge also makes one read and at most one write for each of its shards every 5 s of a break, and a session stores one more range for each break.
`src/` lost 1,018 lines and gained 543.

**One hole voids the rest of the ad.** In an ad of 30 s, the events are in segments 0, 3, 7, 11 and 14 of 15. One segment that is never acknowledged voids 2.7 of the five on average, where it used to void 0.33. The players repeat each receipt until it is confirmed, so a hole takes a real skip, a hidden page, or a player that dies with receipts in hand.

**A failed edge costs more for players that send no receipts.** It loses its last 5 to 10 s of deliveries, as before. The rest of that one ad is then missing from `delivered`, which says that it is incomplete, and has no beacons. Storing deliveries sooner would narrow that, and only storing each before the next is sent would close it.

**Beacons are 5 to 10 s later.** A stock player fetches about that far ahead of what it shows, so for those they are nearer the truth than they were.
