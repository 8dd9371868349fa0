# Idle workers, and what grows with workers times ids

[Idle workers slowed their machine](bugs/fixed/idle-workers-slow-their-machine.md), and on real machines an agent of 128 workers among 8,320 ids spent 650 ms a second with almost no messages. Idle workers now rest, and [the scans have shares of the turn](shares-for-services.md).
All figures are single runs on a shared 32-core virtual machine with a load of 80 to 120, of the agent's own CPU time or of `perf` samples.

## Where an idle worker's cost goes

With 1,000 workers that only wait in `receive`, and one pair that makes requests, in ms a second at 3cb2bf44:

| Work | When | ms a second |
|---|---|---|
| `Exchange::poll`: `life_changed`, `begin_polls`, `Inbound::poll`, `Publications::poll` and `owes_word_of_awaiting` | Each turn | 430 |
| `hand_over`, `record_fates`, `is_refilling`, `listen` and `any_spins` | Each turn | 110 |
| `Exchange::tick`: `Residents::sweep` 42, of which `share_memory` 25; `report_life` 25; `StateService::tick` 20; `knows_of_clone` 17 | Each tick | 135 |
| The `fcntl` that looks for each worker's death | Each tick | 45 |

With no request at all the agent took 299 ms a second. We had expected the turn to be the whole fault, **and that was wrong**: ticks alone cost a request three times its own work at 1,000 a second.

## The trial: workers rest

A first trial keeps a list of active residents, and turns visit only those. One that has been quiet for a second rests, with its `agent_waits_for` left set, so that it rings for whatever it does next.
The byte that it rings names it, among 255. A message for it stirs it where `Residents` looks up its port. Ticks still visit all, so whatever is overlooked waits 25 ms at most.

| Idle workers | Agent | Library | µs a request at 1,000 a second, against none idle | Median in a row, µs |
|---|---|---|---|---|
| 1,000 | 3cb2bf44 | 3cb2bf44 | 2,727 against 91 | 1,441 against 36 |
| 1,000 | The trial | The trial | 335 against 78 | 50 against 34 |
| 250 | The trial | The trial | 143 against 92 | 44 against 35 |
| 250 | The trial | 3cb2bf44 | 411 against 92 | 159 against 34 |

An older library rings a zero, which turns the agent to all until the next tick: correct, and no cheaper than before. So do fetches and applications. Scanning the resting workers' words instead would serve those too, for a cache line each.

Two things rest on a poll's having seen every worker. A fetch must find what was published before it was posted, so it turns the agent to all. The feed of keepers is dated only by polls of all.

## As landed

`Rota` is that trial, with ticks made cheap too. While up to 64 rest, a tick visits all, as before. Among more it glances at a few words of each. It takes their signs of life, visits those that have stirred or whose sign is 150 ms old, and visits the rest once a second in turn.
Having a worker woken stirs it. A fetch, a call about logs or another machine's question turns the agent to all.

| Idle workers | µs a request at 1,000 a second, against none idle | Median in a row, µs |
|---|---|---|
| 1,000 | 190 against 98 | 40 against 31 |
| 250 | 143 against 108 | 20 against 35 |
| 1,000, with one loop of prefetches left over all | 554 against 107 | 274 against 38 |

These are single runs on the shared host, with a load of 60 to 100. **At 1,000 it misses the aim of 1.5 times.** What is left is spread thin: reports and rolls of life ten times a second, the glance, `knows_of_clone`, and walks of maps.
That one loop came in with a merge, and no test noticed, since it only reads. Any new loop in a turn must go over `Residents::active`.

The price is that a crash among over 64 resting workers shows up to 0.2 s late. An event for deaths, such as inotify's `IN_CLOSE_WRITE` on the mailbox, would end that, and was not tried. A quarter of the simulator's seeds treat every machine as crowded. No check looks at the rota's invariant directly.

## What 1,000 still cost

No turn visits them. What is left is the agent's ticks, which cost the same at any load, so the ratio falls as the load rises.
These are `perf` samples of the agent with the idle workers, less those of its twin with none, in ms a second. Each made 1,000 requests a second, for about 95 ms. There is one run of each build, untrained, on a host with a load of 90 to 120 on 32 cores.

