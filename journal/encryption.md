# Encrypting a match

## The problem

No rights holder allows a final in the clear. The picture and the sound must be encrypted with bands, ladders, parts, retimed sound and plain segments,
and no later route may be able to forget it.

## Where to encrypt

| Place | Verdict |
|---|---|
| In each response | It costs AES and a copy for every viewer, and ends the sharing of buffers. Not built. |
| In each composite | The same for every combination. Separate sound and each new kind of source would need a call of its own. Not built. |
| At the origin, before the base is stored | Edges would never hold clear video. But they write silence, slates and bands, so they need the key anyway. Bases are also named by their hash, which repeats and twin encoders rely on. Not built. |
| **In `render::read_source`, as its last step** | Chosen. |

Every byte of media that an edge sends has come through that function. Compositors, caches, site peers and routes then hold only ciphertext. The
test is the catalogue's `protection`, and not whether the seal has a key, so a missing key gives no bytes. The slate was written at the same time, by
someone else, and is encrypted with no code of its own.

This works because `cbcs` starts afresh in each slice and leaves slice headers clear. The splicer reads only headers, so it takes an encrypted base. One function
had to change: `allow_other_types` removed and restored emulation prevention over a whole slice, which would have corrupted ciphertext. It now rewrites the header alone.

Three checks share no code with the writer. ffmpeg decrypts five H.264 profiles packet for packet. Its `trace_headers` filter agrees on the length of every slice header.
Given the key of one of Shaka Packager's own test files, the writer made the same bytes and subsamples for all 52 pictures and 74 sound frames.

## Keys

- **Each seal carries its key,** wrapped. So the key is a pure function of the seal, as the overlay is, and an archive of seals needs no second store. It costs about 200 bytes a
  key, or about 3 kB with PlayReady's signalling.
- **Deriving keys from `session_key` was rejected.** It would store nothing, but edges would disagree during a rotation of that secret, and a key service's keys need wrapping anyway.
  No secret was held by both origins and edges, apart from `member_secret`, which the sign-in has too. Hence `wrapping_key`.
- **Rotation counts video, not time.** The head holds the current key, the next, and when that is due. The sealing origin moves them on in the write that seals, so there is no
  extra write, and a lost race is no special case.
- **Video never waits for the key service.** The first key is fetched when the match is created. Later ones are fetched a period ahead, and a key that comes late is still announced
  half a period before it is used. An origin offers a fetched key only after the key that was current when it asked. Without that, one that seals rarely would bring back an old key.
- **A new key has a new initialisation segment,** and no `seig` sample group, since Shaka reads the key's id from `tenc`. A single DASH period will need the groups as well.

## Wrong guesses

- **That players would take the key's preload hint.** Shaka 5.3.8 takes it only for whole-file AES, and hls.js not at all. The player module does. Other players ask for a key and an init for each track
  as the playlist changes, which an edge answers from memory. A licence server still meets them within one segment.
- **That Clear Key's tag was enough for hls.js.** With that tag it waits for an `encrypted` event, and gives the event to the first key that it knows. One start in three hung with 6 s keys: those whose picture
  began just after a rotation, and whose sound just before. A `generateRequest` filter that asks by the playlist's key id cured it.

## Older nodes

An edge of 0.5.0 would serve a protected match in the clear. So each node reports a set of features, and origins refuse a feature until every node that is not removed has reported it. A silent node counts, since it
may come back. Origins pass on what they last heard, so one that restarts while a site is down does not refuse for that. An old node that is started afterwards [gets no links](bugs/old-edge-served-in-the-clear.md).

## Video that is encrypted already

It needs no key here. Three things had to learn of it: codecs are read through `frma`, `saio` is mended when a `tfdt` box grows, and sound is not cut or padded. Key tags come from the encoder's playlist, and from `pssh` boxes until that
arrives, since an encoder sends a segment before the playlist that lists it.

## Each route, on 59b23d5a

With a site killed and keys rotating, a `metadata` match's video was fetched live, from the archive, as a live and an archived I-frame, from the shared route, and through nginx as the CDN.
With the key, ffmpeg decoded the source's frames from each. Without it, it decoded none of them. `scenarios/encrypted.toml` passed on seed 7742, with no late segment among 5,554.
