# What the services cost a real fleet

On 499 real two-core machines an agent spent 200 to 400 ms a second with no messages, and nobody knew on what. The guess was that the same work was a large part of a message's cost. **It is not: under load all services together are under a tenth of the agent.**

## Whose the segments are

`service_costs` reads every link of a simulated fleet. These are records a second from one of 250 machines of 8 workers, 12 of them stalled half of the time, with the job's questions and publishing and a quarter of its rate. One run of each build.

| | Nobody asks, and no messages | The job | No messages, but questions in the last 13 s |
|---|---|---|---|
| Messages | 0 | 4,000 | 0 |
| Lists of rows, and asks for them | 0 | 1,576 | 1,387 |
| Single rows, likewise | 0 | 76 | 1,635 |
| Canvasses, and answers | 0 | 2 | 898 |
| Nominations, claims and standings | 0 | 111 | 3 |
| Copies and receipts | 0 | 32 | 0 |
| Frames | 198 | 2,384 | 1,766 |
| Segments on its links, with those relayed | 0 | 18,375 | 8,958 |
| **The same, after the changes below** | | **16,179** | **5,698** |

- **A fleet in which nobody asks sends no segment.** The benchmark's idle seconds were never that. Its coordinator follows every subject, and each worker's checks ask about six rows a second, each of which is then kept fresh for 13 s.
- **The record grows only while first sets are made**, and where a slow disk is replaced. In the measured seconds of the job on 499 machines it stood still.
- **Bulletins are rolls.** A worker that sends less often than every 300 ms changes what its machine's beats may say of it, so at five messages a second each machine writes several rolls a second. Reading them took about 15 ms a second on real machines. They carry real news of when each worker was last heard, and were left.

## The changes, each alone

| Change | Gain | Measured on |
|---|---|---|
| A list, and the ask for it, wait about 50 ms for a segment that is going their way | Those that went with nothing else fell from 946 to 162 a second, and all segments by 12% | The simulator, as above |
| A list also gives the version of a row that has stopped changing | Pulls of single rows fell from 817 to 3 a second, once messages had stopped | The same |
| A worker that finds several letters asks for all of their contacts together | Receiving fell from 12.6 to 8.7 ms a second | Profiles of 499 real machines, one run each |

The first costs a list up to 150 ms of jitter in when it arrives, and nothing in how old it is then. It was not measured alone on real machines.
With all the other work of the time, a message on 499 machines took 29.1 to 29.7 µs, against 30.4 before it. In turn with those runs 3cb2bf44 took 31.0 to 32.7. **That is 0.93, and the aim of 0.85 is missed.**

## Tried, and not kept

| Trial | Result |
|---|---|
| [AES-GCM from intel-ipsec-mb](trials/fast-cipher.patch), loaded where it is installed | The cipher was the largest symbol on real machines: 26 of the agent's 305 ms a second. With VAES it seals 8.6 KB in 0.63 µs, against 3.0 for OpenSSL 3.0, and 100 bytes in 0.05 against 0.35. On 65 machines that was about 0.6 µs a message, or 2%, and nothing of the whole machine's. That does not pay for a second cipher and a fallback. A newer OpenSSL has most of the gain |
| [Canvasses that can wait begin together](trials/canvasses-begin-together.patch), every 200 ms, so as to share frames | Among 250 simulated machines at five messages a second, frames went from 1,765 to 1,987 a second, and with none from 1,368 to 1,448. Why was not traced |
| [A waking worker prefetches its first pages, a send its channel, and a sleep bypasses the C library](trials/prefetch-on-waking.patch) | On 499 machines waking took 21.1 ms a second against 22.3, and sending 11.8 against 10.4. Dense workers took 36.0 µs a message against 35.9 |
| Deadlines rounded to 1.4 ms, and not 0.8 | Workers 10.1 and 10.3 µs against 11.0 and 10.8, but the whole machine 48.2 and 49.3 against 44.9 and 43.5 |
| `glibc.malloc.hugetlb=1` | No gain in four pairs. The agent's memory did not change either, so it may have had no effect |

## What stands in the way

On 499 machines, trained, the agent took 305 ms a second and its workers 162, where 0.85 of 3cb2bf44 allows about 35 less.

| ms a second | |
|---|---|
| The agent in the kernel | 69 |
| Workers in the kernel, and returning from it | 70 |
| The cipher, and copies | 37 |
| The load's own work in the workers | About 30 |
| The library in the workers | About 45 |
| The rest of the agent, in which no function has 10 | About 200 |

Functions that only prefetch are among the largest, so the misses are of the TLB, under nested paging. Fewer runs of the workers is the one large saving, and [these hosts charge it back](rounds.md).
