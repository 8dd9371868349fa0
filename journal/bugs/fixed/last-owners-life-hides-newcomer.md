# `silent` leaves out a worker that has never started, if its column's last owner showed life within the threshold

- Rank: 3
- State: fixed
- Found by: the simulator, with `--churn` seed 7720026
- Promises: a reliable `silent` lists every worker that shows no life
- Test: `EarlyWord.TheLastOwnersSignOfLifeHidesNoNewcomer`
- Cost: where ids are reused, `silent` reads each running worker's owner too. That was not timed

## How it showed

A machine was never told that a retired worker had ended, and learnt that its column had a new owner. Until that one's machine had spoken for it, the answer left it out. With the default rest of an id, that takes a threshold of over 15 s.

## Cause

`silent` passes over a column that is running and has a recent sign of life, and did not look whose those were. It now does, as `freshest` already did.
