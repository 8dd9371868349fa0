# One way to repair a broadcast

0.1.2 repeated each claim twice and then in a cycle of 0.8 or 3.2 s, whether or not anyone had missed it, and mended row reports
by inventories of sequence numbers. No machine could tell whether it had heard everything, which
[a reliable answer](right-or-not-reliable.md) needs to know.

Now all that a machine broadcasts has a version, which it repeats, and one that lacks a version asks the origin in their session.

| Option | Finding |
|---|---|
| The origin broadcasts again what anyone asks for | Not built. One restarted agent would make every machine read every claim |
| Neighbours keep a log, and repair hop by hop | Not built. Each would need a log of 500 origins, or a pass over every table for each ask |
| **Ask the origin for what stands, and has changed since a version** | Chosen. The origin needs one number for each subject, and only the machine that missed something pays |

Rows have a version for each worker, not for each origin. That is what dates them, and a machine with no room for one row need not
ask for the other seven.

The repeats had hidden three things that were not losses:

| What | Now |
|---|---|
| Tables broke ties by order of arrival, so machines kept different holders, and lost different ones | A tie is still no reason to claim, but among claims that were made it goes to the lower id |
| A table drops a holder that goes silent, and its machine sees no need to claim again | A worker that comes back makes others ask its machine for everything |
| An age that came over a long route was corrected by a repeat over a short one | A machine asks again once it can place the origin's clock 10 ms more exactly |

One repeat is left. Machines see a holder's loss at different times, so a claim to replace it can reach a table that still seems
full. After a loss, each machine therefore states its claims on that subject once more.

Signs of life and link states need no repair, since each is sent whole.

## What it costs

288 workers on 36 agents of one loaded host, at 20 messages a second with queries and the benchmark's faults, for 6 s. One run each.

| | Bulletins and their repair, MB | `freshest` behind, p99 ms | Last reader after, ms | Agent's CPU a message, µs |
|---|---|---|---|---|
| 0.1.2 | 26.7 | 17 | 160 | 638 |
| Versions | 27.2 | 20 | 169 | 632 |

So the repeats that went pay for the clock and the version that each bulletin gained, and no more.

The wrong guess was that asks would be rare. 500 starved agents on one host miss bulletins and flag workers all the time, and each
return asked for everything. Every subject counted as claimed in version 1, so each answer read 4,000 cold tables: 14% of the agents'
CPU. A subject in whose tables the machine has nothing is now skipped until its next claim, and a starved machine asks less often.
