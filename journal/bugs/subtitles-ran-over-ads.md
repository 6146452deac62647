# The match's subtitles ran over the ads

**Found by** the model that added ads, which stated it as a limit.

**Cause.** Subtitles were written from the seal alone, whatever the viewer's picture was.

**Fix.** A segment in which the viewer has an ad has no cues, and a cue that reaches into one is cut there. An edge goes by the picture that it has sent that viewer, or else by the viewer's pod. So those who keep the match in a break keep their subtitles. Emptying the whole break would have been simpler, and would have taken them from those viewers.

A cue that a player had before the break was announced runs to its own end. At first a new edge went by the house ads until the viewer's first picture, as the fix's tester, a model, found. It now reads the ad server's choice first, as it does for video.

**Tests.** `ad_subtitles.*`.
