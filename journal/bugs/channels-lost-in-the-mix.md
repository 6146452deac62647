# `ingest` lost channels of sound, and with 10 or 12 the match was silent

**Found by** a tester of real sources, a model, with a tone in each channel.

**How it showed.** Of 8 channels in SMPTE 302M, three were lost, and of 16 in MXF, eight. With 10 there was silence. The rest was 8 to 17 dB quieter, and nothing was reported.

**Cause.** We gave unlabelled channels the surround layout of that count, and 302M's decoder makes one up. libswresample's downmix drops low-frequency, height and
downmix channels. There is no layout of 10, and we ignored the error.

**Fix.** `downmix` takes unlabelled channels as pairs. Surround sound keeps the library's weights, and a channel that those would drop goes to both sides at half level.

| Against clipping | Outcome, by arithmetic |
|---|---|
| Divide by the sum of the weights, as before | One live pair among 16 channels, which is the usual case, is 18 dB too quiet. |
| **Keep each level, and turn the sum down while it would clip** | Chosen. A downmix of 5.1 is up to 7.7 dB louder than it was. |

To report the low-frequency channel as left out was the other option. But a muxer may only have guessed that label, and the channel may be a commentary.

**Test.** `test_every_channel_of_sound_is_heard`, in `tests/encoder/test_carriage.py`.
