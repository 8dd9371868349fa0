# A machine that runs on behind a cut restarts a worker below its clone's numbers

- Rank: 1
- State: impossible
- Found by: the simulator, `--churn` seed 5122, and two real runs of an independent tester (a model)
- Promises: N1, N3
- Test: `hearsay-sim --churn` checks that the numbers still differ
- Cost: none

## How it showed, and its cause

A clone reserves a later era from the witnesses. The original, which hears none of them, goes on drawing from its own.

## Why no fix exists

Take two histories. In both, a machine is cut off and then restarts a worker. In the second, a clone has started that worker meanwhile. The original hears the same in both, so it acts the same. R2 has it start the worker in the first, with a number that it chooses alone.

The clone could be given numbers below that one only by keeping them below all that the original may yet draw. But it must be above all that the original has drawn, and it cannot know how many those are. So the order can be kept only by having each restart ask the witnesses, which R2 rules out.
