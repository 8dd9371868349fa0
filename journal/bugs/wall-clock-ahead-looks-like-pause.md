# A neighbour whose wall clock is ahead can make a machine count a pause that never was

- Rank: 3
- State: impossible
- Found by: the model that fixed the answers
- Promises: L3, M36
- Test: `Machines/HiddenPause.ALoneLateNeighbourWhoseWallClockIsAheadShowsNone`, expected to fail
- Cost: none

## How it showed

It is the cost of counting [a pause that only booted neighbours show](pause-outlives-neighbours.md), and 0.3.0 had neither. Ages are then too long by the wall clock's gain, and messages expire early. Their outcomes stay true, and [nobody is blamed](made-up-pause-blames-busy-worker.md).

## Why it cannot be fixed

L18 says that a pause is counted once a neighbour is heard that was not paused. Each case that is left has a twin in which L18 applies, and in which the machine reads the same clocks and bytes.

| No pause | Its twin |
|---|---|
| A clone whose wall clock is G ahead greets, its agent having started before the original's last word. The original is not heard again | The machine is paused for G, with every neighbour that it still hears. That one reboots meanwhile |
| The machine hears nobody. One neighbour boots with its wall clock G ahead, and is heard a second or more later | The machine is paused for G. That neighbour reboots meanwhile, and the others go down |

So one of the two promises must give. Counting errs towards long ages and `not_delivered`. Not counting hands over expired messages, and gives short ages as reliable. A wrong wall clock is also the rarer fault where a time server runs.

## What the simulator excuses

It used to excuse any made-up pause beside a clone or a recent cut, if some wall clock had ever gained as much. Now it follows what each machine has heard, and excuses only these two cases: a boot that greets with a wall clock that much ahead of its predecessor's last, with no later word from the predecessor, nor in the second case from a neighbour met 2 s before.

Three planted bugs show that it can fail. Two put back [clone-makes-up-pause](clone-makes-up-pause.md) and [corrected-clock-makes-up-pause](corrected-clock-makes-up-pause.md).
