# One player was taken for several screens

**Found by** the independent check, twice.

**How it showed.** On a starved host, a player timed out and asked the next edge, up to five times for one segment, and then got 429. So did a player that kept seeking back
within ten segments, with one request a second. [The limit](../one-screen.md) promises that one player never trips it.

**Cause.** Three requests for most segments made a session shared. That took no account of whether the copies arrived, or of how much video they came to.

| Option | Verdict |
|---|---|
| Leave out a request whose client has gone when the answer is ready | It costs every segment a system call, and misses a download that is given up halfway. Not built. |
| Leave out any answer that the edge sent late | Three screens at a busy edge would never be found. Not built. |
| Let the player mark its retries | A pirate would mark every request. Not built. |
| Count every copy only once TCP has acknowledged all of it | Every segment would pay for following it. Not built. |
| **Do that only for a session that has drawn a third copy** | Chosen. The replicas name such a session in their answers. |
| **Also require 2.5 screens' worth of video for the time that has passed** | Chosen. It covers seeking, and a starved client whose host has taken the bytes. |

**Wrong guesses.**
- Freezing an edge while a client gave up on it did not show the bug, since an edge already drops requests that were abandoned unread. Three downloads of 600 KB, each given up after 0.3 s, did show it:
  10 of 25 segments got 429 before the first change, and none after it. Three real screens were held after 20 s in both.
- The rate was at first judged once in each 14 s. Draws are reported a round or two late, so one seed of six missed three screens until the second try. The same window now goes on for up to 28 s, and 100 seeds pass.

**What remains.** One player that goes on fetching most segments three times, at over 2.5 times the speed of play, is held. Nothing tells it from three screens.

**Tests.** `one_may_give_up_on_every_segment_several_times_and_ask_again` and `one_may_keep_seeking_back_as_it_goes_on`, in `screens_test.cpp`.
