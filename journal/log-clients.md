# The worker's side of a log

[The agents keep a log's pages](logs.md). This is how pages get from a worker to its agent, and back to a reader.

## Where it stands

It is in the source. `open_log` and `read_log` work from end to end in C++, on real agents. They are in the private header `src/client/log.hpp`, and no library exports them.

| With the agents' side, on | What was run |
|---|---|
| e834ea87, before the rules for changing a log's set | 400 fresh seeds of `--failover`, the planted bugs of the table below that seeds catch, and the figures |
| f6ca6fde | The five `runtime.Logs` tests, the formats, `Simulator.Failover` and `LateFailover`, and 100 fresh seeds |
| fd1ca228 | A whole build, but for the chaos driver, which that commit had broken. The eight tests of log_room_test.cpp, their two planted bugs, and 50 fresh seeds of `--churn` |
| a1340f76, which the patch is against | **Nothing.** It merged with no conflict, and has not been compiled since the bounded turn came in |

It has had no ASan, no TSan, no whole `ctest` and no sweep of the plain scenario. So first apply it, and run those. Rings and desks also need a bound in the agent's turn.

Before it is public:

1. An independent tester must read the code, and attack it on real programs with power losses that drop unsynced writes. Nobody has.
2. Backups must have logs. `snapshot` now reports one as out of reach.
3. A worker whose state was published cannot change to a log, nor back: `open_log` fails with `incompatible`, and `resume` times out. That loses nothing, but needs a way.
4. `wait_for_copies` only times out when a commit's pages are lost or the disk is full. The next `append` or `commit` names the cause.
5. The quota is a constant 2 GiB, and no setting. The plan counts one reader for each worker, and nothing stops it from opening more. Rings and desks have no metric, and no fuzzer scribbles on them.
6. Logs have met take-overs, cuts, pauses, crashes, power losses, bad and lost disks and joining machines in the simulator, but no recovery of the record and no clone.
7. C, Go, Python, the program, the example and the manual have nothing yet. Their loops need calls that do not block, which `LogReader` and `LogWriter` are.

## Choices

| Question | Choice | Why not the other |
|---|---|---|
| When is the shared file made? | At a client's first call, by a spare word of the desks | Made at the start, it would cost every machine memory, and a look at each turn |
| Whose memory is a ring? | A commitment in the plan while it is open, as a side track's growth is | A fixed pool would shrink the send buffers of fleets that have no log. The store's loan is too small for 1 MiB a worker |
| Who picks a run's id? | The agent, as it grants the ring | A worker's claim is then one word, so no death leaves half of it |
| How does a reader take pages? | By `pread`, and it checks each again | The agent frees an idle desk, and a paused reader that touched the hole could get SIGBUS. Now it gets zeros, and asks again |
| Can an incarnation open its log twice? | No | The second would go on from an earlier commit, and its saves would satisfy a wait for the first one's lost commit |
| What if pages are lost before they are saved? | Every later call fails, and the worker opens again | Its memory is then ahead of its log |
| What bounds a rewrite? | The quota counts from the last mark, a commit may name twice the quota, and the run three times | With one bound, a crash late in a rewrite would leave a log that could never be rewritten |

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
