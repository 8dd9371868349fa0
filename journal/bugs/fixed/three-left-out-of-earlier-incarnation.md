# With three left out, `freshest` about an earlier incarnation can stay `excluded`

- Rank: 3
- State: fixed
- Found by: the simulator, seed 53000044, once its excuse for restarted subjects was gone
- Promises: A6
- Test: `RecallingUnasked.ThreeWhoKnewAPreviousIncarnationOnOneMachineMayBeLeftOut`
- Cost: none

## How it showed

A calm fleet gave no reliable answer with three workers left out, which the manual allows.

## Cause

A machine remembered its three best knowers of an incarnation that they had since seen replaced.

## Fix

It remembers four, packed into the same bytes.
