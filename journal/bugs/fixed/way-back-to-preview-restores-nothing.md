# The changelog's way back to the preview restores nothing if any worker had joined

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), of the operator's tools
- Promises: the changelog
- Test: none in the suite, which has no build of the preview. The tester's control took the new steps, and passed 2 of 2
- Cost: none

## How it showed

The preview's `restore` refused the backup, since its fleet had no worker of that name, in 3 of 3 runs.

## Cause

The step was written for 0.4. Joined workers are only in the record, which the preview can no longer read.

## Fix

The step now keeps what `fleet show` prints, and the way back starts from that.
