# A host that joined again got no viewer of the shared URL

**Found by** the model that tested keys.

**How it showed.** `touchline dns` left it out, since its new edge had the next port.

**Cause.** A removed edge kept its ports.

**Fix.** The new edge takes them, and the removed one's section gets the unused pair. Older releases refuse settings in which two sections share a port.

**Test.** `test_hosts_join_at_once_and_leave_at_once`.
