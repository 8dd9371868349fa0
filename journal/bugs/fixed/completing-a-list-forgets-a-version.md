# A fetch that completed its list of incarnations could say `empty` for a saved state

- Rank: 1
- State: fixed
- Found by: the simulator
- Promises: S4
- Test: `ListsAmongTwelve.ACutWhileOneIsCompletedDeniesNoVersion`
- Cost: none

## How it showed

The check `missed state` failed, a second after the asker was cut off. No release had this.

## Cause

A worker's machine can be sure of the newest version and not of the earlier incarnations, so the lookup went on to a survey. It kept that the answer was sure, but not which version it had named. If the survey then reached no copy, nothing was left but the sureness.

## Fix

A lookup remembers every stamp that an answer names. One that it cannot get is `newer`, and the fetch is `out_of_reach`.
