# A fleet that boots with a changed list of machines saves nothing while one witness is down

- Rank: 2
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: S27
- Test: `tests/bugs/new-file-at-boot-stops-all-saving.sh`
- Cost: none

## How it showed

All machines were off, one was added or written off, and all but one witness booted. Every save timed out, even with 20 of 21 up.

## Cause

From reading, a circle that came with [the fix for split fleets](minority-of-witnesses-splits-fleet.md). With nobody proven, `allows_for_second_clone` needs the witnesses to have settled the file. `is_file_settled` needs every witness to answer, or most to be proven.

## Fix

Not tried. That fix stays, since its bugs gave old versions as sure.
