# At origins of 0.6.0, `rights --deny` misreported its rule and `erase` failed

**Found by** the model that tested the floor of features and the lasting decisions.

**How it showed.** `rights` said that unknown countries were kept out, and they got 201. `erase` stopped at a 404.

**Cause.** The commands took the origins to be of their own release.

**Fix.** `rights` always sends `unknown`, which an old origin refuses, and then says what to do. `erase` goes on without the list, and says to repeat it.

**Test.** The tester's script, which needs a build of 0.6.0. No test in the project shows it.
