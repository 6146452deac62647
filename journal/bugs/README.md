# Bugs

Each entry tells how one bug showed, its cause, its fix and its test. The testers who found them are models.
An entry that is not marked open may still end with a part that remains.

| Entry | Bug | State |
|---|---|---|
| [a-change-stalled-the-module](a-change-stalled-the-module.md) | On a modest line, a change of preferences stopped the picture |  |
| [a-few-slow-lines-closed-the-network](a-few-slow-lines-closed-the-network.md) | Three viewers' own lines made every site refuse joins | Partly open |
| [add-beside-a-cut-stopped-totals](add-beside-a-cut-stopped-totals.md) | An `add` while one site was cut from the other edges stopped every match's totals |  |
| [add-did-not-wait-for-a-moved-origin](add-did-not-wait-for-a-moved-origin.md) | `add` reported success while a moved origin was not running |  |
| [alerts-that-could-not-fire](alerts-that-could-not-fire.md) | Two alerts stayed quiet in the trouble that they are for |  |
| [alike-encoders-are-spliced](alike-encoders-are-spliced.md) | Two alike encoders were spliced |  |
| [back-from-an-outage-far-behind](back-from-an-outage-far-behind.md) | A viewer who was back after five minutes offline skipped, and was still 270 s behind |  |
| [backup-across-the-final-bill](backup-across-the-final-bill.md) | A backup during which a match became final could never export that bill |  |
| [backup-named-an-erased-member](backup-named-an-erased-member.md) | A backup made after an erasure still tied the member to her sessions |  |
| [backup-outlasted-etcds-history](backup-outlasted-etcds-history.md) | With many events stored, a backup outlasted etcd's history |  |
| [backup-replaces-a-bursty-encoder](backup-replaces-a-bursty-encoder.md) | A backup unseated a healthy encoder whose source comes in bursts | Partly open |
| [bands-wait-for-a-long-segment](bands-wait-for-a-long-segment.md) | In parts, a segment of over 2 s showed the old bands for more than 4 s |  |
| [blackout-missed-by-a-cut-off-edge](blackout-missed-by-a-cut-off-edge.md) | An edge that had missed a blackout sent old video |  |
| [browsers-playlists-were-short](browsers-playlists-were-short.md) | Browsers started with a playlist of two target durations |  |
| [busy-host-lost-receipts-in-parts](busy-host-lost-receipts-in-parts.md) | On a busy host, a player of parts lost 2 of 29 receipts |  |
| [busy-loop-looked-like-a-taken-processor](busy-loop-looked-like-a-taken-processor.md) | A busy event loop looked like a processor that had been taken away |  |
| [change-after-a-pause-stalls-a-modest-line](change-after-a-pause-stalls-a-modest-line.md) | A change after a long pause stalled the player module on a line with little room |  |
| [change-held-in-a-proxy](change-held-in-a-proxy.md) | A preference change that waited in a proxy undid a later one |  |
| [change-waited-out-the-pause](change-waited-out-the-pause.md) | After a pause, a confirmed change took as long as the pause to show |  |
| [changed-site-ignored](changed-site-ignored.md) | A changed `site` was ignored in silence, so one site's fault took most of a shard |  |
| [changing-delay-moved-own-times-later](changing-delay-moved-own-times-later.md) | Under `hls/`, a delay that stepped, grew or drained put goals before their picture |  |
| [channels-lost-in-the-mix](channels-lost-in-the-mix.md) | `ingest` lost channels of sound, and with 10 or 12 the match was silent |  |
| [client-that-left-before-its-handshake](client-that-left-before-its-handshake.md) | A client that left before its TLS handshake killed the node |  |
| [closed-match-reopened](closed-match-reopened.md) | After a power loss, edges reopened a closed match |  |
| [closed-requests-kept-their-places](closed-requests-kept-their-places.md) | Closed requests counted towards a session's limit |  |
| [command-replaced-by-the-edges-map](command-replaced-by-the-edges-map.md) | After etcd went back in time, the edges' newer map replaced a confirmed revocation |  |
| [commands-at-once](commands-at-once.md) | Two commands at once corrupted the secrets, or a pid file |  |
| [commands-trusted-old-files](commands-trusted-old-files.md) | Commands trusted local files that the manual lets go out of date |  |
| [commentaries-swap-on-new-pids](commentaries-swap-on-new-pids.md) | Commentaries changed places when a live source came back on other PIDs |  |
| [control-room-blamed-every-origin](control-room-blamed-every-origin.md) | The control room said "No origin answers" for one frozen origin, or a long token |  |
| [copied-session-met-409s](copied-session-met-409s.md) | A second device's change waited through a run of 409s |  |
| [corrected-goal-flashed-disallowed](corrected-goal-flashed-disallowed.md) | Correcting a scorer flashed "Goal disallowed" beside an unchanged score |  |
| [corrupt-base-was-relayed](corrupt-base-was-relayed.md) | A corrupt base was kept, and relayed to a whole site |  |
| [corrupt-disks-looked-intact](corrupt-disks-looked-intact.md) | Corruption of most of a shard's disks lost impressions and reported nothing |  |
| [corrupt-etcd-value](corrupt-etcd-value.md) | One flipped bit at one etcd member changed the score everywhere |  |
| [corrupt-row-in-a-backup](corrupt-row-in-a-backup.md) | One flipped bit gave a complete backup that could not be restored |  |
| [corruption-waited-for-the-next-match](corruption-waited-for-the-next-match.md) | Corruption that a backup found was not mended until the next match |  |
| [creation-confirmed-for-a-deleted-match](creation-confirmed-for-a-deleted-match.md) | A match's creation was confirmed, and the match did not exist |  |
| [cut-off-edge-served-an-old-copy](cut-off-edge-served-an-old-copy.md) | A cut-off edge went on serving a copy of its ledger |  |
| [cut-off-origin-gave-its-old-map](cut-off-origin-gave-its-old-map.md) | With the first origin cut off, `drain`, `undrain` and `add` failed, and `status` called a machine in use drained |  |
| [cut-off-television-was-ended](cut-off-television-was-ended.md) | A phone's join ended a television whose edge had just been cut off |  |
| [dead-link-holds-ingest](dead-link-holds-ingest.md) | A source whose link died held `touchline ingest` for good |  |
| [default-port-had-no-standby](default-port-had-no-standby.md) | An edge on port 443 got no standby alarm |  |
| [delivered-falls-short](delivered-falls-short.md) | `delivered` fell short after a crash, and did not say so |  |
| [distant-backup-never-ended](distant-backup-never-ended.md) | A backup from far away never ended, or outlasted etcd's history |  |
| [dolby-stopped-hlsjs](dolby-stopped-hlsjs.md) | One Dolby track beside the AAC stopped hls.js |  |
| [downloads-did-not-show-a-full-link](downloads-did-not-show-a-full-link.md) | With real video, edges filled a shared link past 100% in three ways | Partly open |
| [drain-beside-a-cut-stopped-writes](drain-beside-a-cut-stopped-writes.md) | Draining one site of three, while another was cut from the edges, stopped every write |  |
| [drain-ended-before-the-copy](drain-ended-before-the-copy.md) | With a season of matches, a drain made every edge unhealthy, and ended before the copies did |  |
| [drain-left-deliveries-unstored](drain-left-deliveries-unstored.md) | A machine that `drain` called safe to stop took its newest deliveries with it |  |
| [drained-edge-kept-a-revocation](drained-edge-kept-a-revocation.md) | A session that was revoked at a drained edge was not listed in the map |  |
| [drained-edge-sent-viewers-back](drained-edge-sent-viewers-back.md) | A drained edge sent viewers back to the site that they could not reach |  |
| [drained-edge-sent-viewers-to-a-frozen-one](drained-edge-sent-viewers-to-a-frozen-one.md) | A drained edge sent viewers to a frozen machine for 20 s |  |
| [drained-edge-served-some-parts](drained-edge-served-some-parts.md) | A drained edge served every fourth part itself, so a stock player's segments earned no impressions |  |
| [dropped-link-ends-the-match](dropped-link-ends-the-match.md) | With `--end`, a dropped link ended the match for good |  |
| [early-change-of-language](early-change-of-language.md) | A change of language while the first picture loaded gave no picture, or one 30 s behind |  |
| [edge-stayed-slow-beside-an-idle-link](edge-stayed-slow-beside-an-idle-link.md) | With real video on a shared link, one edge stayed slow while the link was idle | Partly open |
| [edge-that-could-not-draw-was-healthy](edge-that-could-not-draw-was-healthy.md) | An edge that could not draw was healthy, and served no video |  |
| [edges-called-themselves-slow-with-nobody-late](edges-called-themselves-slow-with-nobody-late.md) | Edges called themselves slow with nobody late |  |
| [empty-fragment-reordered-tracks](empty-fragment-reordered-tracks.md) | A fragment with no samples changed the order of a segment's tracks |  |
| [ends-of-a-recording](ends-of-a-recording.md) | `touchline ingest` published other ends of a recording than the right ones |  |
| [erased-member-locked-out-by-a-clock](erased-member-locked-out-by-a-clock.md) | A member who was erased while the clocks were ahead could not join again |  |
| [erasures-stop-backups](erasures-stop-backups.md) | Erasures made a slow backup fail |  |
| [export-to-a-full-disk](export-to-a-full-disk.md) | An export to a full disk exited 0 |  |
| [failover-changed-an-ad](failover-changed-an-ad.md) | A failover changed an ad half way |  |
| [ad-garbled-after-a-change-of-edge](ad-garbled-after-a-change-of-edge.md) | An ad was garbled after a change of edge | Partly open |
| [ad-server-heard-of-ad-free-members](ad-server-heard-of-ad-free-members.md) | An ad server was asked about ad-free members |  |
| [creative-refused-for-an-odd-segment](creative-refused-for-an-odd-segment.md) | One odd segment had creatives refused |  |
| [failed-poll-ended-the-match](failed-poll-ended-the-match.md) | One failed poll of a live playlist ended the match for good |  |
| [far-behind-commentary](far-behind-commentary.md) | A viewer over 270 s behind never got the commentary of a new language |  |
| [far-hls-server-outran-ingest](far-hls-server-outran-ingest.md) | `ingest` fell ever further behind a distant HLS server |  |
| [fast-clock-shows-events-late](fast-clock-shows-events-late.md) | A source whose clock is over 1.6% fast has its events shown late | Open |
| [feed-asked-for-while-arriving](feed-asked-for-while-arriving.md) | The feed collapsed on links to the sites that had twice the room that it needs |  |
| [ffmpeg-9-refused-the-master](ffmpeg-9-refused-the-master.md) | FFmpeg 9 could not open a default match |  |
| [ffmpeg-checked-no-certificate](ffmpeg-checked-no-certificate.md) | The manual's ffmpeg command checked no certificate | Partly open |
| [ffplay-played-the-first-commentary](ffplay-played-the-first-commentary.md) | ffplay played the first commentary, whatever the viewer chose |  |
| [filled-in-from-another-codec](filled-in-from-another-codec.md) | A missing H.264 segment was filled in with HEVC |  |
| [filler-beat-a-real-copy](filler-beat-a-real-copy.md) | A twin's filler beat the other's real frames |  |
| [first-sound-published-as-picture](first-sound-published-as-picture.md) | A first segment of sound was published as picture, and the sound was then lost |  |
| [flipped-bit-in-the-schema](flipped-bit-in-the-schema.md) | One flipped bit in the first page of `ledger.db` left an edge unhealthy for good |  |
| [floor-waited-for-its-slowest-core](floor-waited-for-its-slowest-core.md) | The benchmark's floor waited for its slowest core |  |
| [full-disk-left-a-false-loss](full-disk-left-a-false-loss.md) | A disk that was once full during a repair made a later fault stop the totals for good |  |
| [gap-after-a-restart-without-sound](gap-after-a-restart-without-sound.md) | A commentary had gaps until a restarted encoder's sound came |  |
| [gap-in-the-only-commentary](gap-in-the-only-commentary.md) | One missing segment of the only commentary stalled stock players |  |
| [held-numbered-change-undid-another-device](held-numbered-change-undid-another-device.md) | A numbered change that waited in a proxy undid another device's later one |  |
| [held-reload-gave-a-cdn-url](held-reload-gave-a-cdn-url.md) | A held playlist reload gave a CDN URL to a viewer whose rights had ended |  |
| [held-row-stopped-totals](held-row-stopped-totals.md) | One held row made a match's totals 503 at every node, and they never became final |  |
| [held-session-got-no-whole-segment](held-session-got-no-whole-segment.md) | A shared session whose players took parts got no whole segment |  |
| [hidden-video-was-counted](hidden-video-was-counted.md) | The module counted a video that was not displayed |  |
| [higher-version-billed-after-failover](higher-version-billed-after-failover.md) | At an edge that had no lease yet, the wrong one of two sponsors was billed |  |
| [hinted-part-refused-too-soon](hinted-part-refused-too-soon.md) | A hinted part was refused while the playlist that withdraws the hint was held |  |
| [hlsjs-ran-out-of-urls](hlsjs-ran-out-of-urls.md) | hls.js stopped for good once each of its URLs had failed | Partly open |
| [hlsjs-stayed-on-a-low-rendition](hlsjs-stayed-on-a-low-rendition.md) | hls.js stayed at 360p after a rolling restart | Partly open |
| [ids-given-out-twice](ids-given-out-twice.md) | After etcd went back in time, a new match was billed for a lost match's impressions |  |
| [ingest-chose-streams-by-index](ingest-chose-streams-by-index.md) | `touchline ingest` ignored programmes when it chose streams |  |
| [ingest-could-not-read-a-catalogue-with-a-key-service](ingest-could-not-read-a-catalogue-with-a-key-service.md) | `ingest` could not publish to a match with a key service |  |
| [interrupted-commands](interrupted-commands.md) | Interrupted commands could not be run again |  |
| [join-slipped-past-an-erasure](join-slipped-past-an-erasure.md) | A join that raced its member's erasure stayed live, and was on no record |  |
| [joins-ended-each-other](joins-ended-each-other.md) | Two joins at the member limit ended each other, and a third session too |  |
| [joins-made-viewers-look-dear](joins-made-viewers-look-dear.md) | Joins made viewers look dear |  |
| [joins-refused-once-on-clear-links](joins-refused-once-on-clear-links.md) | Joins were refused once with real video on clear links | Open |
| [json-bodies-froze-an-edge](json-bodies-froze-an-edge.md) | A small JSON body held an edge's loop for half a second |  |
| [kept-joiners-slowed-every-burst](kept-joiners-slowed-every-burst.md) | Joiners who were kept on a busy edge slowed every later burst |  |
| [kept-matches-delayed-totals](kept-matches-delayed-totals.md) | With a season of matches kept, totals got 503 for most of a minute after a restart |  |
| [large-bill-outlasted-its-time](large-bill-outlasted-its-time.md) | At full size the final bill took longer than its 15 s |  |
| [large-segments-hid-a-full-link](large-segments-hid-a-full-link.md) | With large segments, edges did not see that their link was full |  |
| [large-upload-looked-fresh](large-upload-looked-fresh.md) | A large upload that had lain in a frozen origin was taken for fresh |  |
| [last-receipts-went-to-a-dead-edge](last-receipts-went-to-a-dead-edge.md) | `stop()` sent the last receipts once, to a dead edge |  |
| [late-after-a-freeze-or-a-partial-cut](late-after-a-freeze-or-a-partial-cut.md) | Video was late just after a freeze, or at a fallback that had lost its replicas |  |
| [late-replica-taken-for-a-lost-disk](late-replica-taken-for-a-lost-disk.md) | A replica that missed a shard's founding was taken for a lost disk |  |
| [late-start-of-a-track](late-start-of-a-track.md) | Sound that started over 1.5 s from its picture was dropped for the whole match |  |
| [leavers-looked-like-a-cut](leavers-looked-like-a-cut.md) | When two sites' last viewers left, a third refused joins as if it were cut off |  |
| [lifted-blackout-garbled-a-segment](lifted-blackout-garbled-a-segment.md) | A lifted blackout garbled the rest of a segment |  |
| [listed-segments-were-gone](listed-segments-were-gone.md) | A playlist listed segments that got 410 |  |
| [listing-grew-without-bound](listing-grew-without-bound.md) | A season of kept matches stopped the feed, and then the whole cluster |  |
| [live-dash-repeated-video](live-dash-repeated-video.md) | From live DASH, `touchline ingest` repeated video and showed goals early |  |
| [logos-held-up-video](logos-held-up-video.md) | Requests for a logo could stop all video at an edge | Partly open |
| [long-burst-gave-up-its-bands](long-burst-gave-up-its-bands.md) | A long burst of HD gave up its overlays before they could be drawn |  |
| [long-cut-dropped-deliveries](long-cut-dropped-deliveries.md) | An edge that was cut off for a minute dropped its deliveries |  |
| [loop-read-a-lent-stream](loop-read-a-lent-stream.md) | The loop read a stream that a write thread had |  |
| [looping-sessions-starved-the-burst](looping-sessions-starved-the-burst.md) | Sessions that fetched old segments or playlists in a loop stopped everyone's video | Partly open |
| [losses-that-ingest-did-not-report](losses-that-ingest-did-not-report.md) | `ingest` dropped parts of a source without a word, or with the wrong one |  |
| [lost-disks-went-unreported](lost-disks-went-unreported.md) | A shard lost most of its disks, and the totals said 0 of 5 with nothing reported |  |
| [lost-end-hid-a-later-one](lost-end-hid-a-later-one.md) | An end that etcd had lost kept edges from learning of a later match's end |  |
| [lost-end-stopped-every-edge](lost-end-stopped-every-edge.md) | After etcd went back to before a match's end, no restarted edge ever served again |  |
| [lost-match-stopped-a-revocation](lost-match-stopped-a-revocation.md) | `revoke --session` stopped at a match that had lost impressions |  |
| [machine-that-missed-a-rotation](machine-that-missed-a-rotation.md) | A machine that missed a rotation came back as healthy |  |
| [many-incidents-froze-the-origins](many-incidents-froze-the-origins.md) | Tens of thousands of incidents in one segment froze all three origins |  |
| [master-before-the-first-segment](master-before-the-first-segment.md) | A stock player that opened a match before its first segment had no sound for the whole match |  |
| [master-misdescribed-tracks](master-misdescribed-tracks.md) | The master hid HDR and channels, and gave a still card's bit rate |  |
| [match-created-before-the-map](match-created-before-the-map.md) | A match created at an origin that had just started forgot its members at the next `add` |  |
| [member-limit-trusted-too-few](member-limit-trusted-too-few.md) | The member limit trusted fewer replicas than can make a receipt count |  |
| [missed-segment-never-asked-for](missed-segment-never-asked-for.md) | With many live matches, a site that missed a segment never asked for it |  |
| [mixed-authorities](mixed-authorities.md) | Three procedures failed when edges had other names or certificates |  |
| [module-misread-playlists](module-misread-playlists.md) | The player module froze on a lower rendition, and skipped when it was far behind |  |
| [module-played-no-sound](module-played-no-sound.md) | The player module played every `ingest` match with no sound |  |
| [native-players-used-other-sites](native-players-used-other-sites.md) | VLC and mpv depended on sites that were not theirs |  |
| [needless-recover-lay-in-wait](needless-recover-lay-in-wait.md) | A `recover` that was not needed lay in wait, and the next restore never started |  |
| [new-commentary-began-at-the-live-edge](new-commentary-began-at-the-live-edge.md) | A viewer who was behind live, and chose a language not yet heard, was frozen |  |
| [new-commentary-skipped-a-segment](new-commentary-skipped-a-segment.md) | A change of language after a pause of five minutes skipped a segment |  |
| [new-init-in-an-hls-source](new-init-in-an-hls-source.md) | A new init in an HLS source made ingest publish garbage |  |
| [no-processor-left-for-a-lost-site](no-processor-left-for-a-lost-site.md) | Edges admitted viewers until their processor was full, so a lost site made video late | Partly open |
| [no-score-after-the-end](no-score-after-the-end.md) | The watch page had no score after the end, or waited for good |  |
| [no-seeking-in-fmp4-playlists](no-seeking-in-fmp4-playlists.md) | `ss` and `stream_loop` failed with an HLS recording in fMP4 |  |
| [official-taken-for-a-player](official-taken-for-a-player.md) | A referee with a numeric id was taken for the player with that number |  |
| [old-match-retired-its-namesake](old-match-retired-its-namesake.md) | Work meant for a deleted match was done to a later match of the same name |  |
| [old-revocations-tie-in-a-restore](old-revocations-tie-in-a-restore.md) | Restoring a backup of 0.4.0 undid that release's later revocations |  |
| [older-preferences-after-newer](older-preferences-after-newer.md) | The player module showed older preferences after newer ones |  |
| [one-busy-edge-said-no-site-had-room](one-busy-edge-said-no-site-had-room.md) | One edge in trouble told joiners that no site had room |  |
| [one-glitch-held-up-the-feed](one-glitch-held-up-the-feed.md) | One glitched tracking frame held up the whole feed |  |
| [one-player-looked-shared](one-player-looked-shared.md) | One player that retried or kept seeking back was taken for several screens |  |
| [one-slow-burst-kept-joins-out](one-slow-burst-kept-joins-out.md) | One slow burst elsewhere made an edge with a full link say that no site had room |  |
| [one-squeezed-site-held-back-the-others](one-squeezed-site-held-back-the-others.md) | One squeezed site holds back joins at sites that have room |  |
| [one-stalled-host-stopped-every-join](one-stalled-host-stopped-every-join.md) | One stalled host made every edge refuse joins |  |
| [operators-change-held-in-a-proxy](operators-change-held-in-a-proxy.md) | An operator's change that waited in a proxy undid a later one |  |
| [operators-delay-overrode-capture-times](operators-delay-overrode-capture-times.md) | Stating the true delay made `touchline ingest`'s goals show before their picture |  |
| [origin-cut-from-an-edge](origin-cut-from-an-edge.md) | `status` was green, and `drain` never ended, if the first origin could not hear an edge |  |
| [origin-logged-a-session-url](origin-logged-a-session-url.md) | An origin logged a session's URL that was sent to it |  |
| [outage-ends-a-recorded-playlist](outage-ends-a-recorded-playlist.md) | A 2 s outage of a recording's server ended the match |  |
| [outdated-handover](outdated-handover.md) | A handover that was planned for two sites made a whole shard short after the third was back |  |
| [own-lines-taken-for-a-full-link](own-lines-taken-for-a-full-link.md) | Viewers' own lines were taken for a full link, which refused joins and made others late |  |
| [own-tracks-taken-for-a-backup](own-tracks-taken-for-a-backup.md) | An encoder's own tracks were dropped for arriving over 1.5 s after its first |  |
| [partial-bill-dated-1970](partial-bill-dated-1970.md) | `impressions --partial` dated a bill 1970 |  |
| [parting-draws-kept-partitions-open](parting-draws-kept-partitions-open.md) | A viewer who left at once kept a partition in memory |  |
| [pause-in-mpeg-ts-closed-up](pause-in-mpeg-ts-closed-up.md) | A pause in a live MPEG-TS source was closed up, not filled |  |
| [pause-outlasted-metadata](pause-outlasted-metadata.md) | After a pause of 200 segments the module counted nothing more |  |
| [players-dialled-without-need](players-dialled-without-need.md) | A lost site made Touchline's own players dial without need |  |
| [plain-with-time-to-spare](plain-with-time-to-spare.md) | Edges sent plain overlays with time to spare |  |
| [polled-input-dated-late](polled-input-dated-late.md) | From a live HLS source, `touchline ingest` showed goals up to 4.4 s before their picture |  |
| [power-loss-and-an-absent-origin](power-loss-and-an-absent-origin.md) | After a power loss, one origin machine that stays away stops all publishing | Open |
| [programme-map-of-several-packets](programme-map-of-several-packets.md) | A change of codec froze a live source whose programme map spans packets |  |
| [proxy-refusal-cleared-receipts](proxy-refusal-cleared-receipts.md) | A proxy's refusal made the module drop every receipt |  |
| [public-certificate-broke-commands](public-certificate-broke-commands.md) | A public certificate on the edges broke `backup`, `undrain` and `watch` |  |
| [publishing-example-followed-no-redirect](publishing-example-followed-no-redirect.md) | The manual's first example published nothing when it was run again after a deletion |  |
| [pushed-parts-became-segments](pushed-parts-became-segments.md) | Parts that were uploaded as files became segments, and counted five times |  |
| [quicker-site-took-too-many](quicker-site-took-too-many.md) | A somewhat quicker site took 1% more viewers than its margin allows |  |
| [radar-was-mirrored](radar-was-mirrored.md) | The radar was a mirror image of real tracking, and took any unit for metres |  |
| [rare-collapses-in-earlier-rehearsals](rare-collapses-in-earlier-rehearsals.md) | Rare results of earlier rehearsals whose causes were not shown |  |
| [receipts-part-is-a-guess](receipts-part-is-a-guess.md) | In parts, a segment that ended early earned nothing |  |
| [recover-took-any-folder](recover-took-any-folder.md) | `recover` took a folder that was no member's, and said that it had worked |  |
| [recovery-waited-for-an-absent-machine](recovery-waited-for-an-absent-machine.md) | Shards waited for a machine that would never come, and `remove` could not excuse it |  |
| [redirects-for-a-lease-went-to-frozen-edges](redirects-for-a-lease-went-to-frozen-edges.md) | An edge with no lease redirected its viewers to frozen or equally slow edges |  |
| [refilled-edge-healthy-before-its-flush](refilled-edge-healthy-before-its-flush.md) | An edge was healthy before its disk held what it had recovered |  |
| [refused-crowd-took-the-room-for-a-lost-site](refused-crowd-took-the-room-for-a-lost-site.md) | A refused crowd took the room for a lost site |  |
| [refused-drain-was-half-done](refused-drain-was-half-done.md) | A refused drain had drained all but its last name |  |
| [refused-post-was-counted](refused-post-was-counted.md) | An ended session's post got 403, and part of it was billed |  |
| [rehearsal-left-a-site-drained](rehearsal-left-a-site-drained.md) | An interrupted rehearsal left a real site drained |  |
| [rehearsal-passed-a-blackout](rehearsal-passed-a-blackout.md) | A rehearsal passed although nobody got video for 37 s |  |
| [reload-brought-back-the-commentary](reload-brought-back-the-commentary.md) | A reload brought back the old commentary |  |
| [reload-ended-the-television](reload-ended-the-television.md) | At the member limit, a phone that reloaded ended the television about half the time |  |
| [remove-gave-up-the-last-copy](remove-gave-up-the-last-copy.md) | `remove` gave up a machine that had the last copy of a shard |  |
| [removed-host-got-new-secrets](removed-host-got-new-secrets.md) | `rotate` wrote the new secrets for a removed host |  |
| [renamed-hls-files-were-repeated](renamed-hls-files-were-repeated.md) | `ingest` repeated video when an HLS server renamed its files |  |
| [renumbered-hls-source-hangs-ingest](renumbered-hls-source-hangs-ingest.md) | A live HLS source that numbers its segments anew hung ingest |  |
| [repeated-add-did-not-wait](repeated-add-did-not-wait.md) | A repeated `add` exited with 0 before the machine served |  |
| [replaced-logo-was-pruned](replaced-logo-was-pruned.md) | A replaced logo was deleted while kept segments still showed it |  |
| [replacing-session-earned-nothing-by-rewinding](replacing-session-earned-nothing-by-rewinding.md) | A session that replaced another earned nothing by rewinding |  |
| [replacing-session-waited-for-receipts](replacing-session-waited-for-receipts.md) | A session that replaced another could go over 3 s without a receipt |  |
| [replay-assumed-segment-lengths](replay-assumed-segment-lengths.md) | `touchline feed --video` rounded or assumed its segments' lengths |  |
| [replayed-goals-came-early](replayed-goals-came-early.md) | A replayed recording showed its goals before their picture |  |
| [requests-dated-by-an-earlier-one](requests-dated-by-an-earlier-one.md) | A connection's requests kept the arrival time of an earlier one |  |
| [requests-that-were-misread](requests-that-were-misread.md) | Some valid requests were misread, and some invalid ones served |  |
| [reset-clock-refused-the-certificates](reset-clock-refused-the-certificates.md) | An origin whose clock had been reset could not use etcd |  |
| [restart-behind-the-firewall](restart-behind-the-firewall.md) | `restart` could not run with the ports opened as the manual says |  |
| [restart-beside-a-full-disk](restart-beside-a-full-disk.md) | `restart` took an origin down while another's disk was full |  |
| [restart-gave-up-at-one-unanswered-poll](restart-gave-up-at-one-unanswered-poll.md) | An upgrade stopped at one unanswered poll |  |
| [restart-froze-native-players](restart-froze-native-players.md) | An encoder's restart stopped GStreamer, VLC and mpv for 17 to 37 s |  |
| [restart-left-an-edge-out](restart-left-an-edge-out.md) | `restart` called itself complete with an edge on its old process |  |
| [restart-trusted-its-first-look](restart-trusted-its-first-look.md) | A rolling restart acted on what it had seen at its start |  |
| [restart-undid-a-drain](restart-undid-a-drain.md) | `restart` put back a machine that an operator had just drained |  |
| [restarted-edge-blamed-its-links](restarted-edge-blamed-its-links.md) | An edge that started during a pause was unhealthy until the next segment |  |
| [restarting-backup-evicts-the-live-encoder](restarting-backup-evicts-the-live-encoder.md) | A backup that kept restarting cost the live encoder a segment, and then its languages |  |
| [restore-dropped-revocations-of-a-full-list](restore-dropped-revocations-of-a-full-list.md) | Once the list of revocations had been full, a restore undid later ones |  |
| [restore-took-another-backups-ledger](restore-took-another-backups-ledger.md) | A restore took a ledger that was no part of its backup |  |
| [restore-undoes-a-revocation](restore-undoes-a-revocation.md) | A restore undid later revocations and erasures |  |
| [restored-member-refused-before-the-map](restored-member-refused-before-the-map.md) | A member who had been let back in got 403 just after a restore |  |
| [restored-twice](restored-twice.md) | After a second restore of one backup, another match's URL played and its receipt was billed |  |
| [resumed-replay-shows-next-goal-at-once](resumed-replay-shows-next-goal-at-once.md) | `touchline feed`, run again after Ctrl-C, showed the next goal at once |  |
| [retracted-card-made-an-own-goal](retracted-card-made-an-own-goal.md) | A retracted card still decided its player's side, so his goal was shown as an own goal |  |
| [revoke-ended-nothing](revoke-ended-nothing.md) | `revoke --session` said "ended" and ended nothing |  |
| [revoked-and-still-served](revoked-and-still-served.md) | Revoked viewers were served by a cut-off edge, and through requests that were already held |  |
| [revoked-member-joins-after-a-restore](revoked-member-joins-after-a-restore.md) | A revoked member could join just as a restored cluster started |  |
| [revoking-zeros-closed-a-shard](revoking-zeros-closed-a-shard.md) | Revoking a session id of zeros stopped a whole shard earning |  |
| [rewatching-a-break-changed-its-counts](rewatching-a-break-changed-its-counts.md) | Watching a break again changed its counts |  |
| [rolled-back-sole-replica](rolled-back-sole-replica.md) | An edge whose disk went back to when it was the only replica confirmed changes alone |  |
| [room-for-a-lost-site-given-twice](room-for-a-lost-site-given-twice.md) | A dead site's viewers were given their room twice | Partly open |
| [rotation-to-a-two-line-token](rotation-to-a-two-line-token.md) | `rotate` took a token that no request can carry |  |
| [rtmp-stream-key-not-checked](rtmp-stream-key-not-checked.md) | `ingest --listen` put a caller with the wrong RTMP stream key on air |  |
| [seal-ahead-of-its-events](seal-ahead-of-its-events.md) | An origin that had missed a backlog of events crashed at the next segment |  |
| [second-fallback-was-the-lost-neighbour](second-fallback-was-the-lost-neighbour.md) | A stock player's second fallback was the other lost site |  |
| [second-loss-of-disks-unreported](second-loss-of-disks-unreported.md) | A second loss of most of a shard's disks was not reported |  |
| [session-read-past-the-bill](session-read-past-the-bill.md) | A node with no totals yet gave a session's live runs, though the match had a bill |  |
| [shaka-kept-returning-to-a-lost-site](shaka-kept-returning-to-a-lost-site.md) | In low latency, Shaka dropped half of its frames for as long as its site was down | Partly open |
| [shaka-lost-its-first-seek](shaka-lost-its-first-seek.md) | Shaka stopped after 12 s when it was opened at the very start of a match | Partly open |
| [shootout-goals-joined-the-score](shootout-goals-joined-the-score.md) | Goals in the shoot-out turned 3–3 into 7–5 |  |
| [short-last-segment-of-a-twin](short-last-segment-of-a-twin.md) | A twin's short last segment cost the rest of that segment |  |
| [short-shards](short-shards.md) | Nothing said when shards were safe again, so one site's fault lost confirmed impressions |  |
| [short-turns-starved-handshakes](short-turns-starved-handshakes.md) | A run of very short turns starved handshakes |  |
| [silence-beat-a-twins-sound](silence-beat-a-twins-sound.md) | A twin's silence beat the other's sound |  |
| [silent-name-server-kept-an-origin-out](silent-name-server-kept-an-origin-out.md) | While one of two name servers was silent, a restarted origin host did not rejoin |  |
| [single-file-dash-stops-short](single-file-dash-stops-short.md) | `ingest` hung on a single-file DASH recording, or lost a segment of it |  |
| [slow-disk-under-etcds-leader](slow-disk-under-etcds-leader.md) | One slow disk under etcd's leader made video late for every viewer |  |
| [slow-founder-needed-both-others](slow-founder-needed-both-others.md) | An etcd member that fell behind at the founding needed both of the others |  |
| [slow-lines-hide-a-full-shared-link](slow-lines-hide-a-full-shared-link.md) | Viewers' slow lines hide that a shared link is full | Open |
| [slow-lines-lowered-another-match](slow-lines-lowered-another-match.md) | Slow lines of one match took the top renditions from another |  |
| [slow-logo-upload](slow-logo-upload.md) | A logo that took over 500 ms to upload was always refused |  |
| [slow-replicas-cost-the-preferences](slow-replicas-cost-the-preferences.md) | Replicas that were only slow were taken for an outage |  |
| [slow-upload-sent-three-times](slow-upload-sent-three-times.md) | `touchline ingest` sent each slow upload to all three origins, and lost video on an uplink with room |  |
| [slowed-edge-went-on-compositing](slowed-edge-went-on-compositing.md) | An edge that lost its processor went on compositing while its viewers gave up |  |
| [slowed-edges-are-still-late](slowed-edges-are-still-late.md) | Edges that lose most of their processor were sometimes late, where plain would fit | |
| [small-faults-of-commands](small-faults-of-commands.md) | Small faults of the commands |  |
| [small-faults-of-the-pages](small-faults-of-the-pages.md) | Five small faults of the watch page and the control room |  |
| [small-leads-in-players-and-playlists](small-leads-in-players-and-playlists.md) | Leads in the player module, the playlists and `ingest` |  |
| [sound-given-to-the-wrong-picture](sound-given-to-the-wrong-picture.md) | With a key frame every 1.92 s, whole sound got gaps or the other language |  |
| [sound-published-as-the-picture](sound-published-as-the-picture.md) | Sound that came two segments before its picture was published as the video |  |
| [sound-ran-past-the-picture](sound-ran-past-the-picture.md) | On a slow line the sound played on past a late picture, and a segment was skipped |  |
| [source-password-in-the-log](source-password-in-the-log.md) | An HLS source's password and tokens were logged |  |
| [sponsor-changed-within-a-segment](sponsor-changed-within-a-segment.md) | A change of sponsors rewrote parts that had already been served |  |
| [sponsor-link-missed-its-band](sponsor-link-missed-its-band.md) | On a phone on its side, the sponsor's link missed its band |  |
| [squeeze-keeps-too-few-on-time](squeeze-keeps-too-few-on-time.md) | A squeeze keeps under a third of the simplest players who fit on time | Open |
| [stale-choices-crossed-a-full-link](stale-choices-crossed-a-full-link.md) | A response that a full link held up showed choices that were over 4 s old | Partly open |
| [stale-copy-of-the-matches](stale-copy-of-the-matches.md) | A node answered from an old copy of the matches as if it were current |  |
| [stale-read-kept-an-origin-out](stale-read-kept-an-origin-out.md) | One stale read from etcd would keep an origin out, or be believed |  |
| [stall-closed-a-segment-short](stall-closed-a-segment-short.md) | A stall of 1.7 s lost the rest of a segment in parts |  |
| [stall-ended-the-television](stall-ended-the-television.md) | While video stalled, a phone that reloaded ended a television that was waiting |  |
| [status-was-green-while-broken](status-was-green-while-broken.md) | The status was `ok` while edges, etcd members, totals or the feed were in trouble |  |
| [status-was-slow-in-trouble](status-was-slow-in-trouble.md) | `touchline status` was slow just when something was wrong |  |
| [stolen-time](stolen-time.md) | A hypervisor's delays were taken for a full link |  |
| [stretches-from-the-wrong-replica](stretches-from-the-wrong-replica.md) | A reading by stretch lacked confirmed impressions, and billed unconfirmed ones instead |  |
| [sudden-crowd-downloads-and-silent-site](sudden-crowd-downloads-and-silent-site.md) | A sudden crowd, others' downloads, or a site that goes silent during slow bursts | Partly open |
| [sudden-squeeze-and-long-backlog](sudden-squeeze-and-long-backlog.md) | Video is still late after a sudden squeeze, and after a long stall on slow hosts | Partly open |
| [survey-with-another-date](survey-with-another-date.md) | Stretches and exports were shown under a date that they were not read with |  |
| [takeover-began-with-silence](takeover-began-with-silence.md) | A takeover could begin with two seconds of silence |  |
| [takeover-gap-with-long-segments](takeover-gap-with-long-segments.md) | With 6 s segments a backup's takeover lost 5 s of video |  |
| [test-read-the-clock-too-soon](test-read-the-clock-too-soon.md) | A test read the clock before the answer that it compared with it |  |
| [the-balancer-of-up-dropped-content-encoding](the-balancer-of-up-dropped-content-encoding.md) | The balancer of `touchline up` dropped `Content-Encoding` |  |
| [three-replaced-origin-machines](three-replaced-origin-machines.md) | Three replaced origin machines looked like a first start |  |
| [tls-ends-and-old-secrets](tls-ends-and-old-secrets.md) | An end of TCP passed for the end of a TLS response, and the first secrets outlived a key update |  |
| [token-lists-misread](token-lists-misread.md) | A token with 256 sponsors as text was refused, and three other claims were misread |  |
| [top-speed-was-the-cap](top-speed-was-the-cap.md) | Real tracking gave most players a top speed of 45.0 km/h |  |
| [totals-dated-by-an-old-copy](totals-dated-by-an-old-copy.md) | An origin that had just got etcd back gave totals that were dated 25 days ago |  |
| [track-names-that-count-on](track-names-that-count-on.md) | With 11 or more tracks, viewers got another language's commentary |  |
| [trick-play-as-a-rendition](trick-play-as-a-rendition.md) | A trick-play track was offered as a rendition |  |
| [twin-far-ahead-lost-segments](twin-far-ahead-lost-segments.md) | A twin that ran far ahead lost segments |  |
| [twins-by-a-black-frame](twins-by-a-black-frame.md) | A black frame made twins of two sources |  |
| [two-clocks-closed-a-match](two-clocks-closed-a-match.md) | Two wrong clocks made a bill final, and later receipts were confirmed and never counted |  |
| [two-functions-of-one-name](two-functions-of-one-name.md) | Two functions of one name counted a backlog |  |
| [two-restarts-or-restores](two-restarts-or-restores.md) | Two `restart`s stopped two origins, and two `restore`s lost files |  |
| [unchanged-write-lost-to-an-older-one](unchanged-write-lost-to-an-older-one.md) | A confirmed write that changed nothing was undone by an older, abandoned one |  |
| [undecodable-picture-stops-publishing](undecodable-picture-stops-publishing.md) | A picture that did not decode stopped all publishing, and lost the sound |  |
| [unknown-preferences-wait-for-plain](unknown-preferences-wait-for-plain.md) | After a loss of disks, earlier viewers waited 2 s for their first plain segment |  |
| [video-lost-at-a-stall](video-lost-at-a-stall.md) | Video is lost at a stall in parts, at a takeover, and in a long outage |  |
| [video-never-ended](video-never-ended.md) | Now and then the player module never reached the end of a match |  |
| [videojs-gives-up-before-the-first-segment](videojs-gives-up-before-the-first-segment.md) | video.js gives up if it is opened long before a match's first segment | Open |
| [videojs-reverts-the-commentary](videojs-reverts-the-commentary.md) | video.js goes back to the first commentary when its site fails | Open |
| [viewer-stayed-on-plain-at-a-cut-edge](viewer-stayed-on-plain-at-a-cut-edge.md) | A viewer a little behind live stayed on plain video at a cut-off edge, and a phone's join ended it |  |
| [viewer-stranded-after-drain](viewer-stranded-after-drain.md) | A viewer whose first edges had been drained was stranded by one restart |  |
| [viewers-counted-twice](viewers-counted-twice.md) | The status counted a viewer who fails over twice |  |
| [viewers-sent-into-a-crowd](viewers-sent-into-a-crowd.md) | Viewers were sent to an edge whose accept queue a crowd had filled |  |
| [wait-outlasted-by-a-fetch](wait-outlasted-by-a-fetch.md) | A request whose base was still being fetched got no answer at the end of its `wait` |  |
| [warm-up-stayed-in-the-figures](warm-up-stayed-in-the-figures.md) | The warm-up stayed in the figures if the kick-off joined the feed over 5 s late |  |
| [watch-left-at-an-old-segment](watch-left-at-an-old-segment.md) | `watch` left a live match when its next segment was too old |  |
| [watch-page-misstated-choices](watch-page-misstated-choices.md) | The watch page's pickers and messages disagreed with the service |  |
| [watch-page-shut-out-tokens](watch-page-shut-out-tokens.md) | The watch page shut out members whose `sponsors` claim was `*`, or had a namespace |  |
| [watch-saved-no-init](watch-saved-no-init.md) | `touchline watch --output` saved a file that nothing could play |  |
| [webkit-hangs-at-kick-off](webkit-hangs-at-kick-off.md) | WebKitGTK stayed black at kick-off |  |
| [whole-files-taken-for-cut-short](whole-files-taken-for-cut-short.md) | ingest took some whole files for cut short |  |
| [window-cut-with-a-small-real-audience](window-cut-with-a-small-real-audience.md) | With a few dozen viewers of real video and sound, an edge took its link for full |  |
| [wrong-id-erased-shards](wrong-id-erased-shards.md) | One start with a section missing from the settings made edges erase their shards |  |
