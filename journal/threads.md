# Many threads on one worker

Every waiting thread slept on the mailbox's futex, and the lock had no queue. So [a reply woke them all](bugs/fixed/waiting-threads-burn-cpu.md), and [a busy thread starved the rest](bugs/fixed/busy-thread-starves-its-handle.md).

## Who is woken

The agent knows only the kind of event, such as a reply or room. Only the library can tell whose it is.

| Option | Verdict |
|---|---|
| A hash of the request in the futex's bit set | 32 bits: 256 threads would still wake about ten at a time, and room and outcomes have no such key |
| A thread of the library's own | Workers start none, and every wait would take two wake-ups |
| One of the waiting threads looks out for all | A server's `receive` and its `request` would wake each other, one wake-up later than before |
| **One lookout for each reason, which the agent names as the bit set** | Chosen. A lone waiter of each kind is woken directly. An older agent wakes at most seven lookouts, and an older library is woken as before |
| And the newest waiter takes over by `FUTEX_CMP_REQUEUE` | Not built: a requeue ignores bit sets, so it would move the other lookouts too |

The lookout must not try every wait at each wake-up. A reply calls its asker through a tree. The others stand in lines within which none can succeed before the first, such as sends of one size to one channel.
The lookout makes the first one's attempt itself, so a thread is woken only once its send has been accepted. Followers have no timer but their deadline.

A signal handler that blocks in the lookout's thread holds up its followers. A wait within such a handler is its own lookout.

## Turns

A strict queue would leave the lock idle for each wake-up, and every caller would then join it. So a newcomer may still slip in, until the first in line has had to sleep: then the lock passes straight to that one.
Unlocking is still a plain store, behind one load. The price is that a holder can overlook the heir, which therefore looks again each millisecond.

## Long questions

Yielding the lock every few subjects was considered. Beside a stream, either the question or the stream would then crawl. But the view needs no lock. A question about over 64 workers therefore takes a lock of its own, pins the arena's mark,
counts pages in a copy of the budget, and hands what it learns to the worker 64 entries at a time.

## Figures

On a shared 32-core virtual machine with a load of about 100, so only the large differences count. One thread makes 1,000 requests a second, beside 256 that wait for a stopped server:

| Library | Agent | µs of CPU a request, alone and beside them | Wake-ups |
|---|---|---|---|
| 3cb2bf44 | New | 35 and 3,698 | 1.6 and 470 |
| New | 3cb2bf44 | 20 and 39 | 1.0 and 2.3 |
| New | New | 31 and 46 | 1.3 and 2.5 |

What is left is the lookout's wake-up. The agent could spare it if a word in the mailbox said which of two seats to wake, so that the newest waiter looks out while the old one sleeps on.
Beside questions of 0.19 ms in a fleet of 1,000, the median request took 0.09 ms, as it does with them on another handle.

Threads that all make requests in a row, in three alternating runs:

| Threads | Thousands a second, before | Now | µs of CPU a request, before | Now |
|---|---|---|---|---|
| 2 | 4.8 to 5.0 | 4.8 to 5.0 | 26 to 33 | 16 to 17 |
| 8 | 13 to 21 | 11 to 14 | 20 to 40 | 9 to 23 |
| 64 | 41 to 46 | 48 to 103 | 43 to 46 | 14 to 17 |
| 256 | 24 to 37 | 43 to 93 | 78 to 105 | 13 to 25 |

With two the p99 rose from 0.55 to 0.8 ms, and eight may be slower. Both need a quiet host, as does a stream from four threads, which was not timed.

Callgrind counts 1,016 instructions for a send of 128 bytes on one thread, as before; 1,390 for a receive and its confirmation, against 1,401; and 219 for `knows`, against 228. The lock's new branch costs three, and at first ten, since it made the compiler stop inlining. Forcing that back paid for it.

Those counts missed the wait itself. On 65 real machines, workers took 4% more CPU a message after this and one other change. With caches emptied, a wait that times out had gone from 2,068 instructions and 69 lines of data to 2,325 and 89,
with no further system call or locked instruction. Most of the lines were stack, under a loop that was no longer inlined. Inlined again, and with nothing thread-local for a lone waiter, it takes 2,185 and 76. That was not timed on real machines.

## One message's outcome

| Option | Verdict |
|---|---|
| A send whose outcome goes only to its caller, like a request's | It would free a program from reading `outcomes`, but needs the ledger's runs of requests on the ordinary track too, in each send |
| A wait that takes the outcome | It would split ranges, which must be dismissed just as they were given |
| **A wait that only looks** | Chosen. A settled message was delivered unless it is in one of the last 1,024 failed ranges. Before those it is `unknown`, which is always true |

The simulator holds each such answer against the reported outcome.

## Go and Python

Goroutines and tasks share one descriptor, and all woke when it turned readable. They now ask the library which interests hold: 400 requests woke a waiting receiver 11 times in Go, against 481.
Python's threads waited in slices of 100 ms, for signal handlers, which only the main thread runs. The others now sleep on, and `close` and `abandon` shorten their waits.

These still wake for nothing, or hold others up:

- In Go and asyncio, the first sender that waits on each full channel looks every 10 ms, since another's send clears the sign of room. In Go, all flushes wake when one can finish, and each `WaitForCopies` holds a thread.
- Under gevent, greenlets poll for replies and outcomes, and all wake for the descriptor.
- Python holds the GIL while it turns a long answer into objects, which is most of the 9 ms of a `freshest_all` among 3,000.
- Fetches sleep on the one futex of their machine's desks.
- An observer's long questions still hold its lock, though others now get it in turn.
