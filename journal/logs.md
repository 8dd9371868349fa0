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

The agents' side and [the worker's](log-clients.md) are in the source.

| Step | State |
|---|---|
| 1. Pages and heads | In the source, with golden bytes and two fuzz targets, which have had only their seeded inputs |
| 2. Files, real and simulated | In the source |
| 3. The gate, removal, the scan and the scrub | In the source, with three invariants and four planted bugs |
| 4. Pulls and pacing | In the source. Pages are written last in each session's fill, but **the bounded turn does not count them** |
| 5. The worker's ring, readers' desks and the C++ calls | In the source: see `log-clients.md`. They plug into `LogStore::write`, `LogStore::open_runs` and `PagePulls::get` |
| 6. When sets change | In the source, but for a member that catches up beforehand |
| 7. Backups | Not begun. A fetch gives a log as state that is out of reach, so `snapshot` should fail; that is not tested |
| 8. C, Go, Python and the example | Not begun |

| Invariant | Check | Planted bugs that it catches |
|---|---|---|
| A head enters a store only once every page that it names is synced on that disk | `unsynced pages` | `start_trusts_all` |
| No page is changed or removed while a head that a scan could find names it | `named pages` | `replaced_heads_stay`, `removes_while_blind` |
| A read that ends well gives exactly the records of its stamp | `garbled log` | `no_page_sum` |

The patch's tests have a stand-in for the worker, which puts pages into the simulated cache of the files. On a real disk they test only the files' jobs.

| Checked | On |
|---|---|
| A whole build; 39 simulated tests of logs, with seeds 1 to 12 of `LogsAtRandom`; 30 `--churn` seeds from 134569053 | 769cfd7d, which has the bounded turn |
| 297 tests of saved state; 150 seeds and 50 of `--churn` from 314923842; `LogsAtRandom` 1000 to 1099 | An earlier commit, without the bounded turn. The churn needed the fix of fd1ca228 |
| `LogsAtRandom` 1 to 160; the four planted bugs; seven tests of real files; clang-tidy, whose two findings were then mended | The same, before step 6 |
| Never | ASan, TSan, the other planted bugs, the tests of real agents, and any build on a1340f76. Nor have the tests of step 6 been seen to fail without it, or 3cb2bf44 to refuse a real folder with a head |

To merge it: apply it, build all, and run what has never been run. Its new files move others between the groups that are compiled as one, which once showed a missing include. Then add `log_head` and `log_pages` to the manual's list of fuzzers, and `HEARSAY_LOGS=FIRST,COUNT` to its sweeps.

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
- The first guess for those three was another hole: a stale block that a write takes over stopped counting as stale before that write was synced. The patch closes it too, but no seed has shown it. By reading, **both holes are in the source for plain copies**: one that was dropped could be found again by a later scan. That has not been staged.
- Two planted bugs did no harm, and were not kept. A removal that forgets the written head is saved by the blanking, which syncs the later head first. A gate that counts only the last run still pulls the runs in order.

## Figures

All are from the simulator's clock, with two machines, the default bounds, and syncs of 0.25 to 2 ms whatever their size. They leave out the ring, TLS and CPU. Waits are the median and p99, in ms.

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

The simulated connection holds 256 KiB, which is probably what limits the first and last rows. The aim was that others' p99 rises by at most half during a repair. **That is missed** at these short waits: pacing allows 2 ms of queue, and is for narrow links.

## Known limits, and what comes next

- An independent tester has yet to read this and attack it on real programs, with power losses that drop unsynced writes.
- `hearsay-sim` and its `--churn` have no logs. So recoveries, reused ids, clones of machines and unclaimed copies have met no head. The gate lets go of a head when its owner or the record's lineage changes; neither is staged but by a retirement.
- Each commit is one sync, and one thread does them in turn. At 1 ms a sync, a machine keeps about 1,000 commits a second, for all its sets. Writing several logs before syncing any is the first cure.
- Damage that has been found is forgotten by a restart, until the scrub comes round again. The scrub reads about a third of a MiB a second by default, so 6 GiB take five hours.
- Two clones of a running worker share a run. A machine refuses the second history where it follows or ends inside the first. It does not check the upper end of a gap that it mends, but a reader does.
- A log that every member has lost a page of keeps every fetch unsure, and nothing tells the operator more than the agents' warnings. It needs a metric, an obstacle of its own, and a way out.
- A fetch of a log says `set_out_of_reach`, since old clients know no better cause.
- Saves wait during a repair, and for 3 s before it. A fourth machine that pulls but gives no receipts would cut that to seconds.
- Heads of unclaimed copies are not counted in the store's memory: up to 4 KiB each.
