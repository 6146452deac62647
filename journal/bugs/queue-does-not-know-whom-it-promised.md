# Viewers who are behind make live viewers late

**Open.** No fix has been tried.

**Found by** the model that tested crowds.

| Trigger | What happens | Cause |
|---|---|---|
| Stock players seek back 30 s, or start behind | Live viewers are up to 9 s late. | Without `wait`, a request is never put behind. |
| Rewinders, with a CDN | Live viewers lose their overlays. | Rewinders count as part of the live burst. |
| Sites are lost in mid-burst | Some viewers have no video for a minute, beside edges with room. | A move waits for a late viewer to catch up. |

**Fix to try.** At each seal, seat viewers by how long they have watched until the segment's real bytes fill the link. Everything else gets what is spare.

**Test.** None yet.
