# A preference change that waited in a proxy undid a later one

**Found by** the leads tester, a model, starting from a gap that had only been argued.

**How it showed.** A proxy held an unnumbered `PUT /preferences` for 3 s. Its client gave up, repeated it directly, and then changed
its mind. The held request then took effect, and the next segment had the replaced sponsor.

**Cause.** A request's age counts from its arrival at the edge, and the proxy's connection looks like a waiting client.

**Fix.** An unnumbered request that would replace another choice only reserves a version, and answers 307 with that version, signed
together with the session and the choice. The second request writes under it. A client that has given up never sends that. If the
second request is the one that is held, every change that starts later has a higher version.

**Cost.** Such a change takes a second request, and a client must follow the redirect. A first change, a repeat of the present
choice and a numbered change are answered as before.

**Options.**
- Redirecting with the newest version, and then writing only if it is still the newest, lets two devices redirect each other for ever.
- Redirecting every change after the first reservation would also cover a held request that arrives in the milliseconds between a
  later change's reservation and its write. But a client that does not follow redirects could then never repeat a change after a 503.
  That case is left to numbering.

**Test.** `late_writes.a_change_that_waited_in_a_proxy_never_replaces_a_later_one`.
