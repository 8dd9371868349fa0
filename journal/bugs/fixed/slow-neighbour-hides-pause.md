# A pause is counted short, or not at all, if the neighbour that boots during it has a wall clock that is always behind

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), breaking fixes
- Promises: L1, M36, K2
- Test: `Machines/HiddenPause.NeighboursWhoseWallClocksAreAlwaysBehindShowIt`
- Cost: one more record on each link, sent when a wall clock is stepped

## How it showed

With a neighbour 20 s behind and a pause of 10 s, messages with 9 s to live were handed over after 17 s, and a reliable age was 10 s short.

## Cause

A regression of [corrected-clock-makes-up-pause](corrected-clock-makes-up-pause.md). That fix guessed that a neighbour which was behind at its greeting had since been set to this machine's wall clock.

## Fix

The guess is deleted. An agent tells its neighbours when its wall clock has moved by 25 ms against its system clock, once two ticks agree on that. A gain is measured from the last that was told. That also ends the older fix's cost, and a clock that was set ahead while it was heard no longer passes for a pause at its next boot.
