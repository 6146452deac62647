# A replaced logo was deleted while kept segments still showed it

**Found by** the leads tester, a model.

**How it showed.** A logo was replaced in a `pixels` match, and over a minute later everything restarted. A viewer who was behind
got the earlier segments plain, with no receipt.

**Cause.** Each seal names its own sponsors' logos, but the list of blobs to keep had only the catalogue's present ones.

**Fix.** It has the logos of every kept seal, and of the open one. Backups use the same list.

**Test.** `KeptBlobs.ALogoIsKeptForAsLongAsASegmentShowsIt`.
