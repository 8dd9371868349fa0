# Reliable `silent`, by life and by state, lists workers whose messages are being read

- Rank: 2
- State: open
- Found by: an independent tester (a model), known
- Promises: B9, K2
- Test: tests/bugs/silent-lists-senders.sh, expected to fail
- Cost: none

## How it showed

With 8 of 24 agents sharing 2% of a core, a third of the reliable answers listed a worker as `machine_unheard`, though a fresh message of it had been read on some machine.

## Cause

A starved agent runs for a moment every few seconds. It hands messages between its own workers first, and can lose the CPU again before it has written any frame. No other machine then has anything from it.

We first blamed the bulletins' way. A log of every bulletin refuted that: in each listing that lasted, the bulletin had been written and had reached no healthy machine. When a frame did leave, its bulletin was at the asker within 7 ms.

## Why it cannot be fixed

No worker is blamed: the cause says that it may be running. In four runs of the script, 322 of 981 reliable answers listed a worker with a fresh message read. In none had that been read outside the starved machines.

To every other machine, such a machine is the same as one that has lost power. The workers of that one must be listed (L6), in an answer that stays reliable (K27). Only an answer that is never reliable beside `machine_unheard` would be right in both cases, and [that was given up](../certainty-for-each-entry.md) since it hid dead workers.

A message can also be read on a healthy machine just before the bulletin that went with it reaches the asker. Or the agent can stall between reading its clock and reading its workers' messages, so that these are newer than their bulletin. In earlier runs the asker itself had read the message in 5 and 8 of 260 answers. That did not show in eight runs with [the transit](../rules/distance-is-no-silence.md), which we have not shown to be the reason.

| Tried | Result |
|---|---|
| Not reliable while a listed worker has an event that was first learnt in the last three quarters of the threshold | 76 and 73 answers in two runs, none of them read by the asker. But 2 of 60 simulator seeds failed `unreliable`, since another machine's trouble then withholds the whole answer. Undone |
| Send the time of sending with each run of messages | Not built. It mends only what is read on the asker's machine |
| Hand over no message until its machine's bulletin has left | Not built. The script would pass, but the same running workers would be listed, and a cut-off machine's own workers could no longer talk |
