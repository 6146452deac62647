# One Dolby track beside the AAC stopped hls.js

**Found by** a model tester. In Chromium, hls.js gave `manifestIncompatibleCodecsError` and no frame.

**Cause.** All sound was in one group, so every variant's `CODECS` had `ec-3`.

**Fix.** Each codec family has a group, and the variants are repeated for each. AAC is first, since the player module takes the first
variant. hls.js then showed 193 frames in 8 s.

Dolby often has fewer languages than AAC, and a device that prefers it would lose the viewer's language. Filling its group up with
AAC tracks would mix codecs in a group again. So a group that lacks the viewer's commentary is left out of that viewer's master,
unless it has a commentary that the first group lacks.

**Tests.** `master.has_a_group_for_each_codec_of_sound_with_aac_first`, and the test after it.
