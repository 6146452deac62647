# The master hid HDR and channels, and gave a still card's bit rate

**Found by** model testers. HDR read as SDR, and stereo and 5.1 were `en` and `en 2`. A viewer who joined during a card was told
159 kbit/s for a rendition that then took 3,780.

**Cause.** A seal recorded only codecs, size, language and the peak so far.

**Fix.** It also has range, channels, frame rate, independence and the encoder's stated rates. That rendition now declares 3,505 kbit/s.

- A multiplex has no master playlist. A new header was planned for its rates, but FFmpeg already writes a `btrt` box into each init, so that is read.
- The first version added up the boxes of a picture and its sound. With a constant quality only the sound has a rate, and the whole
  was declared as 69 kbit/s. An existing test caught it. The sum now counts only if every track states a rate.
- An HLS variant's figure includes its sound, so the lightest commentary's is taken off.
- A measured mean would be the card's too, so `AVERAGE-BANDWIDTH` is given only where a mean is stated.
- `EXT-X-INDEPENDENT-SEGMENTS` is given while every segment has begun with a key frame that is shown first. Looking for an earlier
  frame missed an open GOP, because FFmpeg's HLS muxer moves the key frame's time back. A frame at the same time now counts too.
- HDR was at first read only from a `colr` box. With `-x265-params transfer=smpte2084`, a common recipe, FFmpeg writes no such box, so the
  sequence parameter set in the init is now read too. libavcodec could do that, but an origin loads it only for matches with bands, and stepping over
  the fields before the colours takes under 200 lines. An SEI message that prefers HLG is not read: such video is made to be shown as SDR too.
  x264 and x265 put no reference picture sets, long-term pictures, PCM or explicit scaling lists in an SPS, so no test covers those branches' results.

**Tests.** `track_details.*`, `tests/encoder/test_master.py` and `master.describes_the_picture_and_never_goes_below_its_stated_rate`.
