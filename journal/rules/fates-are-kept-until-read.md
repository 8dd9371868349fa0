# What is known of a message's fate is kept until its sender reads it

A channel shows its sender eight runs of outcomes. While those were unread, the sender's agent learnt nothing more, so the truth stayed in the
receiver's mailbox and in its agent's heap. Either could go, and the channel could not move on to a successor meanwhile.

| Where | What keeps it |
|---|---|
| The sender's machine | A **fate log** in the mailbox takes the runs that the ring has no room for. The agent goes on asking, and treats them as settled. It outlasts a crash of the agent. Its size follows the memory plan, from 170 runs to 35,000 |
| The receiver's machine | Past that, gaps wait in the archive as before. An agent that stops leaves notes of it in the mailbox, and the next takes them once |
| On the way | A stopping agent sends what it owes at once, and stays until that is acknowledged, for up to 250 ms |

The log only grows, until every entry has been recorded, and a run grows by one store. So it is whole wherever the agent dies. A channel's state is
published before its first entry, since a new agent takes that entry to start where the stored state ends.

Keeping the runs on the heap alone was not safe. After a crash, a channel that had moved on would ask the new queue about old messages, and be told `delivered`.

What remains: a sender that is further behind than its log gets `unknown` if the receiver's machine is lost, or if its agent is killed with
over 1,023 gaps to report. Nothing bounded can keep all of an unbounded backlog, but the archive could be journalled so that it outlasts a kill too. That was not tried.
