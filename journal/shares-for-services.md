# Each service has a share of the turn

[Bounded turns](bounded-turns.md) gave only messages a slice. On 65 two-core machines of 128 workers, an agent then still took turns of up to a second, and a start took 11 to 36 s.

## What the profiles showed

| Where | Largest parts, besides the messages' own |
|---|---|
| A real machine under load, ms a second of about 650 | Canvasses 77, of which `OwnClaims` 43; page faults 35; reviews of sets 31; walks of `std::map` 16 |
| `hearsay-lone-agent` on a host so busy that the run collapsed, % of samples | `Outbound::on_reset` 18; the status board 10; reviews of channels 15; planning canvasses as a deputy 15 |
| Its first seconds | Claims about all 8,320 subjects in one go, 30% |
| A start on real machines | The agent allocated 1.8 GB in 5 s. Its waiting workers took the other core |

We had guessed that scans were most of a calm dense agent's time. **They are not**: they take over only once it is behind, when open channels go from thousands to over 100,000 and every clerk seems deaf. That is the loop which kept it behind.
Sparse fleets were profiled only on 499 real machines, where the map of row interests took 11 ms a second.

## The rule

`common/turn.hpp` lists the priorities. Six services divide one slice. A `Pass` visits the residents in as many turns as its share needs, and then rests in proportion to what it took.

| Work | Was | Is |
|---|---|---|
| Reviews of channels | All, in each tick, and rarer by the controller's factor | A pass. The factor is gone |
| Stuck channels and fed backlogs in `status` | All, four times a second | A pass. The board is on time, with the last whole list |
| A backlog's feeders | Every id, inside the beat | The queue's letters, if they are fewer. The report is on time, with the last count |
| Void letters | Every id, in each tick | Likewise, and rarer the more senders there are |
| Folding contacts; passing bases | All workers at once | Passes |
| Answers to a canvass | Whole | 64 looks for each clerk, and the rest from the share |
| Own claims for a deaf clerk's subjects | All at once | What answers leave of the share, once a tick |
| Planning and beginning canvasses | Every subject | 512 subjects, and 16,384 looks |
| Canvasses for a busy subject's runners-up | Always | Not while its machine sheds work or is behind |
| A base that crosses stored rows | A merge for each worker | One for each distinct row |
| Row interests | A tree, and a sort of all | A flat map. They last as long as before |

The simulator's clock goes by `service_looks`, and `TurnCheck` judges every turn of every run. Told that slices are 0 while the agent keeps its own, it failed seed 9. **It sees only work that counts its looks**, and it cannot fault one long piece.

## The start

| | Before | After |
|---|---|---|
| A worker that finds no agent | Parsed the fleet file, 80 ms | Does so only just before its deadline |
| One whose agent waits for witnesses, ms in 4 s | 63 | 22, of which most is the program's own start |
| Allocated before the agent serves, MB | 1,814 | 1,178 |

Contacts and send buffers are each allocated ahead up to 128 MiB a machine. At first the other contacts were left to their first messages, which moved 30 ms a second of the kernel's time into the load. They are now allocated after the start, while the agent is not behind.

## Among scripted machines

`hearsay-lone-agent --machines 65 --workers-each 128 --rate 10 --coordinators --churn 0.7 --asks 1`, one run each, side by side on the shared host. The later build also has the work on messages and routes of the same day.

| | 65840bdf | 2680a71b |
|---|---|---|
| Under load, ms a second | 798 | 444 |
| Of that, rows and knowledge | 543 | 112 |
| Stalls | 140 | 0 |
| Idle afterwards, ms a second | 151 | 92 |

## On 65 real machines

One run each, in this order, with 128 workers at 125 messages a second. The first build lacks resting workers, the later allocation, and all that was done to messages since.

| | These shares | Rounds alone | Neither |
|---|---|---|---|
| The start, s | 6.9 | 10.9 | 10.7 |
| p50, ms | 78 | 59 | 99 |
| p99 | 8,232 | 701 | No outcome |
| Messages with no outcome | 28,000 | 0 | 291,000 |
| Usable polls, % | 100 | 100 | 63 |
| Agent, µs a message | 40 | 40 | 39 |

**Shares kept the answers usable, and did nothing for capacity.** The agent works for 650 ms a second and waits 300 more for a core, so a machine that loses a tenth falls behind. Its cost is cache misses spread over the whole path, and no function has over 4%.

## What failed

- With slices of 0, one question in each turn seems to have starved canvasses: seed 731900434 had no reliable answer in a calm fleet. Hence the 64 looks. The cause is inferred from its tuning, since any change gives a seed another course.
- With slices of 0 an agent could spin: a channel with no room took the writing slice's one piece of work, turn after turn. Time is now asked for after room. One that waits for a large record's turn can still take it, which no seed has shown.
- Prefetching each worker's cell took `gather` from 26 to 19 ms a second, in different runs, and left canvasses as a whole at 75. They run at their budget for as long as claims are late.

## What is not bounded

- `Outbound::on_reset` looks at every open channel, for each reset.
- Each entry of the record reviews every set that the machine cares for, and `SetUpkeep::report` does in each tick: 24 ms a second here. A stale count could call a machine safe to stop, so it was left.
- A worker's start or end looks at each id, and a deploy has many at once.
- Liveness, routes and a subscriber's review each take a step for every id or machine, in one go.

Next: answer a canvass worker by worker, so that its looks run along each row; and price a look in the budget as measured, about 170 ns.

## Memory

Sixteen workers among 8,000 needed 271 MiB. Raising the default would have raised what running fleets take, so lean mailboxes now give up two more things where they must: a window each for spilled queues, 15 MiB, and most of the margin for rows' highs.
They now need 241, without side tracks, and 332 with them. One such agent among scripted machines carried 4,000 messages a second each way with no fault, and peaked at 182 MiB. It has not run at the job's load. A machine that boots with lean mailboxes only thanks to this cannot go back to 3cb2bf44 without a higher bound or a new run folder.
