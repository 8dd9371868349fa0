# A restart overwrote a joiner's file that had a typo

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), whose part was other systems' reports
- Promises: R4
- Test: `test_a_mistake_in_a_joiners_file_is_named_and_not_overwritten`
- Cost: none

## How it showed

The machine's own settings were gone.

## Cause

Any failure to load the file was taken for a first join.

## Fix

Only a missing file is. Otherwise the agent exits with 3, and names the line.
