# HEVC, HDR and 5.1 in one match

A final has HEVC in HDR for televisions and H.264 for the rest, with 5.1 beside stereo. Each of those used to cost the whole match a feature.

## Encryption

`cbcs` leaves each slice's header clear, and some players find the encrypted bytes by parsing that header themselves, so its length must be exact. HEVC's header depends on far more of
the parameter sets than H.264's: reference picture sets that are coded against each other, weights, and entry points. One reader (`media/hevc`) now serves encryption, bands and ads. It replaced a reader that only skipped to the transfer function.

- ffmpeg's `trace_headers` agrees on the length of every header in four kinds of stream, and ffmpeg decrypts each to the same packets. Those are tests.
- Shaka Packager 3.4.2 made the same `mdat` and `senc`, byte for byte, for three streams of 25 frames: weighted B frames, Main 10 in three slices, and no wavefronts.
- Long-term references, tiles and dependent slices are read by the standard alone. x265 makes none of them, so no stream has tried that code.

x265 3.5 hung in at least three runs of four on 160x96 grey video with `no-deblock` and a thread pool. That test's encoder now has no pool.
