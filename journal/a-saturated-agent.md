# A saturated agent: its cost, and its bases

The main job's tail is made by machines whose hosts take over half of each core. Their agents run or wait to run for 800 to 950 ms of each second.

## Its cost

The profile of 28 such machines is flat: of the agent's own 197 ms a second, the cipher has 11, and no function of ours over 7. They relay next to nothing, since routes shun them, so there is no relaying left to shed.

`hearsay-lone-agent` among 499 machines gave the same state, with a real-time thief that took 80% of both cores, in pieces of about 30 ms. An agent that takes about 13 µs a message when calm then took under 7. So it does get cheaper as it falls behind, since slots and segments grow.

But a segment in the backlog was dearer than one in the usual batch. It took up to three allocations and three looks into a tree, and its hint came just before its use.
It now takes one allocation, sources lie in an array and take turns in the order in which they came, and eight segments are chosen and hinted ahead.

| Two runs each, in turn, on a busy host | Before | After |
|---|---|---|
| µs a message | 6.8, 7.0 | 5.8, 5.8 |
| Mean wait of an arrival, ms | 37, 35 | 35, 34 |

The later build also reads varints in a tighter loop, places a run in time with three calls for five, and skips two empty queues for each segment. Those took a simulated message from 20,357 instructions to 19,988, and were not timed apart.
The instrument counts each allocation, which makes those dearer than they are, so the true gain is smaller.

Two more steps took it from 20,214, where other work had left it, to 18,976. It was 19,043 at 3cb2bf44. None was timed, and a trained build inlines some of this by itself.

| Step | Instructions saved |
|---|---|
| Headers are written through a cursor, which stays in a register. Varints and the sets of marks are read in unrolled loops. A lone channel gets one hint for five | 890 |
| So do a few that have only just become ready, and three small functions are always inlined | 350 |

About 1,080 of the counted instructions are the simulator's own: its checksum of frames, and the mailboxes that it lays out to check the bounds.

## Missed bases

For each base that `starved` missed, we logged whether it had ever come, and when. **All had come and been dropped. None was lost or rationed.** Their age rose by a second in each second, also after the CPU was back.
So they are all from one burst: what senders wrote between the loss of the CPU and the first credit. That is under a second of their traffic, and many seconds of the starved agent's work. No rule of credit can call it back.

Real fleets cut about 30 bases a second, so 64 last for two seconds. **A machine now cuts no base sooner than 64 of them take to outlast four times its slowest peer's lag**, up to an eighth of the resolution. Every machine writes to the one that is behind, so every cutter knows.

| `starved`, 8% of the CPU for 10 s | Before | After |
|---|---|---|
| Bases missed a second | 328, 416, 1,022 | 46, 0 |
| And once the CPU is back | 0, 168, 527 | 0, 50 |
| Bytes of differences a hop, on the healthy machines | 79, 93 | 78, 79 |

The runs differ too much to compare their goodput. With 5% of the CPU and twice that load the burst is over 10 s old, and 200 a second are still missed.

| Option | Why not |
|---|---|
| Always cut every 100 ms | By estimate a third more bytes in every difference, for a case that calm runs do not have |
| Keep old bases as differences from every eighth | It needs nothing from other machines. But rebuilding one takes several µs, just when the agent has none |

## Credit for bulk

Credit is three turns' intake in bytes, and a piece of bulk is half of the credit. Where a segment costs more than its bytes, a lower credit thus lowered the intake, until it stood at its least, 1 KiB.
The simulator found it in a seed whose slices hold one segment each: a message of 46 KB crossed in pieces of 640 bytes, and took 2.2 s.

Bulk now has at least 16 KiB, or less if the backlog could not hold that for every machine. In the test, an agent with such slices takes 79 of those messages in 2 s, where it took 9. It was not seen on real machines.

## Two limiters

| | With | Without | Fate |
|---|---|---|---|
| `BaseLag`, by which a slow lane named no base: bases missed a second in `starved`, at 8% | 46 | 0 | Deleted, and kept as [a patch](trials/base-lag.patch) |
| The same at 5%, and then as it recovers | 215, 1,520 | 202, 963 | |
| `Slowdown::messages`, by which a starved agent gives up exact rows sooner: mean wait of its own messages, ms | 197, 217 | 414, 405 | Kept |
| Of its arrivals | 611, 582 | 754, 722 | |
| Its messages that are exact, % | 12, 4 | 69, 100 | |

`BaseLag` acted only once a lane had outlived its base, when credit had already stopped that lane. Its runs are one each, and have the rule above. The others are of the lone agent with 15% of its cores, and `--ticks 0.3`.

## A stall of 3 to 5 s still refuses sends

A worker of the job fills 3,250 send blocks a second, and has 13,760, of which it must leave one for each idle channel and a sixteenth. So a stall of `delivery_timeout` needs about 5,000 more: 1.4 MB in the worker, and 13 in the agent.
Among 4,000 ids the agent has that, but the worker would have to give up desks or mapped rows. Among 8,000 the agent has none. Any higher rate would undo the gain, so the plan was left as it is.
