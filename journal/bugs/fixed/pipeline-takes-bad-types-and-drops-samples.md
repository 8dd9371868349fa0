# The example pipeline takes any text for a type

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: O10, O11
- Test: `test_a_batch_counts_once_and_only_in_its_turn`
- Cost: none

## How it showed

`curl -d @file` strips line ends. The batch got 200, counted as one sample with no sum, and used its number.

## Cause

Any text after the first `|` was a type, and all further fields but rates were ignored.

## Fix

It takes statsd's six types, rates and tags, and refuses all else. The README uses `--data-binary`.

Each test that is named above was seen to fail on 0b717b7d.
