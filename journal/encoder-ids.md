# An encoder has an id, which is bound to its match

## The problem

ffmpeg's requests do not say which process sent them, or for which match of that name. So [two alike encoders were spliced](bugs/alike-encoders-are-spliced.md), and
[a segment that waited in a proxy entered a later match](bugs/operators-change-held-in-a-proxy.md). All that every encoder can be given is a URL.

## Where the identity goes

These were weighed on paper.

| Option | Why not, or why |
|---|---|
| A header | Shaka Packager can send none. |
| The Basic user's name | ffmpeg sends it only after a challenge, so each file would cost two connections. A proxy's log would not show it. |
| A secret for each encoder, stored in the match | It could be revoked by itself. But a restore from an earlier backup forgets it, and ffmpeg cannot ask for another. |
| A signed secret | Origins hold no key that edges lack, and rotating one would cut off every running encoder. |
| A name that the operator chooses | A command that is copied to the backup's host has the same one. |
| **A random id with a check over the match, as the first folder under `hls/`** | Chosen. |

Nothing is stored, so asking costs no write, a repeat is harmless, and an id outlives a restore and a rotation. The check covers the signature of the match's creation as well
as its id, since a restore can give an id out again. It also catches a URL that was cut short. Every stored path begins with the id, so the stored state needs no new field, and an origin
of the last release takes the id for an ordinary folder. It gives no access: that is still the publisher's token.

## What it replaced

A segment joined the run with the lowest sum of six costs: its lateness, its size, a hole, its name, its address, and not being live. Those are gone, and so is `X-Forwarded-For`.
An init is never taken from another encoder, and all of an encoder's tracks are one ladder with no master playlist.

Within one id there are still several tracks, and several starts, since a supervisor restarts ffmpeg with the same command. Content, playlists and names tell the tracks. Of two starts,
the later gets a segment unless it is on time for the earlier. A restart could take over at once, but its first segment is held for 2 s anyway, by when the old one has been silent for long enough.

Encoders with no id are still taken, as the last release's manual had them, so the rules that gather a ladder by folders stay for those.

## Basic credentials

| Client | With `user:password@` |
|---|---|
| Shaka Packager, through libcurl | Published with no refusal. libcurl sends Basic credentials unasked. |
| ffmpeg 5.1 | Sends no credentials and `Expect: 100-continue`, and repeats the request after a 401 that offers Basic. |

So an origin's 401 offers Basic, and that first request is neither logged nor counted as a refusal. nginx answers `100 Continue` by itself, after which ffmpeg reads nothing, so
its configuration makes the challenge. Operators' routes take no password, since a browser would remember it and send it for any page.

## What went wrong

- **The size was doing more than it seemed.** Without it, an encoder that restarted at once with another picture size had its second segment given to the first start, whose pace was nearer by
  some milliseconds. Every simulation passed, and a test of real processes found it. Hence "the later start, unless it is on time for the earlier".
- **Lateness is no evidence between tracks.** When no playlist named a segment, two commentaries changed places if their uploads did. Such a segment is now left out.
