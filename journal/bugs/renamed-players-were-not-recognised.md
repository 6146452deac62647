# A native player that an app had renamed was treated as a script

**Found by** a developer, a model, by reading. Such a player could be [reset in mid-body](stale-choices-crossed-a-full-link.md), which stops it for good. In DASH, a renamed ffmpeg or mpv got a manifest that it cannot follow.

**Cause.** Players were known only by `User-Agent`, which apps set as they like.

**Fix.** An engine is also known by the headers that it sends whatever its name. We recorded what each sent under another name.

| Engine | What gives it away |
|---|---|
| FFmpeg and mpv | `Icy-MetaData` with `Accept: */*` |
| Apple's | `X-Playback-Session-Id`, by Apple's header files. It was not run. |
| GStreamer and VLC | They kept their own names in requests for segments. |

**What remains.** Android's player sends nothing of its own once it is renamed. It cannot be told from a script, which must be reset to keep the promise of 4 s.

**Tests.** `response_expiry.spares_a_native_player_that_an_app_has_renamed`. One ffmpeg in `listings.Windows` has another name. `response_expiry_test.cpp` has the expected failure for Android.
