# A watch never tells of the end of about half of the workers that use `retire_at_close`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A19
- Test: `NextOwner.NeedNotComeForAWatchToTellOfACloseThatTheRetirementOvertook`
- Cost: none

## How it showed

About half of 80 ends were never told.

## Cause

The retirement came before the roll with the close, and watches were told nothing of a non-member.

## Fix

They are told of a retired worker until its end. The simulator's `watch` check passed over retired workers, and now demands that end.
