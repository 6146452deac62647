# On a modest line, a change of preferences stopped the picture

**Found by** a later viewers' tester, a model.

**How it showed.** With 3 Mbit/s in 6 s segments on a line of 4.5 Mbit/s, three changes of sponsor stopped the picture for 11.5 s in all. Six segments were downloaded twice.

**Cause.** The module emptied all but 3 s of its buffer, though a download took 4 s. It also fetched again a segment that it held if that had begun within
4 s of the change, whatever version it showed. Those repeats shared the line with the next live segment.

**Fix.** The session reads the version of a segment that it holds, and fetches it again only if that is old. The buffer also keeps twice the time that the
last live download took, up to two segments. The tester's case now has no stall and no repeat, with segments of 6 s or of 2 s. The first segment to arrive
after each change showed it, and no older version followed on the screen.

**Cost.** On that line, the video that is already buffered plays out. With 2 s segments a change showed after about 8 s.

**Not tried.** A viewer who has paused for long on such a line has many segments to fetch again, and by our reckoning can still stall. Keeping enough
to prevent that would show the old choices for minutes.

**Tests.** "just after version 2, a held segment of 2 is not fetched again" and "with downloads of 4000 ms…", in `tests/web/patience.test.js`.
