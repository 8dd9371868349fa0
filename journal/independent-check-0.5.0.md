# An independent check of 0.5.0

An independent tester (a model), who wrote none of it, listed the promises of the brief and the manual, and judged its own records of the real programs against them. Logs had another tester.
**It found no loss of confirmed data, no message twice or out of order, and no overstated answer.** Of its three finds, one is fixed, one is now in the manual, and one is open.

The counts are from **44f64ac1**, which has the round's last fix, with fresh seeds from 590001, and one that had failed before. Each machine was a network namespace, all on five shared cores of a host with a load of 90 to 140, and the build was untrained. The loads and checkers share no code with the project's tests, and are not in the repository.

## The runs

| Kind | Runs | Machines | Size | Faults and changes |
|---|---|---|---|---|
| Every call recorded, about 120 rules | 9 | 5 to about 20 | 1.6 million messages, 1,926 incarnations, 424 reused columns, 64 million checks | Workers and agents killed, paused and starved; standbys that wait through other faults, with either process dying; cuts one way and both; loss and throttles; reboots; old, empty and full disks; clones; stopped clocks; zones; joins and moves |
| Counters that fail over on a guess | 4 | 3 to 9 | 63,567 delivered; 182 resumes, 51 beside a live predecessor | Take-overs and forced moves behind cuts and pauses; power losses that drop unsynced writes; old and empty disks |
| Saves and joins under power losses | 2 | 4 founders; 5 | 4,703 saves, 7,549 fetches, 567 opens | Disks that hang, fill, rot and fail their syncs |
| Rows and holders, audited | 3 | 3 to 20 | 300 to 16,000 ids | Restarts, cuts and reboots |
| Healthy channels | 4 | 6 to 25 | 596,336 messages | Below |
| Hand-overs | 2 | 3 to 20 | 6,449 polls through 20 rounds; nine staged cases | Leaving, removal, new keys and edits while a standby waits |
| A backlog; a random operator; Go, Python and C++ together | 3 | 3 to 8 | | |

Traffic was uneven. Four runs mixed these agents with 3cb2bf44's, and two of those were finalized under load. Relays carried traffic in fleets of 20 and 25, and in one of 9 with a mesh of at most 3.

## The promises

| Promise | How it was checked | Result | The checker failed for |
|---|---|---|---|
| 1. Never overstate; silence and holders | Each claim, holder and cause against the subject's own record | Held, but see (c) | A raised claim, a false keeper, a false `crashed`, short ages |
| 2. Knowledge arrives with the message | Payloads carry the sender's stamps, for comparison at the receive | Held | A lowered stamp, a falling row |
| 3. Numbers are never reused | Every start against the earlier ones | Held | A lowered and a repeated incarnation |
| 4. At most once, in order, one outcome | Every send against receives, confirmations and outcomes | Held | A repeat, a reversal, two false outcomes, a missing one |
| 5. Memory | Peaks in the nine records. With 1.1 million unread in the least bounds, agents had 15.5 MiB of 24, and workers grew by about 2 of 8 | Held | A worker's raised size. The agent's rule was not tried |
| 6. Only its own channels | Every sender also fills a stopped reader's queue, while the network is cut to random connected graphs, or grows from 11 machines to 25 and back | No other send was refused or failed, and the longest wait was 0.8 s | Not tried on a falsified record |
| 7. Overload costs time | Links of 2 Mbit/s; 20 agents on two cores, a third of them paused by turns | All were delivered, after up to 15 s. But see (a) | A real run, with the tree below |
| 8. Saved state | Each sure fetch and resume against all earlier saves | Held, and see (b) | An emptied fetch |
| 9. Fail-over | Each resumed state against every `delivered` message of all earlier incarnations | Held | A message taken out of a state |

25 of 26 falsified records broke a rule. The other had a short age for a worker whose successor was just opening, which the rule allows. The run with stopped clocks had short ages just after its pauses, as [the known issue](bugs/pause-first-moments.md) says.

## What failed on 44f64ac1

| | Seed | What | Traced to |
|---|---|---|---|
| (a) | 590001 | Two late replies, and four old rows with true ages | **Not traced:** [a stall after a bad link](bugs/one-way-stall-after-a-bad-link.md) |
| (b) | 480006 | A fetch gave the last saved version, and not the last published | The checker. The home's agent took 2.3 s to start, and was first heard after the fetch |
| (c) | 590009 | A worker was `stalled` for 0.3 s, in seven answers | It showed no life for 1.1 s inside `open`, after its permit, where the code waits for nothing. Most likely it had no core, which the record cannot prove |
| | 590002 | The driver raised an exception before judging | It read the record of a process that had not yet made one. Mended, and that seed then held. The first record is lost |

## Finds

About 55 earlier runs were on 194552ac, 31f782a5, fa8460e1 and 1e7acf77. Reading the changes since b8012b47 found nothing. The first two finds needed hundreds of reused columns in one run, where the usual load has ten or fewer.

| Find | State |
|---|---|
| A column's next owner was told `unknown` at once, and could stay refused, if its receiver's pool was full and that machine's record lagged | [Fixed](bugs/fixed/full-pool-refuses-next-owner.md). With pools of 8, it showed in 20 of 36 staged first messages, and now in none. Seed 480006, which found it, no longer shows it |
| `news` named an id that no worker has had, for a stamp from two owners ago | The stamp is true, so the entry stays, and the manual now names that id. The checker no longer asks whether such a worker reached it |
| The stall of (a) | Open |

With 20 machines cut down to a random tree, about 590 messages to running receivers failed in 12 s, before the search had found the ways. The manual now says where a route ends. A mesh of 8 lost none in such trees.
With pools of 24 contacts, a setting for experiments, healthy channels waited up to 19 s, and a confirmed message could end `unknown`, as the manual says of full pools.

Other early failures were traced to the drivers or the checker. They took a machine for down while its standby served, started two agents at once, expected a retired machine to rejoin or a queue to outlast a reboot, founded a mixed fleet at level 8, and hung on a hung disk. One row had no age just as the fleet grew. One run was cut off by its time limit after its last audit began.

## Not tried

- Real machines, over 270 running workers, and any figure of speed. Nothing filled a contact pool of the default size, or the memory plan for thousands of workers.
- `fleet recover`, `keep-copies`, and more than two lost disks at once, apart from a restore after the loss of all.
- The C interface, `wait_for_outcome`, which was only read, `hearsay slow`, access groups, systemd and Kubernetes.
- `resume` in any language but Python.
