# A `recover` that was not needed lay in wait, and the next restore never started

**Found by** an operator tester, a model.

**How it showed.** `recover trust-disk` was run on a member that was already running. After a later restore, which exited 0, etcd never started.

**Cause.** The request is a file that the member reads when it next waits. It outlived the log that it was meant for, and was obeyed with no log at all.
It would as well have vouched for a log that was rolled back later.

**Fix.** `recover` leaves no request where etcd runs, which its lock on the log shows. A restore removes any request, and a member ignores one that no longer fits its disk.

**Options.** Comparing the request's time with the log's fails for an idle etcd, and for any copy.

**Test.** `etcd_recovery.two_untouched_disks_go_on_without_the_third_and_a_doubtful_one_when_trusted`.
