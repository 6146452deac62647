# A large upload that had lain in a frozen origin was taken for fresh

**Found by** the bills tester, a model.

**How it showed.** A 300 KB segment was sent to a frozen origin on a kept connection, and given up. The match was deleted and made
again. On waking, the origin sealed the old bytes into the new match, 3 times of 3. A held logo replaced a later one in the same
way. With 100 KB neither happened.

**Cause.** The kernel dates only a socket's newest bytes, and was asked just after the first read. The body had filled the receive
buffer, so that read opened the window, and more had come by then.

**Fix.** If the loop has not looked at the socket for over 100 ms, the kernel is asked before the read. That left 1 logo of 6
wrong on a busy host. By reading, the process had frozen between the end of its wait and its look at the clock, and so took the
socket for just seen empty. A wait now counts as over by its time-out at the latest, and 0 of 24 were wrong. No test forces that moment.

**Options.** Using that date only for a request that is read in pieces left 2 logos of 3 wrong, since one read can take all that
comes while it copies. Dating every such request by the loop's last look needs no system call, but errs early by however long the loop was
idle, and takes that from each write's 500 ms.

**Test.** `Arrival.IsNotMadeYoungerByTheRestOfAnUploadThatHadFilledTheSocket`.
