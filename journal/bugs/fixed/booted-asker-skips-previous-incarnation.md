# After a reboot of the subject's machine, `freshest(previous_incarnation)` there reliably skips an incarnation

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), the core
- Promises: A1, A5, A11
- Test: `Recalling.ABootedMachineLearnsOfAnIncarnationThatNobodyHeardFrom`
- Cost: About 12 bytes for each subject in the answers to a first canvass

## How it showed

On the rebooted machine, the answer about the previous incarnation was reliable and empty.

## Cause

No roll told of the last incarnation any more, so the one before passed for the current one.

## Fix

Extracts carry the newest start that their machine knows of. [The rule](../../rules/unknown-is-not-never.md) has the rest.
