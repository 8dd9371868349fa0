# After a machine died and its workers were retired, new workers could never reach a receiver that had been behind

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), messages
- Promises: B4, M2, O1
- Test: `Replacing.TheContactsOfADeadMachinesWorkersAreTakenBack` in tests/sim/turnover_test.cpp
- Cost: none

## How it showed

A reader confirmed messages of a machine that had been dead for over 3 s. Once 127 such senders were retired, 53 of 127 new workers got no outcome, for good.

## Cause

Confirming made a status owed. Only a route or the reset of a session cleared that, and the dead machine had neither. A contact with a status owed was never taken back, and a full table dropped every new sender's runs.

## Fix

[A lost machine holds nothing](../../rules/a-lost-machine-holds-nothing.md): owed statuses are dropped for as long as it has been gone for 3 s. A full table no longer refuses anybody. The test failed before the fix. The script failed before, and holds now.
