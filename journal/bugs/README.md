# Bugs

Each entry tells how one bug showed, its cause, its fix and its test. The testers who found them are models.
An entry that is not marked open may still end with a part that remains.

| Entry | Bug | State |
|---|---|---|
| [a-change-stalled-the-module](a-change-stalled-the-module.md) | On a modest line, a change of preferences stopped the picture |  |
| [a-drain-sends-others-to-the-cdn](a-drain-sends-others-to-the-cdn.md) | A drain sends other edges' viewers to the CDN |  |
| [a-few-slow-lines-closed-the-network](a-few-slow-lines-closed-the-network.md) | Three viewers' own lines made every site refuse joins | Partly open |
| [a-little-late-meant-nothing-for-seconds](a-little-late-meant-nothing-for-seconds.md) | A segment that came 0.5 s late left some viewers with no video for 8 s |  |
| [a-move-waited-for-a-late-viewer](a-move-waited-for-a-late-viewer.md) | Viewers starved beside edges with room |  |
| [a-starved-feed-failed-the-modules-test](a-starved-feed-failed-the-modules-test.md) | A starved feed failed the test of the module's lateness |  |
| [absent-edge-blocked-features](absent-edge-blocked-features.md) | One absent edge blocked blackouts, protected matches and named events |  |
| [ad-decisions-turned-a-lost-site-into-an-outage](ad-decisions-turned-a-lost-site-into-an-outage.md) | With an ad server, one lost site took down the rest |  |
| [ad-events-counted-without-a-start](ad-events-counted-without-a-start.md) | An ad's events were billed to a viewer who never saw it begin |  |
| [ad-garbled-after-a-change-of-edge](ad-garbled-after-a-change-of-edge.md) | An ad was garbled after a change of edge | Partly open |
| [ad-server-heard-of-ad-free-members](ad-server-heard-of-ad-free-members.md) | An ad server was asked about ad-free members |  |
| [ad-servers-saw-the-balancer](ad-servers-saw-the-balancer.md) | Ad servers saw the balancer's address, and their gzip counted as no ad |  |
| [ad-was-void-after-a-pause](ad-was-void-after-a-pause.md) | An ad that was shown whole was void after a change of edge and a pause |  |
| [ad-was-void-at-several-edges](ad-was-void-at-several-edges.md) | An ad was void when a buffer was filled at several edges |  |
| [add-and-remove-waited-for-each-other](add-and-remove-waited-for-each-other.md) | After a region was lost during a replacement, `add` and `remove` waited for each other |  |
| [add-beside-a-cut-stopped-totals](add-beside-a-cut-stopped-totals.md) | An `add` while one site was cut from the other edges stopped every match's totals |  |
| [add-did-not-wait-for-a-moved-origin](add-did-not-wait-for-a-moved-origin.md) | `add` reported success while a moved origin was not running |  |
| [add-undrained-a-site](add-undrained-a-site.md) | `add` put a drained site back in service |  |
| [ads-changed-colour-and-loudness](ads-changed-colour-and-loudness.md) | Ads changed colour, or were quieter than the match |  |
| [ads-did-not-fit-their-break](ads-did-not-fit-their-break.md) | Ads did not fit the break that they added up to |  |
| [ads-sound-over-the-matchs-picture](ads-sound-over-the-matchs-picture.md) | With a CDN, viewers got an ad's sound over the match, or the reverse | Partly open |
| [ads-tail-counted-as-complete](ads-tail-counted-as-complete.md) | A viewer who came back from the CDN got an ad's tail, which counted as complete |  |
| [ads-were-dearer-than-the-match](ads-were-dearer-than-the-match.md) | An ad break made video late on full links |  |
| [age-of-a-join-stood-for-its-history](age-of-a-join-stood-for-its-history.md) | The age of a join stood for what the replicas knew of it | Partly open |
| [alerts-that-could-not-fire](alerts-that-could-not-fire.md) | Two alerts stayed quiet in the trouble that they are for |  |
| [alike-encoders-are-spliced](alike-encoders-are-spliced.md) | Two alike encoders were spliced |  |
| [amended-goal-kept-its-mark](amended-goal-kept-its-mark.md) | A goal whose time was amended kept its place on the seek bar |  |
| [amends-in-capitals-counted-twice](amends-in-capitals-counted-twice.md) | A goal that was corrected with `"Amends"` counted twice |  |
| [an-outage-failed-every-readiness-check](an-outage-failed-every-readiness-check.md) | When no site had the feed, the balancer dropped every edge |  |
| [announced-ad-outlived-its-break](announced-ad-outlived-its-break.md) | An ad that was announced within a break began a new one after the early return |  |
| [another-clusters-list-passed-for-whole](another-clusters-list-passed-for-whole.md) | A restore took another cluster's list of revocations | Partly open |
| [archive-did-not-notice-its-losses](archive-did-not-notice-its-losses.md) | The archive did not notice missing or emptied files |  |
| [archive-stayed-full](archive-stayed-full.md) | The archive did not resume after a shortage of room |  |
| [arrivals-filled-twice-the-limit](arrivals-filled-twice-the-limit.md) | An edge took stock players up to twice its limit |  |
| [back-from-an-outage-far-behind](back-from-an-outage-far-behind.md) | A viewer who was back after five minutes offline skipped, and was still 270 s behind |  |
| [backup-across-the-final-bill](backup-across-the-final-bill.md) | A backup during which a match became final could never export that bill |  |
| [backup-fetched-video-twice](backup-fetched-video-twice.md) | A backup fetched each segment twice |  |
| [backup-held-up-an-edges-writes](backup-held-up-an-edges-writes.md) | An edge confirmed no writes while it made its copy for a backup |  |
| [backup-named-an-erased-member](backup-named-an-erased-member.md) | A backup made after an erasure still tied the member to her sessions |  |
| [backup-needed-the-bucket](backup-needed-the-bucket.md) | A backup needed the bucket |  |
| [backup-outlasted-etcds-history](backup-outlasted-etcds-history.md) | With many events stored, a backup outlasted etcd's history |  |
| [backup-replaces-a-bursty-encoder](backup-replaces-a-bursty-encoder.md) | A backup unseated a healthy encoder whose source comes in bursts | Partly open |
| [backup-timed-itself-out](backup-timed-itself-out.md) | A backup timed itself out on large segments |  |
| [backup-took-one-edge-for-another](backup-took-one-edge-for-another.md) | A backup took one edge for another |  |
| [backup-was-complete-without-lost-impressions](backup-was-complete-without-lost-impressions.md) | A backup was "complete" while the status listed lost impressions |  |
| [balancer-passed-on-a-refusal](balancer-passed-on-a-refusal.md) | HAProxy passed a full edge's refusal on to players who were watching |  |
| [bands-wait-for-a-long-segment](bands-wait-for-a-long-segment.md) | In parts, a segment of over 2 s showed the old bands for more than 4 s |  |
| [beacons-after-a-cut-a-move-or-a-stop](beacons-after-a-cut-a-move-or-a-stop.md) | Beacons were wrong after a break was cut short, a change of edge, or SIGTERM | Partly open |
| [beacons-can-be-lost-or-repeated](beacons-can-be-lost-or-repeated.md) | Open: an ad's beacons can be lost or repeated | Partly open |
| [blackout-missed-by-a-cut-off-edge](blackout-missed-by-a-cut-off-edge.md) | An edge that had missed a blackout sent old video |  |
| [browsers-playlists-were-short](browsers-playlists-were-short.md) | Browsers started with a playlist of two target durations |  |
| [busy-host-lost-receipts-in-parts](busy-host-lost-receipts-in-parts.md) | On a busy host, a player of parts lost 2 of 29 receipts |  |
| [busy-loop-looked-like-a-taken-processor](busy-loop-looked-like-a-taken-processor.md) | A busy event loop looked like a processor that had been taken away |  |
| [catching-up-was-taken-for-a-loop](catching-up-was-taken-for-a-loop.md) | A stock player that filled its buffer was taken for one in a loop of redirects |  |
| [cdn-lifted-the-limit-for-everyone](cdn-lifted-the-limit-for-everyone.md) | With a CDN set, players that cannot use it were admitted without limit |  |
| [cdn-tests-crowd-went-quiet](cdn-tests-crowd-went-quiet.md) | The CDN's tests counted on a crowd that had stopped watching |  |
| [cdn-viewers-waited-for-others-video](cdn-viewers-waited-for-others-video.md) | Viewers of the CDN waited behind other viewers' backlog |  |
| [change-after-a-pause-stalls-a-modest-line](change-after-a-pause-stalls-a-modest-line.md) | A change after a long pause stalled the player module on a line with little room |  |
| [change-held-in-a-proxy](change-held-in-a-proxy.md) | A preference change that waited in a proxy undid a later one |  |
| [change-waited-out-the-pause](change-waited-out-the-pause.md) | After a pause, a confirmed change took as long as the pause to show |  |
| [changed-site-ignored](changed-site-ignored.md) | A changed `site` was ignored in silence, so one site's fault took most of a shard |  |
| [changing-delay-moved-own-times-later](changing-delay-moved-own-times-later.md) | Under `hls/`, a delay that stepped, grew or drained put goals before their picture |  |
| [channels-lost-in-the-mix](channels-lost-in-the-mix.md) | `ingest` lost channels of sound, and with 10 or 12 the match was silent |  |
| [client-that-left-before-its-handshake](client-that-left-before-its-handshake.md) | A client that left before its TLS handshake killed the node |  |
| [closed-match-reopened](closed-match-reopened.md) | After a power loss, edges reopened a closed match |  |
| [closed-requests-kept-their-places](closed-requests-kept-their-places.md) | Closed requests counted towards a session's limit |  |
| [cmcd-broke-signed-urls](cmcd-broke-signed-urls.md) | A player that added CMCD was refused under `hmac-sha256` |  |
| [command-replaced-by-the-edges-map](command-replaced-by-the-edges-map.md) | After etcd went back in time, the edges' newer map replaced a confirmed revocation | Partly open |
| [commands-at-once](commands-at-once.md) | Two commands at once corrupted the secrets, or a pid file |  |
| [commands-bill-had-no-ads](commands-bill-had-no-ads.md) | The bill that the command printed had no ads |  |
| [commands-gave-up-on-totals](commands-gave-up-on-totals.md) | A command gave up on totals that would have been there in a second |  |
| [commands-trusted-old-files](commands-trusted-old-files.md) | Commands trusted local files that the manual lets go out of date |  |
| [commentaries-swap-on-new-pids](commentaries-swap-on-new-pids.md) | Commentaries changed places when a live source came back on other PIDs |  |
| [complete-backup-lacked-the-archive](complete-backup-lacked-the-archive.md) | A complete backup lacked the archive |  |
| [control-room-blamed-every-origin](control-room-blamed-every-origin.md) | The control room said "No origin answers" for one frozen origin, or a long token |  |
| [copied-session-met-409s](copied-session-met-409s.md) | A second device's change waited through a run of 409s |  |
| [corrected-goal-flashed-disallowed](corrected-goal-flashed-disallowed.md) | Correcting a scorer flashed "Goal disallowed" beside an unchanged score |  |
| [corrupt-base-was-relayed](corrupt-base-was-relayed.md) | A corrupt base was kept, and relayed to a whole site |  |
| [corrupt-disks-looked-intact](corrupt-disks-looked-intact.md) | Corruption of most of a shard's disks lost impressions and reported nothing |  |
| [corrupt-etcd-value](corrupt-etcd-value.md) | One flipped bit at one etcd member changed the score everywhere | Partly open |
| [corrupt-row-in-a-backup](corrupt-row-in-a-backup.md) | One flipped bit gave a complete backup that could not be restored |  |
| [corruption-waited-for-the-next-match](corruption-waited-for-the-next-match.md) | Corruption that a backup found was not mended until the next match |  |
| [country-dropped-after-a-restart](country-dropped-after-a-restart.md) | After a restart, edges dropped tokens' countries |  |
| [creation-confirmed-for-a-deleted-match](creation-confirmed-for-a-deleted-match.md) | A match's creation was confirmed, and the match did not exist |  |
| [creative-refused-for-an-odd-segment](creative-refused-for-an-odd-segment.md) | One odd segment had creatives refused |  |
| [creative-withdrawn-as-a-break-began](creative-withdrawn-as-a-break-began.md) | In parts, a creative could be withdrawn from a break that had been started |  |
| [cue-ended-the-operators-break](cue-ended-the-operators-break.md) | A source's return ended the operator's break |  |
| [cut-off-edge-served-an-old-copy](cut-off-edge-served-an-old-copy.md) | A cut-off edge went on serving a copy of its ledger |  |
| [cut-off-encoder-made-no-key-frames](cut-off-encoder-made-no-key-frames.md) | An encoder that was cut off while live could not take over in mid-segment | Partly open |
| [cut-off-gateway-stopped-old-video](cut-off-gateway-stopped-old-video.md) | One edge that reached no origin stopped its site's old video |  |
| [cut-off-origin-gave-its-old-map](cut-off-origin-gave-its-old-map.md) | With the first origin cut off, `drain`, `undrain` and `add` failed, and `status` called a machine in use drained |  |
| [cut-off-television-was-ended](cut-off-television-was-ended.md) | A phone's join ended a television whose edge had just been cut off |  |
| [damaged-page-passed-for-whole](damaged-page-passed-for-whole.md) | A list with a damaged page passed for whole, and lifted revocations | Partly open |
| [dash-listed-lost-segments](dash-listed-lost-segments.md) | DASH listed segments that the archive had lost |  |
| [dash-stopped-at-a-gap-in-one-track](dash-stopped-at-a-gap-in-one-track.md) | dash.js and Shaka stopped for good at a gap in one track | Partly open |
| [dead-edge-claimed-the-cdns-segments](dead-edge-claimed-the-cdns-segments.md) | An ad's tail earned after its start had come from the CDN |  |
| [dead-link-holds-ingest](dead-link-holds-ingest.md) | A source whose link died held `touchline ingest` for good |  |
| [default-port-had-no-standby](default-port-had-no-standby.md) | An edge on port 443 got no standby alarm |  |
| [defaults-that-clients-and-kernels-undid](defaults-that-clients-and-kernels-undid.md) | Some defaults of connections did not do what we thought |  |
| [deleted-break-blocked-later-cues](deleted-break-blocked-later-cues.md) | A break that was ended by hand blocked later cues |  |
| [deleted-match-hid-anothers-blob](deleted-match-hid-anothers-blob.md) | A deleted match hid another's init or logo |  |
| [deleted-video-stayed-on-disk](deleted-video-stayed-on-disk.md) | A deleted match's video stayed on the disks |  |
| [delivered-falls-short](delivered-falls-short.md) | `delivered` fell short after a crash, and did not say so |  |
| [deny-let-unknown-countries-in](deny-let-unknown-countries-in.md) | A `deny` rule let in viewers whose country was unknown |  |
| [departed-edge-came-back](departed-edge-came-back.md) | A restore brought back an edge that had joined and left since the backup |  |
| [description-was-the-default-commentary](description-was-the-default-commentary.md) | `ingest` made an audio description everyone's commentary |  |
| [desks-correction-blocked-the-supplier](desks-correction-blocked-the-supplier.md) | After the desk's correction, the supplier's backlog was refused for good |  |
| [distant-backup-never-ended](distant-backup-never-ended.md) | A backup from far away never ended, or outlasted etcd's history |  |
| [dolby-stopped-hlsjs](dolby-stopped-hlsjs.md) | One Dolby track beside the AAC stopped hls.js |  |
| [downloads-did-not-show-a-full-link](downloads-did-not-show-a-full-link.md) | With real video, edges filled a shared link past 100% in three ways | Partly open |
| [drain-beside-a-cut-stopped-writes](drain-beside-a-cut-stopped-writes.md) | Draining one site of three, while another was cut from the edges, stopped every write |  |
| [drain-ended-before-the-copy](drain-ended-before-the-copy.md) | With a season of matches, a drain made every edge unhealthy, and ended before the copies did |  |
| [drain-left-deliveries-unstored](drain-left-deliveries-unstored.md) | A machine that `drain` called safe to stop took its newest deliveries with it |  |
| [drain-sent-vlc-through-three-redirects](drain-sent-vlc-through-three-redirects.md) | A drain sent VLC through three redirects, and it stopped |  |
| [drained-edge-kept-a-revocation](drained-edge-kept-a-revocation.md) | A session that was revoked at a drained edge was not listed in the map |  |
| [drained-edge-sent-viewers-back](drained-edge-sent-viewers-back.md) | A drained edge sent viewers back to the site that they could not reach |  |
| [drained-edge-sent-viewers-to-a-frozen-one](drained-edge-sent-viewers-to-a-frozen-one.md) | A drained edge sent viewers to a frozen machine for 20 s |  |
| [drained-edge-served-some-parts](drained-edge-served-some-parts.md) | A drained edge served every fourth part itself, so a stock player's segments earned no impressions |  |
| [drained-site-fired-an-alert](drained-site-fired-an-alert.md) | A site that was drained and stopped fired a critical alert |  |
| [dropped-link-ends-the-match](dropped-link-ends-the-match.md) | With `--end`, a dropped link ended the match for good |  |
| [earlier-drill-undid-an-erasure](earlier-drill-undid-an-erasure.md) | A restore on the hosts of an earlier drill undid an erasure | Partly open |
| [early-change-of-language](early-change-of-language.md) | A change of language while the first picture loaded gave no picture, or one 30 s behind |  |
| [early-edge-guessed-features](early-edge-guessed-features.md) | An edge that was upgraded before its origins guessed their release |  |
| [early-request-fixed-a-stale-turn](early-request-fixed-a-stale-turn.md) | An early request fixed a whole turn from an old seal |  |
| [early-viewers-reserved-two-seconds](early-viewers-reserved-two-seconds.md) | Before the first 6 s segment, three times too many were admitted |  |
| [edge-got-a-removed-origins-keys](edge-got-a-removed-origins-keys.md) | An edge on a removed origin's host was given etcd's key |  |
| [edge-guessed-where-ffmpeg-was](edge-guessed-where-ffmpeg-was.md) | An edge guessed where ffmpeg was in DASH |  |
| [edge-joined-a-drained-site](edge-joined-a-drained-site.md) | An edge that joined a draining site took viewers and shards |  |
| [edge-stayed-slow-beside-an-idle-link](edge-stayed-slow-beside-an-idle-link.md) | With real video on a shared link, one edge stayed slow while the link was idle | Partly open |
| [edge-that-could-not-draw-was-healthy](edge-that-could-not-draw-was-healthy.md) | An edge that could not draw was healthy, and served no video |  |
| [edge-without-a-font-drew-other-pixels](edge-without-a-font-drew-other-pixels.md) | An edge that lacked some fonts passed its check, and drew other pixels |  |
| [edges-called-themselves-slow-with-nobody-late](edges-called-themselves-slow-with-nobody-late.md) | Edges called themselves slow with nobody late |  |
| [empty-fragment-reordered-tracks](empty-fragment-reordered-tracks.md) | A fragment with no samples changed the order of a segment's tracks |  |
| [empty-page-stopped-a-deletion](empty-page-stopped-a-deletion.md) | A deleted match stayed in the bucket |  |
| [empty-parameter-set-was-read](empty-parameter-set-was-read.md) | A slate read past an empty parameter set |  |
| [empty-stores-list-undid-an-erasure](empty-stores-list-undid-an-erasure.md) | A restore undid an erasure if the new hosts had been started first |  |
| [ended-session-lost-its-last-deliveries](ended-session-lost-its-last-deliveries.md) | An ended session lost its last deliveries, and `delivered` did not say so | Partly open |
| [ends-of-a-recording](ends-of-a-recording.md) | `touchline ingest` published other ends of a recording than the right ones |  |
| [epoch-at-10-mhz-and-unknown-codecs](epoch-at-10-mhz-and-unknown-codecs.md) | Two ordinary encoders' streams did not play in some players |  |
| [erased-member-counts-as-several](erased-member-counts-as-several.md) | Open: a report counts each session of an erased member as a member | Partly open |
| [erased-member-locked-out-by-a-clock](erased-member-locked-out-by-a-clock.md) | A member who was erased while the clocks were ahead could not join again |  |
| [erased-session-has-the-first-language](erased-session-has-the-first-language.md) | An erased session was reported under the wrong language |  |
| [erasure-missed-a-new-session](erasure-missed-a-new-session.md) | An erasure missed a session that had just begun |  |
| [erasures-of-earlier-releases](erasures-of-earlier-releases.md) | Open: a restore undoes an erasure that an earlier release made | Open |
| [erasures-stop-backups](erasures-stop-backups.md) | Erasures made a slow backup fail |  |
| [escaped-macro-was-not-filled-in](escaped-macro-was-not-filled-in.md) | A beacon's macro was not filled in if its brackets were escaped |  |
| [etcd-member-ran-through-a-restore](etcd-member-ran-through-a-restore.md) | An etcd member that ran through a restore did not join the restored etcd |  |
| [events-that-cannot-be-told-apart](events-that-cannot-be-told-apart.md) | Open: a goal from two senders counts twice, and the clock runs through an unmarked break | Partly open |
| [every-restore-forgot-every-member](every-restore-forgot-every-member.md) | Every restore forgot every member, and gave up the bucket |  |
| [export-to-a-full-disk](export-to-a-full-disk.md) | An export to a full disk exited 0 |  |
| [exported-member-list-revoked-nobody](exported-member-list-revoked-nobody.md) | `revoke --members-from` reported success for an exported list, and revoked nobody |  |
| [failed-cdn-looked-shared](failed-cdn-looked-shared.md) | When the CDN failed, viewers were named as sharers |  |
| [failed-poll-ended-the-match](failed-poll-ended-the-match.md) | One failed poll of a live playlist ended the match for good |  |
| [failover-changed-an-ad](failover-changed-an-ad.md) | A failover changed an ad half way |  |
| [far-behind-commentary](far-behind-commentary.md) | A viewer over 270 s behind never got the commentary of a new language |  |
| [far-hls-server-outran-ingest](far-hls-server-outran-ingest.md) | `ingest` fell ever further behind a distant HLS server |  |
| [fast-clock-shows-events-late](fast-clock-shows-events-late.md) | A source whose clock is over 1.6% fast has its events shown late | Open |
| [feed-asked-for-while-arriving](feed-asked-for-while-arriving.md) | The feed collapsed on links to the sites that had twice the room that it needs |  |
| [ffmpeg-9-refused-the-master](ffmpeg-9-refused-the-master.md) | FFmpeg 9 could not open a default match |  |
| [ffmpeg-checked-no-certificate](ffmpeg-checked-no-certificate.md) | The manual's ffmpeg command checked no certificate | Partly open |
| [ffmpeg-lost-count-in-a-fault](ffmpeg-lost-count-in-a-fault.md) | ffmpeg and mpv lost count in DASH when their edge failed |  |
| [ffmpeg-repeated-when-a-track-came](ffmpeg-repeated-when-a-track-came.md) | ffmpeg repeated video in DASH when an encoder added a track |  |
| [ffplay-played-the-first-commentary](ffplay-played-the-first-commentary.md) | ffplay played the first commentary, whatever the viewer chose |  |
| [filled-in-from-another-codec](filled-in-from-another-codec.md) | A missing H.264 segment was filled in with HEVC |  |
| [filler-beat-a-real-copy](filler-beat-a-real-copy.md) | A twin's filler beat the other's real frames |  |
| [final-details-live-only-on-the-edges](final-details-live-only-on-the-edges.md) | Open: a final bill's details are lost with the edges' disks |  |
| [first-sound-published-as-picture](first-sound-published-as-picture.md) | A first segment of sound was published as picture, and the sound was then lost |  |
| [five-origins-followed-the-stale-log](five-origins-followed-the-stale-log.md) | With five origins, `follow-survivor` followed the stale log, or hung | Partly open |
| [flipped-bit-in-the-schema](flipped-bit-in-the-schema.md) | One flipped bit in the first page of `ledger.db` left an edge unhealthy for good |  |
| [flipped-index-hid-a-snapshot](flipped-index-hid-a-snapshot.md) | A flipped bit in a ledger's index hid a snapshot |  |
| [flipped-index-hid-rows](flipped-index-hid-rows.md) | A flipped bit in a ledger's index hid rows, and nothing said so |  |
| [flipped-key-in-etcd](flipped-key-in-etcd.md) | A flipped bit in a key or a revision of etcd's file was not detected | Open |
| [floor-waited-for-its-slowest-core](floor-waited-for-its-slowest-core.md) | The benchmark's floor waited for its slowest core |  |
| [follow-survivor-beside-a-standby](follow-survivor-beside-a-standby.md) | `recover follow-survivor` lost writes that the standby origin still held |  |
| [follow-survivor-split-etcd](follow-survivor-split-etcd.md) | `follow-survivor` split etcd in two |  |
| [force-for-a-dead-edge-ended-sessions](force-for-a-dead-edge-ended-sessions.md) | The `--force` that `rotate` advised for a dead edge ended every live session |  |
| [frozen-subtitle-server-held-up-video](frozen-subtitle-server-held-up-video.md) | A frozen server of subtitles held up the video |  |
| [full-disk-left-a-false-loss](full-disk-left-a-false-loss.md) | A disk that was once full during a repair made a later fault stop the totals for good |  |
| [full-disks-leave-gaps](full-disks-leave-gaps.md) | Full disks leave gaps in a replay (open) | Open |
| [full-disks-uploaded-pages-twice](full-disks-uploaded-pages-twice.md) | With full disks, each page was uploaded twice |  |
| [full-edges-passed-stock-players-to-and-fro](full-edges-passed-stock-players-to-and-fro.md) | Full edges passed stock players to and fro, or took them back after one segment |  |
| [full-list-of-revoked-sessions](full-list-of-revoked-sessions.md) | The map listed only 5,000 revoked sessions |  |
| [gap-after-a-restart-without-sound](gap-after-a-restart-without-sound.md) | A commentary had gaps until a restarted encoder's sound came |  |
| [gap-in-the-only-commentary](gap-in-the-only-commentary.md) | One missing segment of the only commentary stalled stock players |  |
| [gateways-404-became-gaps](gateways-404-became-gaps.md) | A gateway's 404 became gaps |  |
| [goal-was-never-met](goal-was-never-met.md) | A sponsor's goal was never met |  |
| [going-back-added-to-a-met-goal](going-back-added-to-a-met-goal.md) | Viewers who went back got a sponsor whose goal was met |  |
| [haproxy-moved-waiting-players](haproxy-moved-waiting-players.md) | The packaged HAProxy moved players who were only waiting |  |
| [haproxy-trusted-no-edge-by-address](haproxy-trusted-no-edge-by-address.md) | With hosts given by address, HAProxy reached no edge |  |
| [harmless-corruption-voided-the-totals](harmless-corruption-voided-the-totals.md) | Corruption that lost nothing voided the totals |  |
| [healthy-with-a-refused-archive](healthy-with-a-refused-archive.md) | A wiped origin was healthy while its disk refused the archive |  |
| [hedge-erased-an-ad-decision](hedge-erased-an-ad-decision.md) | A hedge erased an ad decision, and a failover then changed the ad |  |
| [held-numbered-change-undid-another-device](held-numbered-change-undid-another-device.md) | A numbered change that waited in a proxy undid another device's later one |  |
| [held-playlist-outlived-a-revocation](held-playlist-outlived-a-revocation.md) | A playlist that was held outlived a revocation |  |
| [held-reload-gave-a-cdn-url](held-reload-gave-a-cdn-url.md) | A held playlist reload gave a CDN URL to a viewer whose rights had ended |  |
| [held-row-stopped-totals](held-row-stopped-totals.md) | One held row made a match's totals 503 at every node, and they never became final |  |
| [held-session-got-no-whole-segment](held-session-got-no-whole-segment.md) | A shared session whose players took parts got no whole segment |  |
| [hidden-video-was-counted](hidden-video-was-counted.md) | The module counted a video that was not displayed |  |
| [higher-version-billed-after-failover](higher-version-billed-after-failover.md) | At an edge that had no lease yet, the wrong one of two sponsors was billed |  |
| [hinted-part-refused-too-soon](hinted-part-refused-too-soon.md) | A hinted part was refused while the playlist that withdraws the hint was held |  |
| [hlsjs-missed-cues-at-a-change-of-site](hlsjs-missed-cues-at-a-change-of-site.md) | hls.js missed subtitles when it changed site |  |
| [hlsjs-ran-out-of-urls](hlsjs-ran-out-of-urls.md) | hls.js stopped for good once each of its URLs had failed | Partly open |
| [hlsjs-stayed-on-a-low-rendition](hlsjs-stayed-on-a-low-rendition.md) | hls.js stayed at 360p after a rolling restart | Partly open |
| [hopeful-estimate-overfilled-the-reserve](hopeful-estimate-overfilled-the-reserve.md) | With no stated rate, a hopeful estimate overfilled the room for lost sites |  |
| [ids-given-out-twice](ids-given-out-twice.md) | After etcd went back in time, a new match was billed for a lost match's impressions |  |
| [ingest-chose-streams-by-index](ingest-chose-streams-by-index.md) | `touchline ingest` ignored programmes when it chose streams |  |
| [ingest-could-not-read-a-catalogue-with-a-key-service](ingest-could-not-read-a-catalogue-with-a-key-service.md) | `ingest` could not publish to a match with a key service |  |
| [ingest-lost-or-invented-cues](ingest-lost-or-invented-cues.md) | `ingest` lost one break, cut another short, and let a third cover play |  |
| [ingest-took-any-certificate](ingest-took-any-certificate.md) | `ingest` took any certificate |  |
| [install-crashed-running-nodes](install-crashed-running-nodes.md) | Installing a release crashed the nodes of the one before |  |
| [interrupted-commands](interrupted-commands.md) | Interrupted commands could not be run again |  |
| [join-published-unfinished-edits](join-published-unfinished-edits.md) | A host that joined published the operator's unfinished edits |  |
| [join-slipped-past-an-erasure](join-slipped-past-an-erasure.md) | A join that raced its member's erasure stayed live, and was on no record |  |
| [join-token-got-an-origins-name](join-token-got-an-origins-name.md) | A join token got a certificate for an origin's name |  |
| [joined-host-kept-its-first-files](joined-host-kept-its-first-files.md) | A host that joined by token kept its first keys and settings for ever |  |
| [joiners-were-sent-to-a-queue-of-handshakes](joiners-were-sent-to-a-queue-of-handshakes.md) | Joiners were sent to an edge whose handshakes waited for seconds | Partly open |
| [joins-ended-each-other](joins-ended-each-other.md) | Two joins at the member limit ended each other, and a third session too |  |
| [joins-made-viewers-look-dear](joins-made-viewers-look-dear.md) | Joins made viewers look dear |  |
| [joins-refused-once-on-clear-links](joins-refused-once-on-clear-links.md) | Joins were refused once with real video on clear links | Open |
| [json-bodies-froze-an-edge](json-bodies-froze-an-edge.md) | A small JSON body held an edge's loop for half a second |  |
| [kept-joiners-slowed-every-burst](kept-joiners-slowed-every-burst.md) | Joiners who were kept on a busy edge slowed every later burst |  |
| [kept-matches-delayed-totals](kept-matches-delayed-totals.md) | With a season of matches kept, totals got 503 for most of a minute after a restart |  |
| [kept-segments-gone-after-a-restore](kept-segments-gone-after-a-restore.md) | Kept segments got 410 after a restore |  |
| [key-for-a-revoked-member](key-for-a-revoked-member.md) | An edge that was catching up gave a revoked member new keys |  |
| [key-frames-and-cdn-fetches-were-not-paced](key-frames-and-cdn-fetches-were-not-paced.md) | Key frames and the CDN's fetches were not paced |  |
| [killed-sender-ended-the-match](killed-sender-ended-the-match.md) | With `--end`, a killed sender ended the match for good |  |
| [ladder-began-wrongly-between-regions](ladder-began-wrongly-between-regions.md) | A ladder's first segments were lost or mixed up between regions |  |
| [language-change-chose-the-wrong-track](language-change-chose-the-wrong-track.md) | A change of language chose another track than a join in that language does |  |
| [large-bill-outlasted-its-time](large-bill-outlasted-its-time.md) | At full size the final bill took longer than its 15 s |  |
| [large-heads-closed-http2](large-heads-closed-http2.md) | A hundred requests with 3 KB of headers closed a connection of HTTP/2 |  |
| [large-segments-hid-a-full-link](large-segments-hid-a-full-link.md) | With large segments, edges did not see that their link was full |  |
| [large-upload-looked-fresh](large-upload-looked-fresh.md) | A large upload that had lain in a frozen origin was taken for fresh |  |
| [last-receipts-went-to-a-dead-edge](last-receipts-went-to-a-dead-edge.md) | `stop()` sent the last receipts once, to a dead edge |  |
| [last-slate-freezes-a-rewound-segment](last-slate-freezes-a-rewound-segment.md) | The last slate freezes a segment that is played again | Open |
| [late-ad-decision-showed-a-slate](late-ad-decision-showed-a-slate.md) | An ad decision that settled in mid-segment showed the blackout's slate |  |
| [late-added-time-stayed](late-added-time-stayed.md) | The first half's added time stayed on air through the second |  |
| [late-after-a-freeze-or-a-partial-cut](late-after-a-freeze-or-a-partial-cut.md) | Video was late just after a freeze, or at a fallback that had lost its replicas |  |
| [late-cancel-hid-a-copy](late-cancel-hid-a-copy.md) | A request that was cancelled after its last byte was not counted |  |
| [late-commentary-was-not-heard](late-commentary-was-not-heard.md) | The player module never took up a commentary that began later |  |
| [late-date-range-was-dropped](late-date-range-was-dropped.md) | `ingest` dropped a date range that was slightly early or late |  |
| [late-flush-history-dropped-its-roll-call](late-flush-history-dropped-its-roll-call.md) | The history of a late flush dropped its own roll call |  |
| [late-kick-in-the-wrong-round](late-kick-in-the-wrong-round.md) | A kick that arrived late was shown in the wrong round |  |
| [late-parts-made-viewers-look-dear](late-parts-made-viewers-look-dear.md) | Parts that came 1 s late made an edge send its viewers to a full one |  |
| [late-replica-taken-for-a-lost-disk](late-replica-taken-for-a-lost-disk.md) | A replica that missed a shard's founding was taken for a lost disk |  |
| [late-start-of-a-track](late-start-of-a-track.md) | Sound that started over 1.5 s from its picture was dropped for the whole match |  |
| [late-subtitle-moved-the-others](late-subtitle-moved-the-others.md) | One late subtitle moved those that came in time |  |
| [late-when-a-second-site-is-lost](late-when-a-second-site-is-lost.md) | A few segments are late when a second site is lost | Open |
| [lease-wait-cost-a-stock-player-its-turn](lease-wait-cost-a-stock-player-its-turn.md) | A wait for its lease cost a stock player its turn |  |
| [leave-cut-off-stock-players](leave-cut-off-stock-players.md) | `leave` said "safe to stop", and cut off the players that had not moved |  |
| [leavers-looked-like-a-cut](leavers-looked-like-a-cut.md) | When two sites' last viewers left, a third refused joins as if it were cut off |  |
| [lifted-blackout-garbled-a-segment](lifted-blackout-garbled-a-segment.md) | A lifted blackout garbled the rest of a segment |  |
| [lifted-blackout-withheld-an-ad](lifted-blackout-withheld-an-ad.md) | After a blackout was lifted in a break, a viewer got the match and then ads again |  |
| [listed-cdn-urls-changed-or-expired](listed-cdn-urls-changed-or-expired.md) | URLs at the CDN changed or expired while they were listed |  |
| [listed-is-not-served](listed-is-not-served.md) | Some players still skip, or do not start | Open |
| [listed-segments-were-gone](listed-segments-were-gone.md) | A playlist listed segments that got 410 |  |
| [listener-put-anyone-on-air](listener-put-anyone-on-air.md) | A listener with no key put any caller on air |  |
| [listing-grew-without-bound](listing-grew-without-bound.md) | A season of kept matches stopped the feed, and then the whole cluster |  |
| [live-dash-repeated-video](live-dash-repeated-video.md) | From live DASH, `touchline ingest` repeated video and showed goals early |  |
| [live-hls-subtitles-were-late](live-hls-subtitles-were-late.md) | `ingest` showed a live HLS source's subtitles late |  |
| [logos-filled-a-shared-link](logos-filled-a-shared-link.md) | Everyone's request for a large logo made video late on a shared link |  |
| [logos-held-up-video](logos-held-up-video.md) | Requests for a logo could stop all video at an edge |  |
| [long-beacons-cut-the-pod](long-beacons-cut-the-pod.md) | Long tracking URLs cut a viewer's ads without a word |  |
| [long-burst-gave-up-its-bands](long-burst-gave-up-its-bands.md) | A long burst of HD gave up its overlays before they could be drawn |  |
| [long-cut-dropped-deliveries](long-cut-dropped-deliveries.md) | An edge that was cut off for a minute dropped its deliveries |  |
| [long-playlist-grew-backwards](long-playlist-grew-backwards.md) | A long playlist gained 30 segments at its head when the match ended |  |
| [long-segments-escaped-the-screen-limit](long-segments-escaped-the-screen-limit.md) | With long segments, any number of screens could share a session |  |
| [long-segments-lost-places](long-segments-lost-places.md) | With long segments, edges forgot stock players between them |  |
| [long-subtitle-delayed-the-others](long-subtitle-delayed-the-others.md) | A long subtitle delayed those under it |  |
| [lookups-in-mid-upgrade](lookups-in-mid-upgrade.md) | In an upgrade from 0.5.0, a watching session was said not to exist |  |
| [loop-read-a-lent-stream](loop-read-a-lent-stream.md) | The loop read a stream that a write thread had |  |
| [looping-sessions-starved-the-burst](looping-sessions-starved-the-burst.md) | Sessions that fetched old segments or playlists in a loop stopped everyone's video | Partly open |
| [losses-that-ingest-did-not-report](losses-that-ingest-did-not-report.md) | `ingest` dropped parts of a source without a word, or with the wrong one |  |
| [lost-disks-went-unreported](lost-disks-went-unreported.md) | A shard lost most of its disks, and the totals said 0 of 5 with nothing reported |  |
| [lost-end-hid-a-later-one](lost-end-hid-a-later-one.md) | An end that etcd had lost kept edges from learning of a later match's end |  |
| [lost-end-stopped-every-edge](lost-end-stopped-every-edge.md) | After etcd went back to before a match's end, no restarted edge ever served again |  |
| [lost-match-stopped-a-revocation](lost-match-stopped-a-revocation.md) | `revoke --session` stopped at a match that had lost impressions |  |
| [lost-return-swallowed-later-breaks](lost-return-swallowed-later-breaks.md) | One lost return swallowed every cued break for 20 minutes |  |
| [lost-segment-dropped-subtitles](lost-segment-dropped-subtitles.md) | A lost segment dropped confirmed subtitles |  |
| [lost-sites-looked-like-slow-compositing](lost-sites-looked-like-slow-compositing.md) | With two of three sites lost, the last said that it was short of compositing |  |
| [lost-track-held-video-between-regions](lost-track-held-video-between-regions.md) | One lost file made video late between regions |  |
| [machine-that-missed-a-rotation](machine-that-missed-a-rotation.md) | A machine that missed a rotation came back as healthy |  |
| [manual-left-origins-with-old-settings](manual-left-origins-with-old-settings.md) | The manual left the other origins with a moved origin's old address |  |
| [manuals-hlsjs-settings-stalled-parts](manuals-hlsjs-settings-stalled-parts.md) | With the manual's settings, hls.js stalled in parts |  |
| [manuals-recover-empty-was-refused](manuals-recover-empty-was-refused.md) | The manual's `recover empty` was refused |  |
| [many-incidents-froze-the-origins](many-incidents-froze-the-origins.md) | Tens of thousands of incidents in one segment froze all three origins |  |
| [master-before-the-first-segment](master-before-the-first-segment.md) | A stock player that opened a match before its first segment had no sound for the whole match |  |
| [master-misdescribed-tracks](master-misdescribed-tracks.md) | The master hid HDR and channels, and gave a still card's bit rate |  |
| [match-created-before-the-map](match-created-before-the-map.md) | A match created at an origin that had just started forgot its members at the next `add` |  |
| [match-shows-where-an-ad-cannot](match-shows-where-an-ad-cannot.md) | Open: the match shows where an edge cannot show the ad | Partly open |
| [member-limit-trusted-too-few](member-limit-trusted-too-few.md) | The member limit trusted fewer replicas than can make a receipt count |  |
| [mended-period-lost-added-time](mended-period-lost-added-time.md) | Mending a period that was sent too soon lost the added time |  |
| [missed-segment-never-asked-for](missed-segment-never-asked-for.md) | With many live matches, a site that missed a segment never asked for it |  |
| [missing-bucket-went-unreported](missing-bucket-went-unreported.md) | Origins whose settings lacked the bucket said that all was well |  |
| [mixed-authorities](mixed-authorities.md) | Three procedures failed when edges had other names or certificates |  |
| [module-confirmed-twice](module-confirmed-twice.md) | `onConfirmed` ran again for segments that were watched again |  |
| [module-froze-at-the-cdn](module-froze-at-the-cdn.md) | The module froze once a stock player had opened its session |  |
| [module-froze-in-old-video](module-froze-in-old-video.md) | The module froze after a pause in the oldest video |  |
| [module-misread-playlists](module-misread-playlists.md) | The player module froze on a lower rendition, and skipped when it was far behind |  |
| [module-missed-tracks-that-began-later](module-missed-tracks-that-began-later.md) | The player module missed subtitles that began later, and sound if the count of tracks stayed the same |  |
| [module-played-no-sound](module-played-no-sound.md) | The player module played every `ingest` match with no sound |  |
| [module-rewound-without-sound](module-rewound-without-sound.md) | The player module had no sound after joining while the encoder had none |  |
| [module-stopped-at-a-gap](module-stopped-at-a-gap.md) | The module stopped for good at a gap in the archive |  |
| [moment-ignored-its-sponsors-countries](moment-ignored-its-sponsors-countries.md) | A moment showed a sponsor outside its countries |  |
| [monitor-refused-reads](monitor-refused-reads.md) | The monitor's token was refused for some of the operator's reads |  |
| [moved-and-removed-edge-served-again](moved-and-removed-edge-served-again.md) | An edge that was moved and then removed served again after `recover empty` | Partly open |
| [moved-or-touching-cues](moved-or-touching-cues.md) | A moved cue gave two breaks, and a touching one gave none |  |
| [movers-were-counted-nowhere](movers-were-counted-nowhere.md) | Viewers who had moved were counted nowhere for some seconds |  |
| [moving-viewer-flooded-the-ad-server](moving-viewer-flooded-the-ad-server.md) | A viewer who kept changing edge made the ad server be asked each time |  |
| [mpv-freezes-at-a-change-of-commentary](mpv-freezes-at-a-change-of-commentary.md) | mpv in live DASH freezes for about 10 s when its viewer changes the commentary | Open |
| [native-players-used-other-sites](native-players-used-other-sites.md) | VLC and mpv depended on sites that were not theirs |  |
| [needless-recover-lay-in-wait](needless-recover-lay-in-wait.md) | A `recover` that was not needed lay in wait, and the next restore never started |  |
| [nested-ad-ended-a-break-in-an-upgrade](nested-ad-ended-a-break-in-an-upgrade.md) | During an upgrade, an ad within a `splice_insert` ended its break |  |
| [nested-cue-ended-its-break](nested-cue-ended-its-break.md) | A nested cue ended the break around it |  |
| [new-ad-plan-was-ignored](new-ad-plan-was-ignored.md) | A new ad plan was ignored, or stopped the beacons of a running break |  |
| [new-commands-at-old-origins](new-commands-at-old-origins.md) | At origins of 0.6.0, `rights --deny` misreported its rule and `erase` failed |  |
| [new-commentary-began-at-the-live-edge](new-commentary-began-at-the-live-edge.md) | A viewer who was behind live, and chose a language not yet heard, was frozen |  |
| [new-commentary-skipped-a-segment](new-commentary-skipped-a-segment.md) | A change of language after a pause of five minutes skipped a segment |  |
| [new-commits-hid-a-rollback](new-commits-hid-a-rollback.md) | An edge's new commits hid its rollback | Partly open |
| [new-edge-gave-a-shared-session-a-free-segment](new-edge-gave-a-shared-session-a-free-segment.md) | Each edge that came to a shared session gave it a free segment |  |
| [new-edges-served-nobody](new-edges-served-nobody.md) | Edges that were added while one site of three was lost served nobody |  |
| [new-init-in-an-hls-source](new-init-in-an-hls-source.md) | A new init in an HLS source made ingest publish garbage |  |
| [new-origin-healthy-without-its-segments](new-origin-healthy-without-its-segments.md) | A new origin was healthy without its segments |  |
| [new-segment-was-answered-as-a-repeat](new-segment-was-answered-as-a-repeat.md) | A new segment was answered as a repeat |  |
| [new-store-forgot-the-origins](new-store-forgot-the-origins.md) | After `recover empty`, edges dialled only origins that had been retired |  |
| [new-store-left-joined-edges-out](new-store-left-joined-edges-out.md) | After `recover empty`, edges that had joined by token served nobody, and the status was "ok" |  |
| [next-break-erased-the-pod](next-break-erased-the-pod.md) | Announcing the next break erased the pod of viewers who were still in the last | Partly open |
| [next-edge-cut-into-an-ad](next-edge-cut-into-an-ad.md) | A viewer who had the match for an ad's start was cut into it at the next edge |  |
| [nginx-gave-up-on-every-edge](nginx-gave-up-on-every-edge.md) | After edges restarted in turn, nginx answered 502 while all were healthy |  |
| [nginx-listed-removed-edges](nginx-listed-removed-edges.md) | nginx went on asking edges that had been removed |  |
| [nginx-trusted-one-edge](nginx-trusted-one-edge.md) | With a certificate for each edge, nginx trusted one of them or none |  |
| [no-house-ads-without-a-majority](no-house-ads-without-a-majority.md) | Without a majority of its replicas, an undecided viewer gets no house ads |  |
| [no-processor-left-for-a-lost-site](no-processor-left-for-a-lost-site.md) | Edges admitted viewers until their processor was full, so a lost site made video late | Partly open |
| [no-score-after-the-end](no-score-after-the-end.md) | The watch page had no score after the end, or waited for good |  |
| [no-seeking-in-fmp4-playlists](no-seeking-in-fmp4-playlists.md) | `ss` and `stream_loop` failed with an HLS recording in fMP4 |  |
| [no-time-kept-for-reconnecting](no-time-kept-for-reconnecting.md) | By default, an edge admitted more viewers than could reconnect |  |
| [odd-segment-cuts-or-repeats-an-ad](odd-segment-cuts-or-repeats-an-ad.md) | Open: a segment of another length cuts or repeats a part of an ad | Partly open |
| [official-taken-for-a-player](official-taken-for-a-player.md) | A referee with a numeric id was taken for the player with that number |  |
| [old-edge-served-in-the-clear](old-edge-served-in-the-clear.md) | An edge of 0.5.0 served a protected match in the clear |  |
| [old-edges-word-overlays-otherwise](old-edges-word-overlays-otherwise.md) | During an upgrade, an edge of 0.5.0 makes other overlays |  |
| [old-full-list-shut-members-out-again](old-full-list-shut-members-out-again.md) | Restoring a backup of 0.5.0 shut out members who had been let back in | Partly open |
| [old-hosts-spoke-for-moved-edges](old-hosts-spoke-for-moved-edges.md) | The old hosts of moved edges spoke for the real ones |  |
| [old-match-retired-its-namesake](old-match-retired-its-namesake.md) | Work meant for a deleted match was done to a later match of the same name |  |
| [old-origin-stored-changes](old-origin-stored-changes.md) | An origin of an earlier release could change matches after the upgrade |  |
| [old-pause-excused-a-held-up-segment](old-pause-excused-a-held-up-segment.md) | After one earlier pause, a held-up segment was not withdrawn |  |
| [old-promise-blocked-a-later-start](old-promise-blocked-a-later-start.md) | The promise of a finished `follow-survivor` kept etcd from starting later | Partly open |
| [old-return-ended-the-next-break](old-return-ended-the-next-break.md) | The return of an earlier break ended the next |  |
| [old-revocations-tie-in-a-restore](old-revocations-tie-in-a-restore.md) | Restoring a backup of 0.4.0 undid that release's later revocations |  |
| [old-segments-overran-a-dear-burst](old-segments-overran-a-dear-burst.md) | Players who were far behind went first in the first dear bursts after cheap ones |  |
| [old-segments-overran-a-full-period](old-segments-overran-a-full-period.md) | Players who were half a minute behind went ahead of live viewers on a full link |  |
| [old-sound-starved-behind-pictures](old-sound-starved-behind-pictures.md) | Old sound starved behind its viewer's later pictures |  |
| [old-video-held-up-live-video](old-video-held-up-live-video.md) | Old video held up live video |  |
| [older-folder-enrolled-hosts](older-folder-enrolled-hosts.md) | The enrolment server in an older copy of the folder stopped edges, or doubled one |  |
| [older-folder-undid-changes](older-folder-undid-changes.md) | An older copy of the cluster's folder revived secrets, or replaced an edge |  |
| [older-preferences-after-newer](older-preferences-after-newer.md) | The player module showed older preferences after newer ones |  |
| [one-bad-file-stopped-a-partial-restore](one-bad-file-stopped-a-partial-restore.md) | One bad file stopped a partial restore |  |
| [one-busy-edge-said-no-site-had-room](one-busy-edge-said-no-site-had-room.md) | One edge in trouble told joiners that no site had room |  |
| [one-glitch-held-up-the-feed](one-glitch-held-up-the-feed.md) | One glitched tracking frame held up the whole feed |  |
| [one-lost-file-stopped-the-refill](one-lost-file-stopped-the-refill.md) | One lost file stopped the refill of its match |  |
| [one-missing-creative-held-up-the-rest](one-missing-creative-held-up-the-rest.md) | One creative that could not be fetched held up all later ones |  |
| [one-new-disk-forgot-every-member](one-new-disk-forgot-every-member.md) | A restore with one new disk forgot every member |  |
| [one-of-two-replicas-lost-its-delivery-mark](one-of-two-replicas-lost-its-delivery-mark.md) | With two edges, `delivered` was short and did not say so |  |
| [one-player-looked-shared](one-player-looked-shared.md) | One player was taken for several screens |  |
| [one-revoke-spoiled-the-operators-list](one-revoke-spoiled-the-operators-list.md) | One `revoke` spoiled the operator's list for good |  |
| [one-seeking-screen-is-held](one-seeking-screen-is-held.md) | One screen that keeps seeking is now and then taken for several | Open |
| [one-slow-burst-kept-joins-out](one-slow-burst-kept-joins-out.md) | One slow burst elsewhere made an edge with a full link say that no site had room |  |
| [one-squeezed-site-held-back-the-others](one-squeezed-site-held-back-the-others.md) | One squeezed site held back joins at sites that had room |  |
| [one-stalled-host-stopped-every-join](one-stalled-host-stopped-every-join.md) | One stalled host made every edge refuse joins |  |
| [openssl-freed-secrets-unwiped](openssl-freed-secrets-unwiped.md) | OpenSSL freed a connection's secrets without wiping them |  |
| [operators-change-held-in-a-proxy](operators-change-held-in-a-proxy.md) | An operator's change that waited in a proxy undid a later one |  |
| [operators-delay-overrode-capture-times](operators-delay-overrode-capture-times.md) | Stating the true delay made `touchline ingest`'s goals show before their picture |  |
| [ordinary-vast-lost-ads-and-beacons](ordinary-vast-lost-ads-and-beacons.md) | Five ordinary answers of an ad server lost ads or beacons |  |
| [origin-cut-from-an-edge](origin-cut-from-an-edge.md) | `status` was green, and `drain` never ended, if the first origin could not hear an edge |  |
| [origin-logged-a-session-url](origin-logged-a-session-url.md) | An origin logged a session's URL that was sent to it |  |
| [outage-ends-a-recorded-playlist](outage-ends-a-recorded-playlist.md) | A 2 s outage of a recording's server ended the match |  |
| [outage-made-playlists-look-dear](outage-made-playlists-look-dear.md) | An encoder's outage made edges with idle links refuse joins |  |
| [outage-moved-ads-over-play](outage-moved-ads-over-play.md) | After a source's outage, ads covered the match |  |
| [outdated-handover](outdated-handover.md) | A handover that was planned for two sites made a whole shard short after the third was back |  |
| [overtaking-request-lost-its-event](overtaking-request-lost-its-event.md) | A request that overtook two others lost its event |  |
| [own-lines-taken-for-a-full-link](own-lines-taken-for-a-full-link.md) | Viewers' own lines were taken for a full link, which refused joins and made others late |  |
| [own-tracks-taken-for-a-backup](own-tracks-taken-for-a-backup.md) | An encoder's own tracks were dropped for arriving over 1.5 s after its first |  |
| [paging-never-ended-in-mid-upgrade](paging-never-ended-in-mid-upgrade.md) | In an upgrade from 0.5.0, `report` never ended |  |
| [partial-bill-dated-1970](partial-bill-dated-1970.md) | `impressions --partial` dated a bill 1970 |  |
| [parting-draws-kept-partitions-open](parting-draws-kept-partitions-open.md) | A viewer who left at once kept a partition in memory |  |
| [passing-fault-turned-a-slate-into-403](passing-fault-turned-a-slate-into-403.md) | A passing fault turned a slate into a 403 |  |
| [passing-players-kept-their-seats](passing-players-kept-their-seats.md) | Players that had gone on kept a place and a seat at each edge that they had tried |  |
| [pause-in-mpeg-ts-closed-up](pause-in-mpeg-ts-closed-up.md) | A pause in a live MPEG-TS source was closed up, not filled |  |
| [pause-outlasted-metadata](pause-outlasted-metadata.md) | After a pause of 200 segments the module counted nothing more |  |
| [paused-viewers-kept-old-video](paused-viewers-kept-old-video.md) | Paused viewers kept video that was out of date, and changes were slow to show | Partly open |
| [plain-with-time-to-spare](plain-with-time-to-spare.md) | Edges sent plain overlays with time to spare |  |
| [players-dialled-without-need](players-dialled-without-need.md) | A lost site made Touchline's own players dial without need |  |
| [players-of-parts-missed-subtitles](players-of-parts-missed-subtitles.md) | Stock players of a match in parts missed subtitles, or showed only their ends | Open |
| [polled-input-dated-late](polled-input-dated-late.md) | From a live HLS source, `touchline ingest` showed goals up to 4.4 s before their picture |  |
| [power-loss-and-an-absent-origin](power-loss-and-an-absent-origin.md) | After a power loss, one origin machine that stays away stops all publishing | Open |
| [power-loss-during-remove](power-loss-during-remove.md) | A power loss during `remove` left etcd's members waiting for each other |  |
| [power-loss-hid-the-first-deliveries](power-loss-hid-the-first-deliveries.md) | A loss of power could hide an edge's first deliveries | Partly open |
| [presumed-segment-outranked-a-slate](presumed-segment-outranked-a-slate.md) | An ad whose start was blacked out at another edge was billed |  |
| [printed-link-died-with-its-site](printed-link-died-with-its-site.md) | The link that `touchline up` printed died with its site |  |
| [programme-map-of-several-packets](programme-map-of-several-packets.md) | A change of codec froze a live source whose programme map spans packets |  |
| [proxy-refusal-cleared-receipts](proxy-refusal-cleared-receipts.md) | A proxy's refusal made the module drop every receipt |  |
| [public-certificate-broke-commands](public-certificate-broke-commands.md) | A public certificate on the edges broke `backup`, `undrain` and `watch` |  |
| [publishing-example-followed-no-redirect](publishing-example-followed-no-redirect.md) | The manual's first example published nothing when it was run again after a deletion |  |
| [pushed-parts-became-segments](pushed-parts-became-segments.md) | Parts that were uploaded as files became segments, and counted five times |  |
| [quicker-site-took-too-many](quicker-site-took-too-many.md) | A somewhat quicker site took 1% more viewers than its margin allows |  |
| [radar-was-mirrored](radar-was-mirrored.md) | The radar was a mirror image of real tracking, and took any unit for metres |  |
| [rare-collapses-in-earlier-rehearsals](rare-collapses-in-earlier-rehearsals.md) | Rare results of earlier rehearsals whose causes were not shown |  |
| [rebuilt-index-disowned-pages](rebuilt-index-disowned-pages.md) | A rebuilt index disowned pages that came back |  |
| [receipts-part-is-a-guess](receipts-part-is-a-guess.md) | In parts, a segment that ended early earned nothing | Partly open |
| [recover-took-any-folder](recover-took-any-folder.md) | `recover` took a folder that was no member's, and said that it had worked |  |
| [recovered-disk-still-said-emptied](recovered-disk-still-said-emptied.md) | A recovered disk still said that it was emptied |  |
| [recovery-waited-for-an-absent-machine](recovery-waited-for-an-absent-machine.md) | Shards waited for a machine that would never come, and `remove` could not excuse it |  |
| [redirect-taken-for-stored](redirect-taken-for-stored.md) | A bucket's redirect was taken for "stored" |  |
| [redirected-to-a-silent-edge](redirected-to-a-silent-edge.md) | A full edge redirected stock players to a site that had just gone silent |  |
| [redirects-dropped-the-query](redirects-dropped-the-query.md) | Redirects dropped `cdn=1`, and the next edge's link overfilled |  |
| [redirects-for-a-lease-went-to-frozen-edges](redirects-for-a-lease-went-to-frozen-edges.md) | An edge with no lease redirected its viewers to frozen or equally slow edges |  |
| [refilled-edge-healthy-before-its-flush](refilled-edge-healthy-before-its-flush.md) | An edge was healthy before its disk held what it had recovered |  |
| [refused-crowd-took-the-room-for-a-lost-site](refused-crowd-took-the-room-for-a-lost-site.md) | A refused crowd took the room for a lost site |  |
| [refused-drain-was-half-done](refused-drain-was-half-done.md) | A refused drain had drained all but its last name |  |
| [refused-origin-wrote-the-map](refused-origin-wrote-the-map.md) | An origin below the floor declared every upgraded edge dead |  |
| [refused-post-was-counted](refused-post-was-counted.md) | An ended session's post got 403, and part of it was billed |  |
| [region-lost-during-a-replacement](region-lost-during-a-replacement.md) | Losing a region while its origin was being replaced stopped the cluster | Partly open |
| [rehearsal-left-a-site-drained](rehearsal-left-a-site-drained.md) | An interrupted rehearsal left a real site drained |  |
| [rehearsal-left-its-match-live](rehearsal-left-its-match-live.md) | A rehearsal left its match live |  |
| [rehearsal-passed-a-blackout](rehearsal-passed-a-blackout.md) | A rehearsal passed although nobody got video for 37 s |  |
| [rehearsal-passed-a-dead-node](rehearsal-passed-a-dead-node.md) | A rehearsal passed although one of its nodes had died, and its page hid lateness |  |
| [rehearsal-passed-what-was-ruined-for-all](rehearsal-passed-what-was-ruined-for-all.md) | A rehearsal passed video that was ruined for every viewer alike |  |
| [rejoined-host-changed-its-port](rejoined-host-changed-its-port.md) | A host that joined again got no viewer of the shared URL |  |
| [reload-brought-back-the-commentary](reload-brought-back-the-commentary.md) | A reload brought back the old commentary |  |
| [reload-ended-the-television](reload-ended-the-television.md) | At the member limit, a phone that reloaded ended the television about half the time |  |
| [remembered-promise-kept-etcd-down](remembered-promise-kept-etcd-down.md) | A remembered promise kept etcd from starting, with every machine up | Partly open |
| [remove-gave-up-the-last-copy](remove-gave-up-the-last-copy.md) | `remove` gave up a machine that had the last copy of a shard |  |
| [removed-edge-served-again](removed-edge-served-again.md) | A removed edge served again after a restore or `recover empty` |  |
| [removed-host-got-new-secrets](removed-host-got-new-secrets.md) | `rotate` wrote the new secrets for a removed host |  |
| [removed-host-never-joined-again](removed-host-never-joined-again.md) | After an interrupted `leave`, or a `remove`, a host never joined again |  |
| [removed-sponsor-blanked-a-package](removed-sponsor-blanked-a-package.md) | A sponsor that had left a package left some members with none |  |
| [renamed-hls-files-were-repeated](renamed-hls-files-were-repeated.md) | `ingest` repeated video when an HLS server renamed its files |  |
| [renamed-players-were-not-recognised](renamed-players-were-not-recognised.md) | A native player that an app had renamed was treated as a script | Partly open |
| [renumbered-hls-source-hangs-ingest](renumbered-hls-source-hangs-ingest.md) | A live HLS source that numbers its segments anew hung ingest |  |
| [repeated-add-did-not-wait](repeated-add-did-not-wait.md) | A repeated `add` exited with 0 before the machine served |  |
| [repeated-key-lost-a-value](repeated-key-lost-a-value.md) | A line-up that repeated a shirt number credited a goal to an opponent |  |
| [repeated-restore-kept-erased-members](repeated-restore-kept-erased-members.md) | A restore that was repeated with the list kept erased members on the disk |  |
| [repeated-subtitle-shown-twice](repeated-subtitle-shown-twice.md) | A repeated upload of subtitles was shown twice |  |
| [replaced-creative-was-not-shown](replaced-creative-was-not-shown.md) | A replaced creative was not shown to those for whom it had been chosen |  |
| [replaced-logo-was-pruned](replaced-logo-was-pruned.md) | A replaced logo was deleted while kept segments still showed it |  |
| [replaced-supplier-stays-silent](replaced-supplier-stays-silent.md) | A supplier that had been replaced stayed listed as silent |  |
| [replacing-join-passed-a-cap](replacing-join-passed-a-cap.md) | A join that replaced a session passed a sponsor's cap |  |
| [replacing-session-earned-nothing-by-rewinding](replacing-session-earned-nothing-by-rewinding.md) | A session that replaced another earned nothing by rewinding | Partly open |
| [replacing-session-waited-for-receipts](replacing-session-waited-for-receipts.md) | A session that replaced another could go over 3 s without a receipt | Partly open |
| [replay-assumed-segment-lengths](replay-assumed-segment-lengths.md) | `touchline feed --video` rounded or assumed its segments' lengths |  |
| [replay-bill-earned-nothing-in-breaks](replay-bill-earned-nothing-in-breaks.md) | A replay bill earned nothing where the match had had a break |  |
| [replay-bill-had-its-own-periods-and-rights](replay-bill-had-its-own-periods-and-rights.md) | A replay bill had none of its match's periods, rights or marks |  |
| [replayed-goals-came-early](replayed-goals-came-early.md) | A replayed recording showed its goals before their picture |  |
| [reports-and-control-room-misled](reports-and-control-room-misled.md) | The sponsor's report and the control room misled |  |
| [requests-dated-by-an-earlier-one](requests-dated-by-an-earlier-one.md) | A connection's requests kept the arrival time of an earlier one |  |
| [requests-for-sound-sent-viewers-to-the-cdn](requests-for-sound-sent-viewers-to-the-cdn.md) | A steady audience went to and fro between its edge and the CDN | Partly open |
| [requests-that-were-misread](requests-that-were-misread.md) | Some valid requests were misread, and some invalid ones served |  |
| [reset-clock-refused-the-certificates](reset-clock-refused-the-certificates.md) | An origin whose clock had been reset could not use etcd |  |
| [resets-closed-a-connection-early](resets-closed-a-connection-early.md) | HTTP/2 closed a connection at 143 resets a second, where the manual allows 1,000 |  |
| [restart-behind-the-firewall](restart-behind-the-firewall.md) | `restart` could not run with the ports opened as the manual says |  |
| [restart-beside-a-full-disk](restart-beside-a-full-disk.md) | `restart` took an origin down while another's disk was full |  |
| [restart-changed-listed-renditions](restart-changed-listed-renditions.md) | An edge that restarted listed other renditions for the same segments | Partly open |
| [restart-froze-native-players](restart-froze-native-players.md) | An encoder's restart stopped GStreamer, VLC and mpv for 17 to 37 s |  |
| [restart-gave-up-at-one-unanswered-poll](restart-gave-up-at-one-unanswered-poll.md) | An upgrade stopped at one unanswered poll |  |
| [restart-left-an-edge-out](restart-left-an-edge-out.md) | `restart` called itself complete with an edge on its old process |  |
| [restart-stranded-a-site](restart-stranded-a-site.md) | With one edge down, `restart` left its site's other edge drained |  |
| [restart-tripped-over-an-autoscaler](restart-tripped-over-an-autoscaler.md) | `restart` failed if an edge joined or left meanwhile |  |
| [restart-trusted-its-first-look](restart-trusted-its-first-look.md) | A rolling restart acted on what it had seen at its start |  |
| [restart-undid-a-drain](restart-undid-a-drain.md) | `restart` put back a machine that an operator had just drained |  |
| [restarted-edge-blamed-its-links](restarted-edge-blamed-its-links.md) | An edge that started during a pause was unhealthy until the next segment |  |
| [restarted-edge-showed-the-match-for-an-ad](restarted-edge-showed-the-match-for-an-ad.md) | An edge that had just restarted showed the match in place of an ad |  |
| [restarted-rtp-sender-was-ignored](restarted-rtp-sender-was-ignored.md) | `ingest` ignored an RTP encoder that had restarted |  |
| [restarting-backup-evicts-the-live-encoder](restarting-backup-evicts-the-live-encoder.md) | A backup that kept restarting cost the live encoder a segment, and then its languages |  |
| [restarts-raised-a-false-rollback](restarts-raised-a-false-rollback.md) | Plain restarts raised a false rollback |  |
| [restore-brought-profiles-back](restore-brought-profiles-back.md) | A restore brought back an erased member's profiles |  |
| [restore-deleted-video-from-the-bucket](restore-deleted-video-from-the-bucket.md) | A restore deleted video from the bucket |  |
| [restore-dropped-revocations-of-a-full-list](restore-dropped-revocations-of-a-full-list.md) | Once the list of revocations had been full, a restore undid later ones | Partly open |
| [restore-failed-on-a-joined-host](restore-failed-on-a-joined-host.md) | The manual's `restore` failed on a host that joined by token |  |
| [restore-kept-the-originals-addresses](restore-kept-the-originals-addresses.md) | A drill on former hosts reached into the running cluster | Partly open |
| [restore-let-retired-keys-back-in](restore-let-retired-keys-back-in.md) | A restore let retired keys back in | Partly open |
| [restore-took-another-backups-ledger](restore-took-another-backups-ledger.md) | A restore took a ledger that was no part of its backup |  |
| [restore-undid-a-rejoined-hosts-removal](restore-undid-a-rejoined-hosts-removal.md) | A restore undid an edge's removal if its host had joined again |  |
| [restore-undoes-a-revocation](restore-undoes-a-revocation.md) | A restore undid later revocations and erasures |  |
| [restore-waited-for-an-absent-origin](restore-waited-for-an-absent-origin.md) | A restored cluster did not start while one origin host was down |  |
| [restore-with-an-archive-disk](restore-with-an-archive-disk.md) | With the archive on its own disk, a restore left no origin that could start |  |
| [restore-with-no-list](restore-with-no-list.md) | A restore with no list let revoked members in |  |
| [restored-copy-deleted-the-originals-video](restored-copy-deleted-the-originals-video.md) | A restored copy deleted the running cluster's video |  |
| [restored-erasure-covered-new-sessions](restored-erasure-covered-new-sessions.md) | After a restore, an erased member's new sessions named nobody |  |
| [restored-member-refused-before-the-map](restored-member-refused-before-the-map.md) | A member who had been let back in got 403 just after a restore |  |
| [restored-origins-raced-for-the-bucket](restored-origins-raced-for-the-bucket.md) | Restored origins raced over who may delete from the bucket |  |
| [restored-twice](restored-twice.md) | After a second restore of one backup, another match's URL played and its receipt was billed |  |
| [restoring-again-with-the-list-named-nobody](restoring-again-with-the-list-named-nobody.md) | Restoring again with the operator's list still named nobody |  |
| [result-lacked-a-goal-behind-a-fast-clock](result-lacked-a-goal-behind-a-fast-clock.md) | A result lacked a goal that was stored behind an event from a fast clock |  |
| [result-lacked-the-last-goal](result-lacked-the-last-goal.md) | The final score lacked a goal from the last second |  |
| [resumed-replay-shows-next-goal-at-once](resumed-replay-shows-next-goal-at-once.md) | `touchline feed`, run again after Ctrl-C, showed the next goal at once |  |
| [retracted-card-made-an-own-goal](retracted-card-made-an-own-goal.md) | A retracted card still decided its player's side, so his goal was shown as an own goal |  |
| [retracted-kick-hid-the-clock](retracted-kick-hid-the-clock.md) | A retracted shoot-out kick took the clock off air |  |
| [retried-requests-were-not-sent-to-the-cdn](retried-requests-were-not-sent-to-the-cdn.md) | Viewers who had been told to ask again were not sent to the CDN |  |
| [retries-repeated-the-verification](retries-repeated-the-verification.md) | Origins that were short of processor never published, and were called healthy | Partly open |
| [returned-edge-gave-away-the-reserve](returned-edge-gave-away-the-reserve.md) | A rolling restart used up the room for a lost site |  |
| [returned-edge-took-a-shared-link-for-empty](returned-edge-took-a-shared-link-for-empty.md) | An edge that came back took a full shared link for an empty one |  |
| [returned-edge-was-taken-for-silent](returned-edge-was-taken-for-silent.md) | An edge that had come back was taken for silent by the first who needed it |  |
| [returning-twin-held-up-the-live-one](returning-twin-held-up-the-live-one.md) | A twin that came back held up the live encoder's video | Partly open |
| [returning-viewers-made-others-late](returning-viewers-made-others-late.md) | Viewers who came back from a pause made those who had stayed late | Partly open |
| [reused-key-id-gave-the-wrong-init](reused-key-id-gave-the-wrong-init.md) | A key id that came round again made earlier segments undecodable |  |
| [revoke-ended-nothing](revoke-ended-nothing.md) | `revoke --session` said "ended" and ended nothing |  |
| [revoked-and-still-served](revoked-and-still-served.md) | Revoked viewers were served by a cut-off edge, and through requests that were already held |  |
| [revoked-member-joins-after-a-restore](revoked-member-joins-after-a-restore.md) | A revoked member could join just as a restored cluster started |  |
| [revoked-session-never-listed](revoked-session-never-listed.md) | A confirmed revocation never reached the map if its node died |  |
| [revoking-zeros-closed-a-shard](revoking-zeros-closed-a-shard.md) | Revoking a session id of zeros stopped a whole shard earning |  |
| [rewatching-a-break-changed-its-counts](rewatching-a-break-changed-its-counts.md) | Watching a break again changed its counts |  |
| [rewatching-abroad-moved-impressions](rewatching-abroad-moved-impressions.md) | Watching again from another country moved confirmed impressions |  |
| [rewinders-sent-live-viewers-to-the-cdn](rewinders-sent-live-viewers-to-the-cdn.md) | Viewers who went back cost live viewers their overlays |  |
| [rewound-ad-is-cut-after-its-start](rewound-ad-is-cut-after-its-start.md) | A rewound ad is cut off after its start |  |
| [rewound-ads-earned-again-in-a-mixed-cluster](rewound-ads-earned-again-in-a-mixed-cluster.md) | During an upgrade, a viewer who went back got another ad, which earned |  |
| [rollback-to-before-the-upgrade](rollback-to-before-the-upgrade.md) | A rollback to disks from before the upgrade is not reported | Open |
| [rolled-back-disks-looked-intact](rolled-back-disks-looked-intact.md) | A rollback of most of a shard's disks went unnoticed | Partly open |
| [rolled-back-replicas-vouch-for-each-other](rolled-back-replicas-vouch-for-each-other.md) | Replicas that had been rolled back together vouched for each other | Partly open |
| [rolled-back-sole-replica](rolled-back-sole-replica.md) | An edge whose disk went back to when it was the only replica confirmed changes alone |  |
| [room-for-a-lost-site-given-twice](room-for-a-lost-site-given-twice.md) | A dead site's viewers were given their room twice |  |
| [rotation-ended-a-restart](rotation-ended-a-restart.md) | Rotating the operator's token ended a running `restart` |  |
| [rotation-stopped-the-local-balancer](rotation-stopped-the-local-balancer.md) | `rotate https` stopped the balancer of `touchline up` |  |
| [rotation-to-a-two-line-token](rotation-to-a-two-line-token.md) | `rotate` took a token that no request can carry |  |
| [rtmp-stream-key-not-checked](rtmp-stream-key-not-checked.md) | `ingest --listen` put a caller with the wrong RTMP stream key on air |  |
| [runbook-could-not-find-a-later-goal](runbook-could-not-find-a-later-goal.md) | The runbook's cure for a wrong event failed after 1,000 events |  |
| [screen-limit-cannot-tell-players-apart](screen-limit-cannot-tell-players-apart.md) | Open: the screen limit cannot tell players apart | Partly open |
| [screens-behind-a-copied-segment](screens-behind-a-copied-segment.md) | Screens that played apart, or behind a segment that they had copied, were not held |  |
| [screens-hold-lapsed-after-restarts](screens-hold-lapsed-after-restarts.md) | A shared session's hold lapsed when its replicas restarted in turn |  |
| [seal-ahead-of-its-events](seal-ahead-of-its-events.md) | An origin that had missed a backlog of events crashed at the next segment |  |
| [seats-changed-hands-in-a-squeeze](seats-changed-hands-in-a-squeeze.md) | Seats made more video late in a squeeze than 0.6.0 did |  |
| [second-cue-outlived-the-return](second-cue-outlived-the-return.md) | A second cue kept ads on after the source's return |  |
| [second-fallback-was-the-lost-neighbour](second-fallback-was-the-lost-neighbour.md) | A stock player's second fallback was the other lost site |  |
| [second-hedge-came-past-the-deadline](second-hedge-came-past-the-deadline.md) | With its site and first fallback silent, the player module could get a segment over 2 s late |  |
| [second-loss-of-disks-unreported](second-loss-of-disks-unreported.md) | A second loss of most of a shard's disks was not reported |  |
| [second-restore-forgot-every-member](second-restore-forgot-every-member.md) | After one restore with no list, every later restore forgot every member |  |
| [second-restore-undid-a-paged-erasure](second-restore-undid-a-paged-erasure.md) | A second restore undid an erasure that was in a page |  |
| [second-restore-wrote-nothing](second-restore-wrote-nothing.md) | A second restore said "Restored", and wrote nothing |  |
| [second-upgrade-raised-a-false-rollback](second-upgrade-raised-a-false-rollback.md) | A second try at an upgrade raised a false rollback | Partly open |
| [second-yellow-stayed-on-air](second-yellow-stayed-on-air.md) | "Second yellow card" stayed on air after the first card was taken back |  |
| [seek-changed-other-things](seek-changed-other-things.md) | A seek undid the viewer's subtitles, pause and speed |  |
| [session-read-past-the-bill](session-read-past-the-bill.md) | A node with no totals yet gave a session's live runs, though the match had a bill |  |
| [shaka-changed-commentary-at-a-failover](shaka-changed-commentary-at-a-failover.md) | Shaka changed commentary when its site died |  |
| [shaka-froze-in-a-new-period](shaka-froze-in-a-new-period.md) | Shaka's picture froze a few segments into a new DASH period |  |
| [shaka-jumped-in-an-ad-break](shaka-jumped-in-an-ad-break.md) | Shaka jumped in parts, in an ad break whose site was killed | Open |
| [shaka-kept-returning-to-a-lost-site](shaka-kept-returning-to-a-lost-site.md) | In low latency, Shaka dropped half of its frames for as long as its site was down | Partly open |
| [shaka-lost-its-first-seek](shaka-lost-its-first-seek.md) | Shaka stopped after 12 s when it was opened at the very start of a match | Partly open |
| [shaka-never-started-in-a-short-playlist](shaka-never-started-in-a-short-playlist.md) | Shaka never started in a short playlist of parts |  |
| [shaka-skipped-past-its-start](shaka-skipped-past-its-start.md) | Shaka skipped the first 5 s of `master.m3u8?start=N` |  |
| [shard-ahead-of-the-map](shard-ahead-of-the-map.md) | A shard's term stayed ahead of the map's, so it could never move again |  |
| [shares-assumed-equal-links](shares-assumed-equal-links.md) | The room for a lost site assumed that all links were alike | Partly open |
| [shootout-goals-joined-the-score](shootout-goals-joined-the-score.md) | Goals in the shoot-out turned 3–3 into 7–5 | Partly open |
| [short-last-segment-of-a-twin](short-last-segment-of-a-twin.md) | A twin's short last segment cost the rest of that segment |  |
| [short-queues-looked-slow](short-queues-looked-slow.md) | Stock players made an edge doubt a true link rate |  |
| [short-segment-passed-a-cap](short-segment-passed-a-cap.md) | A short first segment made a package pass its cap | Partly open |
| [short-shards](short-shards.md) | Nothing said when shards were safe again, so one site's fault lost confirmed impressions |  |
| [short-turns-starved-handshakes](short-turns-starved-handshakes.md) | A run of very short turns starved handshakes |  |
| [silence-beat-a-twins-sound](silence-beat-a-twins-sound.md) | A twin's silence beat the other's sound |  |
| [silent-bucket-held-up-the-disks](silent-bucket-held-up-the-disks.md) | A silent bucket held up video that was on the disks |  |
| [silent-name-server-kept-an-origin-out](silent-name-server-kept-an-origin-out.md) | While one of two name servers was silent, a restarted origin host did not rejoin |  |
| [silent-nodes-looked-like-lost-impressions](silent-nodes-looked-like-lost-impressions.md) | Silent nodes looked like lost impressions |  |
| [silent-site-stalled-nginx](silent-site-stalled-nginx.md) | One silent site stalled nginx for every viewer |  |
| [silent-tracker-held-up-all-beacons](silent-tracker-held-up-all-beacons.md) | One silent tracker held up everyone else's beacons |  |
| [single-file-dash-stops-short](single-file-dash-stops-short.md) | `ingest` hung on a single-file DASH recording, or lost a segment of it |  |
| [site-drain-missed-a-new-edge](site-drain-missed-a-new-edge.md) | `drain SITE` said "safe to stop" while a new edge there served |  |
| [slate-outranks-an-ad-fetched-again](slate-outranks-an-ad-fetched-again.md) | An edge's own slate outranks an ad's start that was fetched again elsewhere |  |
| [slates-of-avc3-and-mp3](slates-of-avc3-and-mp3.md) | A blackout refused `avc3` video, and put AAC in an MP3 track |  |
| [slates-overfill-a-link](slates-overfill-a-link.md) | Slates overfill a link that was carrying its audience | Open |
| [slow-bucket-lost-video](slow-bucket-lost-video.md) | A bucket that was slow or down lost video |  |
| [slow-bucket-served-one-segment-at-a-time](slow-bucket-served-one-segment-at-a-time.md) | With a slow bucket, a site fetched one old segment at a time |  |
| [slow-disk-under-etcds-leader](slow-disk-under-etcds-leader.md) | One slow disk under etcd's leader made video late for every viewer |  |
| [slow-founder-needed-both-others](slow-founder-needed-both-others.md) | An etcd member that fell behind at the founding needed both of the others |  |
| [slow-lines-hide-a-full-shared-link](slow-lines-hide-a-full-shared-link.md) | Viewers' slow lines hide that a shared link is full | Open |
| [slow-lines-lowered-another-match](slow-lines-lowered-another-match.md) | Slow lines of one match took the top renditions from another |  |
| [slow-logo-upload](slow-logo-upload.md) | A logo that took over 500 ms to upload was always refused |  |
| [slow-replicas-cost-the-preferences](slow-replicas-cost-the-preferences.md) | Replicas that were only slow were taken for an outage |  |
| [slow-rewinders-were-reset](slow-rewinders-were-reset.md) | Slow rewinders were reset in mid-segment |  |
| [slow-upload-sent-three-times](slow-upload-sent-three-times.md) | `touchline ingest` sent each slow upload to all three origins, and lost video on an uplink with room |  |
| [slowed-edge-went-on-compositing](slowed-edge-went-on-compositing.md) | An edge that lost its processor went on compositing while its viewers gave up |  |
| [slowed-edges-are-still-late](slowed-edges-are-still-late.md) | Slowed edges were still late now and then |  |
| [small-faults-of-commands](small-faults-of-commands.md) | Small faults of the commands |  |
| [small-faults-of-the-pages](small-faults-of-the-pages.md) | Five small faults of the watch page and the control room |  |
| [small-goal-is-short-at-its-time](small-goal-is-short-at-its-time.md) | A small goal that was due within a few turns was short at its time | Partly open |
| [small-leads-in-players-and-playlists](small-leads-in-players-and-playlists.md) | Leads in the player module, the playlists and `ingest` |  |
| [sound-given-to-the-wrong-picture](sound-given-to-the-wrong-picture.md) | With a key frame every 1.92 s, whole sound got gaps or the other language |  |
| [sound-published-as-the-picture](sound-published-as-the-picture.md) | Sound that came two segments before its picture was published as the video |  |
| [sound-ran-past-the-picture](sound-ran-past-the-picture.md) | On a slow line the sound played on past a late picture, and a segment was skipped |  |
| [source-password-in-the-log](source-password-in-the-log.md) | An HLS source's password and tokens were logged |  |
| [sponsor-changed-within-a-segment](sponsor-changed-within-a-segment.md) | A change of sponsors rewrote parts that had already been served |  |
| [sponsor-link-missed-its-band](sponsor-link-missed-its-band.md) | On a phone on its side, the sponsor's link missed its band |  |
| [squeeze-keeps-too-few-on-time](squeeze-keeps-too-few-on-time.md) | A squeeze keeps under a third of the simplest players who fit on time | Open |
| [stale-choices-crossed-a-full-link](stale-choices-crossed-a-full-link.md) | A response that a full link held up showed choices that were over 4 s old | Open |
| [stale-copy-of-the-matches](stale-copy-of-the-matches.md) | A node answered from an old copy of the matches as if it were current |  |
| [stale-edge-heard-an-old-host](stale-edge-heard-an-old-host.md) | An edge with stale settings took another's old host for a replica |  |
| [stale-origin-hid-a-rollback](stale-origin-hid-a-rollback.md) | An edge's rollback went unnoticed if a stale origin answered first, or none did in time | Partly open |
| [stale-read-kept-an-origin-out](stale-read-kept-an-origin-out.md) | One stale read from etcd would keep an origin out, or be believed | Partly open |
| [stall-closed-a-segment-short](stall-closed-a-segment-short.md) | A stall of 1.7 s lost the rest of a segment in parts |  |
| [stall-ended-the-television](stall-ended-the-television.md) | While video stalled, a phone that reloaded ended a television that was waiting |  |
| [stalls-blinded-a-late-witness](stalls-blinded-a-late-witness.md) | A dozen stalls of etcd hid a loss from a late witness |  |
| [standby-kept-etcd-full](standby-kept-etcd-full.md) | A standby origin's etcd member kept raising the alarm for space |  |
| [standby-kept-its-vote-for-a-second](standby-kept-its-vote-for-a-second.md) | Going from five origins to four left a region half of the votes for a second |  |
| [stats-band-differed-between-edges](stats-band-differed-between-edges.md) | A stats band differed between two edges |  |
| [status-was-green-while-broken](status-was-green-while-broken.md) | The status was `ok` while edges, etcd members, totals or the feed were in trouble |  |
| [status-was-slow-in-trouble](status-was-slow-in-trouble.md) | `touchline status` was slow just when something was wrong |  |
| [status-went-by-capacity](status-went-by-capacity.md) | `status`, an alert and the balancer's weights went by `capacity` |  |
| [stepping-back-looked-shared](stepping-back-looked-shared.md) | A viewer who stepped back was named as a sharer |  |
| [still-picture-freed-the-link](still-picture-freed-the-link.md) | Joins during a still picture overfilled the link |  |
| [stock-players-ads-were-in-no-figure](stock-players-ads-were-in-no-figure.md) | Ads that stock players got were in no figure |  |
| [stock-players-shunned-their-first-site](stock-players-shunned-their-first-site.md) | Stock players were never sent back to their first site |  |
| [stock-players-who-were-behind-went-first](stock-players-who-were-behind-went-first.md) | Stock players that were behind made live viewers late |  |
| [stolen-time](stolen-time.md) | A hypervisor's delays were taken for a full link |  |
| [streamed-ad-was-not-named](streamed-ad-was-not-named.md) | A streamed ad was not named to the app |  |
| [stretches-from-the-wrong-replica](stretches-from-the-wrong-replica.md) | A reading by stretch lacked confirmed impressions, and billed unconfirmed ones instead |  |
| [subtitles-accepted-and-misread](subtitles-accepted-and-misread.md) | Subtitles were accepted, and then misread |  |
| [subtitles-at-a-discontinuity](subtitles-at-a-discontinuity.md) | `ingest` lost or moved subtitles at an HLS discontinuity |  |
| [subtitles-in-a-break-differed-by-edge](subtitles-in-a-break-differed-by-edge.md) | Subtitles in a break differed from edge to edge |  |
| [subtitles-late-after-a-change-of-format](subtitles-late-after-a-change-of-format.md) | After a change of format, hls.js showed subtitles late |  |
| [subtitles-late-by-the-first-timestamp](subtitles-late-by-the-first-timestamp.md) | Subtitles were late by the encoder's first timestamp |  |
| [subtitles-moved-at-a-jump](subtitles-moved-at-a-jump.md) | Subtitles were misplaced or held up where an HLS source's timestamps jumped |  |
| [subtitles-ran-over-ads](subtitles-ran-over-ads.md) | The match's subtitles ran over the ads |  |
| [sudden-crowd-downloads-and-silent-site](sudden-crowd-downloads-and-silent-site.md) | A sudden crowd, others' downloads, or a site that goes silent during slow bursts | Partly open |
| [sudden-squeeze-and-long-backlog](sudden-squeeze-and-long-backlog.md) | Video is still late after a sudden squeeze, and after a long stall on slow hosts | Partly open |
| [survey-with-another-date](survey-with-another-date.md) | Stretches and exports were shown under a date that they were not read with |  |
| [survivor-wrote-over-a-loss](survivor-wrote-over-a-loss.md) | An origin that ran through `follow-survivor` hid the loss from the witnesses |  |
| [tags-for-no-break-showed-ads](tags-for-no-break-showed-ads.md) | Tags that mean no break put ads over play |  |
| [tail-of-an-ad-was-counted](tail-of-an-ad-was-counted.md) | The tail of an ad that the viewer did not begin was counted |  |
| [takeover-began-with-silence](takeover-began-with-silence.md) | A takeover could begin with two seconds of silence |  |
| [takeover-gap-with-long-segments](takeover-gap-with-long-segments.md) | With 6 s segments a backup's takeover lost 5 s of video |  |
| [test-read-the-clock-too-soon](test-read-the-clock-too-soon.md) | A test read the clock before the answer that it compared with it |  |
| [the-balancer-of-up-dropped-content-encoding](the-balancer-of-up-dropped-content-encoding.md) | The balancer of `touchline up` dropped `Content-Encoding` |  |
| [the-cdn-was-a-third-redirect](the-cdn-was-a-third-redirect.md) | The redirect to the CDN was the third, and VLC stopped |  |
| [the-map-only-grows](the-map-only-grows.md) | The map, the settings and the log of revocations only grow | Open |
| [three-replaced-origin-machines](three-replaced-origin-machines.md) | Three replaced origin machines looked like a first start |  |
| [timeline-had-no-goals](timeline-had-no-goals.md) | The timeline listed no goals unless the match had an archive |  |
| [tls-attachments-of-another-thread](tls-attachments-of-another-thread.md) | An edge of several loops could crash as it stopped |  |
| [tls-ends-and-old-secrets](tls-ends-and-old-secrets.md) | An end of TCP passed for the end of a TLS response, and the first secrets outlived a key update |  |
| [token-lists-misread](token-lists-misread.md) | A token with 256 sponsors as text was refused, and three other claims were misread |  |
| [told-to-wait-for-a-silent-edge](told-to-wait-for-a-silent-edge.md) | A viewer waited 8 s for an edge that had gone silent | Partly open |
| [top-speed-was-the-cap](top-speed-was-the-cap.md) | Real tracking gave most players a top speed of 45.0 km/h |  |
| [total-fell-in-an-ad-break](total-fell-in-an-ad-break.md) | An edge's total fell as an ad break began |  |
| [totals-dated-by-an-old-copy](totals-dated-by-an-old-copy.md) | An origin that had just got etcd back gave totals that were dated 25 days ago |  |
| [track-names-that-count-on](track-names-that-count-on.md) | With 11 or more tracks, viewers got another language's commentary |  |
| [tracking-held-too-briefly](tracking-held-too-briefly.md) | Tracking was held back less than intended, and its test had been loosened |  |
| [tracks-of-part-of-a-match](tracks-of-part-of-a-match.md) | A track that only part of a match had broke rewinding and replays | Partly open |
| [trick-play-as-a-rendition](trick-play-as-a-rendition.md) | A trick-play track was offered as a rendition |  |
| [trimmed-page-stopped-a-restored-replay](trimmed-page-stopped-a-restored-replay.md) | A trimmed page stopped a restored replay |  |
| [trust-disk-waited-for-joined-edges](trust-disk-waited-for-joined-edges.md) | `recover trust-disk` waited for good if every running edge had joined by token |  |
| [trusted-disk-was-a-copy](trusted-disk-was-a-copy.md) | `recover trust-disk` on a restored disk lost confirmed writes, and nothing said so | Partly open |
| [twin-far-ahead-lost-segments](twin-far-ahead-lost-segments.md) | A twin that ran far ahead lost segments |  |
| [twin-takeover-counted-as-a-break](twin-takeover-counted-as-a-break.md) | A twin's takeover counted as a discontinuity |  |
| [twin-takeover-counted-as-a-discontinuity](twin-takeover-counted-as-a-discontinuity.md) | A twin's takeover counts in a match's gauge of discontinuities |  |
| [twin-went-back-over-a-closed-hole](twin-went-back-over-a-closed-hole.md) | A twin took the picture back over a hole that the live one had closed | Partly open |
| [twins-by-a-black-frame](twins-by-a-black-frame.md) | A black frame made twins of two sources |  |
| [twins-lost-frames-after-a-shared-outage](twins-lost-frames-after-a-shared-outage.md) | Twins in parts lost frames after an outage that both shared |  |
| [twins-picture-came-with-its-silence](twins-picture-came-with-its-silence.md) | A twin's picture came with its silence, although the other had the sound | Partly open |
| [twins-stalled-between-regions](twins-stalled-between-regions.md) | Losing an encoder with its region stalled viewers |  |
| [twins-took-over-late-between-regions](twins-took-over-late-between-regions.md) | With origins 150 ms apart, a twin took over too late when a region was lost | Open |
| [two-clocks-closed-a-match](two-clocks-closed-a-match.md) | Two wrong clocks made a bill final, and later receipts were confirmed and never counted |  |
| [two-functions-of-one-name](two-functions-of-one-name.md) | Two functions of one name counted a backlog |  |
| [two-matches-shared-a-folder](two-matches-shared-a-folder.md) | After a restore, two matches shared a folder in the bucket |  |
| [two-restarts-or-restores](two-restarts-or-restores.md) | Two `restart`s stopped two origins, and two `restore`s lost files |  |
| [two-trials-spoiled-the-operators-list](two-trials-spoiled-the-operators-list.md) | Trying two backups spoiled the operator's list |  |
| [two-voters-after-a-failed-promotion](two-voters-after-a-failed-promotion.md) | A failed promotion left etcd with two voters |  |
| [two-wipes-in-a-row](two-wipes-in-a-row.md) | Two origins that are wiped in a row can take pages of the archive with them | Open |
| [unchanged-write-lost-to-an-older-one](unchanged-write-lost-to-an-older-one.md) | A confirmed write that changed nothing was undone by an older, abandoned one |  |
| [undecided-viewer-waited-for-the-replicas](undecided-viewer-waited-for-the-replicas.md) | An undecided viewer's video waited for the replicas, and it got no ads without them |  |
| [undecided-viewers-overloaded-a-break](undecided-viewers-overloaded-a-break.md) | A break with many undecided viewers overloaded the edges |  |
| [undecodable-picture-stops-publishing](undecodable-picture-stops-publishing.md) | A picture that did not decode stopped all publishing, and lost the sound |  |
| [unfinished-edit-stopped-a-joined-host](unfinished-edit-stopped-a-joined-host.md) | An unfinished edit of the settings stopped a joined host at its next start |  |
| [unknown-preferences-wait-for-plain](unknown-preferences-wait-for-plain.md) | After a loss of disks, earlier viewers waited 2 s for their first plain segment |  |
| [unread-answers-pinned-gigabytes](unread-answers-pinned-gigabytes.md) | One session that read nothing took gigabytes of an edge's memory |  |
| [unread-old-video-held-up-rewinders](unread-old-video-held-up-rewinders.md) | A few sessions that read nothing held up an edge's other rewinders |  |
| [unsent-segments-counted-as-had](unsent-segments-counted-as-had.md) | Segments that were never sent counted as had |  |
| [unstated-delay-showed-goals-early](unstated-delay-showed-goals-early.md) | Goals came before their picture unless the operator had stated a delay |  |
| [unusable-bucket-key-was-silent](unusable-bucket-key-was-silent.md) | An unusable key lost a replay while the status was green |  |
| [unused-session-cost-its-successor-receipts](unused-session-cost-its-successor-receipts.md) | A session that had acknowledged little or nothing cost its successor receipts | Partly open |
| [up-waited-for-each-removed-edge](up-waited-for-each-removed-edge.md) | `up` waited a second for each removed edge |  |
| [upgrade-ends-a-splice-insert-early](upgrade-ends-a-splice-insert-early.md) | An ad's end can end a `splice_insert` early during an upgrade | Open |
| [upgrade-lost-a-breaks-return](upgrade-lost-a-breaks-return.md) | A break's early return was lost during an upgrade |  |
| [upgrade-stalled-a-stream-that-starts-late](upgrade-stalled-a-stream-that-starts-late.md) | A rolling upgrade stalled a stream whose timestamps start late |  |
| [upgraded-edge-replaced-an-ad-decision](upgraded-edge-replaced-an-ad-decision.md) | During an upgrade, a viewer's ad changed in its middle |  |
| [upgraded-host-kept-its-token](upgraded-host-kept-its-token.md) | A host that joined under 0.6.0 lost touch when the operator's token was rotated |  |
| [upgraded-keys-lacked-secrets](upgraded-keys-lacked-secrets.md) | After an upgrade, `secrets.json` lacked the CDN's secrets |  |
| [usual-delay-was-critical](usual-delay-was-critical.md) | The usual delay of whole HD segments fired a critical alert |  |
| [var-check-swallowed-a-banner](var-check-swallowed-a-banner.md) | An open VAR check swallowed a goal's banner |  |
| [video-lost-at-a-stall](video-lost-at-a-stall.md) | Video is lost at a stall in parts, at a takeover, and in a long outage |  |
| [video-never-ended](video-never-ended.md) | Now and then the player module never reached the end of a match |  |
| [videojs-gives-up-before-the-first-segment](videojs-gives-up-before-the-first-segment.md) | video.js gives up if it is opened long before a match's first segment | Open |
| [videojs-reverts-the-commentary](videojs-reverts-the-commentary.md) | video.js goes back to the first commentary when its site fails | Open |
| [viewer-invented-failovers](viewer-invented-failovers.md) | Behind the shared URL, `touchline viewer` invented failovers |  |
| [viewer-stayed-on-plain-at-a-cut-edge](viewer-stayed-on-plain-at-a-cut-edge.md) | A viewer a little behind live stayed on plain video at a cut-off edge, and a phone's join ended it |  |
| [viewer-stranded-after-drain](viewer-stranded-after-drain.md) | A viewer whose first edges had been drained was stranded by one restart |  |
| [viewers-counted-twice](viewers-counted-twice.md) | The status counted a viewer who fails over twice |  |
| [viewers-sent-into-a-crowd](viewers-sent-into-a-crowd.md) | Viewers were sent to an edge whose accept queue a crowd had filled |  |
| [vlc-stuttered-from-kick-off](vlc-stuttered-from-kick-off.md) | VLC skipped half a second every 4 s if it was opened in a match's first seconds |  |
| [wait-for-a-lease-left-no-time-for-the-burst](wait-for-a-lease-left-no-time-for-the-burst.md) | The wait for a lease left no time for the burst |  |
| [wait-outlasted-by-a-fetch](wait-outlasted-by-a-fetch.md) | A request whose base was still being fetched got no answer at the end of its `wait` |  |
| [waiting-stream-was-a-slow-reader](waiting-stream-was-a-slow-reader.md) | Over HTTP/2, an answer that waited its turn was reset as a slow reader |  |
| [warm-up-stayed-in-the-figures](warm-up-stayed-in-the-figures.md) | The warm-up stayed in the figures if the kick-off joined the feed over 5 s late |  |
| [watch-emptied-its-file](watch-emptied-its-file.md) | `watch --output` emptied its file, and then refused the match |  |
| [watch-left-at-an-old-segment](watch-left-at-an-old-segment.md) | `watch` left a live match when its next segment was too old |  |
| [watch-page-dead-ends](watch-page-dead-ends.md) | The watch page had dead ends, and gave wrong reasons |  |
| [watch-page-misstated-choices](watch-page-misstated-choices.md) | The watch page's pickers and messages disagreed with the service |  |
| [watch-page-shut-out-tokens](watch-page-shut-out-tokens.md) | The watch page shut out members whose `sponsors` claim was `*`, or had a namespace |  |
| [watch-saved-encrypted-video](watch-saved-encrypted-video.md) | `touchline watch --output` saved a file that could not be played |  |
| [watch-saved-no-init](watch-saved-no-init.md) | `touchline watch --output` saved a file that nothing could play |  |
| [watched-ads-lost-their-counts](watched-ads-lost-their-counts.md) | Ads that were watched whole lost their counts after a change of preferences |  |
| [webkit-hangs-at-kick-off](webkit-hangs-at-kick-off.md) | WebKitGTK stayed black at kick-off |  |
| [whole-files-taken-for-cut-short](whole-files-taken-for-cut-short.md) | ingest took some whole files for cut short |  |
| [window-cut-with-a-small-real-audience](window-cut-with-a-small-real-audience.md) | With a few dozen viewers of real video and sound, an edge took its link for full |  |
| [write-threads-made-plain-look-cheap](write-threads-made-plain-look-cheap.md) | An edge with write threads sent plain HD, which saved nothing |  |
| [wrong-id-erased-shards](wrong-id-erased-shards.md) | One start with a section missing from the settings made edges erase their shards |  |
