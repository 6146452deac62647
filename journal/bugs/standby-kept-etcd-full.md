# A standby origin's etcd member kept raising the alarm for space

**Found by** a tester, a model, who read the code against etcd 3.4.23. With a fourth origin as the standby, an origin found etcd full about 25 times after one overflow, and 16 s of video took over 33 s to publish.

**Cause.** The origins compact etcd and defragment its voters. A learner checks the quota as it applies each write, and raises the alarm for everyone. But it refuses to be defragmented, so its file never shrank.

| Option | Verdict |
|---|---|
| A larger quota for the standby, or none | It keeps that quota when it is promoted. Once every origin has been replaced, the voters have it too, and the fault is back. |
| **Remove it from etcd, so that it joins again empty** | Chosen. A voter that becomes the standby already takes that path. It has no vote, so the quorum is never at risk. |

The origins remove it only if it has raised the alarm itself, and only after they have defragmented the voters, so that the copy which it gets is small.

**Test.** `three_regions.a_standby_whose_etcd_member_is_full_joins_again_empty`.
