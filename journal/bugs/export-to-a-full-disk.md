# An export to a full disk exited 0

**Found by** the operator tester, a model.

**How it showed.** `touchline impressions final --format bill > final.csv` left an empty file, and said nothing. The manual's next step
deletes the match.

**Cause.** The last write of standard output happened at exit, where its error is dropped.

**Fix.** `main` flushes the output after every command, and exits with 2 if any of it failed.

**Test.** `OperatorsFolder.OutputThatCouldNotBeWrittenIsAFailure`.
