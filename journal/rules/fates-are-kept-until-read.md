# What is known of a message's fate is kept until its sender reads it

A channel shows its sender eight runs of outcomes. While those were unread, the sender's agent learnt nothing more, so the truth stayed in the
receiver's mailbox and in its agent's heap. Either could go, and the channel could not move on to a successor meanwhile.

| Where | What keeps it |
|---|---|
| The sender's machine | A **fate log** in the mailbox takes the runs that the ring has no room for. The agent goes on asking, and treats them as settled. It outlasts a crash of the agent. Its size follows the memory plan, from 170 runs to 35,000 |
| The receiver's machine | Past that, gaps wait in the archive as before. The ring of gaps is its journal, and notes of it are the checkpoint: a place in the ring is given back only once notes cover it. They lie in one half of their part of the mailbox, or on disk while the run folder is full, and one store makes new ones current |
| On the way | A stopping agent sends what it owes at once, and stays until that is acknowledged, for up to 250 ms |

An entry becomes a channel's by one store, and a run grows by one. So it is whole wherever the agent dies. A channel's state is
published before its first entry, since a new agent takes that entry to start where the stored state ends.

Keeping the runs on the heap alone was not safe. After a crash, a channel that had moved on would ask the new queue about old messages, and be told `delivered`.

Old notes are never false: a gap stays a gap, what was forgotten is marked in its contact, and a page whose place was used again fails its checksum. So they need not follow each change.
Notes on disk alone would have put the disk in the reader's way every eight gaps of a compact mailbox.

What remains: a sender that is further behind than its log gets `unknown` if the receiver's machine is lost or its disk is damaged. So it does if that agent ends while neither its run folder
nor its disk takes notes. The reader then goes on after 200 ms, since its unread letters may be what fills the disk.
