# Rounds, and keeping in step

On [65 real machines](visits.md) most of the typical wait was hand-overs, and two thirds of the CPU did not grow with the messages. The plan was one rhythm for every machine: the agent queues arrivals, all workers run on one timer, and the next slot takes their messages.
**That lost wherever CPU was idle.** So only a machine that is short of CPU has rounds, and the typical wait was cut in other ways.

Unless a table says otherwise, runs are `--whole-job` on 65 two-core virtual machines whose hosts took much of their time, untrained, for 7 or 8 s. Each variant ran twice, in mirrored order. **The p99 varies twofold between runs of one build, and says little here.** CPU is µs a message.

## Rounds for every machine

[The patch](trials/rounds-for-all.patch), which applies to 95d4a77a, gives any slot of 1 ms or more a round. Links are read at 60% of the slot, and workers run at 80%. The square has the seven links to a dimension, and the slots of 2.8 ms, that 499 machines have.

| Shape | | p50, ms | p99 | Agent | Workers | Whole machine | The median machine's stolen cores |
|---|---|---|---|---|---|---|---|
| Square | Before | 10.7, 10.8 | 62, 54 | 14.9, 15.0 | 11.1, 11.4 | 40.7, 40.1 | 0.16, 0.12 |
| | Rounds | 17.8, 15.3 | 83, 191 | 15.8, 15.7 | **7.4, 7.5** | 42.6, 43.7 | 0.41, 0.27 |
| | And arrivals wake workers at once | 15.5, 11.5 | 96, 76 | 16.0, 15.9 | 8.8, 8.7 | 43.6, 45.1 | 0.29, 0.18 |
| Cube | Before | 10.5, 12.0 | 58, 104 | 16.8, 16.9 | 11.6, 11.7 | 44.1, 43.2 | 0.13, 0.18 |
| | Rounds | 12.5, 16.3 | 57, 121 | 17.2, 17.0 | 9.8, 9.7 | 46.5, 44.8 | 0.19, 0.35 |
| | Workers run just after the slot, with no reading between | 11.0, 12.0 | 65, 58 | 16.5, 16.5 | 10.5, 10.4 | 47.2, 46.9 | 0.13, 0.17 |
| | Rounds, and no slots doubled | 9.7, 8.9 | 75, 56 | 17.3, 17.0 | 9.7, 9.6 | 48.8, 48.6 | 0.11, 0.06 |

- **Workers saved up to a third, and the machine nothing.** On the square's 20 calmest machines, all outside Hearsay rose from about 365 to 420 ms a second, with fewer frames. The controller had not spent the saving on frames, as we had guessed. Why the tunnel and the kernel took it was not traced.
- **The hosts took more.** On 499 machines, one lost as much time with no messages as with them, so stolen time seems to follow wake-ups from idle, and not work. A core that sleeps for longer probably has to queue for its host. That is a guess.
- More stolen time doubled more slots, which made sleeps longer still.
- The sum cannot gain much even in theory. A message waits half a round to be sent and a whole one to be read, which is 1.5 slots. With timers every 0.8 ms it waits 1.1 slots and 0.9 ms.
- Workers' waits for a core fell by three tenths. They come to 0.2 or 0.3 ms for each wake-up, so they were never the lever that their sum suggested.

## Two fifths of a fleet was out of step

On 499 machines the typical wait was 23 ms, beside the bare forwarder's 14, and the fleet sent 1,740 frames a second to the forwarder's 2,800. A handicap above 1 lowered a machine's assured frames, which doubled its slots.

| Tenths of the machines, by stolen time | 1st | 5th | 7th | 8th | 9th | 10th |
|---|---|---|---|---|---|---|
| Stolen, ms a second of 2,000 | 15 | 163 | 356 | 480 | 699 | 1,047 |
| Idle | 1,154 | 887 | 768 | 666 | 500 | 263 |
| Frames | 2,190 | 2,003 | 1,676 | 1,412 | 1,185 | 881 |

Such a machine serves the dimensions out of the fleet's order, and its neighbours send to it only in every other cycle. That rule is deleted. Slots now double only on a throttled machine with under 0.45 of a core idle, where stolen time used to count as idle.

