# A Python worker that replays its log slowly is listed as stalled

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Test: `test_each_step_is_a_sign_of_life`
- Cost: That of the other page

## How it showed

Expected: no running worker is blamed (A13), and one is alive while it keeps calling the library (A15). A Python worker starts as the tutorial does, with `for record in log`, and takes 3 ms over each of 4,000 small records. Another machine polls `hearsay silent`.

## Cause

The iterator handed out a batch of up to 1,600 records with no call into the library.

## Fix

Each step is one call: see [python-interrupted-log-loop-skips-records](python-interrupted-log-loop-skips-records.md), which has the cost.

Each test that is named above was seen to fail on 0b717b7d.
