# After the resolution falls to 0, `hold` refuses a saved version that came at second hand

- Rank: 3
- State: open
- Found by: an independent tester (a model), known
- Promises: S36
- Test: tests/bugs/hold-refuses-second-hand-version.sh, expected to fail
- Cost: none

## How it showed

A version was published at a resolution of 100 ms, fetched by one worker and passed to another. After the resolution
fell to 0, that one's `hold` refused it.

## Cause

`Endpoint::may_hold` allows a version's lead over its event by the present resolution. Nothing at the second worker
tells the stamp from a wrong one.

## Fix

Three were weighed, and none was built.

- To allow the lead always is safe, since the agent vets such stamps. But every small fleet, which runs at 0, would lose the promised refusal of a stamp that is slightly wrong, and that stamp would replace the keeper's true claim.
- To remember that the resolution was once above 0 lasts only as long as the handle or the machine's shared memory.
- To have `hold` fetch the version's stamp before it refuses is exact, but makes a call wait for the network that never did.

The manual's way round still holds: fetch the version after the change.
