# One agent among scripted machines

## The problem

On real machines an agent took 16 to 17 µs a message at 4,000 ids, and 30 at 8,000. Each machine pays for every other, so liveness, claims, rows and channels are all to be redesigned, with room for 40,000 workers on 5,000 machines.
Nothing could measure such a change at that size.

| Option | Why not |
|---|---|
| A cluster | The largest run has had 1,000 machines, and its hosts change a figure twofold within minutes |
| The simulator | 1,000 nodes took 14 GB and 23 minutes, with no kernel and no cipher |
| Real agents on one host | About 100 fit. Ids that are only listed send no signs of life |
| A node fed hand-written bytes | An earlier trial did that in 10 s. It had no messages or TLS, and a second copy of every encoder |
| A whole node for each neighbour | Not tried. Thirty of them would each cost what the measured agent does, and would still need a script behind them |
| **One real agent, and a script made of the product's parts** | Chosen: `hearsay-lone-agent`. [The method](../docs/internals/benchmark-method.md#one-agent-among-scripted-machines) describes it |

## Decisions

- **All scripted machines share one `Context`**, whose `self` and identity are set before each speaks. So the product's parts run unchanged, and share their bases. Encoders that were private became free functions.
- **The script copies the agent where it can.** A neighbour sends a frame for each that it gets, and the relayed traffic is copies of the agent's own segments. Both follow any change to pacing, acknowledgements or rows.
- **Rows replay a simulated epidemic.** A difference costs what is still spreading, so equal rows would cost nothing. The script spreads 64 events through a fleet of the true size and rate, once, and each block replays that. Its one free value is a message's wait, which is the real machines' median. Nothing was fitted to the figures below.
- **Parts are source folders**, found by `addr2line`. An earlier sorter matched function names, and would have had to follow every renaming. The price is that time in libc has no caller.

What must be changed by hand is in `bench/lone_agent/script`, one file for each of bulletins, claims, rows and channels: when each record is sent, and what answers it.
Only a landmark's name and the first byte of a record word are still encoded there.

## Beside real machines

The script's figures are from one shared host of 32 AMD EPYC cores with a load of 30 to 40, two of them for the real machine, and an untrained `-O2` build. The real ones are of trained builds: 0.3.0 on 500 machines and 0.4.0 on 125.
No real machines were run for this comparison.

| | 500 x 8: real | Scripted | 125 x 64: real | Scripted |
|---|---|---|---|---|
| The agent's µs a message, each run | 16.0 to 17.0 | 13.5, 15.2, 14.2, 16.1 | 30.7, 30.0 | 31.1, 30.0, 30.7 |
| Knowledge bytes a message and hop | 52 to 53 | 53 | 227, 222 | 208 |
| Of them, differences | About 30 | 28 | | 168 |
| Exact messages | 100% | 100% | 92%, 91% | 100%, but 61% of those sent in a run where the agent waited for a core 38% of the time |
| The agent's MiB | 108 to 130 | 75 | 549, 500 | 456 |

The scripted knowledge bytes are the differences, plus life, claims, rows and bases over the grid's 2.6 and 2.4 hops. A message takes 1.25 segments at 500 machines, where the simulator gives 1.26.

0.4.0 cost 11 to 15% more than 0.3.0, so at 500 machines the instrument reads about a fifth low. Its memory is low too. It has no published state, queries or large payloads, which are the likely reasons.

## Calm figures

