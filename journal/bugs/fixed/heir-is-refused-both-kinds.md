# An heir is refused by both `resume` and `open_log` while a first commit crawls

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), on real programs
- Test: `TroubledLogs.AFirstCommitThatHidesPublishedStateIsNotPassedOver` in tests/sim/log_troubles_test.cpp
- Cost: such an heir waits for that commit's pages, as in 0b717b7d

## How it showed

A worker changed from published state to a log, committed 20 MiB over a narrow link, and was moved with `--force`. For 50 s `resume` said that the state is a log, and `open_log` that it was published.

## The cause

It came with [passing over unsaved commits](../../rules/an-unsaved-commit-holds-up-nobody.md), and was in no release. Only readers of logs do that, and fetches do not.

## The fix

A commit is not passed over in favour of published state. Having fetches pass over it too is the better rule, and would also end [log-restore-is-refused-as-superseded](../log-restore-is-refused-as-superseded.md). That has not been tried.
