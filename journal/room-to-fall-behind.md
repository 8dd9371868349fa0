# Room to fall behind

## The problem

[With contacts to borrow](lending-contacts.md), 7,984 workers on 499 real machines still had a p99 of 539 ms in the default memory, and 161,000 sends refused. An earlier commit had 106 ms and none in 512 MiB, on other hosts.

The plans, in MiB unless they count something:

| | 499 x 8 | 499 x 16, in 512 MiB | 499 x 16, before | Now | 1,000 x 8, before | Now |
|---|---|---|---|---|---|---|
| Contacts that one reader can have | All | All | 7,204 | 10,750 | All | All |
| Bases | 256 | 256 | 64 | 183 | 64 | 256 |
| The backlog, with what it borrows from links | 4.0 | 4.6 | 1.4 | 3.6 | 1.4 | 4.0 |
| Rows of others | 8 | 8 | 0.3 | 0.3 | 8 | 8 |
| Send blocks | 13,760 | 12,480 | 6,848 | 6,848 | 12,480 | 12,480 |

The counters show each of the first three running out. A machine that lacks one turns work away, and then does it again.

| Pool | With 16 workers in 256 MiB | In 512 MiB | With 8 workers |
|---|---|---|---|
| The backlog: segments dropped in the load's first second, links' queues included | 510,000 | 62,000 | 1,400 |
| Bases: runs that missed theirs | 60,000 at one machine and 27,000 at another, the two worst | None in the slowest 1% | None in the slowest 1% |
| Contacts: messages that were slow for room | 51,000 at the third worst, which missed only 187 bases. The fleet sent up to 63,000 a second again meanwhile | None in the slowest 1% | None in the slowest 1% |

No counter says that a contact was lacking. That row is by elimination, since no queue was full.

## The rule

The plan keeps room for a row each way for every machine. But [streams keep rows](bases-and-resolution.md) only up to 32,768 blocks in all, and this fleet has 62,375. So 6.8 MiB could never be used, beyond what the highs of every row and sample take if no two are alike.
In the lone agent all highs took 0.17 MB.

**That room now goes in thirds to contacts, spare bases and the backlog**, as far as each lacks it. No least bound changes, so every file passes or fails as before. Where streams keep rows nothing changes: 272 such plans of 2 to 250 machines came out the same.
From about 2,000 machines on, the fleet's tables have taken that room already.

The price is that a worker among 7,984 maps at most 13.0 of the view's 15.5 MiB, so one that asks about everybody unmaps as it goes. Workers among 3,992 already do that.

## On one host

One real agent of 16 workers among 500 scripted machines, on a host with a load over 100. The traffic is even, so there is no hot reader. These are thousands of messages that the script sent again, in each run.

| | Before | Now |
|---|---|---|
| All workers stop for 2 s | 14, 0 | 0, 0 |
| For 2.5 s | 0.3, 13 | 0, 0.2 |
| The agent stops for 4 s | 142, 118, 101, 95, 145 | 108, 90, 95, 121, 111 |
| Both in turn for 3 s, with churn | 237 | 184 |

The thirds were not measured apart. With pauses, churn and coordinators, the agent's peak was 225 MiB at 500 x 16, where it had been 224, 217 at 1,000 x 8, and 203 at 500 x 12.

**A stop of 4 s still costs much.** Both plans refuse 11,000 to 46,000 sends then, since 6,848 blocks hold less than 4 s of a worker's messages. Both also miss bases: 0 to 29,000 runs before, and 12,000 to 23,000 now.
That looked like harm from the change. But in three runs that sampled the misses, each named a base that had never come, which no memory cures. Whether only the script leaves those out was not traced.

## What else was looked at

| Option | Finding |
|---|---|
| A contact for every id, which would also save folding's 26 ms a second | It takes 31 MiB more. The options below have 15 together |
| The least send buffers | 10 MiB. A stuck channel could then keep out the largest message, and a stall would refuse sends sooner |
| Small frames | 5 MiB, for slower bulk. Not built |
| Lend the overflow rings to the queues that spill | Up to 20 MiB. Not built: it changes what a restarted agent finds in a mailbox |
| Take the idle room out of the least bound | Not built. A larger fleet could then need less than a smaller one, and the checks of growth assume that it never does |
| Lend before the geometry is chosen | Tried. At 320 MiB the search then gave up 7.7 MiB of rows for send blocks. Lending now comes last, and leaves both totals as they were |

## What memory does not explain

- Most refusals were for one machine with a slow processor. It took in under half of its messages from the load's first second, before it had missed a base.
- At 1.5 times the load, with 8 workers a machine, one hot receiver fell 14 s behind. It had every contact and 256 bases, and of 50,000 messages a second at most 320 missed their base. Its host took 1.1 of its two cores.
