# A neighbour whose wall clock is ahead can make a machine count a pause that never was

- Rank: 3
- State: fixed
- Found by: the model that fixed the answers
- Promises: L3, M36
- Test: `Machines/HiddenPause.ALoneLateNeighbourWhoseWallClockIsAheadShowsNone`
- Cost: see [the rule](../../rules/a-wall-clock-moves-no-time.md)

## How it showed

It is the cost of counting [a pause that only booted neighbours show](pause-outlives-neighbours.md), and 0.3.0 had neither. Ages are then too long by the wall clock's gain, and messages expire early. Their outcomes stay true, and [nobody is blamed](made-up-pause-blames-busy-worker.md).

## Why no guess is right

L18 says that a pause is counted once a neighbour is heard that was not paused. Each case that is left has a twin in which L18 applies, and in which the machine reads the same clocks and bytes.

| No pause | Its twin |
|---|---|
| A clone whose wall clock is G ahead greets, its agent having started before the original's last word. The original is not heard again | The machine is paused for G, with every neighbour that it still hears. That one reboots meanwhile |
| The machine hears nobody. One neighbour boots with its wall clock G ahead, and is heard a second or more later | The machine is paused for G. That neighbour reboots meanwhile, and the others go down |

So one of the two promises must give. Counting errs towards long ages and `not_delivered`. Not counting hands over expired messages, and gives short ages as reliable. A wrong wall clock is also the rarer fault where a time server runs.

## Fix

[The guess is deleted](../../rules/a-wall-clock-moves-no-time.md). The second case now counts nothing. The first counts only the time for which both copies ran, and up to a second more, where it counted the whole gain. That is all that the simulator still excuses.

Three planted bugs show that its check can fail. One counts every gain, and two put back [clone-makes-up-pause](clone-makes-up-pause.md) and [corrected-clock-makes-up-pause](corrected-clock-makes-up-pause.md).
