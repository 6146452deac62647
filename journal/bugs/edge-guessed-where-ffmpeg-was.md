# An edge guessed where ffmpeg was in DASH

**Found by** the tester of viewing, a model. A session that had played live got the live edge for `manifest.mpd?start=10`. A player that came back to an edge played a segment twice.

**Cause.** ffmpeg reloads the manifest before each segment, and loses count if it has passed the list's end. So each edge remembered the session's next segment, listed just that far, and held the reload. That memory was wrong for a second play, and after a stay at another edge.

**Fix.** Edges remember nothing. ffmpeg starts a minute before the end of the timeline's last entry, so a last entry that lies back in time says where to start, while the first lists far past the newest segment. The request for a segment is held, and it names its own number.
The counted times lie after any real timestamp, so ffmpeg finds no place in the static manifest of an ended match, and keeps its count.

**Wrong guesses.** A redirect to a URL with a play's id cannot work: by its source, ffmpeg reloads the URL that it was first given. The first version served the held request itself, and ffmpeg skipped a segment after a stall of 7 s.
It had got 503, by our reading because a segment's deadlines run from the request's arrival. A held request is now redirected.

**Cost.** One redirect for each live segment. Trusting the number was a mistake, and [broke after any fault](ffmpeg-lost-count-in-a-fault.md).

**Test.** `listings.Windows` has two real ffmpegs in one session play through a stall to the end.
