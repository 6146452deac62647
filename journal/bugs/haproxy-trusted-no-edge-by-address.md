# With hosts given by address, HAProxy reached no edge

**Found by** the model that tested protocols.

**How it showed.** HAProxy took every healthy edge to be down, and answered 503.

**Cause.** `verifyhost` was given the address, and HAProxy matches only a certificate's names.

**Fix.** One function says how either proxy checks an edge. It gives a name that the certificate has, or refuses with the cause.

**Test.** `shared_names.never_have_haproxy_check_a_certificate_by_an_address`.
