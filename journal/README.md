# The journal

Each entry records one decision: the problem, what was tried, and the numbers. It describes the code of its own day, and [docs/](../docs/) describes
today's. A superseded entry stays for its measurements and its failed ideas.

Each bug has [an entry of its own](bugs/README.md).

## Load and overload

| Entry | Subject | Superseded |
|---|---|---|
| [load-controller](load-controller.md) | One signal, one limit and three states, in place of a rule for each failed run | Its limit, by [known-capacity](known-capacity.md) |
| [send-window](send-window.md) | Keeping the queue for a full network in the edge | Its rule for loss, by [stalls-and-thin-links](stalls-and-thin-links.md) |
| [stalls-and-thin-links](stalls-and-thin-links.md) | When the send window makes video late by itself | |
| [load-rules](load-rules.md) | The real player in the simulator, and what each rule gains by itself | |
| [what-should-fit](what-should-fit.md) | Audiences that fit by arithmetic and not in practice, as seeded tests | |
| [bounded-loads](bounded-loads.md) | Placement designs, and whether a lost site cascades | |
| [placement-rules](placement-rules.md) | Every rule for joins, moves and deadlines in 0.4.0 | |
| [late-or-plain](late-or-plain.md) | How long a viewer waits for an overlay before going without | |
| [backlogs](backlogs.md) | The order of work after a stalled encoder | |
| [catch-up-limit](catch-up-limit.md) | Limiting the compositing for viewers who are behind | Its order, by [backlogs](backlogs.md) |
| [starved-hosts](starved-hosts.md) | Cores that cannot even carry the requests | By [overload-without-collapse](overload-without-collapse.md) |
| [overload-without-collapse](overload-without-collapse.md) | Plain before players leave, and a first limit for links | Mostly, by [load-controller](load-controller.md) |
| [starved-edges](starved-edges.md) | What a starved edge does first, beside a bare server | Mostly, by [load-controller](load-controller.md) |
| [first-slow-burst](first-slow-burst.md) | Where a starved edge's time goes, and admitting by arrivals | Mostly, by [load-controller](load-controller.md) |
| [thin-links](thin-links.md) | A window for large segments, and the lower rendition | The window and the limit, by [send-window](send-window.md) and [load-controller](load-controller.md) |
| [known-capacity](known-capacity.md) | Admission by arithmetic | |
| [room-for-arrivals](room-for-arrivals.md) | How much room a lost site's viewers need, and what cannot fit | |
| [plain-by-deadline](plain-by-deadline.md) | Plain video by what it saves, and by the viewers' own deadlines | |
| [load-beside-the-last-release](load-beside-the-last-release.md) | The load scenarios beside the last release | |
| [cdn](cdn.md) | A CDN for those who do not fit | Its plain-only video, by [cache-by-combination](cache-by-combination.md) |
| [least-pace](least-pace.md) | The send window never paces video under its need on a guess | |
| [link-budget](link-budget.md) | What else a link's budget must count | |
| [planned-rates](planned-rates.md) | What a viewer reserves of the link | |
| [two-sites-lost](two-sites-lost.md) | Two sites of five, lost on full links | |
| [seats](seats.md) | Who stays on time when an edge has too many viewers | |
| [panic](panic.md) | When many peers look slow, an edge believes none of it | |
| [budget-for-moves](budget-for-moves.md) | A budget for searches and moves, and no eviction on a guess | |
| [door](door.md) | The edge's door | |
| [room-to-reconnect](room-to-reconnect.md) | Why 1,000 edges admitted only 867,000 | |
| [who-fits](who-fits.md) | One function for who fits, placement on the control loop, and a budget for joins' asks | |
| [slow-machines](slow-machines.md) | A site judges its own starved machines | |
| [cache-by-combination](cache-by-combination.md) | Each viewer's own composite and ads from any of several CDNs, and the budget for misses | |

## Delivery and speed

