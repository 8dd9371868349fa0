# Tracks: how a request passes a backlog

## The problem

A metrics pipeline's queries timed out behind a million unread samples. Its way round was a second worker in each process.

## The options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| A priority within the one channel | Outcomes, confirmations and repeats all rest on one rising mark. A full send buffer would still hold the request up |
| One urgent track, for replies too | A reply would wait behind requests that nobody reads, so two workers that ask each other could both stall |
| **A port for each of three tracks** | Chosen. The same channel code runs on each, and agents know nothing of requests. It costs memory |

A tag lies before the payload and only if it is set, since the letterhead was full. The time on the way fits there as a 16-bit float.

## What it gained

Round trips between two agents on one overloaded host, in microseconds. `backlog_times 1000000` makes 5,000 requests of 16 bytes for each figure.

| Run | Calm: median, p99 | A million unread: median, p99 |
|---|---|---|
| 1 | 69, 435 | 72, 408 |
| 2 | 69, 408 | 73, 400 |
| 3 | 73, 427 | 87, 434 |

Medians of 2,000 calm echoes, in one run each. A Python thread served both Python clients.

| Client | 16 bytes | 64 KiB |
|---|---|---|
| Go | 113 | 327 |
| Python | 120 | 362 |
| asyncio | 164 | 461 |

In Go, one waiting goroutine watches for all replies. A goroutine of the package's own would have made a stuck program look alive.

## What it costs

The side tracks add 1.1 MiB to the agent's plan for each worker in a small fleet, and 3.3 MiB with 8,000 ids. The guess that they were small was wrong for 8,000 workers on 1,000 machines:

| Plan | Rows that an agent holds |
|---|---|
| Promised by 0.3 | 200 |
| With side tracks | 14 |
| Desks give way to rows | 14. Contacts had already cut them from 106 to 27. Removed |
| Rows borrow the marks that no side track has allocated | 386, and 14 once all sixteen ports have had over 190 peers each |

They also took 22 MiB of addresses for each mailbox, and an agent of eight workers reached 1,282 MiB. Mapping the desks at their size saves 254 of those, and smaller tables of outcomes 60.

What they cost an ordinary message in CPU has not been measured.

## Another wrong guess

A drain stopped every track. The pipeline then served no query for the 50 s that it drained, so a drain can now cover the ordinary track alone.
