# Many threads on one worker

Every waiting thread slept on the mailbox's futex, and the lock had no queue. So [a reply woke them all](bugs/waiting-threads-burn-cpu.md), and [a busy thread starved the rest](bugs/busy-thread-starves-its-handle.md).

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
