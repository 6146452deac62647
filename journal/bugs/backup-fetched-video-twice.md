# A backup fetched each segment twice

The model that tested backups fetched 1,371 MB of a cluster of 68 MB, over a link 1.7 times as fast as the video, and got no backup.

A segment has one name in the live store and another in the archive. Files went in the order of their hashes, so some expired first. Bytes now cross once, those that expire soonest go first, and an expired segment is taken from the archive. Rounds go on while they shrink.

The test is `ScriptedBackup.AnIndexThatComesLateIsStillFollowedAndNoBlobComesTwice`.
