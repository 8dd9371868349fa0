# A machine that hears nobody for 1.5 s after a hypervisor's pause hands over messages that expired during it

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none. `UncheckedClock` covers a shorter silence
- Cost: none

## How it showed

It is what is left of [the first moments after a pause](pause-first-moments.md). It takes a pause with stopped clocks, and then a cut, or no agent, for 1.5 s more.

## Why it is open

The machine cannot tell that from a plain cut. To drop such messages weakens promise 4, and to hold them stops the reader's one queue, against promise 6. So they wait only for as long as the simulator's `held up` allows.
A fix needs a queue from which the reader can take later messages first, so that only the doubtful channels wait.
