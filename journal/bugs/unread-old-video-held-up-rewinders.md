# A few sessions that read nothing held up an edge's other rewinders

**Found by** the model that wrote [the bound on unread old video](slow-rewinders-were-reset.md), by reading.

**How it showed.** In a simulation, four sessions asked for old segments of 10 MB and read none. A fifth got nothing.

**Cause.** Each session could take half of the memory that was free, and kept it until its connections timed out after 30 s.

**Fix.** The last quarter of that memory is only for sessions that hold none of it. And once unread answers pin half of the server's limit, it resets a connection that holds some and has read nothing for about 4 s.

**Options, from reading.** A fixed share for each session must be large enough for ffmpeg, which opens about 12 MB before it reads. So 16 sessions would use up the memory.

**Cost.** While an edge is that short, a native player that pauses in mid-segment is reset after 4 s, and not 30. A player that needs several answers at once can still wait for those 4 s.

**Tests.** `seats.several_sessions_that_read_nothing_keep_no_other_from_old_video` and `HttpLimits.AClientThatReadsNothingGoesSoonerOnceOverHalfOfTheBuffersAreTaken`.
