# A trick-play track was offered as a rendition

**Found by** a model tester. It had the full resolution, the lowest `BANDWIDTH`, and one frame in 2 s.

**Cause.** Only languages and file names were read from a manifest or a master playlist.

**Fix.** Both parsers give a `track_listing`, which has [a role, or a cause to leave the track out](../likes-and-roles.md). DASH tells
a player to pass over any `EssentialProperty` that it does not know, so the parser lists the schemes that are harmless, and not those that are harmful.

**Tests.** `track_listing.*` and `Ladder.TrickPlayAndOtherAnglesAreLeftOutAndListed`.
