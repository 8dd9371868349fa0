# `--safe-to-stop` says yes to a retired third witness that the fleet still needs in order to grow

- Rank: 2
- State: fixed
- Found by: the simulator, at seed 91001045
- Promises: R19, R23
- Test: `RetiredThird.IsNotNeededForGrowthAfterItsYes` in tests/sim/spare_witnesses_test.cpp
- Cost: the yes comes one entry later

## How it showed

On ed01f921: `no progress: at 18.017571, a change of the fleet is not complete`. One of three machines was retired, and scrapped as soon as that was safe. A fourth was then refused for good, since "a new machine needs the retired machine m2 to be started once more, or written off". No state was lost.

## Cause

A machine that loses one of three seats `may_claim_seat` until an entry says that it has synced that. `hearsay leave` waited for that entry, but `copies_awaited` waited only for any entry after the loss of the seat. Here the yes came 0.12 s before it.

## Fix

`copies_awaited` counts `may_claim_seat` too. With that change alone the seed runs alike until the yes, which comes 0.2 s later.