| Entry | Subject | Superseded |
|---|---|---|
| [delivery-core](delivery-core.md) | One cache, one scheduler and one request handler | Its overload rules, by [load-controller](load-controller.md) |
| [exchanges](exchanges.md) | An exchange apart from its connection, and streamed bodies | |
| [sharing](sharing.md) | How widely to share composites | |
| [makers](makers.md) | Who renders each composite, and who covers for whom | Its caches, by [delivery-core](delivery-core.md) |
| [placement-by-combination](placement-by-combination.md) | Placing a viewer on the owner of its combination | |
| [viewer-loop](viewer-loop.md) | Our own loop, Asio or io_uring | Its pacing, by [send-window](send-window.md) |
| [burst-order](burst-order.md) | Compositing, writing and reading within a burst | |
| [loop-priorities](loop-priorities.md) | Whose turn it is on the loop | |
| [https-joins](https-joins.md) | What a join costs over HTTPS | |
| [tls-records](tls-records.md) | Sealing TLS records directly | |
| [roofline](roofline.md) | How near the least possible cost a viewer is | |
| [where-the-time-goes](where-the-time-goes.md) | A short final on 15 edges beside the hardware's limit, and where it breaks | |
| [cost-of-the-fixes](cost-of-the-fixes.md) | What the fixes of 0.5.0 cost an edge | |
| [speed-after-the-rewrite](speed-after-the-rewrite.md) | Finding why the delivery core was slower | Its figures, by [roofline](roofline.md) |
| [burst-goals](burst-goals.md) | The profile behind each of seven speed goals | Its figures and its floor, by [roofline](roofline.md) |
| [other-calls](other-calls.md) | The cost of everything but live segments | Its joins and acknowledgements, by [level-mesh](level-mesh.md) |
| [streamed-segments](streamed-segments.md) | A segment is streamed as its parts are made | |
| [send-path](send-path.md) | A socket is given what it has room for, by whichever thread is free | |
| [cheaper-joins](cheaper-joins.md) | Joins in a surge, and handshakes in a storm | |
| [cheaper-handshakes](cheaper-handshakes.md) | What a handshake must cost, and which storms fit | |
| [pipelined-standbys](pipelined-standbys.md) | A standby's connection is used without an alarm | |
| [eight-fallbacks](eight-fallbacks.md) | A lost edge's viewers land on eight edges, and not on four | |
| [http2](http2.md) | HTTP/2 is a second transport under the same exchange | |
| [hd-beside-other-servers](hd-beside-other-servers.md) | HD beside other servers, on an idle machine | |
| [less-for-each-loop](less-for-each-loop.md) | Less for each loop to do: one system call fewer, and another allocator | |
| [loops](loops.md) | A loop for each core: its parts, what it gains, and what stands in the way | |
| [render-fronts](render-fronts.md) | Each viewer loop has a front to the one render cache | |
| [health-across-loops](health-across-loops.md) | How viewer loops learn of silent peers, and peers of a frozen loop | |
| [store-in-two-halves](store-in-two-halves.md) | The session store has a half for each viewer loop, and one for the control loop | |

## Scale and the mesh

