# Everything else that users call

The live edge had all the attention, so we timed the rest, alone and 64 at once, to find the worst. The figures are
in [performance-of-the-parts.md](performance-of-the-parts.md). This page is what they showed.

## A call that had never worked

Totals by stretch seemed to be among the fastest calls, at 86,000 a second. The count of failures beside it showed
that all 182,964 answers were errors. The route and the ledger's survey both existed, but the origin never connected
them, so it always said 400. That was the worst finding, and a one-line fix. The real figure is about 700 a second.

## What looked slow

| Call | Seen | Cause | Done |
|---|---|---|---|
| A preference change or an acknowledgement, in a loop | 10 to 20 ms, and only 3,200 changes a second from 64 clients | A replica spaces urgent flushes 20 ms apart, and a client that asks again at once always meets that spacing | Nothing. We had measured the loop. After a pause it takes 4 to 6 ms, and 1,000 clients get over 15,000 a second. |
| Restarting an edge | 1.13 s, to within 10 ms every time | A replica waits 1 s before it merges, so that a flush that it has forgotten cannot complete a write | Nothing: safety needs it. |
| 1,000 receipts in one POST | About 1 ms of the edge's loop | Each receipt is parsed and its MAC checked | Nothing. It is the dearest call that a viewer can make, and the reason for the limit of 1,000. |
| Stock players | About 0.15 ms more of the edges' CPU a segment than a live viewer | A playlist poll and POSTed receipts, with no burst to batch them | Nothing. A profile was flat: 52% in the kernel, led by waking and switching, and no function of ours over 1%. |
| Starting one edge | 1.4 to 2.7 s, often longer than twelve | Not found | Nothing. |

Repeating one request misleads in both directions. An acknowledgement that is already stored can need no flush, so
new receipts are timed apart, each once. The script gets a thousand for a session by following a feed at 150 times
real speed.

## Can one client delay the live edge?

We ran one session in a loop on 32 connections beside 6,000 viewers: changing preferences, asking for old segments,
and both in turn, which asks for a new composite each time. We also dropped half the viewers' connections at once.
The headline was at most 34 ms over the quiet run of the same seed (44 ms in an earlier trial), and the quiet runs
themselves differed by 61 ms. It never passed 236 ms, and nothing was plain.

Not tried: many sessions looping together, and a loop over five minutes of old segments. These matches were
only six segments old.

## Timed again, after members and versions

The script no longer ran: it joined thousands of times as one member, who may now hold five sessions. With a member for each join it found
two calls that had become slow. These figures are from a busy host, one run each.

| Call | Seen | Cause | Done |
|---|---|---|---|
| A join | 250 ms, for most joins on a quiet cluster, and 1 to 2 ms for the rest | A member's record lies in a partition that closes after 10 s without use. A replica dropped a request for a closed partition, and left the sender to ask again. We first blamed a restart just before, and then `wrk`. | The replica handles the request once it has read the partition back: 1 to 3 ms. |
| A preference change, after a pause | 24 ms, against 4 to 6 before | It now flushes twice, for its version and for itself, and the second always met the spacing of 20 ms. | Two flushes may start in any 40 ms: 6.5 ms. The disk sees no more of them in the long run, so a client that asks again at once still waits 40 ms. |

## Timed a third time, at 1,000 edges too

On Zen 3 VMs. [That release's page](fourth-release-figures.md#other-calls) has the figures.

| Call | Seen | Cause | Done |
|---|---|---|---|
| A backup of 1,000 edges | 11.7 and 12.3 s on loopback | Edges were copied one at a time. Across a real network each costs six round trips or more, and a silent one 20 s, so by arithmetic it would take minutes. | Up to 32 at once: 1.6 and 1.8 s. An edge confirms no writes while it copies, so no two that hold the same shard are copied together. |
| A change, straight after another | 150 to 160 ms, against 40. From 1,000 clients, 5,500 a second, against 11,000. | [Two flushes in 160 ms](level-mesh.md#fewer-messages-at-1200-viewers-an-edge), which halves a busy edge's flushes | Nothing. After a pause it takes 13 ms. The script's pause had become shorter than the spacing, and read 110 ms, so it is now longer. |
| A join, or reading preferences, in a loop | 9 to 10 ms, against under 1 | 10 ms between messages to a peer | Nothing. No person notices it, but 64 looping clients get a third to a sixth of their old rate. |
| A posted receipt | 100 ms, against 4 to 7 | It waits for the next round, and then for that round's flush. | Nothing. No player waits for it. |
| `master.m3u8`, in the second run | 10 ms, against 0.1 | Probably the longer pause: the sessions had then been silent for 30 s, so each request first asked the replicas. We did not confirm it. | Nothing |
| An export by session | 2 s for 10,000 sessions on 1,000 edges | A page covers 16 shards, however few sessions they have. | Nothing. It was not timed with a full audience. |
