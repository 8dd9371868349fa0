# Among 5,000 scripted machines, with churn and coordinators on a busy host, an agent refused sends

- Rank: 3
- State: impossible
- Found by: the project's benchmark
- Promises: isolation between channels
- Test: `StuckChannels.LeaveThatRoomForHundredsAtTheLeastBoundOfAHugeFleet` in tests/sim/send_buffer_test.cpp holds the stated limit
- Cost: none

## How it showed

It showed while [fitting 40,000 ids](../fitting-forty-thousand.md).

That run's agent was overloaded, and promise 7 lets it refuse sends. The run did not record whether their channels were idle, and was not repeated.

## Why it stays

We staged the worst case, in which no message leaves and each channel takes all that it may.

| Worker ids | Send buffer | The first idle channel to be refused |
|---|---|---|
| 4,000 | 3.4 MiB | None |
| 8,000 and 16,000 | 3.0 MiB | The 3,720th |
| 32,000, at the least `agent_memory` | 1.2 MiB | The 606th |

The manual has always stated 300 for a buffer with no room for a block for each worker. An agent that takes nothing for a second leaves that many stuck at the benchmark's rate, so idle channels most likely were refused.

No sharing avoids it: 40,000 messages of 200 bytes do not fit in 1.2 MiB, and promise 5 refuses a send at the bound. Keeping more blocks back would only move the number, and leave no room for the largest message. The cure is a higher bound.
