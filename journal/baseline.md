# The baseline

The tag `baseline` is commit `71f4d7547ca14e6e00ac0bbca2858724596c1700`: the first version on which the main job was seen to
work from end to end. Later versions are measured against it.

| Check | Hardware | Result |
|---|---|---|
| `rehearse final.toml --sites 6 --machines 3 --capacity 1800 --duration 180` | One VM, 8 vCPUs (AMD Zen 5), viewers included | No violation. 1,392,270 impressions acknowledged, confirmed and counted. Displaced viewers waited at most 840 ms. Headline 717 ms, and 2 joins refused. |
| `rehearse steady.toml --sites 1 --machines 25`, three runs | One VM, 32 vCPUs (AMD Zen 3), nothing else running | Headline 140, 134 and 152 ms. 1.003 composites a combination. 225 to 235 s of server CPU, 890 MiB. |
| H.264 from ffmpeg in, and ffmpeg playing a viewer's playlist | | 250 of 250 decoded frames equal |
| Join, fetch, change, acknowledge and read totals with curl | | As in the API page |

The same two rehearsals on a 32-vCPU host that was also running compilers failed with hundreds of thousands of
late segments, though no answer was wrong and the totals were exact. Two lessons came of that. The rules for
covering makers made starvation worse ([makers.md](makers.md)). And no timing here is taken on a shared host, since
even idle-priority work on the other hyperthread tripled the length of a burst.
