# The example coordinator gives an older state as the last, with no doubt, while the best keeper is paused

- Rank: 1
- State: fixed
- Found by: an independent tester (a model), whose part was the clients
- Promises: B8
- Test: `test_the_coordinator_doubts_a_state_while_a_later_ones_keeper_is_silent` in tests/cli/test_examples.py
- Cost: none

## How it showed, and its cause

**Part** Clients.

**Takes** ordinary faults: a worker crashes, and the keeper of its last state is silent (paused for 5 s) when the coordinator looks, as after the coordinator's own restart.

**Promise** examples/coordinator.cpp: it "recovers that worker's last state", and otherwise adds "but a newer one may be out of reach". docs/reference/state.md offers it as the model. B8.

**Seen** "recovered w1 at state 80 from w3" as its final word, while w2 kept state 81 and ran again 3 s later: 3 of 3 runs. Control (no pause): the last state, 2 of 2.

**Cause** (read) `ask_next_keeper` takes the first of `freshest`'s keepers or readers, and ignores `lost_reader` and `coverage`. `freshest` leaves silent keepers out, so the runner-up is `is_first` in `take_answer`, which prints no `kMayBeStale` and erases the recovery. `may_have_silent_keeper` is used only before calling a state lost.

**The finder's idea for a fix** If the answer has a `lost_reader`, or is not reliable, print `kMayBeStale` and keep the recovery open until that reader is back or has ended, as the fetch path does.

## Fix

A keeper's answer is final only if it ranked first in a reliable `freshest` with no `lost_reader`. Otherwise it is printed with its doubt, and the search goes on while a better keeper may come back.