| Entry | Subject | Superseded |
|---|---|---|
| [fewer-packets](fewer-packets.md) | Taking requests out of the burst, and its rivals | |
| [the-final-over-a-network](the-final-over-a-network.md) | The whole final, with viewers on other hosts | |
| [full-size](full-size.md) | The first runs with 1.2 million viewers | Its last part, by [the-final-over-a-network](the-final-over-a-network.md) |
| [level-mesh](level-mesh.md) | Keeping an edge's links and messages level as sites are added | |
| [thousand-edges](thousand-edges.md) | A thousand edges on one host | Its counts of links and messages, by [level-mesh](level-mesh.md) |
| [mesh-links](mesh-links.md) | Connections between nodes | Its one shared key, by [link-keys](link-keys.md) |
| [link-keys](link-keys.md) | A key for each pair of nodes | |
| [feed-heartbeats](feed-heartbeats.md) | Telling a fresh heartbeat from a stale one | |
| [shared-outages](shared-outages.md) | Telling "cut off" from "down for everyone" | |
| [long-matches](long-matches.md) | Whether anything grows with a match's length | |
| [seasons](seasons.md) | Whether anything grows with the number of matches | |
| [revocation-pages](revocation-pages.md) | A million revocations, and a map that travels as differences | |
| [regions](regions.md) | Origins in three regions | |
| [many-matches](many-matches.md) | Many matches share their writes and reads of etcd | |
| [hd-and-dense-edges-over-a-network](hd-and-dense-edges-over-a-network.md) | HD, and ten times the viewers an edge, across a network | |
| [the-whole-final](the-whole-final.md) | The whole final, HD and dense edges, asked again | |
| [full-size-on-0.7.0](full-size-on-0.7.0.md) | The whole final on 0.7.0: where the time went | |
| [why-it-collapsed](why-it-collapsed.md) | Why the whole final collapsed on 0.7.0 | |
| [constant-work](constant-work.md) | An edge's keepalives and rounds do not grow with who is watching | |
| [slow-links](slow-links.md) | Slow is not dead | |
| [composite-bundles](composite-bundles.md) | Composites by standing order | |
| [relay-budgets](relay-budgets.md) | Budgets for relays | |
| [joins-and-changes-share-envelopes](joins-and-changes-share-envelopes.md) | What joins, changes and ballots cost in messages, and why joins are not constant | |
| [cut-off-everywhere](cut-off-everywhere.md) | An attempt to tell a cut between all nodes from an edge's own, and why it was taken out | |
| [full-size-on-0.8.0](full-size-on-0.8.0.md) | The whole final after the redesign: where the time goes | |

## Players

| Entry | Subject | Superseded |
|---|---|---|
| [failover](failover.md) | How a player leaves a silent site | When it hedges, by [standby-alarm](standby-alarm.md) |
| [standby-alarm](standby-alarm.md) | A fallback tells the player that its machine is silent | |
| [browser-player](browser-player.md) | A loader that hides failures from hls.js | What it does under load, by [browser-in-a-squeeze](browser-in-a-squeeze.md) |
| [browser-in-a-squeeze](browser-in-a-squeeze.md) | The browser module waits for a slow machine, and skips nothing | |
| [target-duration](target-duration.md) | A target duration that cannot change | |
| [one-name](one-name.md) | One name for native players | |
| [module-adaptation](module-adaptation.md) | The player module adapts to its line | |
| [dash](dash.md) | DASH from the same segments | |
| [subtitles](subtitles.md) | Subtitles are cues in the seal | |
| [players-budget](players-budget.md) | Players keep a budget | |
| [standbys-follow-the-viewer](standbys-follow-the-viewer.md) | Alarms and new URLs for a viewer who has moved, an even spread, and what standbys are worth | |

## Sessions and impressions

| Entry | Subject | Superseded |
|---|---|---|
| [why-the-promises-hold](why-the-promises-hold.md) | Each rule of the design, and the failure that it prevents | |
| [ledger-storage](ledger-storage.md) | A log of whole batches in SQLite | |
| [ledger-records](ledger-records.md) | Types for the ledger's records, and room for more kinds | |
| [ledger-audits](ledger-audits.md) | Repair and totals when every session changes every 2 s | Its counts of messages and flushes, by [level-mesh](level-mesh.md) |
| [ledger-handover](ledger-handover.md) | Changing a shard's replicas without a leader | |
| [preference-order](preference-order.md) | Ordering changes without a clock | |
| [request-arrival](request-arrival.md) | Requests that come late, or from a client that has gone | |
| [member-limit](member-limit.md) | Five sessions a member, without a leader | How a join reaches the member's record, by [level-mesh](level-mesh.md) |
| [final-and-lost-totals](final-and-lost-totals.md) | Totals that are final, and totals that are lost | |
| [session-store-leads](session-store-leads.md) | Suspicions that were no new bug | |
| [deliveries-and-erasure](deliveries-and-erasure.md) | Counting stock players, and erasing a member | |
| [one-screen](one-screen.md) | A session is one screen | |
| [territories](territories.md) | Territories, and a slate made of the segment itself | |
| [tracing](tracing.md) | Tracing a restream to its session | |
| [packages](packages.md) | Packages: turns with no writes, caps, and steering toward goals | |
| [sponsor-report](sponsor-report.md) | A sponsor's report from a million sessions | |
| [scte-35-cues](scte-35-cues.md) | How a source's cues start and end ad breaks | |
| [ad-breaks](ad-breaks.md) | Personal ad breaks with no discontinuity | |
| [rehearsing-a-break](rehearsing-a-break.md) | Rehearsing an ad break | |
| [ad-decisions](ad-decisions.md) | Agreeing on a session's ads | |
| [ads-from-the-stored-set](ads-from-the-stored-set.md) | Counting ads from the stored set | |
| [billing-by-deliveries](billing-by-deliveries.md) | A match can bill the segments that stock players took | |

