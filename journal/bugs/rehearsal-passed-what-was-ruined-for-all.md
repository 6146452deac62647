# A rehearsal passed video that was ruined for every viewer alike

**Found by** the tester of drills, a model, with a proxy between the edges and the viewers.

**How it showed.** Each of these gave exit status 0 and no violation.

| The proxy | Cause |
|---|---|
| Zeroed every init's decoder settings, so that ffmpeg decoded no frame | An init was compared with the first copy that the worker had seen. Those of sound were never fetched. |
| Zeroed every ad's sound, and overwrote all but its key frames | Ads were compared with their first copy too. Only key frames were decoded. |
| Answered 404 for all sound at the CDN | The fetcher turned that into "the viewer has left", and the note that remained was no violation. |

**Cause.** Agreement between viewers was taken for correctness. A fault in the ad encoder or the splicer is the same for everybody.

**Fix.**

- The coordinator sends each track's init with segment 0. What a viewer gets must have the same format, under the match's key if it has one. Samples are decoded with the published init, so no check is skipped for want of one.
- Each ad has a tone that says which ad and which second it is. Each worker decodes every distinct second once, the sound on its loop and the picture on its sampler's thread, which never drops an ad.
- The fetcher asks again when the CDN fails, so the wait is judged. A 404 or 410 from the CDN is a violation, as it is from an edge.
- The match's sound in a break is excused only if that segment's picture came from the CDN. Any CDN in the scenario used to excuse it.

**Options,** by reasoning. The coordinator could prepare the ads itself and send their digests. That would run the very code under test, and so agree with its faults.

**Tests.** `LadderCheck.CatchesAnInitThatIsNotThePublishedOne…`, which was an expected failure, and the end of `LadderCheck.InABreakPassesOnly…`.
