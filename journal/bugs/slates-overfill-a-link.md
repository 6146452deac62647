# Slates overfill a link that was carrying its audience

**Found by** the independent check, which a model wrote, as `delay.video` in the suite `overflow`. A developer, also a model, traced it from three records.

**How it showed.** Eighty viewers watch at five edges with links of 4 Mbit/s, and a third of them are in a country that is blacked out now and then.
Seeds 10112, 10113 and 10114 had 18, 9 and 4 waits of over 2.3 s. Each of the 31 followed one or more slates, and 30 were for a slate. Thirty fell while two of the five sites were down.
Most took 2.4 to 3.4 s, during which the edge answered 204 on time. Four took 8 to 10 s, on a busy host, and were not read further.

The cores were shared, but that is not the whole cause: ten of the waits came while the record shows no busy host.

**Cause.** Two things add up, by the records and by reading.

- A slate's sign is made of raw samples, so a slate took 32 KB where the match's segment took 16 KB, and an ad's 5 KB. An edge reserves its link for the match's.
- The CDN has no slates, so a blackout brings all of its viewers back to the edges' links at once, whether or not they fit.

The first matters only for video of under about 140 kbit/s at one key frame in 2 s. The second holds at any rate.

**Open.** No fix has been tried. A sign that is coded with a residual would be far smaller, and slates could be served through the CDN, since they are the same for everyone.

**Test.** `slate_of.known_issue_it_is_larger_than_a_segment_of_thin_video` is an expected failure for the size. The late video shows in the suite `overflow`, when a blackout begins while two sites are down.
