# For its first seconds a fleet holds live traffic to a crawl, with CPU and network idle

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: tests/bugs/new-sessions-throttle-live-load.sh, expected to fail, which CI does not run
- Cost: none

## How it shows

Promise 7: sends wait or are refused only with too little network or CPU.
Sixteen agents start, and one worker at once sends 24 MB a second, spread over the other machines. The host carries that with ease.
For a second or more its messages wait for a window. CONTROL=1 lets the fleet stand for 2 s first.

## Cause

Cause: every new session counts as resuming (sessions/peer_modes.cpp), and `ResumptionPace` holds all of them together to four windows
in 100 ms, growing by a sixth each time, whatever is idle. The backlog that it makes then keeps them resuming.
With HEARSAY_TUNING=resumption_round=1ms this holds. It is the likely cause of `full-host-has-a-long-tail`.
