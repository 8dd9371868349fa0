# A returning keeper makes saves wait for a machine that was retired and safely stopped since the recovery

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), of the fixes of the record and of saved state
- Promises: R19, R23
- Test: `RetiredSince` in tests/record/recoveries_test.cpp
- Cost: none known

## How it showed, and its cause

A regression of [returning-keeper-deletes-last-copy](returning-keeper-deletes-last-copy.md). A recovery lacked a joined machine. Afterwards another machine was retired, `--safe-to-stop` said yes, and it was scrapped. When the joiner booted, its worker could not save until the scrapped machine was written off: 2 of 2.

`RereadSet` scattered the set over every machine that `may_keep_strays`. The recovery had set that, and only a machine's removal cleared it.

## Fix

`RereadSet` first clears it for each retired machine that has no past and is in no set, as a recovery does.

A machine still counts while any set is scattered. So if the joiner also brings back a worker that the recovery lacked altogether, both sets wait for the write-off, which the error names. That worker's set waited before the regression too. This was read, not seen.
