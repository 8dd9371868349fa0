# After a move, a backup lacks the worker's log until it is copied, and blames its keepers

- Rank: 2
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise (J4, J13, S6, W1; state.hpp, running.md): `read_log` waits only until no saved commit can be later, and `snapshot --out` backs a
log up unless it is out of reach. An unsure answer names its obstacle and the cure.

Steps, with no fault: a saved log of 60 MiB. Its worker is moved to a machine with a link of 20 Mbit/s, and commits once. While that
machine pulls the log, the three keepers are up and idle. Yet `snapshot --out` exits with 4 and has nothing of the log, and `log read` times
out, on any machine. Both say that the keepers "cannot be read: start them or mend their disks, or give up those that are gone for good
with `hearsay fleet write-off`". That lasts as long as the copy, after every move or fail-over.

## Cause

Cause (read): StateAnswers::read gives a head that waits in LogGate as `newer` (Publications::coming), though it is in no store and so
cannot have been saved. LogReader::try_open and without_head (fetches.cpp) turn any `newer` into `set_out_of_reach`.

CONTROL=1: the moved worker does not commit.
