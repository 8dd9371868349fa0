# Reliable `silent` lists a starved machine's workers, as `machine_unheard`, while their messages are read elsewhere

- Rank: 2
- State: fixed
- Found by: an independent tester (a model), known
- Promises: B9, K2
- Test: `UnheardEntries` in tests/sim/unheard_entries_test.cpp
- Cost: none

## How it showed

It is what is left of [silent-lists-senders](silent-lists-senders.md). With 8 of 24 agents sharing 2% of a core, 322 of 981 reliable answers listed a worker with a fresh message read. In none had that been read outside the starved machines.

## Cause

A starved agent runs for a moment every few seconds. It hands messages between its own workers first, and can lose the CPU again before it has written any frame. A log of every bulletin showed that, in each listing that lasted, the bulletin had reached no healthy machine.

## Why they must be listed

Take two histories that agree until the machine's last frame. In one it then loses power. In the other its workers go on talking to each other, or to a machine that is just as starved, and no frame leaves. The asker reads the same bytes and clocks in both, so it gives the same answer.

In the first, the workers must be listed (L6), in an answer that stays reliable (K27). So they are in the second. Only an answer that is never reliable beside `machine_unheard` would be right in both, and [that was given up](../../certainty-for-each-entry.md) since it hid dead workers. No worker is blamed: the cause says that it may be running.

The same holds for a message that a healthy third machine has read, until word of it could have reached the asker. That word is the sender's next bulletin. To have the reader's machine pass on what it saw would sometimes be sooner, and was not built.

The asker's own messages do not help for one start: that of a worker whose predecessor was last reported as running, or that has never been reported. No agent has yet said that this incarnation exists, and its signs would keep the dead predecessor among the holders.

## What was fixed

The proof holds, so the entries stay, and the manual has the limit. But it assumes that each such entry says `machine_unheard`, and by state two kinds did not:

| The agent's last report | The entry said | Though |
|---|---|---|
| The worker had just crashed or closed, and its state had been heard | `crashed` or `closed` | Only the machine's silence had put it past the threshold, and a successor was sending |
| Its state was unheard, and `silence_threshold` is long | `none` | The report was seconds old, and the worker had been sending since |

Both now say `machine_unheard`. A second list for such entries was weighed. A program that reads only the first would then miss every worker of a dead machine.
