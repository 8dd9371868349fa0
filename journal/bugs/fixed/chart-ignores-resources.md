# The chart ignored `resources`

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was a user's real work
- Promises: T1
- Test: `test_the_resources_reach_the_pods`, which was not run without the fix
- Cost: none

## How it showed

Neither value changed the manifests.

## Cause

No template read them.

## Fix

Both containers have them.
