# A line-up that repeated a shirt number credited a goal to an opponent

**Found by** the model that tested a match day.

**How it showed.** A file with `"9"` twice was accepted, with one of the names. `{"deny":["US"],"deny":["CA"]}` denied only Canada.

**Cause.** The JSON reader kept the last of two equal keys.

**Fix.** It refuses a key with two values, in every body. `Home: 9` and the like are read as `home:9`.

**Test.** `spelling.of_a_line_up_loses_no_player`.
