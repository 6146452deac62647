# Edges admitted viewers until their processor was full, so a lost site made video late

**Found by** the overload tester, a model. An earlier rehearsal of the final had shown the first case.

**How it showed.** The hosts had a tenth or a twentieth of a core.
- Three edges admitted 6,750 of 9,000 with nobody late. One was killed, and 420 to 722 segments were late.
- One edge admitted 800 viewers who took each segment in seven parts. Video was up to 35 s late.

**Cause.** The limit counted one write as a viewer's whole cost, and left room for lost sites only on the link. And a slow edge kept its accept
queue short at all times, so the kernel turned away half of a lost site's viewers, whose next tries came 1 and 3 s later.

**Fix.** `loop_cost` divides the loop's processor time among its viewers, stretched by as much as writes are. Joins stop where that would be 70%
after the worst allowed loss. The accept queue is shortened only once callers have waited for 500 ms, or the edge sends only plain.

**Options.**

| Variant | Result |
|---|---|
| Stop joins while the loop is awake for over 61% of the time | Simulated surges on healthy hosts had 1,500 to 6,800 refused, since joins themselves fill a loop. |
| That time, less a guess for joins | 5,094 admitted and 497 late. A process that is stopped in its sleep looks idle, and reading that is put off looks busy. |
| Processor time, with an estimate that fades by a fifth each period | 4,420 admitted and 672 late. The audience crept up at each low estimate. |
| The same, with an accept queue four times as long | 4,493 admitted, none late. |
| The highest estimate of 10 s, and a short queue only under lasting pressure. **Kept.** | 3,890 and 4,682 admitted, none late. |

**Wrong guess.** That fewer viewers would be enough. The late ones' requests took 2.9 to 3.4 s, which is a connection refused twice by a full queue.

**Cost.** A host admits about a third fewer viewers than fill it, on three or six sites.

**Tests.** `starvation.joins_leave_the_loop_room_for_a_lost_site_whatever_the_capacity_and_however_cheap_a_write_is` and
`starvation.a_lost_sites_viewers_are_not_turned_away_by_a_machine_that_is_only_slow`.
