# An edge on port 443 got no standby alarm

**Found by** the guards tester, a model.

**How it showed.** The fallback answered the module's standby at once, and no alarm came when the edge froze.

**Cause.** A browser's `URL.host` drops a default port and lowers the case. The edge compared that text with the end of `public_url`.

**Fix.** `machine_at` ignores the case, and the default port on either side.

**Test.** `standby.finds_a_machine_whose_default_port_is_named`.
