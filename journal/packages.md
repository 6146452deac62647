# Packages: turns with no writes, caps, and steering toward goals

## The problem

Sponsors were to take turns for a million viewers. Changing their preferences every 30 s would be 40,000 writes a second. So the sponsor has to be a pure function of seal and session.
But a cap depends on what the session has had so far, and steering keeps changing the odds.

## Caps

| Option | Verdict |
|---|---|
| Count from the ledger's runs | Edges would disagree by a lease, and stock players have no runs. |
| A running sum of each sponsor's share | It needs the sum at the session's join, and a viewer can choose a package long after joining. |
| Fixed candidate turns, which steering can only thin out | A capped sponsor could never be raised toward a goal. |
| **The seal carries the history of the odds** | Chosen. An edge draws the session's turns again from its join, once a turn. |

The history is a list of *stages*. A package with no goal, moment or edit has one. It is cut at 8 KiB, and a session that joined before the cut gets no capped sponsor, which errs on the safe side.

Each stage is announced one segment ahead. Otherwise every waiting viewer's composite would be the wrong one at each turn. The price is that a moment starts one segment after its event.
A session's draws step by the golden ratio, so that a single viewer sees the weights too: within two turns of 60, in the test.

**A wrong guess.** I took `first_receipt` for the place of the join. In a match that can be rewound it is 0, so a late joiner's cap would have been spent before they came. Such a session's token now has the segment of its join.

**A change of country passed a cap,** since the turns were drawn again as if the viewer had always been in the new one. Drawing with no regard to country would be exact, but would leave gaps for everyone
wherever two countries have a capped sponsor each. So the token now has the country of the join, and turns are drawn for that. Abroad, a turn goes to a capped sponsor only if it would have at home.

**A cap bent the other weights.** A rehearsal found sponsors of weight 2 and 1 at 2.44 to 1. I suspected its ad break, but a model of the draws alone gave 2.49. A session reaches its cap at a particular point
of the golden sequence, which decides who gets the next few turns. Sponsors with neither cap nor goal now divide their turns by a second sequence, and the rehearsal, made longer, gave 2.003.

## Goals

A goal's share is of all turns, and not a weight. With weights, a viewer who may see no other sponsor would see this one at any weight, and the goal would be passed.
The cluster does not know when a match ends. So goals come first unless the operator gives a time, as guaranteed bookings do in an ad server.

The totals trail by up to 10 s. The origin that seals learns the yield of what it has offered, and counts the offers that are still on their way. That state is in the match's head, so any origin can go on.

These are 1,000 seeds of `packages.end_within_two_percent_of_their_goals`, with two goals each. The audience grows twentyfold in one step, receipts take 0 to 8 s, and the totals fall silent for 20 s.

| Steering | Goals missed by over 2% | Worst |
|---|---|---|
| Aim to finish in 1.5 turns, and in no less than 12 s | 67 | +42% |
| The same with 24 s | 46 | +42% |
| 12 s, and count an offer as diluted by the other goals | 18 | +40% |
| Both | 9 | +40% |
| Both, with 2 turns | 8 | +39% |
| Both, and fade the sums before adding to them | 9 | +40% |
| That, and cut a turn that would finish within 6 s | 7 | +40% |
| **That, with the match's audience in place of the cluster's** | 0 | |

The last seven were all a small match that surged beside a large one, which hid the surge in the cluster's count. So each edge's census now counts by match. For the last row the simulation's 10,000 other viewers
became 20 viewers of the same match for each viewer of the package.

That still missed by 40% when a package surged within a steady match. The census now counts each goal's own audience: those who have its package, and whose token and country allow its sponsor.
These are 1,000 seeds in which only one goal's country surges:

| The census counts | Worst miss |
|---|---|
| The package's audience | 5.5% |
| Each goal's audience | 13% |
| That, with a stronger prior for the yield | 13%, and 14% in the first test |
| **Each goal's audience, or the package's until the goal has been counted** | Under 2% |

The third row was a wrong guess. I blamed late receipts, but a goal that had just been set had an audience of 0, and was given every turn.

An ad break looked like a fall in yield, and the goal was then passed by up to 14%. Leaving viewers in ads out of the audience would plan a full share for the moment when they all come back.
So they are left out of the offers, and not out of the plan.

`scenarios/packages.toml` played 2,000 viewers on real processes, and lost a site and an origin. Both goals ended within 2%, and no turn, cap or weight was found wrong.
It did the same on 59b23d5a. With `--density 0.3`, the judge reported one goal at 11,117 of 12,000. That option shrinks the audience and not the goals, and the second package is chosen by about a quarter of the viewers, who had 42,600 turns in all.

## What it costs

Every turn is a run in the ledger: about 160 for a session, where a fixed sponsor makes one. [The report's entry](sponsor-report.md) has what that does to the bill.
