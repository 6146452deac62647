# Subtitles are cues in the seal

## Not tracks of the ladder

The obvious design was a third kind of track, with runs, blobs and retiming. It fails for WebVTT. Such a file has no init, no track id and no span, and is usually empty, so nothing can say whether a
segment's file has come. The picture would have waited for it, too. Passing files on would also have left players out: hls.js reads no WebVTT in MP4, and dash.js no segments of plain WebVTT.

So origins read every format into cues, and each seal holds those that show in it, at about 100 bytes a track. Shipping, backups and the archive needed no change, and a node of 0.5.0 passes over the field.
An edge writes either form from them. The cost is IMSC's layout beyond what WebVTT can say, and one write to etcd for each file.

## Cues that come after their video

ffmpeg closes a segment's subtitles and its video within 10 ms of each other, in either order. To show the loser of that race a segment late would make subtitles jump by 2 s at random. Instead a segment's
subtitles are listed one seal later, and that seal has any that missed. Players are three segments behind, so they never wait. `touchline ingest` sends cues first, and is spared this until one of them is late.

A player of parts is under 2 s behind, and would be past those cues. There a late cue is moved to the next segment. The first version moved each segment's cues by themselves, and in hls.js every third
cue overlapped the last for 0.7 s. Late cues now queue behind one that was moved. Timely ones once did too, which [spread one cue's lateness to the rest](bugs/late-subtitle-moved-the-others.md).

## Which track a file is of

Two wrong guesses came out with real encoders.

- Only a playlist was to say. But ffmpeg 5.1 sends its playlist of subtitles by POST and without `-headers`, so it gets 401. Its files are now known by its own naming, from the master playlist.
- A manifest's tracks were known by their places. Shaka Packager lists each once it has a segment, so two tracks became four. They now go by their ids.

## Shaka and parts

Shaka 5.3 fetches the subtitles of low-latency HLS and shows none. It holds cues until it has a timestamp offset for their discontinuity sequence, and it files the picture's offset under -1, which is
the sequence that it leaves on every part. We first concluded that no playlist could change that, which was wrong: -1 is also what Shaka gives a playlist with no `EXT-X-DISCONTINUITY-SEQUENCE`.
So a page's script gets low-latency playlists without that tag while it would say 0. Other players keep it, as Apple's rules ask. After a change of format the tag is needed, and by Shaka's source the cues are then held for good.

## IMSC, and a lost site

IMSC files in two languages were uploaded beside live video, and the players' site was killed. dash.js, Shaka with DASH, hls.js and the player module showed every cue in the viewer's language, at its own time.

Shaka with HLS moved its picture to the next site, but not its subtitles. It lists each site's subtitles as a track of its own, and keeps the one that it chose. A handler that chose the next track on `downloadfailed`
brought them back with one cue lost, but that trial ended in an error that was not traced, so the manual does not have it.

On 59b23d5a, a request filter that gives each request for subtitles all of the session's URLs lost no cue and raised no error. It was played once with IMSC uploads and once with `ingest`, each time beside a Shaka without it, whose subtitles stopped.
The manual now has that filter. It was not tried with a silent site, or with two lost.

dash.js, Shaka with DASH and the module again showed every IMSC cue, in one play. Stock hls.js did not: in five plays it missed 1, 0, 2, 0 and 3 cues at the failover, and then showed the rest. [That is mended](bugs/hlsjs-missed-cues-at-a-change-of-site.md).

In the first plays Shaka's picture stopped too, and we blamed the subtitles. But those plays were in a network namespace with only loopback. Shaka leaves no stream while `navigator.onLine` is false, and outside the namespace it played on.
