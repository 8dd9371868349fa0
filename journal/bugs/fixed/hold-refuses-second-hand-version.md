# After the resolution falls to 0, `hold` refuses a saved version that came at second hand

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), known
- Promises: S36
- Test: `VersionsAfterAFall.*` in tests/sim/versions_test.cpp
- Cost: In a fleet that has run above a resolution of 0, `hold` keeps the margin of 256 at 0 too

## How it showed

A version was published at a resolution of 100 ms, fetched by one worker and passed to another. After the resolution
fell to 0, that one's `hold` refused it.

## Cause

`Endpoint::may_hold` allowed a version's lead over its event by the present resolution. Nothing at the second worker
tells the stamp from a wrong one.

## Fix

`hold` refuses such a stamp only in a fleet where no version can lead. An agent notes that one can when it runs above 0, or finds one in its store. It keeps that in shared memory and tells its neighbours with the floors, which a machine gathers before it starts a worker. After a power loss of all, the disks bring it back if such a version is left. Otherwise the word spreads by a hop a second.

A stamp that is slightly wrong is then vetted and never shown, as at any other resolution. A fleet that has always run at 0 refuses it as before.

Three other ways were weighed. To allow the lead always would cost every small fleet the promised refusal. To remember it on one machine alone ends with a reboot. To fetch before refusing makes a call wait for the network that never did.
