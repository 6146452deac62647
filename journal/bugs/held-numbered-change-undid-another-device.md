# A numbered change that waited in a proxy undid another device's later one

**Found by** the fourth record tester, a model.

**How it showed.** A proxy held a phone's numbered change, and the phone gave up. A television then changed the same session. The held
request got 200 with a higher version, and its sponsor was shown.

**Cause.** A number orders a change only among its own sender's, yet it excused the change from [the redirect](change-held-in-a-proxy.md).

**Fix.** Replicas answer a reservation with the session's senders, among which unnumbered changes count as one. Once there are two,
a numbered change gets the 307 as well.

**Options, by reading.** Sparing a change whose sender made the newest reservation fails when two of its attempts are held: the first reserves, and the second then
passes. Going by who holds the highest version fails when a refused reservation ties with another sender's.

**Cost.** Every change to a session that has had two senders takes a second request.

**Test.** `PreferenceOrder.HeldNumberedAttemptsDoNotUndoAnotherSendersChange`.
