# Open: a few segments are late when a second site is lost

`restless_crowd.nor_when_a_second_is` fails on 45 of its first 500 seeds, mostly by one segment in 3,000. The seeds are fixed, so the four that CI plays pass until some change shifts their timing. Three edges are left, and their links are 97% full.

**Causes.** We logged every request and answer of six failing seeds. They show three stories.

| Seeds | Who is late | What the log shows |
|---|---|---|
| 37, 102 | A live viewer, by 70 to 470 ms | The displaced stock players each lack two segments, and the link has 3% to spare. It is busy without a gap until the late answer. Every stock request is queued as due at once, so it passes live viewers whose time is nearly up, though its own segment is not due for a second or more. |
| 105 | Three live viewers, by up to 160 ms | Stock players that had gone back took about 20 of the period's 47 answers. By reading, they go first while the seats leave slack. But the seats charge each for one segment, and it may have saved two turns. |
| 22, 25, 86 | One stock player, by seconds | It comes back from a pause, or is redirected, after its edge has gone. Living edges hold it for over 800 ms, so it hangs up and tries the next. By reading, it has lost its seniority there, and waits for what is spare. |

**Tried,** with `experiments/stock_deadline/knobs.patch`. These are the seeds that fail.

| Change | Of 1 to 300 | Of 301 to 500 |
|---|---|---|
| None | 24 | 21 |
| A stock request is due 500 ms after it came | 11 | 15 |
| Players who are far behind go last among the urgent | 26 | |
| They are never urgent | 27 | |
| The first change and the second | 24 | |
| The first and the third | 13 | |

The first was chosen on the first 300 seeds, and gained less on new ones. It is not adopted: it leaves most failures, adds a constant, and has not been played against the other crowds. Holding back those who are far behind, which seed 105 suggested, gained nothing.

**What a fix needs.** Each request should be queued by the time at which its own viewer would be late, and a seat should charge for the backlog that its viewer brings. A viewer who returns from a pause should keep its rank. Even then, the link stands idle while a lost site's viewers notice, and 3% to spare takes many periods to make that up. So the room that is kept for a lost site may have to include it.

**Test.** `restless_crowd_at_a_loss.known_issue_a_few_are_late_now_and_then_when_a_second_site_is_lost`. `TOUCHLINE_SEEDS=300` sweeps `nor_when_a_second_is`.
