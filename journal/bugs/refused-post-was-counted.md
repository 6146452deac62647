# An ended session's post got 403, and part of it was billed

**Found by** the leads tester, a model. A simulation had shown the race.

**How it showed.** A session that had been ended posted twelve receipts. It was told that nothing was confirmed, and six were counted.
A single receipt that raced the end could be refused and counted too.

**Cause.** Replicas keep the part of a run that is allowed, but any refusal became the whole answer.

**Fix.** A post that meets an end asks every replica. It confirms the receipts from before the end, and those that any replica took in
time, after writing them to the others. The rest are not sent. It answers 403 only if none is left.

A receipt that only a silent replica had taken could still get 403 and count later. A post that may have sent its receipts now gets 503 unless every replica answers.
Its retry sends nothing and gets 403, so only a request that had no definite answer can count later. Answering 503 to every post of an ended session while a replica is silent would have kept its player retrying.

**Tests.** `Acknowledgement.AnEndedSessionsPostConfirmsExactlyWhatIsCounted` and `APostThatASilentReplicaMayHaveTakenIsNotCalledRefused`.
