# Two functions of one name counted a backlog

Two changes made side by side each moved `backlog_of(match, millis)` out of the same file. One took the present time, and looked back 4 s from it. The other was inline, and took the time to look back to.
They merged with no conflict, and the linker silently used the first for every caller. So the load controller counted a backlog over 5 s where it meant 1 s, and told players of it for 8 s where it meant 4.

Every simulation passed either way. clang-tidy found it, because the parameters' names differed, and the program's disassembly showed all four callers going to one address. There is now one function.
No test of behaviour tells the two apart, so only that check guards against a repeat.
