# An agent with a cap of 20% takes a whole core

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), loading 3cb2bf44
- Test: `Spinning.*` in tests/runtime/spinning_test.cpp
- Cost: with a cap, each message of a quick exchange wakes the agent

## Cause and fix

It spun whenever a worker did, and left that time out of what its controller saw. It now spins only without a cap below 100%. At 6,000 requests a second it then took 27% of a core, which is the messages' own work.
