# A machine that runs on behind a cut, or without its agent, restarts a worker below its clone's numbers

- Rank: 1
- State: open
- Found by: the simulator, `--churn` seed 5122, and two real runs of an independent tester (a model)
- Promises: N1, N3
- Test: tests/bugs/original-starts-below-its-clone.sh, expected to fail. `hearsay-sim --churn` checks that the numbers still differ
- Cost: none

## How it showed, and its cause

A clone reserves a later era from the witnesses. The original, which hears none of them, goes on drawing from its own.

It needs no cut if the original's agent was down while the clone ran. The next agent of that boot grants a waiting start before it has heard anybody, since it cannot tell that it is not cut off. With `--churn` seed 952501738 it learnt of the clone 1 ms later, which evicted that worker before it had done anything. To wait for a neighbour first would close that moment, at the price of a slower start behind a cut. That was not tried.

## Why the obvious fixes fail

Take two histories. In both, a machine is cut off and then restarts a worker. In the second, a clone has started that worker meanwhile. The original hears the same in both, so it acts the same. R2 has it start the worker in the first, with a number that it chooses alone.

The clone could be given numbers below that one only by keeping them below all that the original may yet draw. But it must be above all that the original has drawn, and it cannot know how many those are. So the order can be kept only by having each restart ask the witnesses, which R2 rules out.

## A rule that is yet to be built

An independent reviewer (a model) argued for stopping the clone instead. Each life records its host and disk. If the host differs, the last life never signed off, and the volume has not moved, the witnesses refuse its era until the operator says that the old one is off. Replacing a machine by name would then take that word.
