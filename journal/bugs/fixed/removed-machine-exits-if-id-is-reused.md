# A removed machine that returns exits with 8 as a "clone", if its id has gone to another

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), whose part was leads from reading
- Promises: R18
- Test: `TheNextOwnerOfAMachinesIdIsNoClone` in tests/record/stalls_test.cpp
- Cost: none

## How it showed, and its cause

**Promise** R18: "If it returns, its workers are evicted and it joins as new".

**Seen** "another copy of this machine has started since this one did: the fleet record has heard it": 2 of 2 after a cut, and 1 of 1 after a stop (`HOW=stop`). After a reboot (`HOW=off`) it joins, 1 of 1. Control (nobody takes the id): it joins, 2 of 2.

**Cause** (read) `Keeper::is_replaced` (src/protocol/record/keeper.cpp) compares only lives under its id, so the next owner's looks like a clone's. `Network::update` then gives way, where `Leaving::stop_if_removed` would say `evicted`.

## Fix

A life under the machine's id counts as its clone's only if the id has not been reused since the agent started. The test failed without the fix, and the finder's script holds with it.
