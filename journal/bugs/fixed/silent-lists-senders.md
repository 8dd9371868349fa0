# Reliable `silent`, by life and by state, lists workers whose messages the asker's machine has just taken

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: B9, K2
- Test: `UnvouchedSenders.*` in tests/sim/unvouched_senders_test.cpp
- Cost: 3 or 4 bytes for each run of messages between machines

## How it showed

With 8 of 24 agents sharing 2% of a core, a third of the reliable answers listed a worker as `machine_unheard`, though a fresh message of it had been read on some machine. In 5 and 8 of 260 answers the asker itself had read it.

## Cause

Only bulletins told of life, and a message can be seconds newer than the last of them. An agent that stalls between reading its clock and reading its workers' messages sends them beside a bulletin from before the stall. In a grid the two also go different ways.

## Fix

Each run says when its sender last showed life, on its machine's clock. The agent that queues a new message of it takes that as it would a bulletin's word, for life and for state, before the message can be read. So `silent`, `presence`, the watch and `freshest` all agree.

- The time of arrival would have cost no bytes. But a dead worker's backlog would then keep it off the list.
- Such a worker can be named while its machine is unheard, so that machine counts in `machines_behind`.
- A time that lands in the future is ignored: its machine has moved its clock since its last bulletin.

| Tried before | Result |
|---|---|
| Not reliable while a listed worker has an event that was first learnt in the last three quarters of the threshold | 2 of 60 simulator seeds failed `unreliable`, since another machine's trouble then withholds the whole answer. Undone |
| Hand over no message until its machine's bulletin has left | Not built. The same running workers would be listed, and a cut-off machine's own workers could no longer talk |

What is left is [starved-machine-looks-dead](starved-machine-looks-dead.md).
