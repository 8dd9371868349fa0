# Large saved state as a log

`publish` stops at 1 MiB, and an aggregator holds hundreds. So users wrote their own replication, and our example of that had 16 losses or wrong answers.
Instead a worker appends records to a log of pages that never change, and a commit publishes a small head as an ordinary version. Terms, seals, receipts and the record stay as they are. [The formats](../docs/internals/formats/log.md) have their own page.

| Option | Verdict |
|---|---|
| Chunks named by their content | 250 scattered rows of 100 bytes dirty 15 MiB of a 256 MiB table in chunks of 64 KiB, and the index grows with the state |
| A log with its own replication | A second protocol, whose tails diverge |
| Streaming whole versions | Each save costs the whole, and `copies` is read whole at each start |
| **A head over pages that never change** | A save costs its changes. Rewriting about doubles that |

## Where it stands

All steps of the plan are in the source, but for a member that catches up beforehand. [The worker's side](log-clients.md) and [the calls and backups](log-api.md) have their own pages.
[The invariants](../src/protocol/state/README.md#invariants) each have a check, and a planted bug that it catches.

| Sweep | Seeds | Found |
|---|---|---|
| `--failover`, which now also harms pages, hangs and fills the logs' disk, clones machines, has them leave, and retires running workers | 930 | No loss. Two faults of the simulator: its counter never heard of lost pages while it waited, and a cut kept cached blocks |
| The main scenario with all state kept as logs | 270 | No loss. One check of freshness rightly failed for a disk that hung, and now excuses that in this mode. Three others are [leads](leads.md#since-3cb2bf44) |
| `--churn`, likewise | 90 | Nothing |
| `RecoveringAtRandom`, likewise, with every head trimmed | 100 | Nothing |
| `LogsAtRandom` | 200 | Nothing |

Keeping all state as logs was the cheapest way to reach recoveries, refoundings, reused ids and unclaimed copies. A stand-in turns each version into a head in its mailbox, so all faults and checks apply unchanged. Rings and desks have no part in it, and so have met no recovery in the simulator.
The real 3cb2bf44 exits with 3 on a folder that has a head, with or without its record, and leaves `copies` and the pages as they were. That was tried by hand.

### Fresh seeds on 44f64ac1

| Sweep | From | Seeds | Failed |
|---|---|---|---|
| `LogsAtRandom`: 1.4 million saves, 16,000 resumes | 66100000 | 2,050 | One: [an agent crashed](bugs/fixed/fill-moves-table-of-peers.md) |
| `--failover` | 663000000 | 530 | None |
| `as_logs` | 662000000 | 275 | None |
| `as_logs`, `--churn` | 665000000 | 165 | None |
| `as_logs`, `--failover` | 664000000 | 385 | 193. **These two do not go together** |

In 191 of those a read was `garbled`, because the stand-in wraps the heads of workers that already keep logs in a second log. With a line that skips those, 230 of the same seeds had no such read, and three failed as `unsaved state`.
In those three, and the one other that had failed so, the counter's own disk lost pages, or failed a sync, while it was saving. A real writer has its ring for the sync, and is told of a loss. The stand-in has neither, and waits for ever. That is by reading the traces: it was not shown by mending the stand-in.

## What was asked for, and is not met

| Asked | Stands |
|---|---|
| A read elsewhere at half of plain TCP | 0.7 at 125 MB/s, but 0.28 to 0.37 at 1,250. [What is in the way](log-speed.md#what-stands-in-the-way) of this row and the next two |
| Saves wait for a repair no longer than a copy at half of plain TCP | Met at 125 MB/s. At 1,250 it is 1.7 s for 0.5, or 7.7 s for 5.2 at ten times the size |
| Others' p99 within 1.5 times calm | 1.6 to 2.0 in a backup from another machine. In a repair 1.15 to 1.56, which is at the line |
| The same memory at 256 MiB as at 1 MiB | So for a worker. An agent has 5 to 11 MB more, and no more than that at 2.5 GiB |
| A restart in place within 2 s | Met from the system's cache. From a cold disk it was not measured |
| The goals | The size and the restart are met. A small commit takes a little over twice a `publish`. The rest are missed, and no member catches up beforehand |
| Pulls are the lowest class of the bounded turn | They have no class. While messages lack time, each use gets one long stretch at a time |
| A planted bug for each invariant | Each has one, but the check `lost pages` has never been seen to fail: directed tests catch its two |
| Clear errors that name the cause | But for [a backup of a log that is damaged everywhere](bugs/damaged-log-backup-blames-machines.md) |
| The tutorial shows the example's claims | It shows counting once through a forced move. Failing over with no operator, and the power loss of all, are only in the example |

## What a second reading found

The first three came from reading the code again. An independent tester (a model) found the first too, and the rest, and staged all but the second and the last on real agents.

| Flaw | Rule now |
|---|---|
| A damaged head went if any member had no head that named the page. An empty disk said so, and so did one that had just dropped its own. Two lost disks and one bad page then gave a sure answer that nothing was saved | Only a member that has the worker's state whole shows anything. Every member of a set has had a version, so one with none has lost it |
| A trimmed head of another founding, or of a lost stay, would have deleted lower saves | A head outlives others only once its incarnation is seen to commit under the present record. A stamp that it resumed from would not do, since numbers mean nothing across histories |
| A start trusted a file by its length. One that was removed, and made again for later pages, passed for whole until the scrub came | The listing has the holes |
| A commit that waited for a full disk at home was `newer` than the saved one, so nobody could read that | A head that has failed at the gate is not told of |
| A disk that hung held up every read on its machine | It is asked last, and its queued reads fail |
| A read of an unsaved commit waited for ever once its only machine had gone | It fails, if a member has the state whole without it |
| A writer was never told that a change of set had forgotten its damaged commit | The mailbox is taken again |
| A log that was beyond repair could not be replaced from outside its set | A set can change once a later, live head outlives all that is damaged |
| A repair could leave only short-lived members. This one has no test | It takes a lasting one first |

## Where it differs from the plan, and why

| Plan | Built | Why |
|---|---|---|
| A wrong sum drops the heads of that file, and the file is pulled again | Just that page stops counting. Its heads are then like copies that cannot be read, and mend themselves from any machine | With gigabytes on each disk, one bad page on each of three would have dropped every copy, though each page existed twice. On one machine it would have emptied the log without a word |
| | But a head is dropped if nobody has the page, and some other member does not miss it | See the first failure below |
| `logs/<owner>/<run>-<n>` | `logs-<fleet id>/<owner>-<run>-<n>` | A release that sets another fleet's `copies` aside knows nothing of logs. The next fleet would have removed them as unnamed. One folder is also one sync |
| A page's sum is seeded by its run and number | The page carries both | Two seeds can collide, and a stray file says what it is |
| A spare word marks a head in the mailbox | A bit beside `is_event` | An older worker would leave a spare word set, and its plain version would pass for a head |
| The scan may revive a replaced head, which is dropped if it lacks files | No file goes until replaced heads are blanked | A file can be removed and made again with holes, and a start trusts what heads name |
| A pool of 8 MiB in the memory plan | Borrowed from the half of the store's memory that its index does not need | A machine without logs pays nothing, and no plan that fitted is refused. It is about 4 MiB by default |
| Pages come from the ring or a peer | This disk is the first source, even for pages that do not count: they are read, checked and synced again | That one rule covers a restart in mid-pull, a set that moves back, uncommitted pages after an agent's restart, and read errors that pass |
| One log at a time | The head that lacks least goes first, and only one that lacks much | A small commit must not wait behind a repair |
| Files linger ten minutes unless room is short | And only up to 4 GiB | At 200 MB/s, ten minutes are 120 GB |
| A rehearsal is cancelled if the member returns | The change is, but the newcomer finishes its pull and then drops it | Nothing withdraws a question that has been asked |

## What failed

- **Never dropping a head that lacks a page left a worker stuck.** A commit reached one disk, a page of it was damaged, and all machines lost power. No member was named any more, so the set could be read only if every version that any member had was available. Seeds 1 and 44 of `LogsAtRandom` never resumed. Now a source says whether it has lost a page or never needed it.
- **Blocks that the scan could not read were given up without being blanked.** A later scan could have found a head in one, after its files had gone. Seeds 45, 82 and 150 broke `named pages`.
- The first guess for those three was another hole: a stale block that a write takes over stopped counting as stale before that write was synced. That is closed too, but no seed has shown it. By reading, plain copies had both holes. That has not been staged.
- Two planted bugs did no harm, and were not kept. A removal that forgets the written head is saved by the blanking, which syncs the later head first. A gate that counts only the last run still pulls the runs in order.

## Figures

### Simulated

These are from the simulator's clock, with two machines, the default bounds, and syncs of 0.25 to 2 ms whatever their size. They leave out the ring, TLS and CPU. Waits are the median and p99, in ms.

| Round trip | Link | A small commit | A small `publish` |
|---|---|---|---|
| 2 ms | 1 GB/s | 7.9, 10.2 | 3.4, 4.7 |
| 10 ms | 1 GB/s | 26, 28 | 12, 14 |

| Round trip | Link | Pull, paced | Unpaced | A message, calm | During the pull | Unpaced |
|---|---|---|---|---|---|---|
| 2 ms | 1 GB/s | 197 MB/s | 197 | 1.3, 1.5 | 1.7, 2.5 | 1.7, 2.5 |
| 2 ms | 125 MB/s | 103 | 115 | 1.3, 1.6 | 2.8, 4.9 | 3.4, 4.7 |
| 2 ms | 12.5 MB/s | 12 | 12 | 1.3, 1.6 | 2.3, 13 | 26, 31 |
| 10 ms | 1 GB/s | 29 | 43 | 5.8, 6.5 | 6.1, 11 | 9.5, 12 |

The simulated connection holds 256 KiB, which is probably what limits the first and last rows.

### Real agents

`log_links` has four agents as processes on one disk, over TLS, behind relays that add a round trip of 2 ms and a rate. The kernel had no netem. These are the ranges of three runs on a quiet machine of 32 cores, with 256 MiB.

| | Must | 125 MB/s | 1,250 MB/s | |
|---|---|---|---|---|
| A small commit is saved, p99 | 50 ms | 7.2 to 7.9 | 7.1 to 7.4 | Met. A `publish` takes 3.2 to 3.5 |
| A restart in place, from the system's cache | 2 s | 0.21 to 0.25 | 0.20 to 0.23 | Met |
| A read elsewhere, against plain TCP | 0.5 | 0.73 to 0.76 | 0.19 to 0.23 | **Missed** above about 500 MB/s |
| A save waits for a lost member | The copy at half of plain TCP: 4.3 s and 0.44 s | 3.9 to 4.0 | 2.1 to 2.2 | **Missed** on the fast link |
| A message's p99 during a repair, against calm | 1.5 | 4.6 (6.9 ms) | 1.5 to 1.7 (2.3 ms) | **Missed** |

On a busy host, peak memory at 1, 256 and 640 MiB was 10 MB for the workers each time, and 18, 20 and 21 MB for the home's agent. The rise is its stretches, which the plan counts. At 640 MiB a restart took 0.73 s, and a commit's wait did not change. Ten times the size was not run: it is over the default quota, and four copies over the disk that there was.

| Change | Gain by itself |
|---|---|
| A member keeps its place for 3 s only if it said that it stops, and otherwise for 1 s | The wait before the first page fell from about 3 s to 1.1 s |
| Writes to several logs are all begun before any is synced | Eight appends of a page, in a model on a busy ext4 with no journal: 24 ms in turn, 12 if written first, 7.5 with `sync_file_range`. The least were 1.1, 1.0 and 0.7 |
| [Pacing by 0.5 ms instead of 2](trials/logs-gentler-pace.patch), **not kept** | At 125 MB/s a message's p99 fell to 3.2 ms, still 2.1 times calm. But the save waited 5.3 to 5.5 s, and appending fell from 87 to 49 MB/s. At 1,250 MB/s it gained nothing |

A fast link is limited by the window: a desk has 1 MiB, and each ask takes a round trip, a read and its own transfer, about 4 ms in all. On a slow link messages wait behind bursts of up to 340 KB. Asks of a fixed small size, spaced in time, should cure that without the loss of rate. [That came next](log-speed.md).

All work on pages begins by taking a stretch, of which there are twelve. That is what bounds it in a turn. While messages lack time, each use gets one long stretch at a time. A share of the turn's clock was not needed for that, and would have needed its own waking.

## Known limits, and what comes next

- Three harmed disks can still [undo a last commit](bugs/old-disk-and-lost-page-undo-last-commit.md).
- A first commit that is damaged on its only disk, before any set is made, counts as `log_damaged`.
- A running worker whose log is beyond repair still has its state, and could write it again. Its calls fail instead.
- Damage that has been found is forgotten by a restart, until the scrub comes round again. The scrub reads about a third of a MiB a second by default, so 6 GiB take five hours.
- Two clones of a running worker share a run. A machine refuses the second history where it follows or ends inside the first. It does not check the upper end of a gap that it mends, but a reader does.
- Saves wait during a repair. A fourth machine that pulls but gives no receipts would cut that to seconds.
