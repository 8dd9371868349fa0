# Two machines that are paused together never count the pause, if their other neighbours reboot meanwhile

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), fixes to the answers
- Promises: M36, L1
- Test: `OneThatWasPausedWithItDoesNotHideIt` and `AnOriginalThatIsHeardAgainAfterItsCloneShowsNone` in tests/sim/hidden_pause_test.cpp
- Cost: a clone whose wall clock is ahead now passes for a pause in a fleet of any size, on a machine that does not hear its original

## How it showed

Messages with 9 s to live were handed over 13.4 s old, and a reliable `silent` gave a short age.

## Cause

What is left of [pause-outlives-neighbours](pause-outlives-neighbours.md). Any neighbour that was known before ends the suspicion, and one that was paused too shows no jump.

## Fix

Only the word of the replaced copy now ends that suspicion. The machine is not reliable while it lasts, which is 0.4 s at most.

- Other neighbours had also been what kept an original from passing for the successor of its own clone. So the last two copies of each neighbour are remembered, and one that is heard again is judged by its own system clock.
- Each suspicion is now kept apart, and lessened by whatever is made up meanwhile.
- A neighbour's wall clock is kept as a lead over its system clock, also for the next agent. That leaves out drift while the two were linked, and replaces the correction of [second-pause-not-counted](second-pause-not-counted.md).

The simulator excused every made-up pause in any run where a cloned machine's wall clock was ahead. It now needs another machine whose wall clock has gained as much between boots or copies, and either a clone or a recent cut or outage. It does not check that the original was out of hearing: tests/sim/hidden_pause_test.cpp does.
The machine then counts as having been suspended, and its running workers are no longer checked for `blamed`, since a `busy_for` may end early. Both excuses have [since been narrowed](wall-clock-ahead-looks-like-pause.md).
