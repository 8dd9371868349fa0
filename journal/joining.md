# Joining, leaving and reusing ids

A fleet under an autoscaler has new names all day. Every table is indexed by worker id, so ids must be reused, and no old stamp, message or state may pass for the new owner's.

## Telling two owners apart

| Option | Why not |
|---|---|
| Reset every table at a reuse | Rows, queues and copies on a machine that was cut off come back later |
| Give the new owner a first era above all the old one's | It was modelled and holds, but takes five rules, and ties the witnesses' votes for eras to the record |
| Put the count of reuses in each stamp | Wider cells, on the wire and in every row |
| **Count a reuse as a move** | Chosen. Stamps already rank by moves, so the agent's tables need no change |

Only what a program is told passes through the column's owner. The price was that moves ended at 1,023, until [late stays](late-stays.md).

An agent that is behind could still take the next owner's stamp for the old one's. Making rows wait for the peer's entry would stall all traffic at every change. Instead an id rests for 15 s, and links wait only for the entries that have rested. A healthy agent never waits. `tests/model/reuse.cpp` fails without any one of these rules.

Ids in a fleet file are not reused, since an old copy of the file could bring the old name back.

## Absence

Removing a machine for its absence does not release its workers. A cut-off machine still runs them, and only someone who knows that it is off may open them elsewhere.

The leader counts absence in ten steps, each with the record's entry at that time, so nothing is stored for each worker and no wall clock is trusted. The price is that the count starts again with the leader's agent, so a `state_retention` longer than the time between upgrades never ends.

## Speed

In one run on one busy host, 100 agents joined a fleet of five at once, and the last had its start recorded after 1.5 s. In that fleet of five, `open` from Python took 1.0 ms at the median of 50, and 1.7 at most.

## Memory

Nine processes opened 100,008 new names on three agents in 24 minutes. Each published, waited for its copies and retired. We sampled one agent each minute: its own memory stayed at 6.6 to 6.7 MB, its run folder near 65 MB, and its state folder under 1 MB. New machines were not tried at that scale.

## What the tests found

- Copies were labelled with a hash of the name, so a namesake inherited a retired worker's state. The label now includes the id.
- An agent that restarted with the old owner's mailbox saved its last version again, as the new owner's. It showed in 3 of 200 seeds.
- A removed machine that joined again lost its count of workers, so agents that had read a snapshot refused other changes than the rest. The simulator now compares each record with its snapshot.
- A machine that had just booted greeted with entry 0, and was taken for a removed one for 2.5 s.
- Each change of the record closed every link that was still greeting.
