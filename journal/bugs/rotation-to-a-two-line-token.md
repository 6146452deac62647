# `rotate` took a token that no request can carry

**Found by** an operator tester, a model.

**How it showed.** `openssl rand -base64 64` prints two lines. `start` and `switch` exited 0. The running publisher then sent the line
break in its header, got 400 and exited, so the match's video stopped.

**Cause.** Only a token's length was checked.

**Fix.** `rotate` takes only visible ASCII for a token, and at most 4,096 characters.

**Options.** The same rule where `secrets.json` is read would stop nodes whose present token holds a space, and works.

**Test.** `Keys.EveryTokenAndKeyRotatesWithNoRefusedViewer`.
