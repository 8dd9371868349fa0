# A row stays old while each answer names a base that the asker has dropped

- Rank: 3
- State: fixed
- Found by: the simulator, seeds 930000897 and 930009240 of 0127566e
- Promises: none
- Test: `Rows.StayFreshThoughTheirBasesAreDroppedWhileTheyTravel`
- Cost: A bit in each ask for a row

## How it showed

Whole rows kept arriving, and the asker's copy grew over 5 s old. It stated that age.

## Cause

A row is coded against its machine's highest base, and later bases overtake it. In both seeds the asker kept one or two bases, and could read none of the answers. A real agent keeps 16 or 64, so there it takes a session that is behind by as many.

## Fix

As with a message that is sent again, the next ask for that row is answered with no base. The asker lays no rule on the machine's other rows, since a row with no base costs several times as much.