## Publishing

| Entry | Subject | Superseded |
|---|---|---|
| [sealing](sealing.md) | Sealing with no lock and one round trip | |
| [etcd-members](etcd-members.md) | Elections, idle cost and members that return | Its repeated calls, by [etcd-retries](etcd-retries.md) |
| [etcd-retries](etcd-retries.md) | Calls to a slow etcd | |
| [cluster-time](cluster-time.md) | The median of the origins' clocks | |
| [encoder-uploads](encoder-uploads.md) | Sorting an encoder's uploads by their content | |
| [own-times](own-times.md) | Dating an encoder that sends no times | |
| [late-inits](late-inits.md) | An init that is handled late | |
| [tracks](tracks.md) | Several tracks under one seal | |
| [parts](parts.md) | Segments in parts | |
| [ladders-in-parts](ladders-in-parts.md) | A ladder in parts, with bands, and what players made of it | |
| [ingest-command](ingest-command.md) | What reads a contribution feed, and how it is dated | |
| [hls-client](hls-client.md) | Following an HLS source without FFmpeg | |
| [encoder-ids](encoder-ids.md) | An id for each encoder, in place of guesses | |
| [one-timeline](one-timeline.md) | Media time that goes on across encoders | |
| [likes-and-roles](likes-and-roles.md) | Which track may stand in for which | |
| [twins](twins.md) | Two encoders of one source stand in for each other | |
| [encryption](encryption.md) | Encrypting a match | |
| [ten-encrypted-slices](ten-encrypted-slices.md) | Ten encrypted slices, and what encryption costs | |
| [named-events](named-events.md) | Events with their own ids | |
| [the-archive](the-archive.md) | The archive: how a match outlives its last five minutes | |
| [checked-copies](checked-copies.md) | Checked copies: how origins know what they hold | |
| [one-write-for-a-ladder](one-write-for-a-ladder.md) | One write for a ladder's tracks | |

## Overlays

| Entry | Subject | Superseded |
|---|---|---|
| [overlay-descriptors](overlay-descriptors.md) | Prepared once a segment, from integer state | |
| [bands](bands.md) | Putting the overlay into the picture | |
| [event-spelling](event-spelling.md) | Near misses in events | |
| [sponsors-in-seals](sponsors-in-seals.md) | Changing sponsors in mid-match | |
| [banners-and-sponsor-checks](banners-and-sponsor-checks.md) | Banners in seals, and sponsors tried at upload | |
| [built-in-match-video](built-in-match-video.md) | Endless video for the built-in match | |
| [on-air](on-air.md) | A picture that could go on air | |
| [standing-events](standing-events.md) | The match's state follows from the events that stand | |
| [choice-of-picture](choice-of-picture.md) | The play scaled to fit, and how a second base reaches the edge | |
| [hevc](hevc.md) | HEVC, HDR and 5.1 in one match | |

## Operating

