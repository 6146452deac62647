# Edges admitted viewers until their processor was full, so a lost site made video late

Partly open.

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

## On a busy host

The first case was still late on a host that was busy with other work, and right on an idle one. The rehearsal lets an edge run for 2 ms in 20, so on busy cores it gets less than a tenth.
The kernel's scheduling counters show what each surviving edge got in the 8 s after the kill. Runs in one row were side by side.

| The host's load, on 32 cores | An edge's share of a core | Late after the kill, of 9,000 offered | Beside it |
|---|---|---|---|
| 35 | Not measured | 976 | 4,005 with only 4,500 offered |
| 42; 52 | 8.6 to 9.3%; 7.6 to 7.9% | 2,988; 459 | 53; 1,159 with `max_loop_fill=0.55` |
| 19 | 10.5% | 82 | 0 with 4,500 offered |
| 11; 21; 31 | 10.2 to 11.7% | 0; 250; 274 | 0 in all three with `max_loop_fill=0.55` |

So the thousands are the host's: it took processor from viewers who had been admitted, and the controls were late too.

For [an edge that loses its processor](slowed-edge-went-on-compositing.md) the cause is less sure. At a load of 32 it had 1,430 late, and its control with cheap overlays 5,465, so plain did not fit either. At 16 both had none.
At 40, three runs had none. At 43 to 47, three had 1,168 to 3,239, although the edges got 9 to 15% of a core: their loops also waited for one for 11 to 16% of the time. One more, begun at a load of 6, had 2,219, with no control beside it.

**What remains.** The hundreds are the product's. The lost site's viewers need new connections all at once, those wait behind the ones of the crowd that was refused, and the viewers hedge meanwhile. An edge cannot tell the two
apart before it has paid for the handshake. The simulation shows it too: about 220 late with 2,400 offered and 840 admitted, and none with 900 who all get in.

**Tried.** Joins that stop at 55% of the loop, and not 70%. It mended the three runs above, but four simulations of healthy surges and slow hosts then refused up to 2,700 joins that fit.

**Tests.** `lost_site.known_issue_its_viewers_connect_late_while_a_refused_crowd_keeps_dialling`, and its control in the same file.
