# After a 3 s pause of the best holder, a reliable `freshest` lacks it for good

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), knowledge and answers
- Promises: A1, A5
- Test: `RecallingAmongMany.AHolderThatAnExactQuestionFoundPausedIsNamedOnceItIsBack`, which was not seen to fail, since the fix came first
- Cost: none

## How it showed

Twenty seconds after the best holder was back from a pause, one machine reliably named an older one.

## Cause

A subscriber dropped the holder as away, while its clerk kept it. Renewals then proved a table that they were not made for.

## Fix

The fix of [the short form](returned-holder-is-missed.md) closed it: such a subscriber asks for the whole standings after any return. The tester's script holds in all three of its ways. It now also asks when the clerk's cover has changed.
