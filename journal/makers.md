# Who makes each composite, and who covers for whom

## The problem

A composite costs 0.3 to 0.45 ms, and a site of 30,000 viewers needs about 3,300 distinct ones a segment. That is
more work than all its writes together, so it has to be done once in the site, spread evenly, and finished within
the same 300 ms. How much sharing is worth is in [sharing.md](sharing.md). This page is about the mechanics.

## Choosing the maker

| Option | For | Against |
|---|---|---|
| Consistent hashing with bounded loads | Even, whatever the demand | Each machine sees only its own 660 combinations, so the bound needs the site's whole demand exchanged first |
| Plain rendezvous hashing | No exchange | Binomial: 132 ± 11 a maker, so the slowest of 25 is about 18% over the mean (arithmetic, not measured) |
| **Dealing the catalogue** | No exchange. Makers differ by at most one card of the catalogue (tested for 1 to 30 makers) | Adding a machine deals again |

Dealing again costs nothing that matters, since nothing is carried from one segment to the next except a few
seconds of cache. A dead maker's cards are scattered by rendezvous hashing, so that failure moves nothing else.
Dealing by plain remainder would give a site of 20 one sponsor a machine, and rare sponsors have fewer watched
combinations. So each round of the deal starts at a hashed place.

## Knowing the demand

Standing subscriptions need an unsubscribe, and repair after a restart. But a viewer's request for n+1 is
already parked 1.7 s before the base comes, and it *is* the demand. So orders are made from held requests, batched
every 500 ms. The same path serves a late joiner or a stock player, whose order is simply sent at once.

## Covering for a late maker: three wrong guesses

The first rules were: cover a maker after 150 ms of silence, or if its composites take five times as long as ours,
and pass a slow one over for 20 s. They passed on a simulated network, and fed on themselves on a busy host.

| Run (one site, 25 machines, 30,000 viewers) | Composites a combination | Headline |
|---|---|---|
| First rules, 32 cores shared with compilers (load over 100) | 4.8 | never arrived |
| First rules, 8 quiet cores | 1.96 | 1,082 ms |
| Patience grows with our own hiccups; 32 busy cores | 1.95, all 627 covers for "slow" | 1,661 ms |
| Today's rules, 8 quiet cores, 24 machines | 1.005 | 605 ms |

1. *Silence means frozen.* On a shared host it means waiting for a core, and covering takes another core. A machine
   now measures how late its own timers run, and waits eight times that, from 150 to 700 ms.
2. *Slower than us means slow.* When threads outnumber cores, some maker is always five times slower than a lucky
   one. Passing it over loads the others, who then look slow. Now at most a tenth of the site is passed over at
   once, for 2.5 s at first, and only by a machine that has finished its own work.
3. *The first composite shows the cost.* In a fault rehearsal 73 viewers got plain just after a site-mate
   restarted. The likely cause is that its first composite, which loads the library, made it refuse orders that it
   could have met. The estimate now falls at once, rises slowly, and is not used for three batches. A maker that
   lacks the base also used to refuse; now it stays silent and is covered. Both changed together.

The second guess came back once writes went before compositing. With 24 edges on 12 cores, whoever finished first had had a core to
itself, found the others slow, and took their work back onto cores that they shared: 1.05 composites a combination. An edge knows its
share of the host. It now counts itself at least as slow as that share makes it, in both rules. That gave 1.00 to 1.01.

## Silence is not enough

Covering goes by a maker's silence, so an order that it *dropped* was never covered while its other answers flowed. A
fault run found it: a machine came back on a rolled-back disk, dropped the orders for segments that it lacked, caught up a
moment later, and five viewers waited out their deadline and got plain. That may also have been behind the third
guess above. A maker now says when it drops an order. For orders lost in other ways, an idle machine takes back late work on
older segments too.

Another run gave two stock players plain at a healthy machine, just as a site-mate at a tenth of its speed was being tried
again. A maker refuses older segments when its own queue is long, and a refusal meant plain. Now the machine that asked
tries its own queue first. The refusal is our reading of the timing, since it leaves no log line; a unit test reproduces it.

A machine frozen in mid-burst counted the freeze as compositing time, concluded that it was thousands of times too slow, and
refused work on older segments as it woke. A delay of over 2 s is now left out of that measure. A unit test shows the
fault and the mend. But it was a wrong guess at what we were looking for: the plain segments that the independent check saw
from waking machines went on. Those were for viewers who had changed their choices during the freeze. The edge sent plain because
it was "too late to order again", which is only true until it is too late for everything. Ending that rule at an age of 4 s did not help either, since a
woken machine misjudges ages. It is now off for 4 s after the machine notices that it was frozen ([independent-check.md](independent-check.md)).

## A slow machine's own viewers

Its site-mates covered for a machine at a tenth of its speed, but it went on making its own viewers' composites. Most of
those viewers are there because it is their maker. They waited up to 1,780 ms, and 3 got plain. A machine cannot tell
that it is the slow one, so those who pass it over now tell it.

| It orders from its site-mates | Longest wait, one of 6 × 3 at a tenth | Composites a combination, 5 × 25 on 32 vCPUs with no fault |
|---|---|---|
| Never | 1,780 ms, 3 plain | 1.03 |
| After one complaint | not run | 1.34 |
| **While half of them complain** | 1,061 ms, none plain | 1.03 |

One complaint was the same mistake as the second guess above: on a crowded host somebody always finds somebody slow.
The cure has a price. The two site-mates now make half as much again, and in that run the bystanders who waited over
300 ms rose from 37 to 549.

## Deadlines

The plain deadline belongs to the (segment, combination), not to the request. Players are told 204 and ask again,
and a deadline for each request would start over each time. A backlog showed the other half of that: five segments
flushed together each waited out their own deadline in turn, and the last came 2,445 ms after its PUT. Now each
step still to come takes 250 ms off the deadline. [backlogs.md](backlogs.md) has the order in which they are made.
