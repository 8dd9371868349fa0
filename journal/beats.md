# Life as beats

## The problem

Each machine sent its workers' signs of life to every other, ten times a second. Among 5,000 scripted machines that was 9.3 of an idle agent's 10.7 MB a second.

## The options

| Option | Why not |
|---|---|
| Fewer bulletins in a large fleet | `silent(1s)` needs several a second |
| Fold ages along the grid's lines | In a model, 6% of the living looked unheard with 4% of the machines dead |
| Bitmaps by round, with each change of a roll flooded ahead of them on every link | Not built. A change would cost each machine 20 to 30 copies, and under churn there are 240 a second |
| **Bitmaps on every link, rolls down one tree, and tags that tie the two** | Chosen. [The invariants](../src/protocol/gossip/README.md) |

- **A group is coded against one of the link's last turn.** A steady fleet then sends about 15 bytes a link and turn, whatever its size.
- **The view has one beat for each machine**, which readers add to a worker's entry. Otherwise the agent would write 400,000 entries a second.
- **Clocks ride on segments.** Bulletins had also placed each machine's clock, for expiry. One segment in two seconds to each peer now has 24 more bytes.
- **The dimension that leaves the zone goes first**, so a bulletin enters a zone by a few links, and not by one for each machine.

## Figures

`hearsay-lone-agent`, one run each, on a host with a load of 60 to 90. The figures before are [the instrument's first](one-agent-among-scripted-machines.md).

| | 1,000 x 8, before | After | 5,000 x 8, before | After |
|---|---|---|---|---|
| Idle: life, KB out a second | 1,847 | 59, just after restarts | 9,331 | 27 |
| Idle: claims, likewise | 48 | 7 | 209 | 2 |
| Idle: ms of CPU a second | 72 | 37 | 203 | 79 |
| Loaded: life, bytes a message | 104 | 30, with restarts | 534 | The run was overloaded |

Under load, each new claim still caused a roll when these were taken. Without those, life takes 2.5 bytes a message among 1,000 machines with restarts.

## The price

- Another machine knows of a lively worker only that it showed life within 150 ms of the beat. A stall, and so any age that matters, is exact.
- Unread counts are restated rarely. The plan was to pull them, but `presence` never waits, so its first answer would be as old.
- A worker that sends or calls the library only every few hundred ms changes its roll each time. A fleet of those costs about what every fleet did.

## What the tests found

- A machine stopped renewing an empty feed from beats once it had asked for that feed, so `freshest` stayed unreliable until the next roll. It showed in 6 of 1,500 seeds.
- A hurried roll counted as a beat, and so vouched for a stall that had ended since the last tick.
- A keeper that held faster than it could be vetted was named with an old version for up to 300 ms. That was so before, and 2 of 100 runs of its test showed it.
