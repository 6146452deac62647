# A missing H.264 segment was filled in with HEVC

**Found by** a model tester, with H.264 at 360 and 180 lines, HEVC at 360, and one lost upload. Shaka stopped with error 3014, and
hls.js showed about 447 frames of 596.

**Cause.** The lender was the track of the same size, whatever its codec. Sound, the matching of tracks at a restart, and an edge's
lower rendition had the same fault.

**Fix.** All of them keep to [a track's like](../likes-and-roles.md). Changing the lender alone was not enough: track 0 takes the
leader's segment when nobody lends it one, so the leader must be its like too.

A backup encoder that lacks a codec therefore leaves its tracks empty, and the status still said only `live`. It now names each track that the newest
seal has as both absent and a gap, so one lost segment does not show. This does not make the network `degraded`: nothing could clear
that before the match ended, although viewers who reload are served well.

**Tests.** `Ladder.TheStatusNamesTheTracksThatABackupHasNothingFor`, `Ladder.ATrackStandsInOnlyWithinItsCodec`, `TheFirstTrackHasGapsWhileOnlyAnotherCodecComes`,
`AnAudioDescriptionDoesNotStandInForTheCommentary`, `ARestartInAnotherOrderSwapsNoCodecsOrRoles`, and `lower_rendition.is_never_one_of_another_codec`.
