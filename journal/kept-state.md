# Keeping state

`freshest` was meant to tell a coordinator whom to ask for a worker's state, and did not. In a pipeline whose aggregators keep their state
on replicas and also acknowledge batches, it named a peer without the state for 40 to 46 of 48 aggregators. After a kill, none of the readers
was a replica in 9 of 12 tries. No ranking of stamps can mend that: the library cannot know which message was the state. So the program says
it, with `hold`, or hands the state over, with `publish`.

`tests/sim/keepers_test.cpp` has that pipeline, with events 100 ms long. The first keeper has the newest state of 50 ms before in all
1,728 answers about live aggregators, and the newest surviving state on all 18 machines 200 ms after each of 12 kills.

## One log of claims

A worker that holds and an agent with a copy make the same claim: "I keep this subject as of this stamp". Holders' claims only rise, so they
can be taken in any order. These fall too, when a keeper lets go or drops a copy, so each machine has a log that others take strictly in order.

| Option | Why not, or why |
|---|---|
| Repeat every claim now and then, and let them expire | Costs by the number of claims, not of changes. A lost release lingers until it expires |
| A record of its own down the tree, with heartbeats and its own asks | Built first, and passed the same tests. It repeated what bulletins and `Repairs` do, so it was replaced before it was committed |
| **Ride in bulletins, and ask through `Repairs`** | A machine with no claims adds no byte |

The log names only keeper and subject. The value is read when it is sent, so there are no tombstones to prune, and a claim that changes a
thousand times between two bulletins is sent once. A piece that comes during a repair is kept, up to 2 KB for each origin. Otherwise a
machine whose session is slower than the tree would be behind again after every repair.

Sends in one interval share a stamp, so two replicas could tie with different states. `hold` notes the send count if the stamp is that of the
last message read, which breaks the tie with no change to the call.

The asker is left out of the holders, where it would always win, but not of the keepers, where it would not: a coordinator that is itself the
best keeper must not be sent to a worse one. Agents' copies are not listed there either, so that `keepers[0]` is always a worker to send to.

## Copies

Copies have since moved [to disk](copies-on-disk.md), and are no longer claimed.

- **Where.** The worker's machine and the next two round a ring, not a hash of each worker. The load is exactly even, and a machine's workers
  share two sessions instead of sixteen.
- **Who repairs.** Every agent with a copy, after a second's hold-down. A leader would save one transfer for each lost copy, and would need
  the agents to agree on who it is just when they hear different machines.
- **In shared memory,** since otherwise a restart of all agents at once, as for an upgrade, would lose everything.
- **Four incarnations.** A worker that restarts empty and publishes would otherwise destroy the state that the coordinator is about to ask for.

## Fetching

Observers have no mailbox, and a fetch must not pass through a queue. A Unix socket would have been the usual plumbing, but the agent must take
each answer out of its session at once, so it would need a buffer for every slow client. With desks, the client owns the room for its answers,
the agent asks for no more than fits, and a fetch survives a restart of the agent.

The worker's own machine is asked first and waited for. Hedging with the other copies would be faster when it is slow, but could return an
older version with nothing to say so.

## Measured

In the simulator, with 4,000 workers on 500 otherwise idle machines, links of 0.1 to 0.2 ms and 1 GB/s, and states of 4 KiB. CPU is free there.

| | |
|---|---|
| A message, and a fetch between the same machines: median and worst of 30 | 0.84 and 1.14 ms; 1.64 and 2.44 ms |
| A snapshot through 1, 8 and 31 desks | 936, 157 and 204 ms |
| Bulletins that a machine sends, while idle and while every worker publishes once a second | 552 and 688 KB/s |

With real processes: `hearsay bench --publish 4096`, 32 workers on 4 agents, on one host of 32 cores that other work kept full. One run of each.

| | |
|---|---|
| Messages' p99 without and with publishing, 16 alternating windows of 2 s at 1,000 a second from each worker | 5.85 and 6.02 ms. Single windows ran from 4.4 to 7.7 ms, so 3% is within the noise |
| In that run, a message and a fetch: median and p99 | 1.20 and 5.94 ms; 1.69 and 4.72 ms |
| The same pair while the subject gathers and drains 2 million unread, at a quieter moment | 0.40 and 1.67 ms; 0.64 and 1.67 ms |
| A snapshot of the 32, in the first run: median and worst | 2.3 and 3.7 ms |

On a host that ran nothing else, with 96 workers on 12 agents at 2,000 a second each, in 10 alternating windows of 2 s. The first run lost 38 s of CPU to other tenants, the second 11 s and the third 1 s.

| | First | Second | Third |
|---|---|---|---|
| Messages' p99 without and with publishing, ms | 1.77, 2.01 | 1.20, 1.06 | 0.80, 0.79 |
| Median of a message and of a fetch, ms | 0.48, 0.80 | 0.45, 0.75 | 0.43, 0.69 |
| Median snapshot of the 96, ms | 2.5 | 2.5 | 2.3 |

A snapshot of 4,000 has been timed only in the simulator.

## What was wrong at first

- **Memory was charged to everyone.** Buffers, desks and the store raised the least `agent_memory` from 245 to 261 MiB for 90 workers on 3 machines,
  so fleet files with default settings stopped working. State now takes only what is spare, and a machine that loses the room hands its copies on.
- **A crowded table looked sure.** A table lists six keepers. When all six closed at once, the answer was empty and reliable until the rest had
  claimed again. The chaos checker found it. The table now remembers the best stamp that it left out.
- **Only one machine's table was crowded.** A claim is made again only by a machine whose own table left somebody out, but claims and releases reach machines in
  different orders. So a keeper could be missing from one machine's answers for good. Each agent now sets aside the best two claims that a table leaves out, keeps them
  current from the feeds, and puts them back when there is room. That sends nothing, and takes 80 bytes for each worker id. The memory plan counts them. A machine with bare mailboxes has them only where its bound has room, or files at the least bounds of the last release would be refused for them.
  Repeating every claim would cost traffic for ever, and taking a feed again fetches all of a machine's claims for one. It still takes the keeper's machine to bring back a third.
- **"Never above what the keeper knows" is not "reached".** Any event of an earlier incarnation is below a stamp of a later one. The simulator's
  programs claim such events on purpose, and one seed in a thousand saw an asker take one into its row. Refusing them would refuse honest keepers who got
  the state second-hand, so such a claim is shown but never learnt.
- **Losing the room lost a version.** An agent that woke to both a new version and a fleet file with no spare memory released the buffer first.
  One seed in 1,200 found it. An agent that started with no room did the same. Now the buffers are emptied into the store before they go. A version published in the instant between the two is still lost, and never reported as copied.
- **A desk could be released under its reader.** When a machine lost its room between a client's look at the open desks and its copy, the client
  returned zeros as a version. One seed in 2,000 found it. The client now checks a count of closings after the copy, and asks again.
- **Machines without room counted on each other.** When a fleet outgrew its bounds, each of four holders saw three others and dropped its copy.
  Two seeds in 1,450 with only changes of fleet and deaths found it. A machine without room now claims no copies, and its own fetches ask every machine.

## Names in the news

The entries are listed before the merge and queued behind the payload. Listing them during the merge would save a comparison, but their size
must be known first: a run that finds no room must teach nothing. A worker that does not ask costs one load of a flag for each run.

A letter must hold the largest payload and its entries. Room for every worker in every mailbox would have raised the least bounds again, so the
allowance is at most a tenth of `max_message_bytes`, and a list that does not fit says so. The agent pays for it by reading spilled queues a letter's
worth at a time instead of one and a half.
