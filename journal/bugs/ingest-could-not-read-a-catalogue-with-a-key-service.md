# `ingest` could not publish to a match with a key service

`touchline ingest` stopped with "the origin's answer is not a match's catalogue" for any match that had a `cpix_url`. An independent check found it. The key service's own tests published numbered segments, which read no catalogue.

Members can read a catalogue, so its JSON leaves out `cpix_url`. It kept `drm_systems`, which the parser refuses without that URL, and `ingest` uses the same parser.

The JSON now leaves out all that concerns the service. A second, lenient parser was the other choice, but players learn the systems from playlists, so nothing needs the list. A test parses what is printed.
