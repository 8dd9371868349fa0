# A machine that hears nobody for 1.5 s after a hypervisor's pause hands over messages that expired during it, marked `may_have_expired`

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/pause-and-long-cut-hand-over-expired.sh, expected to fail. `UncheckedClock.WhatIsHandedOverInALongCutIsMarked`, and `ALongCutDropsNothingAndHoldsNothingUpForLong` for the other history
- Cost: a plain cut marks other machines' expiring messages too

## How it showed

It is what is left of [the first moments after a pause](pause-first-moments.md). It takes a pause with stopped clocks, and then a cut, or no agent, for 1.5 s more. Such messages were not marked, which had rank 1. Now every one that is handed over by an unchecked clock is.

## Why no fix exists

Take two histories of a machine with a message in a running reader's queue. In the first it is cut off, or its only neighbour's agent is down, for longer than the message lives. In the second it is first paused for that long. Every clock and byte on it is the same in both, so it hands the message over in both or in neither.

Neither would mean that any long silence costs each queued expiring message, though its reader runs. [That was built once](pause-first-moments.md), and taken out. A queue that lets other channels pass does not help: the channel's later messages must keep their order, and would wait for up to 30 days.

Only the program knows whether a late message or a lost one is worse, so it is told.

## A second look

A reviewer (a model) gave a rule that is right in both histories: hold the message until a neighbour is heard or its life ends, after which `not_delivered` is true. It costs availability alone. Only the message's own channel may wait, or promise 6 breaks, and a queue is one line for all channels. It has not been tried.
