# Changing the grid's shape

## The problem

On 499 real machines, the churn's worst seconds came when the 513th machine joined: the cube became four dimensions, and the p99 was 230 to 770 ms for six seconds.
A fleet of 500 crosses that line just by replacing machines, since the new join before the old go. A longer fleet file, or the loss of a quarter, can move every machine too.

Each machine dialled about 18 links at once. By reading, the old links cost more: they had no dimension any longer, so they sent in every slot. And they were closed four a second, with segments on their way, and each close was a link state for the whole fleet.

## When to change

| Option | Why not |
|---|---|
| No cliff: a full cube grows by a slab in a fourth dimension | The sides stay those of the smaller shape. A fleet that began as a mesh would keep 15 links in one dimension, and that sets its slots |
| Nest the shapes, so that most links stay | It works for sides that are powers of two, and not with zones or holes |
| A limit a quarter higher | A fleet of 630 then crosses it all day |
| Go by the most ids that were ever used | Any rule with no memory has a line, and some fleet hovers on it |
| Each agent waits until an excess has lasted | A machine that vanishes counts for ten minutes, and an agent that restarts would not know of the wait |
| **The record has the size that the grid is shaped for** | Chosen |

That size follows the machines in service with some play: it is never under four fifths of them, or over five quarters. `apply_entry` keeps it, so nobody proposes anything.
A cube of 499 changes at 641 machines, and changes back at 410. Below level 8 the size is the number of machines, as agents of level 7 expect.

The price is that the shape depends on a fleet's history. One that has grown to 20 machines is still a mesh, and one of 80 a square.

## How to change

A layout that ends no link is taken at once. Any other takes these steps, which need no level:

| After, s | Each machine | Link states |
|---|---|---|
| 0 to 10 | Dials its new links, one by one | None |
| 10 | Offers them, and takes the new slots | One |
| 10.5 | Tells the others that its old links are a last resort | One |
| 11 | Withdraws those, unless one is still needed | One |
| From then | Closes them as they fall idle | None |

An agent that starts meanwhile knows only the new layout. So a machine offers a new link as soon as the other end does, and changes over early once most of them have.
An extra link that is no longer needed is now also withdrawn before it is closed.

**Wrong guesses.**

- We first offered the new links and raised the old ones' cost in one state. Each machine then shunned its own old links, but counted on its neighbours', so segments wandered until the states had spread. Among 46 machines the longest wait was 49 ms and 22 segments were sent again. Now it is 8 ms, and none is. A machine's own routes take its old links until the last step.
- The layout that waited kept machines that had retired, and an agent crashed as it dialled one. 13 of 240 seeds showed that.

Two neighbours that drop a link make a machine [relay nothing](../src/protocol/routing/README.md) until it answers. At the last step all do so together, so a withdrawn old link does not count. That is by reasoning: 62 simulated machines showed no difference.

## What it gains

All of these are simulated, in three zones, and one run each. *At once* has the play, but takes each layout as before, and lacks an hour of other work. Machines come by the fleet file, which changes the layout more often than joining does.

| `fleet_waits` | | Worst second's p99, ms | Most frames in a second, against calm | Segments resent by the mean machine |
|---|---|---|---|---|
| 60 machines double in a minute, with agents a third busy. Calm is 12 | At once | 30 | 1.40 | 82 |
| | In steps | 14 | 1.28 | 0 |
| 64 double in 4 s, with agents 83% busy. Calm is 12 | At once | 37 | 1.28 | 68 |
| | In steps | 38 | 1.23 | 3 |

```sh
fleet_waits machines=60 zones=3 rate=1000 weight=2 slowness=400 faulty=0 calm:5 grow:60 calm:15
fleet_waits machines=64 zones=3 rate=1000 weight=2 slowness=950 faulty=0 growth=16 calm:3 grow:4 calm:15
```

Nothing was refused, and no message failed. The first has five layouts, and the square becomes a cube at 81.

**The second is where it breaks.** The new machines' own links saturate the agents either way, and the worst 5 s have over twice the calm p99. Steps then make it last longer: the p99 is 18 to 23 ms for 15 s more, where a change at once is back to 12 after eight.
Half of the machines are new, so most change over early, and use both sets of links until the ten seconds are over. The handicaps that this earns them outlast it by ten more.

**On 499 real machines** the whole churn no longer changed the shape. Its worst 5 s were 1.6 times calm, where they had been about 4. That is one run, with much other work in the build.

**Not measured:** a change of shape on real machines. The benchmark cannot grow a fleet by a quarter. On 65 real machines, replacing 30% went across a limit of 66, but the hosts' stolen time nearly doubled between the two runs, and the new build's waits were the longer.
