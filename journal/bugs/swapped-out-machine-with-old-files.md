# A retired machine of three and two empty disks can give an old version as sure, if no file has the retirement

- Rank: 1
- State: open
- Found by: the fixer of the record (a model), by reading
- Promises: S1, S2
- Test: none
- Cost: none

## How it showed

As [the case with an edited file](swapped-out-machine-denies-saved-state.md), but the two machines that lost their disks also come back with files from before the retirement. That script, so changed, gave the old version as sure in 2 of 2 runs, and the two went on giving it after the others had booted.

## Cause

The three then have the disks and files of a fleet that never changed and lost two disks in a power loss. That one must go on with no operator.

## Fix

None yet. Neither of these was built.

| Option | Against it |
|---|---|
| Two empty disks of three always wait for `fleet recover` | Every fleet of three would lose its unattended repair of two disks |
| A fleet that retired a silent third machine grows only once that is written off | The case is then past the promise, with three lost disks, but is no less likely. It also needs the record to know who has heard of its own retirement, and stops the replacement that 0.4.0 documented |

The second is the one to try.
