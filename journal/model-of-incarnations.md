# Checking incarnations with Spin

`tests/model/incarnations.pml` models how one machine's starts reserve their eras, with three
witnesses and a bystander. Disks come back old, empty or cloned, unsynced writes are lost, the clock
reads anything, and any message may never arrive. It asserts:

1. An era is above every earlier one that the machine's disk, its clock or a machine that answered
   it still recalls. This is promise 3.
2. While no witness loses its disk, an era is above every earlier one whatever else happens, and two
   copies that start at once get different ones.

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
witness's sync, or the nonce.

## The hole

At first a floor changed only for a higher era. But an agent with an old disk and a clock set back
proposes its disk's era plus one: exactly the era that was lost. A memory of that era which
arrived after the proposal was dropped as no news, and a witness with an empty disk could complete the
majority. Now an equal era from another copy marks the floor as contested, and the agent proposes
again. Reading the code in order to model it found this; `-DWITHOUT_CONTESTED_FLOORS` reproduces it.

## Limits that the model shows to be real

- If a witness loses its disk too, an era can repeat once the disk, the clock and everyone in reach
  have forgotten it.
- A witness votes for itself, so its clone is a second vote. Two copies of a witness on the two sides
  of a cut can each get a majority, and they share an era if they propose the same one.

The model leaves out liveness, timeouts, the refusal of a copy while another is heard, changes of
witnesses, moved workers and failed syncs. A witness's catching up appears only as gossip, since it
may reach nobody: it narrows the first limit, and neither assertion rests on it.
