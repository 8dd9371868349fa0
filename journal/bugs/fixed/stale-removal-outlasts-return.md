# A removal that waited for the witnesses is made after its machine or worker has come back

- Rank: 3
- State: fixed
- Found by: the simulator, with `--churn` and seed 65, once [another fix](caught-up-machine-stays-estranged.md) had changed its course
- Promises: R15, R16
- Test: `IsNotActedOnWhileTheRecordCannotChange` and `BeginsAgainAtABootThatMayHaveHiddenAStart` in tests/sim/watched_absence_test.cpp
- Cost: a dead worker's `remove_after` starts again when its own machine boots, or the fleet is recovered

## How it showed, and its cause

`removed: t1 was away for only 0.726 s`. In the same entry a machine was retired that the leader had heard again. There were two causes.

The leader proposed removals while it knew that the record could not change. Each waited for up to two seconds, and was then proposed again. So one was always on its way when the witnesses returned, and nothing judged it afresh.

The worker had also started for 20 ms before its machine lost power. A start is on no disk, so nobody would ever hear of it. An agent that resumes its counts already allowed for that, but not one that kept watching.

## Fix

Nothing is proposed while too few witnesses are heard. A worker's `remove_after` counts from its machine's last admission at the earliest. Both tests failed without that.

`state_retention` does not start again at such a boot: a version that was saved is found by the reading of its set, and a machine that boots daily would otherwise keep state for ever.