**Saturated machines gave up slots altogether**: 3% of all machines' seconds when calm, and 39% at twice the load. Lateness filled their frames, and full frames end slots for the sake of streams. Their workers then had no grain, and one such machine's took 300 ms a second where others' took 160.
Full frames now end slots only if they go to fewer than about three links a turn, or CPU is spare.

## What is in the source

*Landed* has those two changes, rounds only where CPU is short, and the hints and lazier searches below.

| The job | p50, ms | p99 | Agent | Workers | Whole machine |
|---|---|---|---|---|---|
| Before | 11.3, 11.3 | 121, 114 | 17.7, 17.7 | 12.0, 12.2 | 45.8, 46.0 |
| Before, with no slots doubled | 9.9, 10.4 | 105, 164 | 18.5, 19.0 | 11.9, 12.0 | 47.3, 50.1 |
| Landed | 9.8, 9.8 | 138, 148 | 17.3, 17.5 | 11.2, 11.5 | 44.5, 46.1 |
| **And a second look before sending**, which is kept | 9.1, 8.8 | 106, 83 | 17.4, 17.4 | 11.3, 11.3 | 45.2, 45.6 |
| Or links read as frames come | 9.8, 8.7 | 89, 60 | 18.8, 18.5 | 11.8, 11.9 | 48.8, 49.6 |
| Or the usual grain in step with slots | 10.4, 9.5 | 85, 77 | 17.6, 17.0 | 12.1, 12.0 | 49.7, 49.8 |

| Other loads | | p50, ms | p99 | Agent | Workers | Whole machine |
|---|---|---|---|---|---|---|
| Three times the job | Before | 14.8, 14.0 | 430, 260 | 8.7, 8.6 | 5.5, 5.4 | 20.5, 20.3 |
| | Landed, but full frames end slots; one run | 13.1 | 260 | 8.6 | 5.3 | 20.5 |
| | Landed | 12.4, 12.5 | 268, 216 | 8.6, 8.5 | 5.0, 5.0 | 19.8, 19.7 |
| 128 workers at 125 a second; one run in each of two visits | Before | 90, 99 | 1,674, infinite | 38.4, 39.4 | 37.2, 37.5 | 93.0, 92.9 |
| | Rounds for all, and then as landed | 41, 59 | 378, 701 | 40.2, 40.0 | 31.5, 32.1 | 91.7, 88.8 |
| | Longer rounds from 30% busy | 60 | 1,937 | 39.2 | 27.8 | 85.8 |

A slot used to read its links, write its own messages, and send. A frame that came during the writing missed it. The second look costs one more call of `epoll_wait`.
It also dates frames after the writing, so the trace now counts that time as `slot`, and not as `wire`.

[The rivals](trials/slot-rivals.patch) also give a link whose segments have missed their slot a second chance in the next. That ran only together with rounds for all and the second look: a p50 of 11.3 and 10.0 against 12.5 and 16.3, for 4 to 7 µs more of the machine.

Rounds replace the ration of wake-ups. They differ from it in sharing one instant with the timers and the slots, in holding their length so that they do not flap, and in putting off every deadline within a round of the last timeout.
Deadlines are still at most 6.4 ms late, so a round of over that has two timers. The rules for the longer slack and the coarsest grain stay, since machines with idle time do better by them.

## Searches and idle frames

Any change of a handicap made every machine search its routes, up to 100 times a second, and send a frame on every link within 10 ms to offer the new state. Those changes now share one search in each 100 ms of the fleet's clock, and the first after a calm is followed at once. Their offers wait for a link's next frame.
Links that come, go or change their cost, and machines that restart, catch up or withdraw, are followed as before.

Among 36 simulated idle machines whose handicaps rise and fall once, that takes the extra frames of each from 355 to 118. Searches took 9 ms a second on 499 real machines, and have not been profiled since.

