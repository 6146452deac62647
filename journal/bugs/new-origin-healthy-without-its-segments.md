# A new origin was healthy without its segments

The model that tested regions added origins over links of 100 Mbit/s. `add` returned when they held 1 and 2 of 40 segments, and the loss of one region then took the rest.

Repair asked every origin for each file, gave up after 1.2 s, dropped the answers that came later, and counted a failure as done. Repair now asks one origin at a time, within a budget of bytes, and waits while bytes arrive. Health needs every file that can be had, in the live store and in the archive, so it is also leave to wipe the next origin.

The tests are `ArchiveFaults.AnOriginOnAThinLinkIsHealthyOnlyWithEverySegment` and `ArchiveFaults.HealthIsLeaveToWipeTheNextOrigin`.
