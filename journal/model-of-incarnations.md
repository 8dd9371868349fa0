# Checking incarnations with Spin

`tests/model/incarnations.pml` models how one machine's starts reserve their eras, with three
witnesses and a bystander. Disks come back old, empty or cloned, unsynced writes are lost, the clock
reads anything, and any message may never arrive. It asserts:

1. An era is above every earlier one that the machine's disk, its clock or a machine that answered
   it still recalls. This is promise 3.
2. While no witness loses its disk, an era is above every earlier one whatever else happens.
3. While no other witness loses its disk, no two starts or copies get the same numbers.

## What was searched

Each search is exhaustive. Run one with `tests/model/check tests/model/incarnations.pml holds FLAGS`.
The defaults are two starts, two eras, one copy and one restart of another machine.

| Flags | States | In `ctest` |
|---|---|---|
| none | 299,560 | yes |
| `-DOWN_VOTE=1 -DLAST_ERA=3 -DRESTARTS=2` | 468,924 | yes |
| `-DCOPIES=2 -DBYSTANDERS=0` | 849,635 | yes |
| `-DLAST_ERA=3` | 1,119,338 | |
| `-DRESTARTS=2` | 1,520,584 | |
| `-DOWN_VOTE=1 -DCOPIES=2 -DLAST_ERA=3` | 2,242,538 | |
| `-DOWN_VOTE=1 -DSTARTS=3 -DLAST_ERA=3` | 2,882,917 | |
| `-DSTARTS=3 -DLAST_ERA=3 -DBYSTANDERS=0` | 5,285,186 | |

`ctest` also takes away each safeguard. The first assertion then fails without the disk, clock or
remembered floor, the agent's own sync, or contested floors. The second fails without the quorum, the
witness's sync, or the nonce, and the third without shares.

## The hole

At first a floor changed only for a higher era. But an agent with an old disk and a clock set back
proposes its disk's era plus one: exactly the era that was lost. A memory of that era which
arrived after the proposal was dropped as no news, and a witness with an empty disk could complete the
majority. Now an equal era from another copy marks the floor as contested, and the agent proposes
again. Reading the code in order to model it found this; `-DWITHOUT_CONTESTED_FLOORS` reproduces it.

## Cloned witnesses

A witness votes for itself, so its clone is a second vote. Started together on the two sides of a cut, with one other
witness each, a witness and its clone drew the same incarnation in 7 of 10 tries with real agents.

| Option | Finding |
|---|---|
| Do not count a witness's own vote | Safe, but a witness of three could not boot while one other is down, nor one of five while two are |
| Make the era's remainder name a voter, as Paxos divides ballots | Safe and as available, but the voter must be chosen before it votes. If it then fails, the start needs a second sync and a second round |
| **Divide the era's 65,536 numbers among the other witnesses, and take a voter's share** | Chosen. Two copies that win one era have no voter in common, and the share is picked after the votes are in. No message or record changes. A witness of five has 8,192 to 16,384 starts of each worker in a reservation, not 65,536 |

Copies of the only witness hear nobody, so only chance is left. The 54 bits below `moves` must last for decades and stay
above what version 0.1 gave out, which leaves 6.5 million numbers a second. The clock is a floor only for numbers that it has
passed, so a wider draw means a longer wait at boot. A draw from the lower halves of 16 eras has 524,288 results, and
waits 85 ms on average. A wider incarnation would do better, but it is in every cell of every row and in the C ABI.

We first meant to keep the agent's epoch equal to its era. But copies are ranked by epoch, so two with one era would both
have run on after the cut healed. The epoch is now the first number drawn, at two more bytes in each bulletin.

## Limits that the model shows to be real

- If another witness loses its disk too, numbers can repeat once the disk, the clock and everyone in reach
  have forgotten them. If only the starting witness loses its disk, they can fall but not repeat.
- Nothing but the random draw parts copies of the only witness.

The model leaves out liveness, timeouts, the refusal of a copy while another is heard, changes of
witnesses, moved workers and failed syncs. A witness's catching up appears only as gossip, since it
may reach nobody: it narrows the first limit, and neither assertion rests on it.
