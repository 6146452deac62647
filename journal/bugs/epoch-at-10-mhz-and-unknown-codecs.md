# Two ordinary encoders' streams did not play in some players

**Found by** a tester, a model, who published what other projects' issue trackers say that encoders send.

## Timestamps from 1970 at 10 MHz

dash.js and Shaka played nothing, and raised no error.

**Cause.** Such timestamps are about 2^54. The manifest clamped each segment's start at 2^53, since players count in doubles, but not the period's offset. With exact values Shaka stops with `JS_INTEGER_OVERFLOW`, so no manifest can mend it.

**Fix.** If any track of a match's first segment is past 2^52 ticks, the origin moves the timeline by whole seconds to begin at one hour, by the same retiming that follows an encoder's restart. Other matches keep their encoder's timestamps.
A match that began from 1970 at 90 kHz, and then gets a track at 10 MHz, is not moved.

## AC-4, DTS and Dolby Vision

One AC-4 commentary stopped Shaka even for viewers who had AAC.

**Cause.** Eleven sample entries were known. A variant with any other had no `CODECS` at all, so a player could not tell that it should pass it over.

**Fix.** AC-4, Dolby Vision, MPEG-H, DTS and ALAC are read from their boxes. Any other picture or sound is named by its sample entry's type, which is the first element of its name in RFC 6381.
Copying the encoder's own `CODECS` was the other option. But a variant's list does not say which name is whose, and some ways of publishing have no playlist.

Dolby Vision over another base still has no `SUPPLEMENTAL-CODECS`, so devices play that base.

**Tests.** `Timeline.ThatCountsFrom1970At10MHzIsMovedToWherePlayersCanCount` and `CodecString.*`. The boxes there are made by hand, since no free encoder writes them.
