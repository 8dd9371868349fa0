# A successor that stands by

On 499 real machines, each batch of an upgrade gave a second with a p99 of 220 to 340 ms, and most unusable polls came from the asker's own agent's restart.
A batch of a tenth touches 19% of the messages, so the gap must be under about 100 ms to stay out of the p99 of 5 s. The limit is five round trips, about 15 ms.

## Ways to restart

| | Gap, ms | New state | If either dies half way |
|---|---|---|---|
| **Stand by at the lock** | 70, in a trial | None | The other serves, as after any crash |
| Link anew, then swap | About 45, estimated | Two agents of one machine in greetings and routes | Neighbours hold a link to an agent that never served |
| Pass sockets, ciphers and sessions | About 40, estimated | Every lane, tally, base and counter, as a format between releases | A cipher's counter could be used twice |

The first is a stop and a start, which the simulator already checks. It shares only the lock, so it follows an agent that knows nothing of it.

## Decisions

- **It never stops the old agent.** Under Kubernetes it cannot see that process. It prints `standing by`, and the supervisor does the rest.
- **It rehearses the start** with the code of the real one, as far as that changes nothing: both records' formats, the level, the view's version, the plan, the user, the addresses and the room in the run folder. It also refuses where a start would make a new view, since that evicts the workers.
- **Ports that are taken prove nothing**, since the old agent has them. So after a hand-over they are tried again, as by a running agent, and fail no start.
- **It prepares anew when the fleet file or the key changes.** Otherwise it would undo an edit that the old agent has followed, or accept a revoked key.
- **It does not undo an end.** If the machine has left or was superseded, the standby exits too.
- **It tries the lock every millisecond.** Only a signal could call off a wait in the kernel, and the library owns none.
- **Its heap counts against `agent_memory`**, by a look at the old agent's resident size before it is ready. To reserve it in the plan would refuse files that run today. So this is a check at one moment, not a bound by construction.
- **The old agent unlocks before it unmaps**, and does not mark the view as stopped while a standby waits.

## Answers through the gap

A new agent used to publish at once that it was catching up, so every poll was unusable until it had heard the whole fleet.
It now leaves the last agent's pulse and status standing until it has caught up, or the pulse is overdue, 250 ms after its beat. Clients then see what a stall or a kill would show them. The agent's own logic goes by `own_pulse`, which has heard nobody.
So answers stay usable only if the gap and the catching up fit into 250 ms. An agent of 3cb2bf44 marks the view as stopped, so the first upgrade from it still has unusable polls.

Our first form did not store the pulse at all. A new agent then seemed to serve before its first turn, which `Saved.DamagedCopiesAreFoundAndMadeAgain` caught, and its empty status could meet the old pulse.

## Relinking

A new agent sends to the machines that its predecessor heard, and tells of its first links after 5 ms, not 50. A session wakes when its route comes, and is not paced after a gap under 500 ms.
The trial paced no machine whose route was recent. But word of a returning machine's new agent may come after its route, and that would have ended the pacing of a zone's return. So only a session that was open before the gap stays open.

### Two timers that were left

In a simulated cube of 80 busy machines, of which a tenth restart with 60 ms between agents, a new agent's own backlog left 20 ms after its start. But messages *to* it waited far longer.

- **Each neighbour spent its 50 ms between link states on nothing.** It advertised when the link opened, which changed nothing, since a link is usable only once the peer's state has come. Now only a state that is sent counts, and a link that becomes usable is searched at once.
- **Half of the first segments outran word of the new links,** and were dropped by a relay. A new session takes 100 ms to try again. Now a relay keeps a segment that has no route for 50 ms, in a sixteenth of the links' memory.

| Three rounds of 17,000 messages | Those to it that waited over 70 ms | Sent in the 20 ms after its start: p50, p90, most |
|---|---|---|
| Before | 478, 525, 432 | 39, 77, 138 |
| The link states alone | 325, 280, 269 | 22, 40, 139 |
| Keeping segments alone | 437, 450, 430 | 48, 61, 73 |
| **Both** | 214, 215, 239 | 21, 37, 87 |
| Those from it, with both | 157, 153, 163 | 17, 31, 48 |

Among 36 idle machines the last message came 55 to 76 ms after the start, and now after 13 to 34. A sender could instead wait 20 ms for the relays, but every restart would pay that.

The quicker link states showed three races that chance had hidden.

