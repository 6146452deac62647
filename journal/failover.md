# How a player leaves a silent site

The standby has since learnt to [raise the alarm](standby-alarm.md), which changes when these hedges are sent.

## The problem

The first players closed a request that was silent for 500 ms past its `wait`, and asked the next URL. That one rule failed in
two opposite ways. It was too slow for a silent site: with viewers 30 ms away on HTTPS, 1.4 s for one site and up to 2.3 s for two.
It was too quick for a starved one: viewers left 0.8 s after a segment was due, and each departure cost a connection, a lease
and a composite at a machine that was just as slow. The goals are 600 ms and 1,000 ms, with no collapse.

So silence must be noticed sooner, and being wrong about it must cost less. [The rules](../docs/players.md#failover-rules) do the
first with learnt timeouts: on a steady stream the first hedge leaves about 205 ms after the PUT. They do the second by keeping
the first request open. What remained to choose was how to reach the fallback.

## The designs

| Design | On silence |
|---|---|
| Abandon | Closes the request and asks the next URL. It is `--released-player`. |
| Hedge | Asks the first fallback too, on a new connection. Asks the second if that stays silent. |
| Race | Asks two fallbacks at once, on new connections. |
| Standby | As the hedge, on a connection that is already open. |
| Standby and race | Both. |

The rivals are in commit aad9c92, chosen by `TOUCHLINE_FAILOVER`. Each run had a VM of 8 vCPUs to itself, for servers and viewers
together. Round trips were emulated. VMs differ in speed by up to two times, so CPU compares only within one VM.

### Silent sites

`rehearse scenarios/silent.toml --density 0.2 --cost 20 --threads 1`: 18 edges, 4,320 viewers, HTTPS, and fallbacks 40 to 110 ms
away. Each cell has seeds 21 and 22. No run had a violation.

| Design | Longest wait, one site, ms | Two sites, ms | Connections | Hedges | False alarms | Bystanders hurt | Server CPU, s |
|---|---|---|---|---|---|---|---|
| Abandon | 1,474; 1,445 | 2,194; 2,306 | 16,613; 16,320 | | | 18; 7 | 355; 397 |
| Hedge | 871; 859 | 1,172; 1,138 | 18,895; 18,214 | 7,644; 6,978 | 387; 274 | 29; 100 | 361; 431 |
| Race | 964; 1,051 | 978; 1,208 | 20,986; 20,733 | 9,514; 9,342 | 500; 150 | 65; 58 | 302; 309 |
| **Standby** | 435; 403 | 1,010; 983 | 29,563; 29,669 | 5,433; 5,466 | 274; 286 | 0; 0 | 309; 288 |
| Standby and race | 586; 409 | 638; 734 | 34,004; 33,983 | 9,812; 9,656 | 293; 197 | 22; 0 | 346; 299 |

False alarms are of 501,000 segments. No design's CPU stands out from the spread between VMs. The standby added about 100 MiB
to the servers' 1,030, or 24 KiB a viewer.

We expected the plain hedge to be enough. It cannot be: 205 ms, three round trips of 110 ms and a lease are already past 600 ms.
All of a site's handshakes also reach its neighbours in the middle of their burst, which is what hurt the bystanders. Racing on new
connections doubles those handshakes, and made one silent site worse.

A standby hedge is answered in about 140 ms, so we then cut the gap before the second hedge from 230 ms to 180 ms. Three new seeds
gave 520, 531 and 463 ms for one site, and 803, 873 and 896 ms for two, with no bystander hurt.

### Starved edges

Here every alarm is false. Three sites of one edge had 4,000 viewers each, at cost 200, for 100 s. One edge ran a tenth of the time
for 24 s, and later all three did. Each pair ran on one VM.

| Plain HTTP | Late segments | Connections | Hedges | Server CPU, s |
|---|---|---|---|---|
| Hedge, against abandon | 0 against 40,763 | 31,232 against 77,797 | 17,758 | 86 against 95 |
| The same, another VM | 0 against 44,074 | 33,900 against 84,693 | 23,187 | 104 against 101 |
| Hedge, against race | 0 against 0 | 28,079 against 39,633 | 15,063 against 25,997 | 78 against 87 |
| The same, another VM | 78 against 89 | 31,125 against 42,032 | 19,698 against 29,228 | 97 against 85 |

Nearly all the hedges come in the first starved burst. After it the timeouts have widened and the budget is spent.

Over HTTPS the same test collapsed under every design, with 51,000 to 139,000 late segments. The standby made 38,000 to 74,000
connections and abandoning made 138,000 to 159,000, but neither kept the promise. The second hedge opens a new connection, and by
our arithmetic those handshakes alone need more CPU than a tenth of a core has. A player cannot tell two silent sites from two
starved ones in 200 ms, so that has to be mended at the edge, by serving open connections before handshakes.

## The choice

The standby, over HTTPS only. It meets both goals, sends the fewest hedges and hurts no bystander. Racing as well would take 200 to
300 ms off the two-site wait, which is rare and already inside its goal, and would add half again to the cost of every false alarm.
Over plain HTTP a standby would save one round trip and no CPU, for the same doubling of connections. An edge closes standby
connections when half of its limit is in use, so they cannot take a displaced viewer's place.

The browser module follows the same rules. In Chromium on loopback, one run each, the late segment came 184 ms after publishing with
the site frozen, and 487 ms with the first fallback frozen too (`tests/web/player.test.js`). Before, it was 664 and 1,262 ms.

## What else was tried, and what is left

- **Leaving a slow machine sooner when the fallback's "stay" comes quickly.** The idea was to save viewers at one starved edge beside
  healthy ones. In five pairs of HTTPS runs late segments fell three times and rose twice, and hedges rose three times. We dropped it.
  It was still in the build for the three new seeds and the starved races above.
- **Finding the due time without a clock.** The first viewer read it from `Touchline-Arrived`, so a clock step upset it for minutes.
  Treating any slow answer as "held" fails too, because a handshake looks the same. Only a 200 that follows a 204 proves when segments
  appear. That costs about 3.5 more requests at each join.
- **A join is not hedged.** One that meets a silent site waits out its second, and counts as refused: 11 to 17 in each run above.
- **A viewer who cannot hear a healthy site waits about 1.5 s, once.** Until the deadline that looks the same as a slow machine.
