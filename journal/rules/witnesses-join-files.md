# The witnesses join two fleet files

Each side of a change counted a majority of its own file, and majorities of two files need not meet. The witnesses change one at a time, so theirs do, and every boot is already on a majority of their disks.

- A survey is conclusive, and a machine vouches for its own workers, only if a strict majority of the witnesses is heard.
- A moved worker saves only once a strict majority of the witnesses has its file.
- Each answer to a survey names the machines that the asker's file may lack, from the answerer's file and floors. They count as away. Floors alone spread by a hop a second, which is too slow to rest on.
- Each answer says how many copies a save takes under its file, and the asker counts on the least.
- A keeper's first receipt of a session lists the machines that its file retires, and the publisher passes them over. It does so [even if fewer than three are left](../bugs/fixed/accounted-machines-still-keep-after-migration.md), and then saves nothing until it has the file.

A joint consensus on the whole file would do the same with a new protocol, and files could then not go out in any order.

**Cost.** While half of the witnesses or more are unheard, every fetch is `out_of_reach`, with its bytes, and a moved worker cannot save. With five witnesses any two machines may be down. A fleet with one witness now needs it.

## Several changes of witness

`fleet check --after` cannot see whether the last file went out. So each agent keeps on disk the witnesses that the fleet last agreed on, and tells them with those of its file in each answer to a survey or a notice. Every such set must be outvoted as well: most of it is here, or half across a single change with most of the machines, or all the rest are written off. Machines whose retirement is accounted for are left out of it. An empty disk [takes the agreed set from the others](../bugs/fixed/empty-disk-agrees-to-first-file.md). Once most witnesses of the file have agreed on it, and are proven, no earlier set counts. Without that, one machine that had been off for a change held up the whole fleet if the earlier witnesses had since gone.

## Clones

A cloned witness counts on both sides, and [needs a rule of its own](../bugs/fixed/clone-and-new-file-split-fleet.md). A machine is **proven** once its boot is known.

- Only proven machines take notice of a move, settle a file, or outvote earlier witnesses.
- A boot whose takers are not all proven allows for one more clone among them, which makes the two lost disks of promise 8.
- A side gains no majority of the machines by [retiring or adding some](agreed-machines.md).

Each gives way when no machine is missed, or a fleet could not start. The far side then has only machines that were given up.

**Limit.** [A majority of the witnesses that is given up while it runs](../bugs/fixed/living-witnesses-given-up.md) still splits the fleet.
