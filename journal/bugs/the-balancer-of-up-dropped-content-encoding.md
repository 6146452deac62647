# The balancer of `touchline up` dropped `Content-Encoding`

Once edges sent playlists in gzip, dash.js and Shaka could not parse a manifest under the shared URL of `touchline up`, while ffmpeg played it. ffmpeg does not ask for gzip.

The balancer had one list of the headers that it does not pass on, for both directions. `Content-Encoding` was on it because the server undoes that for a request. Its client does not undo it for an answer, so browsers got gzip
with no header. No browser test had noticed, since they all run with `--no-balancer`.

The header is now dropped from requests only, and the balancer's test asks for a playlist in gzip.

## The same test failed again, for another reason

On a fast machine that test got an answer with no `Content-Encoding`, although the same request was right a few seconds later. The answer was not a playlist. It was the balancer's own 503, "No edge is ready".

The balancer checks each edge every 200 ms, and its first checks come while the edges are starting. A machine that could start the cluster, create a match and join it between two checks met a balancer that still took every edge for unready.
So did anyone who used the printed URL at once. One start in three showed it.

Checks now only choose between edges. When none has passed its last one, any edge is tried, as with Envoy's panic threshold, and an edge that really is not ready gives its own reason.
