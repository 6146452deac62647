# A beacon's macro was not filled in if its brackets were escaped

**Found by** the model that tested features together. Every viewer's beacon had the same `%5BCACHEBUSTING%5D`.

**Cause.** Only bare brackets were known.

**Fix.** Both forms are.

**Test.** `AdClient.AMacrosBracketsMayBeEscaped`.
