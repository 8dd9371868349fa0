# One verdict for a link

## The problem

On 500 calm machines the slowest message took 2.5 and 3.8 s. Under faults, healthy pairs waited up to 20 s, 161,284 of their sends were
refused, and 18 messages failed. The transport had six estimates of delay, three meanings of "congested" and three ways to excuse silence,
and the stalls came from where they disagreed.

Simulated figures are one run each, of `overloads` or of `fleet_waits`. The latter has 125 two-core machines, of which three lose half of their time
and two sit behind a tunnel that adds 10 to 80 ms. Real ones are from one busy host.

| Fault, on real agents | Before | Now |
|---|---|---|
| The round trip rises from 2 to 80 ms: the longest wait | 11 to 12 s | 0.3 s |
| 1 MB over 256 kbit/s | Never arrived, with a new link each second | Arrives, over the first link |
| Twelve machines, split for 7 s: the backlog has gone after | 3.75 s | 0.5 s |
| Six machines that share no link are cut off together: the longest wait | 1.3 to 4.1 s | 0.4 s |

## What slows a sender

A link that was 10 ms slower than its best marked every segment, and lanes fell to 2 KB for good.

| A link marks when | Verdict |
|---|---|
| Its delay stands | Cannot tell a full path from a slow one |
| Its delay stands and the kernel reports lost packets | A trial cured the slow path. But needless resends must be subtracted a round trip later, and a drop on the same host shows only if TCP's state is sampled at the right moment |
| **Segments keep waiting for its own window** | Kept. TCP already shares the path, and the link's window turns what TCP cannot send into a queue that the agent sees |

With marks that mean something, a lane needs no delay target. It halves, and grows by steps that double. Our first version never regrew
a lane that was idle, so a 200 KB message took 160 to 200 ms in place of 60. A lane that has rested for half a second now has its usual window again.

