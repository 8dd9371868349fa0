# Mending a route before the fleet has heard

## The problem

On 125 real machines, a split stalled pairs on the same side for 320 to 715 ms, and a graceful rolling restart for
1,080. Three things added up. A link counted as down only after 400 ms. Until then a relay went round at most two
late links, and a split makes a third of them late. And what a dead link had swallowed waited for its source's timer,
which backed off and then tried the same way.

## The options

- **Tell the fleet of late links at once.** Not built. Throttled machines stall for 30 to 100 ms many times a second
  in a large fleet, and each stall would make all of a machine's neighbours flood two link states.
- **Let the source choose the whole route.** Not built. The source learns last that a way is dead.
- **Mend it where it is seen.** Built. A link already knew how much its peer had read, so it keeps what is unread, and
  sends that another way when it turns late. In a grid, any other machine on the same line is as near to the destination,
  so a blocked segment steps aside with no search. Three bits in the header bound the steps and the copies.

A relay answers in its link's next slot, by when every other dimension has had one. So what it says it has read, it has
also passed on, and keeping segments for one hop covers the death of a relay as well as that of a link.

## What each part gains

`routing_waits 125 2 4000` in the simulator: a cube with 1.6 ms slots and 0.5 to 1 ms a link, of which a random third is cut
off, and one machine frozen later. Waits between the others, in ms, over the second of the fault. One seed.

| | Split: p99, most | Segments resent by sources | Frozen relay: most |
|---|---|---|---|
| Stepping aside alone | 47.8, 227 | 4,221 | 93 |
| And copies of what is unread (kept) | 24.8, 162 | 1,141 | 47.5 |

Calm, the p99 is 7.8, and 11.8 once the routes have settled round the holes. The heal has a p99 of 15.2. When the same
third is asked to stop, the p99 is 11.8 and the longest wait 14.8: only the holes show.

So the only second copies are of what is late. A bare prototype that sent everything twice had gained nothing clear.

A late last link has more often lost its machine than its wire. Stepping round it first cost three of the seven
steps. On machines short of CPU (`routing_waits 66 2 9000 crossing`), traffic for dead machines then wandered, and a split had a p99 of 266. On a slightly later build, a cost of six gave 193,
and all seven, which it now costs, 146. A starved agent neither copies nor steps aside, since its
links are late for its own reasons. Bulk segments that have left are not kept: a stream would pay for a copy of everything.

## What real machines added

When a third of 125 machines lost power, healthy pairs had a p99 of 2.8 s and 278 of their messages failed. The simulator had shown 25 ms, because none of its
machines stalled. With four of them paused for half of the time, its waits grew to 6 s too. Among the causes:

- **Each stall of 20 ms wiped out a link's silence**, so a machine that kept stalling never saw its links die. Now only the stall's own length is forgiven.
- **That one machine's stale links kept every dead machine in everybody's graph.** A link now counts only if both of its ends list it.

With those, and with [sessions](sessions.md) no longer taking stalls for congestion, the real run had a worst second of 68 ms, and nothing failed.

## Coming back

The return then cost more than the loss: 244 ms after a power loss, and 333 after a restart. Every machine sends seconds of backlog at once. In the run that is short of CPU, above:

| | Worst second after a heal | After a restart | Backlog gone after |
|---|---|---|---|
| Unpaced | 151 | 101 | 2 to 3 s |
| One token bucket for them all, doubling each second | 142 | 144 | 3 to 4 s |
| Unpaced, on an earlier build that had less CPU to spare | 360 to 400 | 150 to 170 | |
| Paced, on that build | 101 | 130 | |

So the simulator shows a gain only where the return saturates the machines, as it seems to do on real ones. The first tries paced nothing, because a session
seemed to have caught up before its receivers were heard of. After a restart, nearly all of the late messages were for just three receivers.
We have not found why. The pace has since given way to [small windows](one-verdict-for-a-link.md#resuming).

## Stopping

A graceful stop is the highest [handicap](spending-cpu.md#handicaps) in a link state: no way passes through the machine, and all still lead to it. An agent that has relayed nothing lately stops at once.

## Delay and zones

With 26 machines in two sites 25 ms apart, routes within a site crossed over and back whenever that was as few hops. Costs are
powers of four, because rotation needs ties: exact delays would leave one cheapest way for each pair. They come from the least
round trip of the link's life, so a queue never changes a route. With real agents, the p99 within a site is now 2 ms.

Costs alone do not keep a zone's traffic in it. With zones dealt by id, a line of five has one or two machines of each. So zones get
whole layers of the grid.

A link whose delay rises for good keeps its old cost until it is made again. Its ends still avoid it as slow where they have a choice.
