# An agent can be unsure of its time though no clock was set, and then gives unknown ages

- Rank: 3
- State: open
- Found by: the simulator, with seed 7613035 while [the rule of evidence](../evidence.md) was being built
- Promises: A20
- Test: none. That seed may take another course on later commits
- Cost: needless doubts and unknown ages. No answer is wrong

## How it shows

The check `clock` fails: "c1 is unsure of a time since which no wall clock has gained". No fault had set a clock.

## Cause

Only read from the trace. c0 booted three times in 1.3 s. A link from its first boot was closed only 1.4 s after it was made, and c1 became unsure at that step. So a greeting that had waited on it probably passed for a later boot's, whose wall clock had gained. Whether the check or the agent should change is not settled.