A lane that was bound by memory and not by its window did not ask for a prompt acknowledgement, and so waited 25 ms for each. It asks now. That was
what made the simulator's lanes of 6,000 bytes too slow, so they are back.
Such a lane holds one large message, and a round trip takes 85 ms in the longest slots, so a flood can outlast a fixed deadline with nothing stuck.
The deadline now [follows what the lane can carry](bugs-found-by-the-simulator.md#the-deadline-for-outcomes).

With the least `agent_memory`, a worker that sends 2,000 messages of 12 KB a second to fifteen machines still has some refused: 2% on a host with CPU to spare, and 10 to 13% when all share two cores with four busy loops.
That is no longer the lane. Its send buffer holds seven such messages, or 3.5 ms of the load, so any longer wait for a core refuses some. The only wait that we choose is the status's 1 ms.
Sending the status of a bulk run at once made it far worse on those two cores, with 72 to 75% refused: the sender's agent went into slots of 12 ms, most likely for the added wake-ups.

## When a link is down

Silence was the time since the peer last reported progress. That report queues behind the peer's own data, and comes only once a whole TLS record has
arrived. So a narrow link looked dead, and a rival dial displaced it. Now each end times only what it receives, by any byte, and says so in its frames.
Neither distance nor a queue counts. A rival that has not connected is dropped if the old link speaks again.

TCP itself does fall silent, for 200 ms and then twice as long with each loss. The table has the ways of allowing for that, on the shared link of 20 Mbit/s at twice
its capacity, which carries about 8,000 messages in 4 s.

| A link gets up to 3 s longer | Received in each 4 s of overload | Healthy pairs while a fifth is cut off one way: worst p99, longest wait |
|---|---|---|
| As it was: if 10 ms of delay stands | 3,156, 5,966, 7,991 | 1,082 ms, 4.5 s, with the troubled machines counted in |
| Never | 2,100, 2,071, 3,250 | |
| In proportion to its delay | 2,726, 3,575, 7,038 | 126 ms, 1.7 s |
| The same, but only before it is closed, and not before the fleet is told | 2,222, 2,224, 5,774 | |
| If it has lately held a frame up for 150 ms | 2,225, 3,056, 5,066 | 30 ms, 0.39 s |
| And if it is delayed while another link has | 2,776, 3,833, 5,987 | |
| And it is late only after a quarter of that | 2,758, 4,648, 6,908 | |
| **And a delayed link holds down direct links** | 4,401, 6,750, 7,462 | |

Excusing mere delay was the cause of the long waits under faults. A machine behind a slow tunnel kept its links to the dead for 3 s. It was then the
only way to all of them, so everything that the fleet sent or resent there gathered at it: it relayed 62,000 segments a second, in place of 4,400.

A link that had stalled once and was then cut stayed on the cheapest routes for up to 3.8 s. A relay usually steps round it, but one with no other neighbour cannot, so a repair took over a second.
Such a link now has the highest cost from the moment that any other would be down. It stays a route, so nothing times out. These are the messages received in `overloads`, one run each:

| The cost rises | `link` | `thin` | `bulk` |
|---|---|---|---|
| Never | 75,929 | 8,623 | 17,820 |
| On any link that is given longer | 76,002 | 6,946 | 18,105 |
| **Unless its round trip shows a queue** | 76,592 | 9,202 | 17,908 |

Letting a relay hand the segment back was not built: it spends all its detours where there is no other way.

We spent a while on the lanes to win back the first seconds of the overload. A longer time for reordering, quartering the window, earlier marks and a shorter target for
links each changed nothing. The cause was that every pair opened a direct link as its rate rose, so that 169 connections shared a queue of 83 packets.

At 4.8 Mbit/s nothing fails, and about 850 messages arrive in 4 s, as before. But the longest time for which a machine goes unheard is 9 s, against 5.7.

## Signs of life behind a large message

While 1 MB crossed 256 kbit/s, the far side's workers went unheard for up to 4.4 s. A first window of 16 KB, with pieces of half the link's window, had not helped. We had guessed that TCP
overfilled the link's queue and stalled. That was wrong: `ss` showed no loss and about five packets in flight, with up to 120 KB unsent in the kernel. There were three causes.

- A window starts at 64 KB and doubled on the first answer, which a token bucket had let through at once. It also grows back to 64 KB while unused.
- No segment could be interrupted, and one of 32 KB takes a second. So even with a settled window the silence was 1.4 to 1.7 s.
- Up to 16 KB in flight counted as nearly empty, which is half a second here, and that raised the window's own target.

| Option | Verdict |
|---|---|
| Ask the kernel what it has not sent, and write in small steps | Not built. TCP's pacing leaves bytes unsent on fast links too, and each step costs system calls |
| Smaller pieces at the source | A source does not know its relays' links |
| A **capacity** beside the window: the most that the link has carried in two round trips and 100 ms, from 8 KB | Cured this. But where heavy load and 10 to 200 ms of jitter began together, the 90th percentile was 2.1 and 2.4 s, against a limit of 0.4 |
| **The same, but a short round trip is itself proof of capacity** | Kept. Up to a round trip of 2.3 ms it starts at 64 KB or more |

Segments that exceed the capacity, or twice the window, go in slices, and other records pass between those. The longest silence is now 0.57 s on real agents, and mostly under 0.3.
In `overloads bulk` it fell from 0.6, 1.0 and 2.0 s to 0.3, 0.5 and 0.7, and the other cases moved within their noise. We did not measure the capacity and the slices apart.

A far link pays about three more round trips for its first large message. A link that is narrow behind a token bucket, with a round trip of 1 ms, would still be overfilled once.

## When messages fail

Silence used to be excused only while the sender saw overload. A sender two hops from the trouble sees none. Since a link now stays in the routes as long as any bytes pass, a route is proof
enough: messages time out only while there is none. The price is that a machine whose links work, but whose sessions never answer, would hold messages for ever. No fault that we know does that.

## Resuming

Backlogs shared a pace of 3.5 MB a second, which is below the live load of a machine that was cut off. Retired machines counted as catching up for ever. A flat 14 MB a second
was a little better (2.25 s), and as tied to one load. So we had the sessions that resume together start by sharing one window, and grow it while round trips did not.

| A third of 125 comes back after 4 s | Healthy pairs' worst p99 | The others' p99, second by second |
|---|---|---|
| Paced | 16 ms | 4.5, 4.8, 4.5 s, 11 ms |
| Small windows | 20 ms | 4.2, 2.9 s, 23 ms |

Real machines then missed badly. After a third of 125 came back, healthy pairs had a worst second of 780 ms, and all was normal only after 9.3 s. The simulator's
counters showed nothing, so we had it charge the CPU time that the agents' code really takes (`fleet_waits measured=1`), with 32 workers a machine. There were four causes.

- Each acknowledgement made the agent look at every channel that waited for the session, about a thousand. Small windows made that worse. It was 18% of all the simulator's time.
- The slow answers of the returning machines counted as strain, so windows stayed at 2 KB, below the live load, and then all opened at once after 4 s. Only open sessions now count, and a window never stops growing.
- After a cut, unlike after a start, a returning machine relayed like any other. And the highest handicap was one that many busy machines have anyway.
- A window bounds bytes for each round trip, which on a short path is no bound. Even the least window, for 166 sessions, is three times a machine's whole load. A resuming lane now sends one window in 100 ms.
  So there is a pace after all, but each session's grows to its own load.

| Healthy pairs' worst p99, ms | Before | After |
|---|---|---|
| The first three, on 36 machines of 32 workers, after a fifth was cut off for 5 s | 42 | 12 |
| The fourth, on 150 one-core machines, after a third was cut off | 139 | 102 |
| The same, after it lost power | 151 | 120 |

### One pace for all

Each lane's first window was a share by how many sessions were resuming when it began. Routes come back one by one, so the first few had whole windows, and the last had a twenty-fifth of one.
All now take equal shares of one allowance, and a lane's congestion window is left alone. With the least window of 2 KB, 800 sessions had sent 16 MB a second, so a small share now waits longer between pieces.

| `fleet_waits`, 125 machines at 16,000 messages a second, 6 s of fault | Normal after, s | The busiest healthy machine's first half second, MB |
|---|---|---|
| A fifth was cut off one way: a window each | 3.5 | 29 |
| One pace | 3.5 | 17 |
| A third had lost power: a window each | 3.5 | 22 |
| One pace | 3.0 | 18 |

So it mainly flattens the first burst. In the last two runs a few machines started over 2 s late, since a boot waits that long for a neighbour that does not answer.

A machine that was cut off is strained by its own backlog, so we let it ignore its strain. On 66 machines that were 60% busy when calm, all was then normal after 5.0 s in place of 5.5.
But the healthy pairs' worst p99 was 104 ms in place of 38, so we took that back.

We had meant to give backlogs only the CPU that live traffic leaves. But [the profile of a return](knowledge-at-a-return.md#where-the-cpu-goes) has little of backlogs in it, and no simulated fleet showed the real ones' worst second of 250 to 600 ms.
Even with agents that were 85% busy when calm, it was 118 ms. So that was not built, and the cause of the real figure is not known.

### A scattered one-way cut

On the stand-in, a fifth that was cut off one way gave a worst second of 449 ms after the heal, and `freshest` lagged by 277. On 1,000 one-core machines it was 796 ms during the cut, and not normal within 9 s.
Both builds lacked the one pace, and stand-ins for lost previews. In `return_costs`, `freshest` now lags by 94 ms in the cut's first half second, 48 in the heal's, and otherwise under 20.

`fleet_waits` does not show those worst seconds. These fleets have three zones, and 2 to 3% of their machines stalling. The cut lasts 6 s.

| Machines | The agent's share of a core, calm | Healthy p99, ms: calm | During | After | The backlog has gone after, s | By arithmetic |
|---|---|---|---|---|---|---|
| 125 of two cores | 21% | 29 | 32 | 35 | 3 | 1.3, but the pace takes 3 |
| 125 of one core | 47% | 41 | 57 | 66 | 5 | 4.3 |
| 216 of one core | 60% | 33 | 62 | 105 | Over 9 | 7.2 |
| 125 of two cores | 68% | 34 | 36 | 96 | Over 8 | 10 |

**The slow recovery is the CPU of the machines that were cut off.** Each has four fifths of 6 s of its load to work off with what it has to spare, which takes `4.8 * busy / (1 - busy)` seconds.
No pace can shorten that, only a cheaper message. The simulator charges the same for each message, so it understates what long runs save.

**One link that is slow to go down draws all traffic for the cut-off machines.** Their last link states stay in everybody's graph, so while any machine still lists a link to one of them, there is a way to all.
A machine that stalls, or whose link has lately held frames up, lists it for up to 3 s. It then dropped 28,000 segments a second with 125 machines, 67,000 with 216 and 135,000 with 343, where the busiest relay passed on four times its usual number.
That grows with the fleet, and is our best guess for the 796 ms. But the healthy pairs' p99 at 343 only went from 45 to 76 ms, so we could not judge a cure here, and built none.
Holding back a lane's new data after three timeouts changed little, since such lanes have little in flight and send it all again. A way through such a link cannot simply be dropped, since it may be the only one, and messages would then time out.

## Slow relays

A machine told the fleet when it lost CPU, but not when its packets were slow. Its neighbours avoided it only among equally cheap ways, and a handicap
elsewhere often left it the cheapest. Its own links' median delay is now a handicap too, and the calm p99 of the others fell from 115 to 14 ms.

## A machine with several dead links

A segment could step round its last link only once. Where a machine had lost five links in silence, the step often led to another of them, and messages waited 186 ms for their source to
try again. Two steps bring that under 150 ms. Traffic for dead machines wanders a little more: when a third of 150 is cut off, relays pass on 3,800 segments a second in place of 3,300, and the p99 is 132 ms against 126.

## A scattered minority

One dial a second finds another small group only by luck. A group that has just lost most of the fleet now tries every lost machine once, 24 at a time, and its members share them out
by rank. A single round of 24 would do for 36 machines, but not for 1,000.

## Zones

Zones took whole layers of a grid that was sized without them. With three zones, a third of the places were holes at 500 machines, and at 1,000 there was one layer more.
That made 20 links in place of 19, which is just past what one core affords in a slot of 3.2 ms. So every slot doubled. Layers are now sized to fit the zones, and slots are in proportion to the links.

| 125 machines, a round trip of 3 ms | p50, ms | p99 | The busiest relay's segments a second |
|---|---|---|---|
| One zone | 7.0 | 12 | 5,000 |
| Three, as 5 x 5 x 6 | 7.5 | 14 | 6,400 |
| Three, as 7 x 6 x 3 | 6.5 | 13 | 4,900 |

The simulator did not show the 30% that zones had added to a real p50, so the holes may not be all of that. Nor did it show the p99 of 12 s on 1,000 one-core machines: its first three
seconds there had 150 to 170 ms, and each took minutes to run. On 150 such machines at 75% busy, the old transport's longest wait grew without end, to 5.7 s after 12 s, where this one's stayed under 0.4 s.

## The shape at 500 machines

On real machines with the whole job, a cube cost the agent 16.7 µs a message against 18.3 in four dimensions. Its p99 was 26.7 ms against 30.9, and its p50 11.3 against 10.3. So a cube now serves up to 512.
At 1,000 it would have 27 links, and on one core slots of 7 ms. A bare prototype had a p50 of 20 ms that way and 17 in four dimensions, so larger fleets keep those.
