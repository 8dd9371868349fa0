# After a neighbour boots with its wall clock an hour ahead, a message between two other machines says that it waited for seconds

- Rank: 3
- State: fixed
- Found by: the simulator, with seed 79 on e3ccbed5
- Promises: `waited` is close to the truth in a calm fleet
- Test: `BlurredRolls.*` in tests/sim/origin_clocks_test.cpp
- Cost: none

## How it showed, and its cause

`waited: took 0.000203 s, and says 7.934040`. A machine had booted with its clock 3,956 s ahead, which looks like a pause. A roll then came with that much slack. The receiver rightly kept its earlier dating of the sender's clock, but moved it by a 500th of the slack, in case the sender had made up for such a pause and overcounted it. The sender's clock had gone on by only 0.1 s since that dating.

## Fix

A pause that was made up for shows in the origin's clock. So the allowance is a 500th of the slack or of the time since, whichever is less. The first test failed without that, and the seed passes on e3ccbed5 with only this change.
