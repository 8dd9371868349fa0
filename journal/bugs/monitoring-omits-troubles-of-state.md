# `health` and the alerts omit some troubles of saved state

- Rank: 3
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

- After a power loss with one machine of five dead, no log can be opened, yet `health` lists only silent workers. `status` and the agent's log do tell.
- By reading: no alert uses `hearsay_logs_damaged` or `hearsay_peer_disks_failing`, and no metric shows saves that are held up.

## Cause

The first was not traced. The alerts are older than those metrics.
