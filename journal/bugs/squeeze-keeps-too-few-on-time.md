# A squeeze keeps under a third of the simplest players who fit on time

Open. The independent check, which a model wrote, found it.

**How it shows.** A link drops to about a third of its audience's need. Of 379 segments that it could carry, 50 to 105 are on time, where 266 are required. Over 1% of
answers also begin late.

**Cause.** Each player who waits gets a 204 about four times a second, and those take a third of the link. [The bytes](../independent-check.md#where-a-squeezed-links-bytes-went) show that
a perfect server would only just pass.

**Tried.** Serving those nearest the live edge first, and a pace for 204s, came earlier and did not mend it. Starting each burst small changed nothing: 105 and 55 against 70 and 101.

**Tests.** `independent.known_issue_overload` and `independent.known_issue_quotas` require this rule to be broken, and every rule that is not about time to hold. They only count six
about time: one is [another known issue](stale-choices-crossed-a-full-link.md), and on shared cores three of the rest broke, two by the hundred, so they are judged in the full run alone.
