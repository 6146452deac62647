# Checked copies: how origins know what they hold

## The problem

Repair remembered progress. "Whole" meant that a cursor had passed a page, that a name existed, or that a call had returned. One failed file stopped all behind it, a failed fetch counted as done,
and whatever lay below the archive's first page was deleted. Model testers lost confirmed video in a dozen ways by this. The options that are rejected below were weighed, and not built.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What repair remembers | A cursor, with a set of what is owed. A record for each file: half a kilobyte a second for a match of 16 tracks. A task for each page. | A task for each page, index and set of discarded pages, which always comes round again. One class serves the disk and the bucket. |
| What "missing" means | Every absent file: one lost file would then fail every origin, and block `remove` for ever. | Four kinds (`origin/blobs/lack.h`). Health waits for those that can still come, `add` and `remove` also for those that an absent origin may have, and the status names the lost. |
| A failing bucket | Spill to the disks after a failure: a bucket that is only slow never fails, so that needs a deadline too. Always store on the disks first, and move pages later. | Disks first. The files are hard links, so it costs no copy, and slow, down and wrongly named are one case. Full disks send pages straight to the bucket. |
| The index | In the bucket alone. On every disk too. | On every disk too. If all copies go, it is made again from the pages. |
| Checking a bucket | Read everything back: three times its size in egress for each pass. List it. | List it. Each upload is signed with its hash, and each read is checked. |
| Where a failing archive shows | In the origin's state: `restart` and `remove` would then wait for the fault that they are run to mend. | Under `problems`. |
| Whose a bucket's folder is | A lease in the bucket: it lapses while the owner is switched off. The origins' addresses at the restore. | The addresses. A copy that keeps them, in another network, is not told from the original. |

The live store keeps its own repair, since its files are named by seals in memory and not by pages. It shares the kinds of lack, the window of bytes and the rule for waiting.

## Costs

- Archiving reads each segment back twice at each origin, usually from the page cache, where it read nothing. With a bucket, a page takes two writes to etcd in place of one.
- After a start, an origin reads its whole archive, on one thread and for half of the time. Afterwards it reads about a page every 15 s.
- A wiped origin fails `/healthz` until it has fetched the archive.
- Each origin makes about one request every 2 s to a large bucket.

## Wrong guesses

- I first refused a key with a space in it. The run against SeaweedFS showed that a secret can have one. Its video waited on the disks meanwhile, and all of it played.
- I required 2xx of every download, which broke `file://` URLs, since those have no status.
