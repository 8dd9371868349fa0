# After a worker restarts through a reboot or a move, `freshest` about its dead incarnation reliably names the wrong last reader, for as long as the successor is busy

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), fixes to liveness and the dashboard
- Promises: K2, K18, K24, K25
- Test: `KeptIncarnations.ALateReaderIsNamedThoughABusySuccessorCameWithAReboot` in tests/sim/kept_incarnations_test.cpp
- Cost: none

## How it showed

A receiver read a dead incarnation's queued messages after a busy successor had started on the rebooted machine. It was not named for as long as the successor was busy.

## Cause

`Holders::inspect` took a count of restarts above 0 to mean that there is an earlier incarnation. That count had just been made to start again at a boot.

## Fix

It goes by the incarnations in the roster and the standings, and the audit looks at earlier ones too. The script failed before that change and holds now. The test was written afterwards, and fails with the old condition put back.
