# Storing sessions: a log of whole batches in SQLite

## The problem

Every viewer acknowledges a segment every 2 s, and five replicas must store it. A machine with 12,000 viewers therefore
flushes 60,000 changed sessions a round. A bare write to a viewer was known to cost about 13 µs, so anything near a microsecond a
record would be a large share of the whole machine. A test host also runs 1,000 of these processes.

## Options

`experiments/stores/compare_stores` makes 60 flushed commits, each one round of one replica. *Rows* updates a row a
session. *Log* appends the round's 20 batches as they arrived, and from time to time writes snapshots and erases the log.
One run each, on a host heavily loaded by other work, so the commit times are rough.

| Store | Style | Viewers | CPU a record | Median commit | Worst | Written a record | Memory | Threads |
|---|---|---|---|---|---|---|---|---|
| SQLite | log | 1,200 | 0.17 µs | 3.9 ms | 24 ms | 47 B | 2.2 MiB | 1 |
| LMDB | log | 1,200 | 0.10 µs | 7.9 ms | 22 ms | 30 B | 5.5 MiB | 1 |
| RocksDB | log | 1,200 | 0.13 µs | 2.2 ms | 9 ms | 28 B | 12.7 MiB | 4 |
| SQLite | rows | 1,200 | 2.43 µs | 18 ms | 27 ms | 85 B | 2.9 MiB | 1 |
| LMDB | rows | 1,200 | 0.47 µs | 6.2 ms | 17 ms | 61 B | 2.7 MiB | 1 |
| RocksDB | rows | 1,200 | 3.86 µs | 24 ms | 39 ms | 34 B | 9.3 MiB | 4 |
| **SQLite** | **log** | 12,000 | 0.12 µs | 12 ms | 31 ms | 64 B | 3.4 MiB | 1 |
| LMDB | log | 12,000 | 0.07 µs | 10 ms | 26 ms | 39 B | 9.9 MiB | 1 |
| RocksDB | log | 12,000 | 0.32 µs | 17 ms | 46 ms | 68 B | 28.1 MiB | 4 |
| SQLite | rows | 12,000 | 5.78 µs | 394 ms | 968 ms | 6,209 B | 11.1 MiB | 1 |
| LMDB | rows | 12,000 | 0.67 µs | 50 ms | 77 ms | 59 B | 23.2 MiB | 1 |
| RocksDB | rows | 12,000 | 4.19 µs | 225 ms | 352 ms | 45 B | 32.7 MiB | 4 |

The log is 5 to 50 times cheaper than rows, and with it the store hardly matters. SQLite's 6 KB a record with rows comes from
the product's 512 KiB page cache spilling; a larger cache would trade that for memory.

## The choice

SQLite with a log. It was written first, on the guess that it would be good enough, and the table gave no reason to change.
LMDB is 0.05 µs a record cheaper, but it maps its file and trusts the pointers in it, whereas SQLite reports corruption as an
error, which is what lets a node keep serving video on a bad disk. That difference is from their documentation; only SQLite's
side was tested. RocksDB's memory and threads count against it at 1,000 processes.

Merges are idempotent, which keeps the rest simple. A snapshot may overlap the log by any amount, so books are saved one at a
time between bursts, with no pause and no copy. After a failed write the replica drops its log rows, confirms nothing, and
catches up with an ordinary checkpoint once the disk works. One trap: a repeated acknowledgement changes nothing in memory, and
must still wait for the flush of the first. Every confirmation therefore waits for all that was logged before it.

## Failing runs

The first real-process test of a full disk limited files to 32 KiB, and failed: writes were confirmed. They had been stored.
After an error the file is closed, which empties its write-ahead log, and the tiny database then fitted the limit. The test
now uses a limit below one page. Writing it also showed that such a limit would have killed the process with `SIGXFSZ`, which
is now ignored.
