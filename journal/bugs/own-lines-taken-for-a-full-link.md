# Viewers' own lines were taken for a full link, which refused joins and made others late

**Found by** the overload tester and the guards tester, both models.

**How it showed.** The edge's own link had room in each case.
- With 500 KB segments and a round trip of 30 ms, an almost empty cluster refused 93 of 150 joins.
- A few viewers on lines of 3 to 5 Mbit/s made an edge "full", and 34 of 48 joins were refused.
- With 20 of 60 viewers on radio links that lose 3% of packets, video was up to 43 s late, on clean lines too.
- 12 slow viewers of 80 took the top two renditions from everyone.
- After its ten viewers lost their network, an empty edge refused 1,000 of 1,000 joins, and did not recover.

**Cause.** The send window was tuned on segments that fit in TCP's first flight, behind one queue.
- A response was overdue unless 14,600 bytes came in one round trip. Ten packets hold 14,480, and a slow line takes longer anyway.
- One lost packet of ten counted as a lost response.
- The share that was overdue refused joins by itself. Only video corrected it, but any answer kept it fresh.
- A rendition went when the slowest tenth of downloads was slow.

**Fix.**
- A probe is overdue only if TCP has repeated some of it, or it has stopped arriving while later ones arrive. The first flight comes from the
  socket. If more flights follow, seven packets of ten will do, selective acknowledgements included.
- A connection whose past loss or delay is over twice the usual teaches nothing. It is chosen by its past and the others are judged by their
  present, so they are still a fair sample of a shared link.
- Loss of under a quarter of responses cannot take the pace under one burst a period.
- The network's queue counts only while segments also wait for the window, and refuses no join. Renditions go by the fastest quarter of
  connections. A window that nothing has cut for 30 s is forgotten.

**Options.** These are failures in 24 seeds of the simulated link with small segments. The old rules fail some seeds too.

| Variant | Result |
|---|---|
| Seven packets of ten for every response, and an outlier after three repeats | 23 fail with 22 KB segments behind a short queue, which drops 2.5% where 2% is allowed |
| The whole flight for responses of up to two flights, and an outlier only after ten repeats | 5 fail, by 0.26% at most. **Kept.** |
| No floor on the pace | In 5 seeds, 5% of segments fall behind at a queue of 5 ms |
| A floor while under 10%, 25% or 50% are missing | None does. With 50% the link drops more, so 25% is **kept**. |
| Overdue only if it is late at the very look that finds a repeat | `load/short-queue` had 1,962 late in its one run, on a busy host. On a short path the repeat has arrived by then, so lateness is now remembered: none late. |

**Cost.** With 22 KB segments behind a short queue, the simulated link drops 1.9% where it dropped 1.3% (means of 48 seeds). The false alarms had
made the window more careful. Counting a response that has stalled half way did not win that back.

**Wrong guess.** That leaving out lossy connections would cost a shared link nothing. One overflow takes a whole flight from whoever
meets it, so a threshold of three packets left out the very connections that could report the next.

**Tests.** `own_lines` in tests/http, on `simulated_tcp`, which has slow start and a line for each viewer.