| Entry | Subject | Superseded |
|---|---|---|
| [control-room](control-room.md) | How the status is gathered, and what it may claim | |
| [settings-and-ids](settings-and-ids.md) | One settings file, and ids that cannot drift | |
| [rolling-restart](rolling-restart.md) | Restarting everything during a match | |
| [backups](backups.md) | Backing up a running cluster | |
| [fresh-machine](fresh-machine.md) | Building and testing on a machine that has nothing | |
| [ci-cost](ci-cost.md) | What a CI run costs in disk space and time | |
| [changing-origins](changing-origins.md) | Adding, moving and removing origins | |
| [enrolment](enrolment.md) | Edges that join by themselves | |
| [one-viewers-complaint](one-viewers-complaint.md) | Looking into one viewer's complaint | |
| [feature-floor](feature-floor.md) | A stored floor of features | By [protocol-number](protocol-number.md) |
| [witnesses](witnesses.md) | Witnesses of a disk that has gone back in time | |
| [upgrades-to-0.7.0](upgrades-to-0.7.0.md) | Upgrading 0.5.0 and 0.6.0 with viewers | |
| [which-segments-a-session-has-had](which-segments-a-session-has-had.md) | How edges know that an ad was played from its start | By [ads-from-the-stored-set](ads-from-the-stored-set.md) |
| [lasting-decisions](lasting-decisions.md) | Erasures and removals last as revocations do | |
| [protocol-number](protocol-number.md) | One number for the protocol | |
| [describing-the-api](describing-the-api.md) | An OpenAPI description, and how a test ties it to routers that cannot be listed | |

## Testing and measuring

| Entry | Subject | Superseded |
|---|---|---|
| [limits-and-their-reasons](limits-and-their-reasons.md) | Limits that are not listed as bugs, and why | |
| [fault-runs](fault-runs.md) | Every rehearsal with faults, failures included | |
| [scenarios-beside-0.6.0](scenarios-beside-0.6.0.md) | The shipped scenarios beside 0.6.0 | |
| [attempts-at-loosened-tests](attempts-at-loosened-tests.md) | Attempts to meet the old limits of tests that had been eased | |
| [independent-check](independent-check.md) | Every run of the check that shares no code with the product | |
| [ledger-simulation](ledger-simulation.md) | Simulating the session store | |
| [upload-to-viewer](upload-to-viewer.md) | One simulation from an upload to a viewer, and the seal's invariants | |
| [rehearsal-judge](rehearsal-judge.md) | Judging every answer without becoming the bottleneck | |
| [rehearsed-networks](rehearsed-networks.md) | Distance, thin links and a shared queue on one host | |
| [partitions-on-one-host](partitions-on-one-host.md) | Real partitions between processes | |
| [rehearsing-real-video](rehearsing-real-video.md) | Ladders and bands under load | |
| [good-share](good-share.md) | A figure that refusing joins cannot improve, and cheaper checks of real video | |
| [stock-players-test](stock-players-test.md) | Why one browser test failed now and then | |
| [reading-the-code](reading-the-code.md) | What a newcomer found | |
| [peer-benchmark](peer-benchmark.md) | Measuring against nginx and Varnish | Its figures and its floor, by [roofline](roofline.md) |
| [baseline](baseline.md) | The version that later ones are measured against | |
| [earlier-figures](earlier-figures.md) | The first release's figures | By [docs/performance.md](../docs/performance.md) |
| [performance-of-the-parts](performance-of-the-parts.md) | Compositing, slow machines and the other calls in 0.2.0 | Its joins and acknowledgements, by [level-mesh](level-mesh.md) |
| [second-release-figures](second-release-figures.md) | The second release's figures | By [docs/performance.md](../docs/performance.md) |
| [fourth-release-figures](fourth-release-figures.md) | The figures of 0.4.0, and of 0.6.0 in the making | By [docs/performance.md](../docs/performance.md) |
| [hd-benchmark](hd-benchmark.md) | Benchmarking HD | |
| [full-length-match](full-length-match.md) | A full-length match | |
| [simulating-many-edges](simulating-many-edges.md) | Simulating hundreds of edges that are short of packets | |
| [rehearsing-at-full-size](rehearsing-at-full-size.md) | A rehearsal that survives what it measures | |
