# Among 5,000 scripted machines, with churn and coordinators on a busy host, an agent refused sends

- Rank: 3
- State: open
- Found by: the project's benchmark
- Promises: isolation between channels
- Test: none
- Cost: none

## How it showed

It showed while [fitting 40,000 ids](../fitting-forty-thousand.md), and is not traced.

That run's agent was overloaded, and a refusal is how a sender is then held back. It breaks a promise only if an idle channel was refused, which the run did not record. It has not been staged again.
