# Every stage of a wait

On 499 machines the typical message waited 14.6 ms, and wires and perfect slots explained half of that. [The samples](why-messages-are-slow.md) knew five holdups, looked once a tick, and called all between two machines "route".
Below 250 ms no tool showed a slow reader or machine. So the samples were grown into a trace of eleven stages, and nothing was put beside them.

## Timing the way

| Option | Verdict |
|---|---|
| The origin's clock, as before | It errs long by a round trip and 2 ms a link, which is half of the typical wait. Kept for level 7, and for a sample whose waybill is lost |
| A record on the link, after the segment | Not built. A frame, a slice or a recall can part the two |
| A segment of its own that takes the same way | Not built. It would not meet the same window, loss or reordering |
| A waybill at the end of the segment | Chosen. All eight flags were taken, so it rides on the date, whose branch relays already have |

A waybill says when its segment was queued, and each frame already says when it was sent. So the next machine works out the wait for the slot, and writing a frame has no hook.
The trace record names its own offset in the lane. The receiver finds the waybill by that, and sees whether the piece was sent again or had to wait for an earlier one.

**A wire is half of the round trip, but not at once.** With plain halves, the old test of a route that is slow one way failed: 300 ms read as 150. Each link now keeps an offset that follows the midpoint by 0.5 ms a second, which is faster than clocks drift.
A delay that is new goes to its own direction. One that was always there is halved, and nothing can do better.

**Wire or unread?** What a frame took beyond its link's quickest is the wire's until the agent's last look, and the machine's after that. An agent that waits for its links looks all the time, unless it is stalled, which it must infer:

| Sign | Found of 5 ms, at a simulated relay with a frame each millisecond |
|---|---|
| Its timer was late | 1.3 ms |
| Or all its input paused for four times the usual gap | Within a tenth |

The kernel's timestamps were not tried. TCP gives that of the last packet read, which after a stall is a fresh one. So in an almost idle agent, a stall that is shorter than a tick still counts as wire.

**Only real programs showed one mistake.** SIGCONT ends `epoll_wait` with no events, so the agent took a turn, seemed to have looked, and blamed its link for all 200 ms. A stall now covers the next waking too.

## Timing the reader

The first version took the worker's last sign of life at the agent's next look. With slots of 12 ms, a true wait of 14.3 ms read as 23.0, since the worker had called again meanwhile.

| Option | Verdict |
|---|---|
| Mark the letter, and have the worker note the time | Not built. The trace record comes after the letter is queued |
| Wake the agent to look | Not built. Some 100 wake-ups a second cost about the whole allowance |
| The worker notes each sign of life, with its count of letters | Chosen. That is one store a millisecond at most |

It is good to a millisecond, and errs short. Looks at a waiting sample come at a 32nd of its age, where they came each tick.

## Adding up

Quantiles of stages do not add up. So messages go into 30 bands by their whole wait, and each band has the sum of each stage. Any range of messages, on any set of machines, then has stages that add up to its mean.
The table needs 3 KB, and a survey 12. The view's header has 4 KB to spare, so they lie in the last 16 KB of the witnesses' counts of absences, which the largest fleet fills to 3.6 of 4 MB.

The benchmark checks the sum against its own clocks. Its waits begin when the load meant to send, so each message now carries how late that was.

## Naming the cause

| Option | Verdict |
|---|---|
| Every machine tells every other | Grows with the square of the fleet |
| Sums up a tree, all the time | Not built. A starved machine would hide its branch just when it matters |
| The asker's agent asks each machine | Chosen. About 1 KB from each, and nothing while nobody asks |

A place is judged by the delay that it added itself, never by the waits of the messages that passed it. It must do so in three of ten seconds, so one stall names nobody. Three rules leave out victims:

- A link of a machine that is named is not, and a machine with three slow links stands for them.
- Time for a window or a repair has no place. It names a whole way, and only if no machine or link is named.
- A reader that stood still together with its agent counts against their machine.

A cause's share is rough. For a reader that pauses among 36 workers, one survey has about 16 slow samples. Over 40 simulated loads it averaged 0.48% with a standard deviation of 0.11, against a true 0.47.
The first test judged one survey, and failed at 0.24 after a change of timing. Its own load reads low under ten networks too: 0.33 in the first survey, and 0.40 over four, which it now judges.

The ask uses the first id that no worker has. A fixed high id would have made the ask board 512 KB long, to be read each tick for ever after.

## How right it is

In the simulator, with clocks hours apart, delays of 5 and 40 ms are found within a tenth in `buffer`, `window`, `wire`, `relay_input`, `repair`, `arrivals` and `reader`. So are a full queue and slots of 12 ms. The first millisecond of `queue` can count as `reader`.

With real programs, sixty messages were each held up by a signal or a proxy. The fleets were otherwise idle, and the host had three times as much work as cores. One run each, of the typical message:

