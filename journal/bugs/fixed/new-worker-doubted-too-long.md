# `freshest` with three readers left out is not reliable for just over the 12 s that the manual gives

- Rank: 3
- State: fixed
- Found by: the simulator, seeds 114000369 and 114003815 of 58b5d21
- Promises: K2
- Test: `ReliableHolders.ThreeReadersMayBeLeftOutTwelveSecondsAfterAWorkerIsAdded`
- Cost: an objection to a worker must be repeated within 9 s, not 10

## How it showed

Calm answers were not reliable 12.01 s and 12.03 s after a worker was added.

## Cause

A new worker is in doubt for as long as an objection lasts, 10 s, and a doubt takes 2 s to fade. The manual's sum left out the reviews between them.

## Fix

An objection lasts 9 s. It is repeated every second.
