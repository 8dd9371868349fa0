# A restart of the agent puts off no timeout

## The problem

[`delivery_timeout`](../bugs/fixed/agent-restarts-put-off-timeouts.md) and [a queue's grace](../bugs/fixed/agent-restart-renews-queue-grace.md) began again with each agent, so a crash loop put them off for good.

## The rule

Time counts under any agent of a run folder, and time with none does not. The view keeps the gaps between agents, and a channel's contact keeps the instant at which it got stuck. A new agent still listens for a second before it fails a message.

The view has room for 64 gaps. Past that, two are joined so that the total stays exact. Only a wait that began between those two gets longer, and the pair is chosen for which that is least.

## Options

| Option | Why not |
|---|---|
| Count from each message's send | One that had waited for room would fail the moment that its receiver ended |
| Count the time without an agent too | After a long absence, all would fail if links took over a second |
| An instant for each worker id | 12 bytes an id in every mailbox. The contact had four to spare, and a channel with no contact has never waited for room |
| Forget the oldest gap, as before | A grace that spans 64 restarts would never end |

## Why the simulator missed it

`no outcome` judges only after the heal, when restarts have ceased.
