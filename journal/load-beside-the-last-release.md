# The load scenarios beside the last release

28c9a5b (old) and 59b23d5a (new) ran in turn on two otherwise idle VMs of 32 AMD EPYC vCPUs, with [the same command as before](known-capacity.md#the-goals-on-the-final-code). These are all the runs.
Times are in ms. No run broke any promise but that of delay.

## Full links and slow hosts

Four scenarios ran at once, each on its own cores. The servers and the viewers had 7 and 3 in `stock-spill`, 6 and 4 in the stall, `surge` and the first `downloads`, and 3 and 3 in the rest.
The vCPUs waited for their host for at most 8 s in each round of 240 s. Each cell gives old, then new. A dash means that there is no figure.

| Scenario | Seed | Late | Plain | Refused | Peak viewers | Headline |
|---|---|---|---|---|---|---|
| `stock-spill`, stated | 9601 | -; 0 | -; 0 | -; 19,846 | -; 4,524 | -; 946 |
| | 9602 | -; 0 | -; 0 | -; 19,520 | -; 4,556 | -; 744 |
| | 9603 | -; 0 | -; 0 | -; 18,864 | -; 4,663 | -; 933 |
| `stock-spill`, unstated | 9601 | 178,602; 0 | 5,374; 0 | 9,016; 15,503 | 6,324; 5,209 | -; 1,020 |
| | 9602 | 125,397; 265 | 1; 0 | 9,258; 15,796 | 6,280; 5,131 | -; 11,562 |
| | 9603 | 38,616; 95 | 348; 0 | 10,027; 14,916 | 6,171; 5,327 | -; 5,936 |
| `stall-on-slow-hosts` | 9511 | 11,596; 311 | 42,476; **68,117** | 12; 2 | 7,200; 7,200 | -; - |
| | 9602 | 6,484; 0 | 45,731; **71,561** | 10; 1 | 7,200; 7,200 | -; - |
| | 9603 | 11,251; 898 | 43,545; **73,108** | 8; 1 | 7,200; 7,200 | -; - |
| `thin-links` | 9603 | 3,394; 0 | 34,061; 73 | 11,482; 11,351 | 2,306; 2,325 | -; 1,798 |
| `surge` | 9601 | 0; 0 | 0; 0 | 23,171; 23,146 | 2,717; 2,681 | 1,321; 1,321 |
| | 9603 | 0; 0 | 0; 0 | 23,866; 23,025 | 2,598; 2,793 | 1,445; 1,533 |
| `surge-with-nodes` | 9601 | 0; 0 | 0; 0 | 23,442; 23,501 | 2,660; 2,628 | 1,347; 1,347 |
| `short-queue` | 9601 | 0; 0 | 0; 0 | 5,056; 5,200 | 4,424; 4,407 | 1,347; 1,295 |
| | 9603 | 0; 0 | 0; 0 | 5,585; 5,540 | 4,248; 4,247 | 1,416; 1,416 |
| `downloads` | 9602 | 0; 0 | 0; 0 | 1,190; 1,197 | 1,640; 1,679 | 1,488; 1,430 |
| | 9603 | 0; 0 | 0; 0 | 772; 960 | 1,763; 1,717 | 1,564; 1,474 |
| `gigabit` | 9602 | 0; 0 | 0; 0 | 0; 0 | 1,200; 1,200 | 57; **232** |
| `full-network` | 9601 | 0; 0 | 0; 0 | 29,907; 29,229 | 3,092; 3,409 | 1,661; 1,853 |
| `full-network-with-nodes` | 9602 | 3; **393** | 0; 0 | 30,771; 30,360 | 2,918; 3,169 | 1,871; **3,987** |
| `squeeze` | 9601 | 50,031; 49,783 | 8; 0 | 514; 581 | 6,000; 6,000 | 43,865; 42,153 |
| `squeeze-short-queue` | 9602 | 55,607; **58,058** | 1; 0 | 570; 1,025 | 6,000; 5,968 | 50,422; 54,059 |
| `squeeze-with-nodes` | 9603 | 60,403; **63,515** | 18; 6 | 604; 559 | 6,000; 6,000 | 50,422; 54,059 |

**`stock-spill` meets both goals on all three seeds.** With unstated links, at most 0.08% of the answers were late, but the longest waits were 18 s and 43 s in the last two runs.

The stall now has far less late video, also on [the seed that was worse](plain-by-deadline.md#each-change). Its price is about 60% more plain video.

**Four scenarios did worse in their one pair, and none of them was profiled.** `full-network-with-nodes` admitted 9% more viewers, which may be why it was late. `gigabit` had the same median wait, and a shorter longest one.
Two of the squeezes had 4 and 5% more late video. One pair cannot tell any of these from chance.

## The other goals

The servers and the viewers had 14 and 18 cores in `rush`. `hd-final` (12 and 12 cores, in five parts) and `hd-dense` (4 and 4) ran at the same time. Those two had one server core fewer than before.
**This VM's host was busy.** The last column is how long the vCPUs waited for it, in all, during the 170 s of that seed's three scenarios.

| Scenario | Seed | Refused | Plain | Late | Peak viewers | Headline | From upload | Wait for the host, in s |
|---|---|---|---|---|---|---|---|---|
| `rush` | 9611 | 59,376; 6,050 | 514,698; 19,445 | 0; **57** | 65,029; 70,000 | -; - | -; - | 400; 417 |
| | 9612 | 67,025; 14,981 | 429,622; 7,406 | 4; **7** | 60,338; 70,000 | -; - | -; 405 | 294; 159 |
| | 9613 | 44,888; 42 | 716,675; 5 | 228; 0 | 68,293; 70,000 | -; 317 | -; 330 | 120; 210 |
| `hd-dense` | 9611 | 8,667; 12,304 | 16,901; 2 | 247; 0 | 1,228; 1,618 | -; 1,518 | -; 1,834 | |
| | 9612 | 7,834; 11,734 | 24,338; 0 | 737; 0 | 1,838; 1,847 | -; 1,474 | -; 1,763 | |
| | 9613 | 9,221; 10,683 | 14,027; 0 | 105; **190** | 1,231; 1,895 | -; 3,366 | -; 1,967 | |
| `hd-final` | 9611 | 52; 1 | 0; 0 | 0; 0 | 3,000; 3,000 | 392; 230 | 564; 396 | |
| | 9612 | 0; 0 | 0; 0 | 0; 0 | 3,000; 3,000 | 360; 202 | 540; 356 | |
| | 9613 | 0; 0 | 0; 0 | 0; 0 | 3,000; 3,000 | 292; 191 | 462; 351 | |

**Only the goal of 400 ms from the upload held here.** `rush` missed on all three seeds, although bc052079 [met it on two](plain-by-deadline.md#beside-the-last-release).
Its generator lagged by 6 to 16 ms, where it had lagged by 2. That and the wait suggest the host, but these runs were not profiled, so they do not rule out the code.
[The profiles of the two HD misses](plain-by-deadline.md#beside-the-last-release) are of bc052079.

## Not compared

`kickoff`, `lost-after-kickoff` and `own-lines` were not played in turn. Nor was any scenario outside `scenarios/load/` that the tables do not name.
