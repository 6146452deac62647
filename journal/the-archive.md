# The archive: how a match outlives its last five minutes

## The problem

A match was its last five minutes. Its seals lived in etcd, every origin and edge held all of them in memory, and an edge's cache of video was 64 MiB, first in, first out.
Raising the retention would have grown all three with the match's length, and let old video push live video out. Old segments also came over the feed's own channel, through the site's relay.

None of the rejected options below was built. Their figures are arithmetic.

## Storage

| Question | Options | Choice |
|---|---|---|
| The unit | A segment: one write to etcd more for each. A page of fixed length in time: an edge would need an index to find a segment. A page of 32 segments. | 32 segments. A segment's page is its number divided by 32, at any node. |
| The index | In the match's head: 5 KB after three hours, rewritten with every seal. A key in etcd for each page: rewinding would stop with etcd. A blob that the head names by its hash. | A blob. The head grows by 40 bytes, and one compare-and-set commits a page. |
| The files | One pool with reference counts. A folder for each page, with every blob that it names. | Folders. Trimming and deleting remove folders, and nothing is counted or kept in memory. Inits and logos are in every page, but as hard links. |
| The write | Copy the bytes. Link the live store's file. | A link, if the live store has checked the file. Archiving then costs no reads, writes or network for the video. A copy is the fallback, for another file system. |
| When | As a segment expires. As soon as its page is whole. | At once, which leaves nine minutes for trying again. |

A page is safe when most origins have flushed it, which is the rule for live segments, so it outlives a region in the same way. Until then its segments stay in the live store.
That wait must end, or a full disk would stop the match. It ends at twice the usual retention, rounded to a whole page, so a page is either whole or absent. The archive stops taking pages while the
live store still has room to double.

A bucket and a disk have one interface of three functions. An origin reads its disk first in either case, so a cluster can change to a bucket without moving anything.

**Old keys.** A seal holds its content key under the cluster's wrapping key, and a rotation used to delete that once the open matches had closed. A replay never closes. Wrapping every page again would
make pages mutable. So hosts keep former wrapping keys, and only unwrap with them. That gives a thief of the old key nothing new, since no node accepts seals from outside.

## Edges

A second handler for old video would have repeated leases, revocations, territories, screens, encryption and receipts, and drifted from them. Instead the router *recalls* the page and the base, and then calls the usual
handler. `feed::match::find` looks in recalled pages too. The only differences are the lane, which is last, and that the wait is not counted as lateness.

Each blob has an owner in the site by rendezvous hashing. Going through the relay would also fetch it once, but would put all old video on the machine that carries live video, with one machine's cache.

Players ask for inits and keys without a segment's number, perhaps at an edge that they have just failed over to. A hint in the URL would have made long playlists differ from live ones. So the index names the last page that has each.

## Playlists

A list from `start=N` begins at N. Listing the whole match with `EXT-X-START` at N would let all viewers share one text, but ffmpeg ignores that tag, and everyone would pay for the whole match.
A long list has a date only where a player could not work it out. A delta update reads one old seal.

The player module does not use long lists. It keeps its short window, and moves that through the match with `start` and `until`.

## Bills

[The plan](ledger-records.md) was a fresh match id for each later bill. A replay bill is simply a match: it has a head, a name, the catalogue, the last seal, and an end that lies 31 days ahead.
No line of the ledger changed. Bills are opened ahead of time, since opening one at the first join would make a join wait for etcd.

Carrying a session over to the next bill was weighed. Every edge would have to read its preferences, its end and its runs from the closed partition, and its old receipts would have to be refused in the new one.
A session closes with its bill instead, and the player joins again. A stock player that is still watching an hour after the whistle therefore needs its app's help.

## What was measured

Each figure is from one run, on a host whose load average was over 100. So the waits are upper bounds, and say nothing of what rewinding adds to live viewers' p99. That needs an idle host.

