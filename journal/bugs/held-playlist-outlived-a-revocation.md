# A playlist that was held outlived a revocation

**Found by** the checker of the history tester, a model, on a new seed. A session asked for a playlist and an MPD 3.1 s after it was revoked, and got both 1.4 s later. The same edge answered its request for video with 503.

**Cause,** by reading. The edge had yet to hear of the revocation, and a request passes if no majority answers. It then waited for the feed, and nothing checked it again.

**Fix.** Playlists, manifests and subtitles are checked again when their wait ends, as segments already were. An edge that has still heard nothing by then serves them.

**Test.** `held_requests.one_whose_session_is_revoked_meanwhile_is_refused`.
