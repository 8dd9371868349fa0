# The fleet record

## The problem

In 0.4.0 each machine's file was the truth. Two copies that moved one worker differently gave a sure fetch of a version that was never saved. And since nothing said where copies were, one machine that stayed away after a power loss made every fetch `out_of_reach`. Both need one history that all machines agree on, under promise 8: any two disks may come back empty, old or cloned.

## Options

| Option | Result |
|---|---|
| A Raft library | Raft trusts its disks. With that rule the model forks after one lost disk (`DISKS_ARE_TRUSTED`), so the core would have had to be patched. Not built |
| A witness votes once it has copied a majority's state | Forks after one lost disk too (`CATCH_UP_IS_ENOUGH`): a vote that it has forgotten may still be on its way |
| Paxos for one entry at a time, where a witness's new life counts only once an entry admits it, or when all witnesses answer | Chosen. It needs no log repair, lease or joint quorum. It costs two syncs for each entry, which batches hide |

## Choices within it

- **A life is the run folder's epoch and a count**, and takes no new era when only the disk has changed. An era needs a majority of the witnesses, so a restart with a damaged file would otherwise stop messages during a cut.
- **A recovery jumps to the next multiple of 10^12.** With a pair of lineage and number, every term, seal and revision would have had to carry both.
- **The first entry is an ordinary one with the whole fleet in it**, up to a few megabytes, so words go in pieces. Founding only the witnesses would leave a time in which the record lacks workers that run. Deciding on a digest of the file leaves a value that nobody can expand once files have changed.
- **An edit expects a revision**, not the old value. A late repeat of "from A to B" would otherwise undo a later "from B to A".
- **A proposal goes into one entry at most.** It first seemed enough that each change states what it expects. But a refused change can become valid, and its repeat would then be made after the operator was told that nothing had changed.
- **Neighbours pull.** Pushing would send each entry over all 19 links of a machine among 1,000.
- **A bad witness goes before its successor sits.** With two of five dead, seating first makes four of six the majority, which then depends on the newcomer.
- **The format has one number in front**, and no lengths round its parts. An agent that skipped a field would serve snapshots without it.

## Wrong guesses

- *With three witnesses in a larger fleet, it is enough that a decision needs all three.* The model showed two clones deciding with the third witness, while the two originals, both named, confirmed the old record. Every quorum now needs three there (`ONLY_DECISIONS_NEED_THREE`).
- *Any machines in reach can make a file's one or two witnesses up to three founders.* One random history in about 10,000 had two different threes decide the first entry. The founders now follow from the file alone.
- *Adding a machine to three can simply wait for the third.* Two had accepted it, so nothing else could be decided or confirmed meanwhile. It is now refused at once. If the third dies within that very round, the record still waits for it or its write-off.
- *No majority of the witnesses may be empty.* That stopped three witnesses with two new disks, though every entry had been on all three.
- *A witness that is heard is fit.* One with a full disk never voted, and was never replaced. It now begins a life with no disk, which every leader can see.
- *A boot can catch up later.* With 50 ms of delay it won its era and served with no record at all, by whichever witnesses its file named.

## Costs

From `record_costs`, on simulated machines with no CPU to spare and syncs of up to 2 ms. Its clocks leave out the work. Each change replaces a set, and is proposed by its worker's machine.

| Machines | Workers | All lives admitted | Entries a second, at 1,000 changes | Wait: median, longest | Sent by each agent: idle, and then |
|---|---|---|---|---|---|
| 125 | 2,000 | 0.77 s after the start | 49 | 13 ms, 26 ms | 347 to 362 KB a second, 441 |
| 250 | 4,000 | 0.84 s | 48 | 13 ms, 28 ms | 721 to 725, 803 |
| 1,000 | 1,000 | 0.98 s | 49 | 14 ms, 28 ms | 476 to 501, 628 |

None of the idle bytes are the record's, which sends and stores nothing while it stands still. The simulator could not allocate 8,000 open workers on 1,000 machines.

A worker takes about 110 bytes in memory and 20 in a snapshot. At 32,768 ids an agent's whole heap is 500 bytes for each, of the 512 that the plan has, and 658 while it founds the fleet. With names of 63 letters those are 644 and 1,022, so the plan now counts long names. Counting a second record for every fleet raised the least bounds by 1%, and so refused files that 0.3 took. A copy of the first bid for each witness had made the last figure 1,225.