| Work | Before | After | Change |
|---|---|---|---|
| The glance at each mailbox, 40 times a second | 15.7 | 14.6 | |
| Reports of life, ten a second for each | 13.4 | 8.9 | `Testimony` has its last sighting's stamp at hand, which took 4.0 |
| Writing the roll | 9.1 | 5.3 | An empty queue that was told as empty is not looked at, which took 1.8 |
| The watcher's count of memory | 7.1 | 0.9 | `MemoryMeter` looks at no more than about 320 files a second |
| The status board | 2.5 | Under 0.6 | A resting worker has no oldest letter |
| The `fcntl` of each one's visit, once a second | 5.3 | 4.7 | |
| The report on sets | 3.2 | 3.7 | |
| Lists of rows | 3.5 | 2.2 | |
| The agent's thread in all | 81 | 49 | That leaves out the watcher. The changes explain 8, and the host the rest |

With no requests, `strace` counted 45,958 system calls in 14 s before and 23,552 after, against 7,550 with no idle workers. Of those, `lstat` fell from 26,371 to 4,240, and `fcntl` stayed at 13,760.
The price is that `hearsay_resident_bytes` can be 6 s old beside 1,000 workers. Up to about 190 it is a second old, as before. The other three changes alter no behaviour: eight seeds gave the same traces. No test notices if they are undone.

**The aim of 1.5 is not shown.** That host could not tell the builds apart: nine readings of the ratio were 1.4 to 2.0 before, and 1.4 to 2.2 after. The bug's own script, in turn at a load of 30 to 70, gave 1.7, 1.5 and 1.9 before, and 1.9, 1.9 and 1.6 after.

- **The glance is a miss in the page tables.** 89% of its samples are at the first touch of a mailbox, about 300 ns each. Only a shared table of signs would end that, which changes the format of shared memory. To glance less often would misdate rows, since each tick vouches that it has taken in all that workers did.
- **Visits every 8 s in place of each second** gave 1.5 to 2.1 in six readings, which shows nothing. A kept queue's end and the passing of bases also wait for that visit, so it was not taken.

## 128 workers among 8,320 ids, before the shares

`hearsay-lone-agent --machines 65 --workers-each 128 --agent-mib 3000`, at 3cb2bf44. **The 650 ms did not reproduce with no messages.**

| Further options | Phase | ms a second | The largest parts |
|---|---|---|---|
| `--rate 10` | After the load | 53 | Residents 14, the kernel 10, liveness 6 |
| `--rate 125 --coordinators` | After the load | 126 | `Tables` 13, `Exchange::poll` 7, `Inbound::poll` 6, walks of `std::map` 4, `knows_of_clone` 4, `begin_polls` 4 |
| The same | 16,000 messages a second | 540 | `Tables` 48, the polls 33, `TrackedRow::merge` 22 |
| `--rate 10 --coordinators --churn 2` | 1,200 messages and 90 entries a second | 578 | The polls 64, `Tables` 44, `WorkerRow::publish` with `note_superseded` 27, `View::life` 17 |
| `--rate 10 --coordinators --churn 0.7 --asks 1` | 35 entries a second | 875 | **`RowArena::load` 449**, under `Matrix::store_base` |

The real machine's record grew by 30 entries a second in that time, it sent up to 1 MB a second of rows, and messages that were over 10 s old were still under way. The instrument stages no backlog and no published state. So the scans below that need those are suspects from reading, and not measured.

| Scan | Grows with | When | Seen |
|---|---|---|---|
| `Matrix::store`, which unpacks a row cell by cell if a passed base does not cover it | Rows asked about x ids | Each pull, while workers restart | 577 ms a second |
| `WorkerRow::publish` and `note_superseded`; `OwnClaims::note_superseded` also searches all residents for the row's owner | Workers x blocks with a new incarnation, and workers again for each cell | Each start anywhere | 27, and 40 at the agent's start |
| `OwnClaims::answer`, which gathers from every resident | Workers x subjects canvassed | While a coordinator asks | 1 to 4 |
| `Sweeper::count_void_letters` | Workers x ids | **Each tick**, for a queue with an expired or purged letter | No. It would be 43 million looks a second |
| `FeederShares::count` | Workers x ids x 2 | Each health report, for a reader with a backlog | No |
| `Outbound::review`, with `prune` | Workers x open channels | Each tick, and at each change of the roster while any is held | No |
| `list_stuck_channels` and `list_fed_backlogs` | Workers x open channels, or x ids for a worker that is refused | Four times a second | No |
| `Outbound::on_reset` | Workers x open channels | Each reset of a session | No |
| `Contacts::take_back` | Workers x contacts | Each `contacts_look_gap`, where contacts are short | No |
| `RowAnswers::pass_base`, which copies and compares rows | Workers x ids | While others ask about rows | No |
| `WorkerRow::freeze`, `Resident::start`, a new agent's `Resident` and `Publications::poll`; `Inbound::tell_all` | Ids or contacts, for each worker | Once for each end or start, so all together in a deploy | No |

[Shares for services](shares-for-services.md) says what became of each.
