# A small JSON body held an edge's loop for half a second

**Found by** the guards tester, a model.

**How it showed.** One member posted `[{},{},…]`, 65 KB and within every stated limit, 60 times on one connection. With
gzip that is 16 KB in all. The edge sent no video for 20 s, and 90 of 130 segments of other viewers were late.

**Cause.** `util::parse_json` gave nlohmann a callback, to limit the depth. With a callback the library scans the whole
parent after each object, so n objects cost n²/2 steps. Its ordered objects are lists, so n keys cost the same again.
Origins parse up to 8 MiB in that way.

**Fix.** `parse_json` builds the value itself from the library's SAX events, and finds repeated keys with a hash table.
The time is linear in the text. Edges read stored events with it too.

**Options.**
- A pass for the depth, and then the library's own builder: this leaves the keys quadratic.
- The same with a limit on keys: a new limit could refuse input that a release took. It also leaves a cost, since an
  ordered object copies its values whenever it grows.
- Unordered objects: that changes the bytes of overlays.

**Tests.** `json.many_objects_or_keys_cost_no_more_each_than_few` and `json.a_value_is_what_the_library_reads`.
