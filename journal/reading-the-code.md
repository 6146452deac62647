# Reading the code as a newcomer

**Problem.** The delivery path had been rewritten and the tree renamed, and nobody had read the result cold. A model that
wrote none of it followed a segment, an acknowledgement and a join through 99c6879, expecting the words of Envoy and Varnish.
It read `src/render`, `src/edge` and `peer_health` line by line. Of the origin, the feed, placement and the session store it
read the headers, and searched the rest for names. The three paths are now the tables of
[architecture.md](../docs/architecture.md).

## Bugs

| Found | How we knew | Mended by |
|---|---|---|
| One slow viewer made an idle edge overloaded, so that it took no joins. The load meter was given a request's age since its *first* byte, which includes the client's own delays. | A `GET` sent in two pieces 0.9 s apart set `touchline_overloaded` to 1 on a running cluster. By reading, a request pipelined behind a held one does the same. | `response_handle::unread_ms()`, which counts from the last byte and is 0 for a pipelined request |
| After a base could not be fetched, the object remembered viewers who had gone. The next request looked as if it had been routed, was never rendered, and went plain at its deadline. | `a_request_after_a_failed_fetch_of_the_base_is_rendered` | Resetting the counts with the waiters |
| Six metrics, and the mesh's series for each channel, did not exist until their first event. | Every name in the source was compared with `/metrics` of a fresh cluster. | Registering them at the start. `touchline_encoder_lag_seconds` is by match, and `touchline_jwks_failing` needs a provider, so those still come later. |
| `experiments/mesh_link` no longer compiled, and `bench/parts/ladder.py` ran programs that had gone. | Building the targets that are left out of `all` | Both updated |

For the first we considered changing `completed_ms()` instead. The origin dates uploads by it, and there a pipelined upload
must not look younger than it is. Requiring several late requests would have hidden the cause, and one client can send several.

Suspected, and found sound: the count of objects in a burst and of early requests (every way out gives them back),
re-entry from the scheduler's refusals into the cache, a source evicted while it is being fetched, and a slot released
while it has requests.

## What confused

| Confusion | Done |
|---|---|
| `asked` for a request, `desks` for handlers, `keepers` for replicas, `bulletin` beside `broadcast`, `seat`, `tally`, `patience`, `most_x` | Renamed |
| The mesh channels `ledger` and `assembly` were named for folders that no longer exist. | Now `sessions` and `render`. Their metric labels stay. |
| `util` included `model`, and `auth` the whole session store, each for one small thing. | Moved to `model/session_text.h` and `model/impression.h` |
| Combination and variant, composite and object, base and source are the same things at two layers. | In the [glossary](../docs/glossary.md) |
| Metrics still say maker and ledger. | Kept, since dashboards use them. In the glossary. |
| "Current" and "cut off" sound like opposites, and an edge can be neither. | In the glossary and the architecture page |

## Left as it is

- `src/feed`, `src/edge` and `src/overlay` are flat, with 37 to 44 files each.
- `overlay/hls/playlists.h` includes `feed/follower.h`, though the library does not link the feed.
- `session_routes` forwards two calls to `preference_routes`.
- An object's state is five flags and three counts, which each path resets by hand. The second bug came from that.