- A neighbour's new state could overtake the new agent's own, and so lead to its predecessor for a moment. [A denial](a-zone-returns.md#why-sends-were-refused) now outlasts its link's return by 200 ms, unless a new state ends it.
- A test of `freshest` had passed by its phase, on three seeds of eight. Word of a worker's end left at once, and its last ceiling up to 75 ms later, so answers were `awaited` between. They now leave together.
- A link that is slow one way was called late by chance, in one run of twenty, since its answers seemed quicker than its round trip. It now gets that round trip, up to 100 ms. With no such limit, copies over throttled links stalled in three runs of ten, which we did not trace.

A new agent also sent by its first link, even one into a third zone. That is how `ZonedFleet` failed for one seed in twelve. Its own segments now wait for a better link while such a one is under 300 ms old.

## Measurements

One agent among 1,000 scripted machines of 8 workers, **before the relinking and the inherited pulse**. These are ms from its predecessor's last turn, as medians of three restarts in one run each. The host had a load of 43 on 32 cores, and one thread plays all the other machines, so the later rows are mostly noise.

| Done by then | Stop and start | Standby |
|---|---|---|
| The files are read, and the lock is free | 80 | 7 |
| The record is read | 90 | 20 |
| Mailboxes are taken over | 113 | 56 |
| The first turn | 138 | 82 |
| The first link | 205 | 163 |
| Messages flow | 325 | 336 |
| Answers are reliable | 346 | 412 |

**So a gap under 100 ms at 8,000 ids is not shown.** The trial that this began from reached 70 ms on a quieter host, but it put `fallocate` off. The landed relinking has not been timed, nor has the mapping of pages alone.
[The instruments](trials/standby-instruments.patch) apply to commit e411676b. `COLD=1` leaves the mapped pages out.

```sh
HEARSAY_TRACE=trace LONE_RESTARTS=3 BENCH_STANDBY=1 hearsay-lone-agent --machines 1000 --warmup 6 --churn 0.3
bench/restart_timeline.py trace
```

Later, with the relinking, four hand-overs on a host with a load of 35 had their first turn after 42 to 65 ms, routes after 77 to 298, with a median of 101, and reliable answers after 140 to 351. One scripted thread answers all 27 handshakes there. **So 100 ms is still not shown.**
Up to the first turn the profile is flat: of 52 ms of CPU, 8 are `fallocate`, about 8 the record, and 7 page faults.

On 499 real machines of 8 workers under the whole churn, before the two timers went, each batch gave one second with a p99 of 176 to 342 ms, and the worst 5 s had 1.6 times the calm p99.
98.6% of the polls of `silent` were usable, and all the others fell in 550 ms of the asker's own hand-over. A new agent waited 500 ms for routes to any machine that had died in the second before, which under that churn is likely. After so brief a gap it now stops waiting once it has heard nine tenths of the fleet. That cause is by reading, and the cure has run only in the simulator.

## Supervisors

| | How | Tested by | Not tested |
|---|---|---|---|
| systemd | A reload starts the standby as an orphan, names it the main process, and stops the old one | systemd 252 in QEMU: from 3cb2bf44, twice in a row, a bad file, a stopped agent, a kill of the successor. That [found the unit broken](bugs/fixed/unit-cannot-start-agent.md) | The installed package, other versions, and anything in CI |
| Kubernetes | `maxSurge`, no declared ports, and a probe that reads the pod's own output | A real API server and DaemonSet controller, and the pods in namespaces | A real kubelet or scheduler, and a rollout from the old chart |
| `hearsay up` | SIGUSR2 | Real processes | |

The unit keeps `Type=exec`: only the reload needs to notify.
A surging DaemonSet counts a standby as ready, so a release that fails only after it has taken over does not halt the rollout, as it did before. The probe asks `--safe-to-stop`, which should slow that, and is no cure. [It has since been made stricter](bugs/standby-rollout-does-not-halt.md).
The agents' request stays at half a core, since two whole ones never fit on a node of two.

The simulator has no standby as such. It stages the old agent's end at any point of its withdrawal, the gap, and the successor's death. The preparation and the lock are run only by real programs, in chaos and in tests/cli/test_standby.py.

## What comes next

1. Time the hand-over on a quiet host, and each change alone.
2. A take-over still calls `fallocate` for what is allocated. To put that off risks SIGBUS in a full folder. Note in the view what is allocated, and skip those calls in `Residents`, `Contacts` and `SendLimits`.
3. The rehearsal parses the record and the names, and the start does so again: 19 ms above. Keep them if the files have not changed.
4. A joined machine's standby with changed options writes its fleet file before it is ready, and the old agent follows that.
