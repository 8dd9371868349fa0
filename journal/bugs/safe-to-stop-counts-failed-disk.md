# With one of five machines away and one disk failing, `--safe-to-stop` allows a reboot after which nobody can save

- Rank: 2
- State: open
- Found by: an independent tester (a model), breaking fixes
- Promises: S27, U5
- Test: `tests/bugs/safe-to-stop-counts-failed-disk.sh`
- Cost: none

## How it showed

After the reboot, `publish` timed out for every worker that was tried, for as long as both faults lasted. No saved version was lost.

## Cause

[The advice](safe-to-stop-ends-all-saving.md) counts the machines that are heard. A boot counts only on those that can write it.

## Fix

Not tried. A machine learns of another's failing disk only when that refuses one of its copies, so bulletins would have to say it.
