# A machine of three that dies while it is being replaced can later confirm an old record

- Rank: 1
- State: fixed
- Found by: the fixer of the record (a model), by reading
- Promises: S1, S2
- Test: `TwoDoNotSeatTheSuccessorOfARetiredThird` in tests/record/growth_test.cpp
- Cost: until the successor has a seat, the record needs all three witnesses, as in a fleet of four

## How it showed

On the record's real keepers, and in the model. It was not staged on real processes. All three add a fourth machine and retire the third, which then dies. The other two admit and seat the fourth. Later they boot from backups beside the third, and confirm its record.

## Cause

Two of three witnesses were enough whenever three machines were in service, even if those were not the same three.

## Fix

[They are enough only while every machine in service is a witness](../../rules/three-disks-of-every-quorum.md). The test failed before.