| Stage | Planted, ms | Found | Planted | Found |
|---|---|---|---|---|
| `buffer` | 8.1 | 8.8 | 20.1 | 20.3 |
| `wire` | 5.1 | 5.3 | 20.1 | 20.7 |
| `relay_input` | 5.1 | **3.5**, and 1.9 as wire | 20.2 | 20.5 |
| `arrivals` | 5.1 | **2.2**, and 1.8 as wire | 20.1 | 20.9 |
| `reader` | 5.2 | 4.7 | 20.2 | 20.1 |

The two misses are the idle agent's, as above. The tests in the suite plant 150 to 200 ms, so that no busy host can fail them.

[A script](measured/plant-stages.py) plants the other stages between real agents. *True* is a median by the workers' own clock, and *found* is what `hearsay slow` gives for the typical message. These are three runs each of 31f782a5, in ms, on a host with a load of 65 to 130 on 32 cores.

| Stage | Planted by | True | Found | Within a tenth |
|---|---|---|---|---|
| `room` | A full queue, read 5 ms later | 6.0, 6.0, 6.0 until queued | 5.5, 5.5, 5.5 | Yes |
| | 40 ms later | 41.2, 41.2, 41.3 | 40.6, 40.4, 40.6 | Yes |
| `window` | A message of 3 MiB, whose acknowledgements are held for 5 ms more | 5.4, 3.6, 5.2 more | 5.1, **4.0**, 4.8 more | Two of three |
| | 40 ms more | 41.7, 39.0, 39.5 | 41.9, 39.6, 39.6 | Yes |
| `repair` | A connection that is cut 5 ms after it swallowed the message | 55.2, 52.5, 69.3 | 51.8, 51.4, 68.0 | Yes, but no real repair is as short as 5 |
| | 40 ms after | 96.7, 98.1, 97.6 | 90.4, 94.9, 94.5 | Yes |
| `slot` | Slots of 12 ms in a square | 6, by reckoning | 6.3, 6.1, **5.0** | Two of three |
| `relay_input` and `relay_slot` | The same, over two hops | 12, likewise | 11.7, 11.5, 11.5 | Yes |
| | Slots of 5 ms | 5, likewise | 5.2, 5.4, 5.3 | Yes |
| `queue` | A reader that makes other calls for 5 ms | 5.1 | **3.5, 3.0, 2.9** | **No** |
| | For 40 ms | 40.2, 40.1, 40.1 | 36.8, 37.5, 36.6 | Yes |

**So at 5 ms `queue` is missed too.** About 0.8 ms of that wait was in other stages, and the sum was 1 ms short, which is the grain of a worker's signs of life.
In slots the sum errs long by 0.5 to 1.8 ms, which is 6 to 14%. That was not traced. No clock but the trace's sees a slot, so those rows rest on the reckoning.

On 65 real machines the first table accounted for 96 to 97% of the typical wait, **but for 41% of the slowest 1%**. The likely cause is that it counts the workers that the benchmark pauses and kills, which get few samples, and whose samples end with them.
It now leaves out their machines, on both sides. Since then, one run of 20 machines on an overloaded host accounted for 89%, 97% and 84% of the three columns. [On 499 real machines](where-the-time-goes-trained.md#the-phases) it was 96% of both waits when calm, and 95% and **89%** under churn.

## What it costs

By Callgrind, on 18 simulated machines under the job's load: 29 of the 19,088 instructions for a message, or 0.15%, with all that the old samples took. It reads no clock and makes no system call.

| For each | It adds |
|---|---|
| Message | Nothing |
| Segment | One comparison, where it is made |
| Turn, and read of a link | About 20 instructions |
| Millisecond in which a worker makes calls | One store. It is counted apart, at 9 instructions a message in that fleet |

That store is to a cold line at each waking, which no count shows. On real machines agents took 2 to 6% more than at 3cb2bf44, and workers 4%, with the trace and two other changes together. Its own share has not been timed.
[A patch](trials/calls-only-while-timed.patch) has a worker note its calls only while a timed message waits for it. It passed the simulated tests of waits before the turn was bounded, and is untried since. Time it beside its parent, and take it if it gains.

## Open

- A reader is named from its own samples, about 40 a second shared by its machine's workers. Among 64, one that pauses for a fifth of the time gets one slow sample in ten seconds, and is not named.
- A frame is dated when its turn begins, so the turn's own work counts at the next machine. That matters in long turns, unless the agent calls itself starved. The cure is to read `Host::clock` for frames that have a waybill.
- A message counts once it is read. Those that are refused, fail, lose their session, or are left to the reader's successor are not in the table.
- `hearsay bench` has no timeline of the agents' counters, but for `--windows` of one second.
- The dashboard still names only three of a backlog's senders, and knows versions only from level 8 on. It still says of a machine that has left that its own agent stalled, and shows no name for a worker that retired before it started.
