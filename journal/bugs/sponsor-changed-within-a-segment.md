# A change of sponsors rewrote parts that had already been served

**Found by** the record tester, a model.

**How it showed.** In a low-latency match a sponsor was withdrawn. Parts 0 to 2 of the open segment had shown it, and part 3 showed
another, whose receipt billed the whole segment. Asked for again, the first parts had changed.

**Cause.** A seal copied the catalogue's sponsors when the segment opened, and again when it closed.

**Fix.** The close keeps the open seal's sponsors, as it keeps its events. That covers their text, colour and logo too.

**Test.** `Parts.TheFirstFixesTheSponsors`.
