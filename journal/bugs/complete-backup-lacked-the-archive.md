# A complete backup lacked the archive

The model that tested upkeep silenced the operator's link while `backup` read an index. The backup was called complete with 1 of 331 archived files.

The index was fetched again as an ordinary file, and never read. A round now ends the backup only if the folder's own indexes and pages name nothing more. A missing page counts for its segments.

The test is `ScriptedBackup.AnIndexThatComesLateIsStillFollowedAndNoBlobComesTwice`.
