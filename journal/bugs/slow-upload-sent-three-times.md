# `touchline ingest` sent each slow upload to all three origins, and lost video on an uplink with room

**Found by** the ingest tester, a model.

**How it showed.** With 2,000 kbit/s of video on an uplink of 3,000, each segment was 2 s later than the last. Of 90 s,
30 were never published. The link carried 2.9 bytes for each one published.

**Cause.** The 500 ms after which a request also goes to the next origin ran from the request's start. An upload that
was going well was begun again twice, and the copies shared the link. The losers were closed, so their kernel buffers
were still sent, against the next upload. The limit of 10 s on an attempt ignored progress too.

**Fix.** Both times run from the last byte that an origin's kernel acknowledged, and losers are reset. A frozen origin's
kernel acknowledges until its buffer is full or the body ends, and the 500 ms start there. The same link now loses
nothing, and carries 1.0 bytes a byte.

**What remains.** A segment in parts still goes to two origins, since a frozen one would be noticed only after the
segment had closed short. Parts need an uplink of twice the video's rate.

**Test.** `SlowUpload.GoesToASecondOriginOnlyOnceItHasStopped`.
