# FFmpeg 9 could not open a default match

**Found by** a model tester, with FFmpeg 9.0.2: "Master Playlist tag found in a Media Playlist".

**Cause.** The master had `EXT-X-START`. HLS allows that, but libavformat takes any file with that tag for a media playlist.

**Fix.** The tag is in the media playlists. Leaving it out by user agent would miss every other player that is built on libavformat.
The player module writes its own media playlists, so it never sees the tag. ffprobe 9.0.2 now opens the match.

**Test.** `playlists.say_where_to_start_in_the_media_playlist_and_only_while_live`.
