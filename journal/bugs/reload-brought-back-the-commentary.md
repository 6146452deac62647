# A reload brought back the old commentary

**Found by** a model tester, in 32 of 234 reloads. It broke promise 2.

**Cause.** A page leaves its session as it unloads. With no slot for the viewer, the master took the language of the join. It did so at
any other edge too, and with a slot it trusted a lease that had run out.

**Fix.** Without a lease, the edge reads the preferences from the replicas. It does so only if the match has a choice of sound. If they
do not answer, it uses the last choice that it knows, since refusing the master would stop the video.

An edge that is cut off is the likeliest to get no answer, while others would. It now redirects the master to the session's next site, once, or answers 503 to a balancer or the module.
If most of the replicas themselves are down, no edge can know the choice.

**Tests.** `test_hls_in_one_folder` in `tests/encoder/test_tracks.py` asks every edge. `playlists.an_edge_that_is_cut_off_leaves_the_choice_of_commentary_to_another` has the redirect.
