# While the run folder is full, an orderly restart of the receiver's agent still turns outcomes `unknown` for a sender that is far behind

- Rank: 3
- State: open
- Found by: an independent tester (a model), later fixes to messages and state
- Promises: M9, M15
- Test: tests/bugs/full-run-dir-forgets-gaps.sh, expected to fail
- Cost: none

## How it showed

A sender was 15,000 gaps behind, and the receiver's run folder was full. After a restart about 8,400 confirmed messages, and as many expired ones, were `unknown`. The agent warned as it stopped.

## Cause

The notes of the archive are allocated in the mailbox only at the stop. A fate log is allocated on demand too.

## Fix

Not tried, for lack of time. The notes could go to the archive's own stream on disk when the mailbox has no room. Promise 4 names the limit meanwhile.
