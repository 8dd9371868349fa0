# A copy names its owner

## The problem

A recovery starts from the latest record in reach, which may lack a worker. Its id is then free, while disks that are away have copies under it. [A fetch gave those as the next owner's state](bugs/fixed/recovery-gives-an-id-away.md).

## Options

These were argued. Only the last was built.

| Option | Finding |
|---|---|
| The record has each owner's first incarnation | That was the plan. But nobody in reach knows how high the lost owner's numbers went, so only clocks would order the two |
| A machine drops copies when it sees its record rename an id | A record reaches the disk later than a copy may, so after a power loss it need not know the old name |
| No id is given out until every machine is back or written off | Nothing could join during the outage, and a written-off disk can still return |
| **Each block has a hash of its worker's name** | Chosen |

The header had no room, so the block's index now shares two bytes with the flag, and the whole version's checksum has 32 bits. Each block still has 64 of its own. Blocks of 0.4 go by their ids, which the first entry has.

## What follows

- A copy whose owner has no id is kept aside, and returns under whichever id that name gets. So the lost worker is added again under a free id, and keeps its state. Such copies go once every machine has followed the recovery or is written off.
- A machine says nothing of an id unless it knows its name, by a record of the asker's lineage. Otherwise copies that are kept aside would pass for none.
- While a recovery awaits machines, an added worker's set is scattered. This was found by reading: a lost worker came back with no set, so its fetch was a sure `empty`, and its copies were dropped.
- A link whose ends give an id to different names carries the record, and nothing else. An agent that has used the old name stops, since rows and queues go by id. One that has only just booted goes on.
