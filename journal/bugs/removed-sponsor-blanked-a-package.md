# A sponsor that had left a package left some members with none

**Found by** the model that tested bills. Members whose tokens named the package and that sponsor got no sponsor in 48 of 48 segments.

**Cause.** A token was held against every entry that the rotation had ever had. A goal's audience was counted by old entries too.

**Fix.** A stage lists the package's sponsors when they change, and a token is held against those of its stage. A goal's audience goes by its latest entry.

**Test.** `packages.a_token_is_held_against_the_sponsors_of_the_time`.
