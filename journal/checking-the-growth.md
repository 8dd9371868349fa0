# Checking what was added after 3cb2bf44

An independent tester (a model), who wrote none of it, read the new code and ran the real programs. Each machine was a network namespace on one busy host, with an untrained build.
**It found no loss of confirmed data and no wrong answer.** Five of its seven finds came from reading the code, and were then staged. Random faults found none.

## Finds

| Rank | Find | State |
|---|---|---|
| 2 | Two paused readers kept a send to a third, stopped worker waiting for good. New in a95a35f5 | Fixed in da165943, and rerun |
| 2 | An `open_log` that timed out while it folded a full head could not be called again. New in d9f3ce00 | Fixed in 86f30c53, and rerun. A new incarnation still starts the copy afresh, so `hearsay log append` may need a longer `--timeout` |
| 2 | Asks for pages timed out behind earlier ones. At 1.5 Mbit/s a repair took 221 s, for 89 before 76ce59fe | Fixed in b2a6e650: 77 s. These are single runs, so the next find may have had a part |
| 2 | [At 1 Mbit/s a log's copy mostly stalls](bugs/fixed/narrow-link-stalls-log-copy.md), as at b8012b47 | Fixed since |
| 3 | 35,000 lingering files of short runs held a start and its save up for 1 s | Bounded in 6e592c0c. Not rerun |
| 3 | A member of `worker_group` can retire another's log once it has rewritten it | It could already bury that state, so [the fix's page](bugs/fixed/worker-group-deletes-joined-state.md) now says so |
| 3 | The manual's first listing of logs did not compile on Debian 12 | Mended in 5cb6625f. Not rerun |

## The promises, under faults

Clients recorded every call, and a checker of about 125 rules judged the record against promises 1 to 8. Each of 18 falsified records broke a rule.
Workers, agents and machines were killed, paused, starved, cut off, rebooted, emptied and moved. Links were narrowed and reset, and whole zones went and came back.

| Commit | Runs | Machines | Messages, thousands | Also |
|---|---|---|---|---|
| b8012b47 | 4 | 5 to 36 | 1,882 | Reused ids, stopped clocks, zones |
| b8012b47, mixed with 3cb2bf44 | 4 | 5 and 9 | 2,368 | Relays, and tuning that asks for rounds |
| ebbddf3a | 2 | 5 and 12 | 896 | Relays through scattered cuts, and pools of 12 contacts |
| 3a9ac678 | 1 | 36 | 123 | Zones |
| 4d48e979, mixed | 1 | 5, with up to 6 that join and leave | 471 | A mesh of at most 5, so that the grid changes shape |
| d27613da | 1 | 3 | 158 | 19 workers on each |

A mixed fleet was founded by the real 3cb2bf44. Its agents went forward and back at random, and it was finalized under load. Workers had the old library, and later either.

Two runs broke rules. In one, the driver had called a starved agent down. The other had pools of 12: its "silent losses" were those of a sender that lost power and never ran again, and six outcomes were `unknown`, which fits the manual's rule for full pools. Healthy channels waited up to 24 s there, which was not traced.
With a zone off among 36 machines, whose agents had 4% of a core, some waited 2 to 3 s, before and after the changes for zones.

## Logs and fail-over

Writers appended, rewrote, crashed, moved, and were taken over while they still ran. Each sure read had to be exactly one commit's records, and to descend from every commit that had been saved. Each successor had to have all that any predecessor was ever told was saved.
The disks were a FUSE file system that drops or tears unsynced writes, and syncs each folder's names by itself. They also filled, hung, failed their syncs, and lost pages and files, at most two at a time.

| Commit | Runs | Saves | Power losses, by machine | Also |
|---|---|---|---|---|
| b8012b47 | 5 | 354,224 | 392 | Plain `publish`, and machines that leave |
| ebbddf3a | 2 | 37,175 | 87 | 48 MiB of `agent_memory`, and logs of 50 MB |
| d3bd15cc | 1 | 25,550 | 48 | Three recoveries after two disks of three were lost |
| 26fb045d and d27613da | 3 | 132,783 | 249 | Heads of three runs, so that opens fold |
| **9c224651, after the last change** | 2 | 29,366 | 104 | 5,719 timeouts in the middle of a fold |

No rule broke, and every log was saved and read again after each round. The checker failed for four falsified records, and for a disk that lied about syncing `copies`. One that lied about pages left the logs unreadable, with no wrong read.

## The fixes of losses and wrong answers

| Fix | Tried | Result |
|---|---|---|
| A retired sender's message | Its two scripts, and 8 variants: urgent, expiring, a second reuse, and restarts of the reader and its agent | Once each time |
| A revived sender's | 15 runs on d3bd15cc, most with the reader's record put back | Once each time. But b8012b47 passed too, so this staging does not reach the fault. With a reused column the reader was evicted, as the manual says |
| A confirmed save against older ones | Its script, and 21 runs of a random operator: 135 recoveries, 141 damaged records, 737 saves and 3,976 reads | None lost. No wait spanned a recovery, so `superseded` was not seen. Two runs ended early, at rival recoveries that the driver did not yet settle |
| One side of a cut | Its script, and 20 cuts with joins, leaves and reboots on both sides | Never both |
| `worker_group` | Seven ways to retire another's state | Six refused |
| The first moments after a pause | One recorded run with stopped clocks | Only what the known issue allows |
| The soname, memory in `status`, the recycled address | An old binary, and their scripts | Hold |
| A receiver's holder | Its script, on b8012b47 | Still shows |
| Taking over after a second | Four runs, with 148 faults of the taker's machine | A running worker was never taken |
| Resting workers | 150 on one machine, and 4,500 acts, with both libraries | All right. The slowest took 0.23 s |

## Not tried

- `upgraded`, which needs a folder of 0.4, and namesakes of two foundings.
- The question about a copy whose stay all witnesses have lost. That was only read.
- Clones, backups and restores of logs, the example, C and Go.
- Bases and the changing resolution, since no recorded fleet was large enough to use them. Nor were there thousands of running workers.
- Credit under a real overload. Starved agents and narrow links had light loads.
- Until 26fb045d the Python drivers used the library of b8012b47, whatever the agents' commit.
