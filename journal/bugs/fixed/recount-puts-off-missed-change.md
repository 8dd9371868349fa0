# A keeper is `behind` in a calm fleet, if a recount begins while one of its machine's changes is missing

- Rank: 3
- State: fixed
- Found by: the simulator, seeds 100513788 and 100518659 of 05039e0
- Promises: K21
- Test: `CrowdedKeepers.ARecountWaitsForTheRepairOfAChangeThatWasMissedBeforeIt`
- Cost: such a recount starts one repair later

## How it showed

Among 35 machines with pages of 32 bytes, a healthy machine's claims were over a second old.

## Cause

A recount takes a machine's whole log again. A gap that opened during one was repaired first, but one that was already open was merged into it. The feed then aged until the last page had come.

## Fix

The gap comes first in both orders.
