# A preference change that waited in a proxy undid a later one

**Found by** the leads tester, a model, starting from a gap that had only been argued.

**How it showed.** A proxy held an unnumbered `PUT /preferences` for 3 s. Its client gave up, repeated it directly, and then changed
its mind. The held request then took effect, and the next segment had the replaced sponsor.

**Cause.** A request's age counts from its arrival at the edge, and the proxy's connection looks like a waiting client.

**Fix.** An unnumbered request that is not the session's first only reserves a version, and answers 307 with that version, signed
together with the session and the choice. The second request writes under it. A client that has given up never sends that. If the
second request is the one that is held, every change that starts later has a higher version.

**Cost.** Such a change takes a second request, and a client must follow the redirect. A numbered change is
answered as before, [if it is a sole sender's](held-numbered-change-undid-another-device.md). So is a first one, unless repair brings its reservation to a replica ahead of the request: it then looks like a second.

**Options.**
- Redirecting with the newest version, and then writing only if it is still the newest, lets two devices redirect each other for ever.
- At first a repeat of the present choice was written at once, for the sake of clients that follow no redirect. A later record tester,
  a model, let such a held repeat arrive between another change's 307 and its second request. The repeat took the higher version, and
  the confirmed change never showed. The gap had been thought to be milliseconds, but it is a whole round trip of the client.
- Answering a repeat with the stored version, and writing nothing, lets an earlier change that got 503 surface over it.

**Tests.** `late_writes.a_change_that_waited_in_a_proxy_never_replaces_a_later_one` and
`PreferenceOrder.AHeldRepeatOfThePresentChoiceDoesNotOvertakeAChangeThatIsBeingRedirected`.