One run each. Every machine sends and receives 16,000 messages a second, all checks passed, every message was exact, and events lasted 400 ms. 4,096 x 8 is the largest fleet that starts. The last column needs [a patch](#past-the-limits).

| Machines x workers | 500 x 8 | 1,000 x 8 | 125 x 64 (real profile) | 4,096 x 8 | 5,000 x 8 |
|---|---|---|---|---|---|
| **µs a message** | **14.2** | **17.9** | **30.7** | **35.3** | **37.7** |
| Kernel | 4.3 | 4.4 | 8.5 (8.1) | 5.0 | 5.1 |
| Sessions, routing and links | 2.7 | 4.0 | 1.9 (2.0) | 8.4 | 8.9 |
| Holders, liveness and gossip | 1.5 | 2.3 | 5.1 (5.0) | 6.9 | 7.5 |
| Knowledge | 0.6 | 1.4 | 4.7 (5.6) | 4.0 | 4.4 |
| Channels, residents and outcomes | 2.0 | 2.3 | 6.4 (5.5) | 3.8 | 4.1 |
| Cipher and libc | 1.7 | 2.1 | 2.3 (0.9) | 4.0 | 4.3 |
| State; rows | 0.3; 0.1 | 0.5; 0.1 | 0.2; 0.1 (0.9; 0.5) | 1.1; 0.6 | 1.5; 0.3 |
| **Bytes out a message** | **963** | **1,377** | **1,214** | **2,556** | **2,975** |
| Relayed; life; differences; claims | 548; 55; 28; 9 | 863; 104; 57; 18 | 644; 79; 168; 14 | 1,403; 471; 228; 82 | 1,666; 534; 299; 93 |
| Segments a message | 1.23 | 1.54 | 0.87 | 2.26 | 2.41 |
| **Idle, KB out a second** | **1,112** | **2,109** | **1,525** | **9,334** | **10,650** |
| Life; rows; claims | 972; 54; 34 | 1,847; 103; 48 | 1,405; 73; 31 | 8,305; 466; 187 | 9,331; 525; 209 |
| `fan_out` | 1.14 | 1.08 | 0.99 | 1.13 | 1.04 |
| Idle, ms of CPU a second | 55 | 72 | 113 | 193 | 203 |
| **The agent's MiB**, and its bound | **75** of 256 | **115** of 256 | **456** of 2,048 | **361** of 1,220 | **449** of 1,906 |
| Mailboxes; the view | 38; 7 | 57; 14 | 377; 14 | 166; 56 | 197; 70 |
| A worker's MiB, and its bound | 7 of 32 | 9 of 32 | 7 of 32 | 21 of 40 | 20 of 50 |
| A start: seconds; MB out | 0.7; 0.7 | 0.9; 2.8 | 1.5; 0.5 | 3.2; 21 | 4.5; 32 |

From 500 machines to 5,000, a message's CPU grows 2.7 times. Runs of one size differ by up to a third on this host, so compare versions in turn.

- **Sessions are the largest folder at 5,000 machines**, with 7.0 µs, though the plan for that size hardly mentions them. They take 54 ms a second even when idle. Several of their loops visit every machine in each turn or tick.
- A start's output is mostly link states and floors, which the agent sends back to its neighbours: 16 and 5 MB at 5,000 machines.

## With restarts

0.3% of the scripted workers restart each second, a fifth of them on another machine.

| | 500 x 8 | 1,000 x 8 | 125 x 64 | 4,096 x 8 |
|---|---|---|---|---|
| µs a message | 11.0 | 24.1, 18.7 | 26.4 | **The run fails** |
| Differences, bytes | 35 | 70 | 194 | |
| A worker's MiB | 14 | 22, and 25 after 100 s | 11 | 42 of 40 |

The CPU is within the noise of the calm runs, but for the moves. Why a worker's memory doubles was not traced.
At 4,096 machines the agent carried a quarter of the load, refused or failed 198,208 sends, and turned 175,892 messages away.
Before it followed the record's moves it carried the load, at 54 µs and with half of its messages exact. That run failed too: two workers went unheard, and seven messages did not arrive, most likely since they were turned away.

## What the fleet record costs

| | 500 x 8 | 1,000 x 8 | 125 x 64 | 4,096 x 8 | 5,000 x 8 |
|---|---|---|---|---|---|
| The snapshot that an empty disk pulls, KB | 143 | 293 | 191 | 1,288 | 1,585 |
| Sent for it at that start, KB | 1.7 | 1.6 | 1.1 | 3.2 | 4.2 |
| Heap of `record` and `membership`, MiB | 0.8 | 1.6 | 1.2 | 6.8 | 8.1 |
| Calm: bytes; ms of CPU a second in `record` | 0; 1.6 | 0; 1.8 | 0; 1.6 | 0; 0.8 | 0; 0.8 |
| With restarts: entries and syncs a second | 6; 1.9 | 14; 3.5 | 15; 3.6 | 63; 3.3 | |
| With restarts: KB out a second | 1 | 2 | 1.4 | 3 | |

Names are at most six characters here, and the agent is no witness. No neighbour ever pulls an entry from it, so its bytes are only positions and pulls.

The record itself is cheap. **Following it is not.** With moves, the time in libc, in `fleet` and in unsorted code rises by about 6 ms for each at 8,000 workers, and 19 at 32,768, since each puts a whole new fleet in force. Moves and their cost
both grow with the fleet, so that is 3% of a core at the one size and 40% at the other.

A first version also sent its whole list of names on every link after each move. The instrument showed 470 bytes a message for that at 1,000 machines, or 7.5 MB a second, and it was removed.

## Past the limits

A patch allowed 40,960 ids and 5,120 machines, only for this measurement. [The limits have since risen](folding-contacts.md).

The first guess was that two constants would do. Every message then arrived, but only 346,844 of 423,620 ended as delivered: the share of ids below 32,768. `DirtySet` has that size written out, and no assertion ties it to `kMaxWorkers`.
A real rise to 65,000 also needs these:

- Clients ask for excerpts by `kMaxWorkers + 1` plus an id, in 16 bits, through `AskBoard`, `AskDoors` and `Host::take_asked_rows`.
- The view's header and the largest record grow with the limits, and so may every fleet's least bounds.

## A loss that was the script's

One run among 5,000 machines, on an overloaded host, had 63,000 messages missing and 27,000 "damaged or out of order". `--pause` reproduces that by stopping a process for 4 s at a time.

| Stopped | Missing | After a gap | Damaged | The agent |
|---|---|---|---|---|
| The agent | 132,356 | 27,891 | 0 | Lacked the bases of 10,111 rows |
| The script | 183,234 | 25,681 | 0 | Stopped hearing every machine |
| The workers | 106,108 | 24,576 | 0 | Had only a pool of contacts, which cannot fold while their messages are unread |

An agent may turn any message away, since its sender keeps it. The script kept none. It also marked every run as leading, which says that all earlier messages are accepted or given up, so the agent rightly took the next one.
Now the script leads only after an acceptance, and sends the rest again. In the same three runs it sent 160,000 to 524,000 again, and every message arrived once and in order. `--fault give-up` is the old behaviour.

## What it leaves out

- Waits, and all feedback. Scripted machines never slow down, gather or lose a link, so an overloaded run shows only that the agent is overloaded.
- A network card. Packets cross loopback, where the sender's core also does the receiver's TCP.
- Published state. The script answers no survey or notice, so the agent keeps asking. With the relayed copies, that is about 4% of the idle bytes.
- Queries and their previews, payloads of 200 KB, ticks, quiet workers and skewed receivers.
- The claims that other machines would make when a holder ends or a subject goes quiet. The agent alone speaks up, which may be why `holders` takes 58 ms a second in the idle fleet of 125.
- Restarts of the real workers, new names, and machines that join or fail.
