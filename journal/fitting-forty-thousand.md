# Fitting 40,000 ids in the default bound

## The problem

An agent of 8 workers among 5,000 machines should fit the default 256 MiB. `fleet check` asked for 371. **It now asks for 356, so this aim is missed.** The default holds 23,000 ids, where it held 21,000. A worker fits its 32 MiB.

The first guess was that the plan is mostly margin, since a calm agent has 227 MiB resident. That was wrong twice over. Another 55 MiB of the run folder are allocated and not yet touched, and the bound covers those.
And the margin for rows hid 39 MiB that the plan had no term for, which [another shape of fleet showed](bugs/fixed/machines-outside-memory-plan.md).

## By part

These are MiB, with lean mailboxes and no side tracks. `hearsay-lone-agent --machines 5000` prints the plan. The use is read from its heap profile, with churn and coordinators.

| Part | Plan before | Plan now | In use | What it is |
|---|---|---|---|---|
| Mailboxes | 114 | 114 | 114 | Rings and send blocks 37, marks 26, holds 13, contacts 12, rows 11, other notes by id 14 |
| The view | 60 | 60 | 60 | Standings 29, keepers 11, health 5 |
| Tables by id and machine | 20 | 59 | About 56 | Superseded stamps 7, the record 6, sessions 6, the fleet 4, offers 3, and 14 to 30 that the profile cannot place, most likely freed heap |
| References and highs | 82 | 28 | 8 to 12 | |
| Buffers | 25 | 25 | About 13 | |
| Residents' heap | 22 | 22 | 17 to 20 | |
| State | 21 | 21 | 0.4 | Claims of holds 15. The run holds nothing |
| The process and its links | 34 | 34 | About 20 | |
| **All** | **377** | **362** | **287 to 303** | |

## What changed

| Change | MiB, by itself |
|---|---|
| Highs for the 44 rows that the code can have, in place of 100 | 26 fewer |
| A worker's two samples are dropped when highs pass their budget, which leaves 28 rows. Answers about its row may then lag | 10 fewer |
| Highs count with their bookkeeping | 3 more |
| Streams keep no rows at this size, so their room and margin go to the tables | 21 fewer |
| 1 KiB an id above 4,096, and 5 KiB a machine above 512 | 39 more |

The first was a trial of its own. Alone it would have planned less than the parts in use can reach. Up to 8,192 ids on 512 machines, and wherever streams keep rows, the least bound is as it was.

A first version also cut the margin of few machines with many ids, whose sessions do keep rows. That gave a fleet of 8 machines 64 fewer send blocks of 40,256, and `Overload.ChannelsWithinAMachineGetAsMuchOfItsAgentAsOthers` failed on one seed of eight:
the slowest sender got 48% of the mean, where it demands half. Why that share is so near its limit was not traced.

One run each, with 0.3% of the workers restarting each second, on a busy shared host. The peak has the whole run folder.

| Machines x workers | Bound | Peak | With coordinators |
|---|---|---|---|
| 2,900 x 8 | 256 | 196 | 202 |
| 5,000 x 8 | 356 | 294 | |
| 5,000 x 8 | 342, the least that starts | | 287 |
| 8,192 x 1 | 119 | | 95 |

Both runs without coordinators passed every check, and none of the three with them did. Two relayed 98.9% where 99 is asked, and in one of those a worker went unheard.
At 5,000 machines the agent was overloaded, and refused 208,304 sends. It refused 160,403 and 173,035 with the earlier plan.

## What 256 would take

None of these was built. The gains are computed from the layout.

| Option | MiB | Price |
|---|---|---|
| At most 4,096 holds for a worker | 24 | `hold` can fail |
| Pools for the view's keepers and health | 17 | Two new reasons for doubt |
| A pool for the newest standings, and a smaller one for the earlier | 20 | `freshest_all`, the coordinator's question, is never reliable |
| Small frames and 16 bases always | 12 | Slower bulk, and more rows that lack their base |
| One copy of the fleet's entries, in the record | 7 | Every reader of the fleet changes |
| 2,048 contacts | 6 | Senders wait sooner |
| Two windows for reading spills, shared | 6 | One worker's backlog delays another's |
| One copy of a row's highs in its mailbox | 5 | A redo record of 1 KiB |
| All of them | 97 | Still 265 |

That machine would have no urgent messages or requests, which take 78 MiB more, one desk, and room for one row of another worker. So eight changes, three of them to what answers promise, would buy a bound that nobody should run at.
Lowering `max_message_bytes` to 64 KiB saves about 55 MiB today.

A later release can still do this. A new layout need serve only bounds that this one refuses, so no running worker would meet it.

## A loss that was the script's

One run had 25 of 424,768 messages missing. Their senders had moved before the agent took them, and it answered that a successor had overtaken them. A real sender reports those as failed, but the script took that answer for an acceptance.
It now counts them as `overtaken_in`. In two later runs, 14 and 2,112 were missing, and exactly as many were overtaken.
