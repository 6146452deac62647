# A key id that came round again made earlier segments undecodable

**Found by** the tester of where features meet, a model. With a key service that had a pool of three keys, ffmpeg decoded 12 of 16 segments wrongly.

**Cause.** An init holds the IV, and each request to the service has a new one. The init's URL named only the key's id.

**Fix.** Under a key service, the URL names the IV too. Deriving the IV from the id was not built: it would help neither stored matches nor a service that chooses its own IVs.

**Test.** `playlists.a_key_id_that_comes_again_with_another_iv_has_another_init`.
