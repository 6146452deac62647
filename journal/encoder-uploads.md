# Sorting an encoder's uploads by their content

## The problem

a79dc75 sealed each upload under `hls/` as it was handled, and believed the number in its name. ffmpeg opens a connection for
each file, never reads an answer and never repeats, so its uploads race each other as soon as there is a load balancer.
`tests/encoder/test_uploads.py` shows these on a79dc75:

| Uploads | a79dc75 played |
|---|---|
| 0 1 2 1 3 5 4 | 0 1 2 1 3 5 4 |
| A backup, started 1 s later | Frames 0, 1000 (the backup's), 50, … |
| Two renditions, four segments each | Seven segments under two inits |
| Separate audio | Nine segments of sound and picture in turn |
| Segment 0 before its init | A 409 that ffmpeg ignored |

## Where a segment waits for its turn

| Option | Why not, or why |
|---|---|
| Hold the request in the origin's memory until its predecessor is sealed | Reasoned, not built. The held segment dies with its origin. A client that waits for each answer can never send the missing segment. A proxy's timeout fires on every hold. And no origin sees the other two's uploads, which is needed to tell a backup from a restart. |
| Elect one origin for each match, and forward to it | Reasoned, not built. It puts a failure detector on the video's path, which sealing was designed to avoid. |
| Store the bytes, and list the segment in the video head | Chosen. A 2xx still means that two origins have it. All origins see one state, and the rules are plain functions of it, which the simulator runs. A segment that carries on is staged and sealed in the same transaction, so the steady case is still one write. |

It costs about 2.5 KB in the video head for each run, one more write for each resent init, and one for each segment of a backup.

## Whose segment it is

Nothing in ffmpeg's requests identifies the process, so its folder does: see [encoder-ids.md](encoder-ids.md). Folders separate strictly, and within a folder the boxes
decide: the tracks must fit the init, and the segment must fill a free place on a run's media timeline. `mfhd` counts from 1
at each start, which tells a first segment from one that overtook it.

Two starts of one encoder can both have that place free. Then the name and the transit time choose. Test-decoding a frame would tell two picture sizes apart for certain, but needs a decoder in
the program that faces the internet.

An init says nothing of what it follows, and ffmpeg's has always "gone" by the time it is read, so neither rule for late
writes can apply. Instead an init changes nothing until a run begins with it. A run that carries on keeps its own.

## The waits

| Wait | Length | Reason |
|---|---|---|
| For a missing segment | 3 s | nginx tries three origins for 1 s each. Longer would add to every real loss. |
| Before a takeover | Two segments and 0.5 s | One lost segment must not switch encoders. |

A standby's segments are refused until the live encoder is overdue. Storing them all would close the gap of up to 2.5 s at a
takeover, but would double the origins' disk writes and confirm bytes that are then dropped.

## nginx

Twenty segments of 750 KB at eight times real speed, from ffmpeg 5.1 to nginx 1.22 on loopback, one run each:

| TLS | Arrived |
|---|---|
| 1.3, `ssl_session_tickets off` and `ssl_session_cache off` | 18 |
| 1.2 | 20 |
| 1.3, `ssl_conf_command NumTickets 0` | 20 |

The obvious setting is not enough. Presumably nginx still sends a stateful ticket.

## What went wrong

- **An init's write did not know itself.** With a transaction that ran twice, it wrote again for ever and blocked its queue.
  The 40 seeds of delays, repeats and doubled transactions found it at once. Every encoder request now signs its write.
- **A resent init can be handled before the segment that it follows.** The first rule for "this encoder resends" assumed the
  other order, so a resend looked like a restart, and the next real restart took the old init.
- **A repeat of segment 0 after a resent init looks like a restart with the same bytes,** which test patterns really produce.
  Time alone could not separate them. Such a run is now forgotten as soon as the live one carries on.
- **Audio that started first kept the picture out:** the video was refused as its second rendition. The simulated test had
  sent the video's init earlier than ffmpeg does. Only the test with real ffmpeg found it.

## The run under faults

`cd tests && python3 -m encoder ../build/release/touchline --seconds 600`, once on 7195d18, on a shared and busy host.
Twelve viewers each got all 15,000 frames in 300 segments, with no discontinuity. Own times were -3 to +78 ms from the
picture, no goal was early, and each origin counted 3,600 of 3,600 impressions.

## Room for parts and tracks

A run is one track of one encoder. A ladder needs one seal to take a segment from each of several runs, where a second run
is now refused. A part would be a staged entry that adjoins the one before it.
