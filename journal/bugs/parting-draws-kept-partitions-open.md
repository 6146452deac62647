# A viewer who left at once kept a partition in memory

A replica keeps a partition in memory for 10 minutes after a lease round, and for 10 s after anything else. A script whose viewers each fetched one segment and left found 60 partitions open, where 0.5.0 had none.

The limit on screens had added a last round for a session that leaves with draws untold. The replica took that for a sign of viewers. No answer was wrong, and any viewer who stays for a round holds the same memory.

A round now holds a partition only if one of its sessions is still at the edge and has fetched something. The round already said so, in its idle times. The script could not play before this change, and plays after it.
