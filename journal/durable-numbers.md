# Durable numbers

## The problem

A stamp must be totally ordered, name its incarnation, never be reused, and never wait for a disk. A
row of 4,000 of them is compared and merged 32,000 times a second on a small machine.

## Options

| Option | Finding |
|---|---|
| 64 bits, split between incarnation and event | No split works. The wall clock is a floor only if starts never run ahead of it, which needs about 38 bits, and the 26 left last a minute of streaming |
| One 64-bit line of nanoseconds, reserved in blocks | Fits, but a number no longer names its incarnation without a history of starts that travels with it |
| **128 bits, kept as 16 low bits and shared highs** | Chosen. The hot row is 8 KB, a quarter of 64-bit cells. Highs change on a restart or every 65,536 events, and equal ones are one pointer |

With the incarnation in the stamp, events need no reservation at all. One synced epoch covers 65,536
starts of each worker and every event of each. A worker never touches the disk.

## Moves

The first plan had a moved worker's new agent reserve above the old machine's range. That fails when
the old machine, which has not yet got the new fleet file, reboots and reserves higher still. So the
fleet file counts each worker's moves, and the count is the top ten bits of its incarnations. No word
from the old machine is needed. The price was a limit of 1,023 moves a worker, until [late stays](late-stays.md).

## Witnesses

There is no separate round of asking. Machines pass their table of floors to each other whenever a
link opens, a starter proposes above all that it has heard, and a witness refuses what is too low.
[The model](model-of-incarnations.md) has the rest.

A boot waits for every neighbour and witness, until it answers or its link fails. One that is silent costs 2.5 s, which delays some machines when many return together. We kept that.
After a rolled-back disk, a clock set back and a witness that lost its disk, any one neighbour may be all that remembers the last start, and a slow one looks like a dead one.
Going on after a majority, or after a few of the others' round trips, would narrow the promise that numbers never fall.

## What failed

- An equal epoch from another copy was ignored as old news. But an old disk with a clock set back
  proposes exactly the epoch that was lost. Such a floor is now marked as contested.
- `earlier_outcomes_lost` was false when no machine remembered an earlier start. An empty disk cannot
  be told from a first boot, so it is now true for every new mailbox.
- The shared highs make a row in which many cells change incarnation slow: an absolute row takes 200 to
  350 µs, against about 2 µs for a usual difference. We thought that too rare to matter. It is the whole
  cost of starting a large fleet; see [relays](relays-and-slots.md).
- g++ 12 at `-O1` spilled an AVX-512 mask as 32 bits and loaded it back as 64, so differences left out
  cells. The simulator caught it as broken promises in the thread sanitizer's build. `to_bits` in the
  kernels now avoids that spill.

## A worker that moves away and back

A scenario failed once, by a race: the worker returned before its first machine's agent had read either change to the fleet
file. That agent drew from the old count of moves, so the incarnation was below the one that had run elsewhere. We had
assumed that an agent which hosts a worker has the worker's version of the file.

Refusing the incarnation after it is given needs no new field, but each retry would announce a start and a crash. So the
permit now carries the agent's count of moves, and `open` waits until that is no lower than its own. It checks again after the
permit, since the agent may have restarted with an older file in between.
