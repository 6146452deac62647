# An ad was garbled after a change of edge

An edge that had yet to fetch an ad sent the match in a segment's first parts. If the viewer then moved, the next edge sent the ad's later parts, which refer to frames that the player never had.
The picture was garbled until the ad's next key frame. The second edge cannot know what the first sent, and a decision that is slow to read has the same effect.

| Option | Verdict |
|---|---|
| A slate after every change of edge | It hides up to 1.6 s of a paid ad at each failover. Not built. |
| Store in the session what was sent | Video would wait for a write. Not built. |
| Start the ad's current second again | Later parts would depend on where it restarted, so parts that are asked for together could garble it anew. Not built. |
| **Send the frames since the key frame first, each lasting about 0.1 ms** | Chosen. The decoder is left the same whoever sent the earlier parts. Bands are drawn again in the same case, so this uses their flag. |

**A wrong guess.** I took such a *lead-in* to be invisible, and gave one to every remaining part, as bands do. In hls.js, 12 parts had one, and Chromium showed an old frame at the start of nearly all. It appears to keep the first of several frames that are under 1 ms apart.
Now only the first part from the new edge has one. With the match in the first part of three segments, hls.js showed 92 of the ad's other 95 frames in order, and the key frame in place of three.

So the price is one old frame when a viewer of parts changes edge inside an ad's segment, even if both edges have the ad. Safari has not been tried.
By reading, one case remains: the part with the lead-in is lost, the player gets that part from the edge that lacks the ad, and it returns for the next part. No run has shown it.
A lead-in in two parts in a row was built, and undone. It passes the expected failure, but two lost parts would still garble the picture, and every change of edge would show a second old frame. An edge that lacks the ad after a restart now [sends the viewer on](restarted-edge-showed-the-match-for-an-ad.md), which makes the case rarer.
The best mend would repeat the lead-in until TCP has confirmed a part that had one. That was not built, for two reasons. Players ask for parts ahead, so an ordinary change of edge would show several old frames in place of one. And a part that the player gave up on is confirmed all the same, if its bytes reach the device. `ad_failover.known_issue_a_lost_lead_in_is_not_made_good_in_the_next_part` is the expected failure. It checks the edge's decision, and decodes nothing.