**That is only a part of an idle fleet's frames.** With no messages, one calm machine of 499 relayed 3,300 segments a second before the load and 10,000 after it, and passed on up to 1.5 MB a second of bulletins, while the record grew by 12 to 30 entries a second. They are [canvasses and pulls of rows](what-services-cost.md).

## Cold misses

The hints of [the earlier trial](cold-misses.md) are in the source. Left out are its two weakened stores, its cached `is_refilling`, its hints for folding contacts and for arrivals' sources, and its one record for each receiver, which would have grown the memory plan.
They were never timed alone in this form. With them, rounds and the other work of the time, a message costs 20,175 instructions, and `make test-cost` fails at 20,947. Loading whole residents among 16 workers had cost 570 more, and now begins at 17.

## What it costs elsewhere

3cb2bf44 and e7c2f24c ran in turn on a host of their own, with 32 cores, untrained. The later one has much other work too, and its host took more in two runs.

| | 3cb2bf44 | e7c2f24c |
|---|---|---|
| Ping-pong on one machine, thousand messages a second | 190, 189, 200, 165 | 142, 146, 152, 156 |
| A stream on one machine, millions | 3.0, 2.9, 4.1, 3.3 | 3.3, 2.5, 4.0, 2.6 |
| Between two | 4.1, 3.6, 4.1, 3.8 | 4.2, 3.2, 4.2, 3.7 |
| 16 KB to five machines, thousands | 30, 46, 61, 54 | 43, 33, 59, 35 |
| 32 workers at 250 a second: p99, ms | 0.58, 0.68, 0.61, 0.66 | 0.65, 0.65, 0.58, 0.74 |
| 128 at 2,000: p50 | 0.68, 0.93, 0.66, 0.71 | 1.38, 0.73, 0.68, 2.25 |
| One agent of 1,000 scripted, µs a message | 14.5, 17.0, 15.8, 14.6 | 19.6, 14.0, 12.9, 15.3 |
| Time that the host withheld, s | 1, 17, 1, 7 | 26, 4, 1, 36 |

The ping-pong lost a fifth in all four pairs, **but that did not repeat.** On another such host, six commits ran 18 times each, for 1 s and in shuffled order:

| Thousand messages a second | Median | Mean, and its standard error | Range |
|---|---|---|---|
| 3cb2bf44 | 171 | 166, 7 | 115 to 243 |
| 65840bdf, with bounded turns | 170 | 180, 7 | 127 to 228 |
| 442f51c1, with logs and credit | 175 | 181, 7 | 135 to 267 |
| 5747b816, with hints and rounds | 174 | 188, 8 | 138 to 254 |
| 7679a751, with resting workers | 167 | 170, 6 | 123 to 223 |
| e7c2f24c | 166 | 172, 8 | 130 to 251 |

So it is no slower than at 3cb2bf44, to within about a tenth. The last two may have given back some of what the three before them gained, which is at the edge of the noise.

Keeping slots may hold back streams to several machines where no CPU is spare. On a crowded host the stream of 16 KB ran at 12,000 to 15,000 a second in four runs of eight, and at 17,000 to 31,000 in all eight without that rule.
[A patch](trials/slots-only-for-late-relays.patch) keeps slots only on a relay that is late. It passes the tests of pacing and overload. Among 18 machines every build, the one from before too, had two speeds, so its gain is not shown. Time it on idle cores that a quota or other work makes look busy.

## What stands in the way

- **The CPU of the whole machine has not fallen**, and that of agent and workers only by 4%. Sleeping less was the largest part that Hearsay could save, and these hosts charge it back.
- Of the typical 8.9 ms, wires take 2.5 and slots 3. Shorter slots need more frames, and each costs the tunnel far more than the agent.
- Nothing here has run on more than 65 real machines. The rule for doubling slots matters most on 500, where the starved machines make the tail.
- `ZonedFleet.NoSegmentPassesAThirdZoneWhileMachinesFailAndReturn` failed for `HEARSAY_RIG_SEED=12`, since a machine that had just booted sent by its first link. [That is mended](standby.md#two-timers-that-were-left).
- Slots that fit the round trip, four dimensions on 499 machines, and shunning fewer relays were not tried.
