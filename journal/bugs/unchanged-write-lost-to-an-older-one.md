# A confirmed write that changed nothing was undone by an older, abandoned one

**Found by** the leads tester, a model.

**How it showed.** An origin was cut off from etcd for under 2 s. A sponsor's withdrawal got no answer there and was given
up. The operator kept the sponsor with a `PUT` elsewhere, which got 200, and after the cut the sponsor was gone: 10 times of
10. An abandoned init won in the same way, and a 160x90 segment was served with a 320x180 init.

**Cause.** The older compare-and-set was already on its way to etcd, and only a write to the video head could defeat it. A
request that changed nothing was confirmed by a read.

**Fix.** Such a request writes the head too, with its signature against its subject. The catalogue's revision stays, so
nothing is sent to the sites. It costs one write to etcd. An ended match is still answered by a read, since its end has
already defeated every older write.

**Options.** Letting each segment name its init would mend only inits, and change the protocol.

**Test.** `LateRequests.AWriteThatChangesNothingStillDefeatsAnOlderOneOnItsWayToEtcd`.
