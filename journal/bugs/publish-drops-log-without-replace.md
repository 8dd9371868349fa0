# `hearsay publish` replaces a log without `--replace` while its agent is down or paused

- Rank: 1
- State: open
- Found by: an independent tester (a model)
- Test: none yet
- Cost: none

## How it shows

Promise S1 (saved state is not lost), J11, and `hearsay publish --help`: only with `--replace` does it publish "even if the worker keeps a log".

Steps: w0 has a saved log. `hearsay publish --as w0`, with no --replace, comes while w0's agent is down for a second after a crash; then while
that agent is paused for 4 s; and then while the two other agents are down for 3 s. Each time it must refuse or fail, and leave the log.
It waits for the agent, publishes and exits with 0, and `log read` then finds no log. Only `--incarnation` still reads it, until three more
incarnations have published. CONTROL=1 leaves out the faults.

## Cause

Cause (read): src/cli/state.cpp, `keeps_log`: it asks `find_published`, which is made for displays and "never fails". An agent that is not serving, a
timeout and an unsure answer (only a sure one has `kept_as_log`) all count as "no log". `open_worker` then waits, and the publication wins.
