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

A verdict on a machine rests on its own bulletins, and a starved agent's few turns can get messages out but no timely bulletin to the asker.

## Fix

Not fixed. No worker is blamed: the cause says that it may be running.

In a run of the script, 113 of 261 reliable answers listed such a worker, and in only 5 had the asker itself read the message. For the rest, two histories can look the same to the asker. In one, the starved agent wrote to a third machine and then lost the CPU, and that machine's claim is still on its way. In the other, the starved machine has died. Only an answer that is never reliable beside `machine_unheard` would be right in both, and [that was given up](../certainty-for-each-entry.md) since it hid dead workers.

| Tried | Result |
|---|---|
| Not reliable while a listed worker has an event that was first learnt in the last three quarters of the threshold | 76 and 73 answers in two runs, none of them read by the asker. But 2 of 60 simulator seeds failed `unreliable`, since another machine's trouble then withholds the whole answer. Undone |

Taking that learning for a sign of life would make ages short, since an agent goes on sending a dead worker's backlog. What is left to try is to send the time of sending with each run of messages. That would date a sign of life on the receiver's machine, and so mend the cases that an asker can see for itself.
