# One lost file stopped the refill of its match

The model that followed up leads deleted one file at every origin. A wiped origin then got 29 of 320 segments, and `remove` waited for ever.

A page was abandoned at its first failed file, and one cursor stood for all pages. Each file and page is now tried by itself. A file that every origin lacks is reported, and nothing waits for it.

The tests are `ArchiveFaults.AFileThatIsLostEverywhereIsReportedAndHoldsNothingUp` and `ArchiveFaults.AFileThatOnlyAnAbsentOriginHasIsMissingAndNotLost`.
