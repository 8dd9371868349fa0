# An independent check of logs

An independent tester (a model), who wrote none of it, read the code of [logs](logs.md) and then ran the real programs through faults. **No saved commit was lost, and no sure read was wrong.** The last check was of 44f64ac1, with fresh seeds.

## Method

Each agent had a network namespace, and a disk in user space whose power loss keeps what was synced and a random part of the rest. Most disks were nearly full, so that files which no head named went at once.
Writers in C++, C, Go, Python and asyncio took turns at each log, and noted a digest of every commit. Readers and `snapshot --out` noted what they got. A checker held that record against promises 3, 8 and 9. A round harmed at most two disks, and then every log had to be saved and read again.
Where a worker ran on through a recovery or on a clone, which promise 9 leaves out, only stamps and digests were compared.

The rig grew from an earlier tester's, and is not in the source.

| Random faults, on 1 to 7 machines | 194552ac and 31f782a5 | 44f64ac1 |
|---|---|---|
| Runs, of 100 to 300 s | 13 | 9 |
| Commits that were waited for and saved | 177,599 | 82,767 |
| Of those, in C, Go and Python | 25,461 | 17,494 |
| Whole reads, resumes, and backups that exited with 0 | 24,236, 2,266, 671 | 17,494, 1,486, 423 |
| Power losses of a machine | 926 | 595 |
| Tries to stop a disk before its nth step, and then cut the power | 219 | 107 |
| Disks emptied or rolled back; files of pages harmed | 67; 207 | 47; 77 |
| Full, slow, hung or failing disks | 36 | 28 |
| Take-overs and forced moves tried, with the old worker left running | 63 | 62 |
| Clones that took turns with their running originals | 42 | 16 |
| Records lost or rolled back; starts with `keep-copies` | 27; 18 | 35; 20 |
| `fleet recover` | 17 | 9 |
| Losses, wrong reads, crashes, or rounds that stayed stuck | 0 | 0 |

Eleven reads failed midway with an error. Ten were of commits that no writer had been told were saved, and one of a commit with 31 saves after it.

| The example, on 3 to 5 machines | 194552ac and 31f782a5 | 44f64ac1 |
|---|---|---|
| Runs; power losses of all machines; lost disks | 4; 45; 25 | 3; 33; 13 |
| Samples; posts that were sent again | 2,301,593; 5,658 | 1,189,598; 4,307 |
| Answers, each between what had got 200 and what had been sent | 3,063 | 1,771 |
| Of those, where only one answer was right | 650 | 311 |
| Wrong answers | 0 | 0 |

These ran through the program and Python, before and on 44f64ac1.

| Story | Result |
|---|---|
| An upgrade from 3cb2bf44, back, and up again | No log opens before `fleet finalize`. After it, the old agent changes neither `copies` nor pages, with any record or none. The old `fetch` and `snapshot` exit with 4 |
| A passed quota, disks that really fill, and five kinds of damaged backup | Each is refused with its cause, and the log is as it was |
| A restore after the loss of every disk | Exact, but for the first find below |
| A disk of an earlier founding returns: whole, without its record, or with `keep-copies` | Its higher, trimmed commit never shows |
| Every machine loses its record; `remove_after` passes; all pages vanish, and one machine's are put back | Each log is read whole |
| A fleet of one grows, six machines leave in turn, and after each only one disk keeps its pages | Exact |
| Sources are cut, paused and killed during a repair and two reads, at 10 or 20 Mbit/s | Exact in 14 rounds |
| A repair or read of 8 MiB at 1 Mbit/s | 6 of 6 ended, in 79 to 89 s. The link needs 67 |
| Recoveries by machines that were behind, and lost records | 13 recoveries and 423 tries to read. None gave an older commit |

## The checkers can fail

- Each of four falsified lines of a real record broke a rule.
- With disks that lie about syncing `copies`, the example's checker reported 900 wrong answers.
- With disks that lie about syncing pages, the run failed as stuck. Logs were called damaged, and none was read wrongly.

## Finds

| Find | How | State |
|---|---|---|
| [A log past twice its quota is not restored](bugs/long-log-cannot-be-restored.md) | Staged, and again on 44f64ac1 | Open, rank 3 |
| [A backup blames running machines for a damaged log](bugs/damaged-log-backup-blames-machines.md) | Staged | Open, rank 3 |
| `log restore` and `--replace` would append to a commit that turned up between their two lookups | By reading. Never staged | Guarded by ffd9444d |
| An agent that waited for witnesses was called stopped or too old | Staged | Reworded by 248465b0 |
| After da123ddf the example's tests resent a batch before the next, which made good its loss. A shard that started empty passed three of them | By reading, and then planted | Mended by fb2804a3 |

Five runs failed by the tester's own mistakes, and ran again once the script was mended: a bad name for a link, a missing `fleet recover` in each of two stories, the wrong words in a control, and a folder left by an earlier run.
One story wanted a sure read just after a recovery, while a member of the set was away. The read timed out. `fleet recover` had said that saved state would wait for that machine, so the story now allows an error there.

## Not tried

- Real disks, kernels and power: the disk is a model, and all machines shared one host.
- Logs over 100 MB, the table of speeds, memory bounds, and fleets of more than seven.
- A machine that is cloned with its memory, and the cases of clones and old disks that are [known issues](../docs/known-issues.md).
- Every step of every path: the nth step was counted under a random load, up to about the 40th.
- Sanitizers, `fork`, gevent, other users and containers. The example met no scaling here, and no recovery or clone.