| Run | Result |
|---|---|
| `scenarios/rewind.toml`: 3,000 viewers of 50 KB segments. A fifth go back over six minutes, and then a site is killed and an origin wiped. | First picture: p99 125 ms, worst 361. None of 649,144 segments was late or plain, and all 645,497 impressions were counted. |
| 300 viewers of a 720p ladder, encrypted, in parts and with overlays in the picture, for 110 s. A fifth go back within the live store, and a site is killed. | First picture: worst 486 ms. None was late, and the totals were exact. |
| `tests/replay`: three hours of one track | The whole playlist is 129 KB, or 14.7 KB in gzip. A delta update is 343 bytes in gzip, and the live playlist 426. |
| The same, on loopback | From the master to the first segment took 34 and 57 ms in two runs, at a site that had none of the 169 pages. |
| `tests/replay --weed --encrypted --segments 900`, with SeaweedFS 4.18 | Every segment, init and key came back, and deleting the match emptied the bucket. |

A player that takes no delta updates reloads 14.7 KB every 2 s at the end of three hours. That is 59 kbit/s: 1% of 6 Mbit/s for each playlist, but over 2% of anything under 3 Mbit/s. With deltas it is 1.4 kbit/s.

**Memory.** From the first hour to the third, an edge grew by 0.7 MiB beyond its cache of live video. Listing all three hours took 7 MiB more, and serving every segment brought it to 78 MiB. Those caches have budgets, of 128 MiB for
bytes, 64 MiB for playlists' seals and about 32 MiB for recalled ones, and empty within five minutes of their last use. An origin grew by 3.4 MiB in the same two hours, which is about the size of the superseded indexes that it had cached. It now drops them.

## Wrong guesses

- I wrote `EXT-X-START:TIME-OFFSET=0`. hls.js started there, but Shaka takes 0 for no offset, and went to the live edge. The offset is now a millisecond.
- The player module drops listed segments that are behind the picture. After a seek there is no picture yet, so it kept only one, and hls.js waited for ever for a second. It now counts from where the viewer has gone.
- A replay's join always said to start at segment 0. A checking model found that a match which is longer than its `rewind_s` then answers 410. The join now looks up the first segment.
- I left replay bills out of the list of open matches, so that rotating `session_key` would not wait a month. `touchline revoke` searches the same list, and so missed their sessions, as the same model found. Now only the rotation leaves them out.
- I first found goals among the incidents that each seal lists. A feed can delete a goal with no retraction, so the marks now come from the tracker's whole state.

## Played again on 59b23d5a

Each ran once, on a Zen 5 host with a load average of 12 to 38 on 32 cores.

| Run | Result |
|---|---|
| `scenarios/rewind.toml`, on four cores | First picture after 1,230 jumps: p99 86 ms, worst 133. None of 649,195 segments was late or plain, and all 645,571 impressions were counted. Live viewers' p99 was 115 to 136 ms in the 20 s before the jump, and 90 to 112 in the 12 s after it. |
| `tests/replay`: three hours | The whole playlist is 14,665 bytes in gzip, a delta update 344, and the live playlist 433. At a reload every 2 s, those are 1.0%, 0.02% and 0.03% of 6 Mbit/s. |
| The same run's memory, after one, two and three hours | An origin had 10.6, 11.8 and 12.2 MiB. Beyond its caches, an edge had 3.9, 4.3 and 4.6 MiB. Serving every segment brought it to 78 MiB in all, as before. |
| `tests/replay --weed --encrypted --segments 900`, with SeaweedFS 4.18 | The replay was whole with an origin and a site killed, and deleting it emptied the bucket. |
| Each origin on a tmpfs of 100 MiB, filled until 9 MiB were free, for 228 segments | Every segment could be had, and all were archived once there was room. |
| The same for 400 segments | 96 got 410, and the playlist had 96 gaps. The newest and the archived ones were served, and no upload took over 29 ms. |
