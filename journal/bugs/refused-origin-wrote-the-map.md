# An origin below the floor declared every upgraded edge dead

**Found by** the model that tested the floor of features and the lasting decisions.

**How it showed.** With one origin and one edge of 0.6.0 left, the map flipped about once a second, and 65 of 220 joins got 503. Such an origin also stayed healthy, and took changes by its old rules.

**Cause.** The floor was enforced only on the mesh, and the origin still reached etcd.

**Fix.** The floor does not rise past an origin that is silent. Once it has risen, the stored map has a form that earlier releases refuse, so an origin that goes back cannot change it.

**Test.** `FeatureFloor.AnOriginBelowItCannotReadTheStoredMap` and `…RisesWithoutADeadEdgeOrASilentOrigin`.
