# In a calm fleet whose rows do not all fit, a worker that excludes one other does not get a reliable `freshest`

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to freshest
- Promises: B8, K17, K27
- Test: `Exclusions.*` in tests/sim/exclusions_test.cpp
- Cost: 9 KiB in the view; while such a question is asked, a small ask to a few machines every 0.75 s; with an `observer_group`, one more name for each id in the run folder

## How it showed

At 2,000 workers on 8 machines, a worker that excluded one other never got a reliable answer about a quiet subject whose three best holders shared its machine.

## Cause

Two places are saved for other machines, so only two are exact. The rest takes rows, and the first version needed those of all workers.

## Fix

A first fix needed only the rows on the subject's machine and the better holders'. With 250 workers a machine, or at 8,000 workers, even those do not fit.

The proof uses one cell of each row. So the asker's agent now pulls an **excerpt** from each of those machines: its eight best holders of that subject, with the time. One that is under 2 s old stands in for all of the machine's rows, unless the asker has left out all eight. The view has room for 32, which is about ten subjects at a time. Further subjects depend on their rows, as before.

Four exact places besides the saved ones were not tried. They would raise the least memory bounds, make every machine read more claims, and only move the limit from two workers left out to four.

Excerpts do not help when every holder in the table is left out, or one is in doubt: a better one could then be on any machine.
