# A second restore undid an erasure that was in a page

**Found by** operator5, a model that tested the operator's tools.

**How it showed.** Monday's backup was restored, a member was erased, and the list grew until it was paged. Then Tuesday's backup was restored, with the list on one origin host. Answers named the member again.

**Cause.** An erasure covers the sessions from before its entry's epoch. A loose entry that comes back gets the new store's epoch, but a page never changes. It said 8, and Tuesday's session had joined at 33.

**Fix.** The map records the epoch at which it took each page that a node brought back, and that counts for all of the page's entries. See [the options](../lasting-decisions.md#pages-of-other-stores).

**Test.** `later_erasures.one_in_another_stores_page_covers_the_sessions_from_before_the_map_took_it`, and the two tests after it.
