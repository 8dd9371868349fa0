# Rows that someone asks about

Under sparse traffic, 4,000 workers' rows fit neither 1 MB a second nor the arena ([the model](answers-at-scale.md#sparse-traffic)). With
[catch-up gone](right-or-not-reliable.md) they lag. But a coordinator asks about a few replicas, not about everybody.

## Getting the row

| Option | Finding |
|---|---|
| Tell the origin, which reports that row to all first | Not built. Every machine would pay for one machine's question, and a full arena would still drop it |
| Subscribe, and have the origin push each change | Not built. It needs state at the origin that must outlive resets, and silence would not show that nothing changed |
| **Pull it when it grows old** | Chosen. It is the same ask that [repairs](one-repair.md) a lost report, and "unchanged" dates the row too |

A pulled row is pinned, so others give way to it in the arena. One that is pulled 64 times a second is reported to all instead. The age at
which a row is pulled rises from 200 to 600 ms with the number asked about, so that a page which shows them all does not pull those that
landmarks keep fresh.

With `row_ages`, 2,000 workers on 40 machines at 1 message a second, and 40 rows watched for 8 s. One run each.

| | Stalest row, s | KB a second a machine |
|---|---|---|
| Nobody asks | 7.0, and rising | 445 |
| Asked about | 0.3 | 446 |

## Taking turns

The manual said that rows take turns when more are asked about than fit. They did not: a pinned row never gave way to another, so whichever came first kept its slot. In the simulator, with 288 asked about and
room for 60, 204 were not fresh once in 3 s. A program that checks the age and asks again would have waited for as long as a dashboard showed every row.

The chaos variant `sparse` has 270 rows and room for 88. Each worker asks about one row 40 times a second, and one restarts about six times a second. A wait is a worker's longest without an answer under 1 s old.
One to five runs each, on a loaded host.

| When every slot is pinned | Median wait, s | Longest, s | Fresh answers |
|---|---|---|---|
| Nothing gives way (before) | 8.8 | 29, the whole run | 21% |
| A random slot does, if no random try finds one that is not pinned | 5.4 | 17 | 24% |
| A random slot does, and one that is not pinned is always found | 1.1 to 1.3 | 5.2 | 32% |
| The same, until the row's highs fit, in place of eight tries | 1.9 to 2.3 | 7.8 | 26% |
| The least shared of the nine oldest does | 0.6 to 1.1 | 3.9 | 36% |
| **The same, with room for the highs of two rows** | 0.4 | 1.2 | 33% |

Random victims often go just after they came. Simply the oldest did as well as the nine, but that may be a landmark which thousands share. More highs cost the smallest arena 13 of its 88 slots, and change none where an eighth already holds as many.

The price is that a row which came first no longer stays fresh throughout. And between its turns a worker has a lower row, borrowed from another, whose age is unknown: 68% of the answers with a stamp here, where it was 32%.
To date that row, the agent would need the worker's earlier rows, for which there was no room.

## Telling the agent

The view is read-only, and an observer has no mailbox.

| Option | Finding |
|---|---|
| A bitmap in a file that clients map | No system calls. But a user who may only observe could cut the file short, and so kill the agent with SIGBUS |
| A FIFO of worker ids | Our first choice, and wrong. Linux holds a pipe's mutex while `splice` waits for its source, and `read` waits for that mutex despite `O_NONBLOCK`. So an observer could stop the agent's loop, and its exit, for as long as it liked |
| A datagram socket | Not built. A sender can pass it a lingering socket, whose last close then blocks the reader. And by default it queues only ten datagrams |
| Read locks on bytes of the view | Not built. Listing them takes time in the square of their number |
| **A plain file of cells, written by `pwrite` and read by `pread`** | Chosen. Reading takes no lock that a writer can hold, and a file that was cut short only reads short. A handle names each row once in 3 s, so most calls only test a bit. |

Whoever may write that file can also make it as long as the file system, which under `/run` an observer could not otherwise fill. So only the worker group may, and observers need another way.

| Option | Finding |
|---|---|
| The agent cuts the file back | Not built. That waits for a lock which the writer can hold, and comes too late |
| A `memfd` that is sealed against growth | Not built. It must be passed over a socket, with the trouble above. A named tmpfs file cannot be sealed |
| **A name for each id, which the observer opens and inotify reports** | Chosen. The kernel bounds the queue, and reading it waits for nobody |

It cannot serve workers too: a user has 128 inotify instances by default, and a benchmark runs 500 agents on one host. An agent takes one only if the fleet has an observer group.

## The age

A row's age is that of the last moment at which it is known to have had everything. An inventory or an "unchanged" moves that moment on
without the row. A row that is stored lower than it was reported keeps its old age, or has none. The simulator and the history checker both
compare each answer with what the worker knew that long ago.
