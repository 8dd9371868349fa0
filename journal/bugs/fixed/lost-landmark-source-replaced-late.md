# Rows can be 1.1 s old after the workers that offered landmarks have ended

- Rank: 3
- State: fixed
- Found by: a test of the suite
- Promises: K12
- Test: `ALostSourceOfLandmarksIsSoonReplaced` in tests/sim/rows_test.cpp
- Cost: more machines offer a landmark at once after a source is lost, where most workers are idle

## How it showed

That test failed once other fixes had shifted its random draws. It did so in 3 of 32 streams.

## Cause

A busy worker's odds of offering a landmark were divided among all the workers of its machine. Where most were idle or dead, often nobody offered in the first round.

## Fix

After a source is lost, the odds are divided among the busy workers alone. Doubling them had left 1 stream of 32. The test is unchanged, and was not run again over many streams.
