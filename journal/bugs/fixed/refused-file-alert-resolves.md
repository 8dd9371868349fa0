# `HearsayFleetFileRefused` ended while the refused file stayed

- Rank: 3
- State: fixed
- Found by: an independent tester (a model)
- Promises: H26
- Test: `test_a_file_counts_as_refused_for_as_long_as_it_is_in_place` in tests/cli/test_outages.py
- Cost: none

## How it showed

The alert resolved after 15 minutes.

## Cause

It went by a counter that rises once.

## Fix

It goes by the gauge `hearsay_files_refused`. `HearsaySpillFailing` also reads a gauge for a disk that hangs. The state disk's counter rises again for as long as that one hangs.
