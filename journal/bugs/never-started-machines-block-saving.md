# Three started machines of a new fleet of five can save nothing, though the manual leaves never-started machines out

- Rank: 3
- State: impossible
- Found by: an independent tester (a model), state
- Promises: S29
- Test: tests/bugs/never-started-machines-block-saving.sh, expected to fail; `WaitingAgents.OneOfThreeAmongFiveSaysWhyItCannotSave` in tests/sim/waiting_agents_test.cpp
- Cost: none

## How it showed

Three started machines of a new fleet of five could save nothing, and nothing said why.

## Cause

A boot must be known to half of the witnesses besides the machine itself before those that never started are left out.

## Fix

None is possible. Each of the three could be a clone, whose original is cut off with the two others. Those three would be a majority of the machines and of the witnesses, and would deny what was saved here. No message tells that from two machines that never started. The manual now has the condition, and the agent logs why it waits. The test shows the log. The script still fails.
