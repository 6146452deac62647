# The control room said "No origin answers" for one frozen origin, or a long token

**Found by** a tester of the pages, a model, in Chromium.

**How it showed.** With one origin of three frozen, it said so for 2.5 s. After 20,000 characters were pasted as the token, it said so
for good, and hid the form.

**Cause.** The page waited 5 s for a node, and calls its figures old after 3.5 s. A request with such a header fails before any 401.

**Fix.** After 1 s it asks the next node as well, and stays with whichever answers. It refuses a token that cannot be sent.

**Test.** "asks another node while its own is frozen" and "refuses a token that no request can carry" in tests/control_room.
