# Quorums go by votes, not by routes

## The problem

A route outlasts a death, and says nothing of a full or slow disk. Going by routes, the leader unseated a witness that was an entry's third disk, began a vote that only a dead machine could end, and was outbid for being as slow as its disks.

## The rule

- A change that needs more than a quorum waits for those promises, in the first phase, where it can still be left out. It holds up other changes for 250 ms at most. Demanding the votes in the second phase would leave a value that blocks every later entry.
- Waits for a rival follow the time that syncs and votes take.
- Of an even number of witnesses, an absent one is sidelined by an entry. Most of the others, named, are then enough while most of all answer. Every earlier quorum still is one.

## What the model says of four witnesses and two lost disks

| Quorum | Result |
|---|---|
| Any two named, and a third answer | An entry gets two values |
| Two named that are not sidelined, and a third answer | Holds: 4,280,619 states with a reader, and 40,345,098 with two entries |

A fixed tie-break would be as safe, but helps in only half of the cases. The model does not change who is sidelined. That takes an entry, like a change of seats.
