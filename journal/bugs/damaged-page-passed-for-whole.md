# A list with a damaged page passed for whole, and lifted revocations

**Found by** the model that tested the fixes to restores. One of those fixes had brought in the lifting, and no release has it.

**How it showed.** One bit was flipped in one page of revocations at one edge. If that edge had the only disk left, a restore said that revocations stayed in force, and the page's members got in.
With every disk there and a backup of 0.6.0, 98 of 100 members who were revoked in the backup itself got in, and stayed in.

**Cause.** A damaged page was skipped in silence, and the rest of the list gave [a verdict](earlier-drill-undid-an-erasure.md). The restore then took whatever it lacked for [entries that 0.5.0 had forgotten](old-full-list-shut-members-out-again.md).

**Fix.** A damaged page is logged, and its list only adds its entries. Nothing is lifted but by a list that is one file, as 0.5.0 left it.

**What remains.** A list does not name its pages, so one whose page has been deleted still passes for whole. It lifts nothing.

**Tests.** `Revocations.AListWithADamagedPageIsNotWhole` and `later_erasures.a_list_that_may_lack_a_page_lifts_nothing`.
