# A held playlist reload gave a CDN URL to a viewer whose rights had ended

**Found by** a checker, a model.

**How it showed.** The encoder stalled, so a blocking reload was held for seconds. Meanwhile the viewer was revoked, or blacked out. The answer then had the new segment's signed URL, which gave the real picture.

**Cause.** Whether the viewer might use the CDN was judged when the request came. That had been harmless for playlists, since a name at the edge is checked again when it is fetched. A URL at the CDN is not.

**Fix.** The edge judges revocation, territory and screens again as it answers, as it already did for a held segment.

**Test.** `check_revocation_during_a_held_request`, in `tests/one_name/test_cdn.py`.
