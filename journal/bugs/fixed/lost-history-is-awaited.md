# A machine waits for good for a history that every witness has lost

- Rank: 3
- State: fixed
- Found by: the simulator, in seeds 930011250 and 930002928 on `0127566e`
- Promises: none, since more disks were lost than the record survives
- Test: `RecordKeepers.NobodyWaitsForEntriesThatEveryWitnessHasLost`, `LostHistory`
- Cost: none

## How it showed

The witnesses went back to old disks while one machine kept its run folder. In one seed that machine never released a moved worker. In the other it refused a worker's new set, so nothing of that worker's was saved again. No agent gave advice.

## Cause

The run folder keeps the highest entry and the sets' terms, and took anything lower for a record that had yet to catch up.

## Fix

A machine that is behind its own run folder asks the witnesses, and begins a new life if they confirm the lower entry. A new life drops the marks, as a boot does.

We guessed that this, or a new life on taking a snapshot whose terms had fallen, would mend the second seed too. Neither did. So a member also drops a mark whose term its record has passed without giving it. Only that seed shows this part.

Dropping any mark once the witnesses confirm the record would be unsafe: a seal may come between the question and the answer.
