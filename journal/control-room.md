# How the control room gets its figures

## The problem

The page needs every site's load, spill and wait each second, from any node, at 1,000 machines. No node may talk
to all the others, and a node's traffic has to stay flat as sites are added.

## Options

Only the last was built; the others were ruled out by counting.

| Option | Cost |
|---|---|
| The page scrapes every `/metrics` | 1,000 requests a second from each open page, and the browser must reach every machine |
| Prometheus and Grafana | Right for history and alerts, and supported. But two more servers stand between a new user and a first picture. |
| Origins send the merged picture down with every heartbeat | Every edge receives bytes that grow with the number of sites, whether or not anyone looks |
| **Edges report upward on the heartbeats that already exist. The picture comes down only while an edge has been asked for it.** | An unwatched cluster pays one small note a machine a second. The first request at an edge is held for a second or two. |

## Details that matter

- A report holds the counts of its last 4 s, not totals since the start. The origin then keeps no earlier report,
  and a lost note or a restarted edge needs no special case. Four seconds is two whole bursts: with an odd window,
  rates would pulse.
- Waits travel as bucket counts, because percentiles cannot be added up across machines.
- A machine that has been silent for 3 s contributes nothing. Showing its last figures would make a dead site look
  healthy. Until then its viewers are counted twice, which shows as a blip in the viewers' line.

## What the screenshots showed

The first map drew sites at their true places. The neighbours of the killed site were 10 ms away on a plane of
80, so their rings overlapped and hid exactly the arrows that mattered. Sites are now pushed apart until an arrow
fits between them, which gives up true distances.

## Saying only what is known

- With every origin frozen the page stayed green for 15 to 22 s, because it gave up only after a 5 s time-out at each node in turn. Shorter time-outs
  would fail on slow links. A timer on the age of the last status is independent of them: the page turned grey after 2.9 s when an edge served it, and 3.0 s when an origin did.
- `drain` read each machine's `touchline_viewers`, and took no answer for no viewers. The page used the map's state alone. Now the origins decide, from the
  reports, and both read that. A stock player has no slot on a drained edge, so the edge counts its requests.
- Failing `/healthz` on a drained edge would have told load balancers, but scripts and `undrain` wait for it before they put a machine back. Hence `/readyz`.

## Load against the real limit

A site whose median wait was 600 ms showed green at "3% load": the ring was viewers against `capacity`, a setting, and the state took no
notice of waits. One plain segment, though, made a site "full". Reports now carry the [load controller's](../docs/overload.md) limit, delay and
shortage. That is 3 or 4 more bytes from an edge that is well, and about 10 from one that is not.

- The origin works the state out from those figures. A site's state is not any one machine's, so sending each machine's would add nothing.
- The delay is the worst of the report's 4 s, as the waits beside it are. The controller's own figure changes with every burst.
- A shortage is chosen by viewers, and not by the longest delay. With one starved site among three that were short of compositing, the headline
  should name what most viewers lack, and the map names each site's own.
- The alert on waits counted answers that left the edge late, and saw nothing when the queue was beyond its sockets. It now takes the median of a
  minute's delays: a plain threshold with `for` starts again at each quick burst.

Two runs on a busy host, watched in Chromium:

| Run | Shown | The viewers' own slowest 1% |
|---|---|---|
| `squeeze.toml` with viewers and rates at 0.3, at 120% of the need | Five sites `full` and one `slow`, short of network, at a quarter of their capacity. Delay 1,134 to 1,876 ms. | 1,711 ms |
| The same, at half the need | Six `full`, short of network, at 246 to 490% of their limits. Delay 3.2 to 6.0 s. | Video was late |
| One site of four left with 8% of its processor | That site `full` at 101 to 230%, short of processor in three readings of four, and of compositing in one | |
