# The balancer of `touchline up` dropped `Content-Encoding`

Once edges sent playlists in gzip, dash.js and Shaka could not parse a manifest under the shared URL of `touchline up`, while ffmpeg played it. ffmpeg does not ask for gzip.

The balancer had one list of the headers that it does not pass on, for both directions. `Content-Encoding` was on it because the server undoes that for a request. Its client does not undo it for an answer, so browsers got gzip
with no header. No browser test had noticed, since they all run with `--no-balancer`.

The header is now dropped from requests only, and the balancer's test asks for a playlist in gzip.
