# The worker's side of a log

[The agents keep a log's pages](logs.md). This is how pages get from a worker to its agent, and back to a reader.

## Where it stands

Logs are public in C++, C, Go, Python and the program, and are in backups. [Their API has its own page](log-api.md), with what is still open.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| When is the shared file made? | At a client's first call, by a spare word of the desks | Made at the start, it would cost every machine memory, and a look at each turn |
| Whose memory is a ring? | A commitment in the plan while it is open, as a side track's growth is | A fixed pool would shrink the send buffers of fleets that have no log. The store's loan is too small for 1 MiB a worker |
| Who picks a run's id? | The agent, as it grants the ring | A worker's claim is then one word, so no death leaves half of it |
| How does a reader take pages? | By `pread`, and it checks each again | The agent frees an idle desk, and a paused reader that touched the hole could get SIGBUS. Now it gets zeros, and asks again |
| Can an incarnation open its log twice? | No | The second would go on from an earlier commit, and its saves would satisfy a wait for the first one's lost commit |
| What if pages are lost before they are saved? | Every later call fails, and the worker opens again | Its memory is then ahead of its log |
| What bounds a rewrite? | The quota counts from the start of the rewrite, a commit may name twice the quota, and the run three times | With one bound, a crash late in a rewrite would leave a log that could never be rewritten |

Two holes were closed on reading, before any test had shown them. Rings could take all the room, so that their workers had no desk to read their own heads through: rings now leave one. And a reader at a desk with no memory now moves to the first.

With default bounds and 3 machines, the simulator gave a ring to each of up to 24 workers on a machine, to none of 28, and to 10 of 32. That was before rings left room for a desk. At 24, send buffers fell from 2.3 to 1.5 MB.

## Checks

Half of the counters of `hearsay-sim --failover` keep logs, mostly with tiny rings and files, and observers read them.

| Invariant | Fails as | Planted bug |
|---|---|---|
| A read that ends well gives exactly the records of its commit | `garbled log` | `trim_passes_mark` |
| It has all that was saved before it began, and a worker's own read fences its predecessors | `lost save` | `unsure_head_is_read` |
| A page leaves its ring only once it is synced, and stays on the disk until a head names it | `lost pages`, and `OpenRing.*` | `ring_freed_early`, `open_run_unwanted` |

80 seeds caught neither of the last two, since a counter commits at once. Directed tests do.
The 400 seeds, from 3390210000, had 6,350 whole reads, 9,005 trims and 1,342 refusals at a bound. The check `lost pages` has never been seen to fail.

## Figures

From one run each of `log_times 1` and `log_times 256`: four agents in one process, over loopback with TLS, all on one virtual disk, at a load average of about 95 on 32 cores. So they show only the order of things, and **none is at a round trip of 2 ms**.

| | 1 MiB | 256 MiB |
|---|---|---|
| A commit of one row is saved, p50 and p99 | 12, 28 ms | 12, 20 ms |
| A `publish`, likewise | 4, 12 ms | 0.4, 15 ms |
| Rows of 100 bytes are appended and saved | 11 MB/s | 69 MB/s |
| A restart in place, with the read. The files were in the system's cache | 0.006 s | 0.39 s |
| A read on the slowest machine, which presumably had no copy | 48 MB/s | 396 MB/s |
| The peak resident memory of all agents and workers | 27 MiB | 33 MiB |
