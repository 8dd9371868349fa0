# The witnesses join two fleet files

Each side of a change counted a majority of its own file, and majorities of two files need not meet. The witnesses change one at a time, so theirs do, and every boot is already on a majority of their disks.

- A survey is conclusive, and a machine vouches for its own workers, only if a strict majority of the witnesses is heard.
- A moved worker saves only once a strict majority of the witnesses has its file.
- Each answer to a survey names the machines that the asker's file may lack, from the answerer's file and floors. They count as away. Floors alone spread by a hop a second, which is too slow to rest on.
- Each answer says how many copies a save takes under its file, and the asker counts on the least.
- A keeper's first receipt of a session lists the machines that its file retires, and the publisher passes them over. If fewer than three would be left, it does so only once they are accounted for, or replacing one of three machines would stop the others' saves until they had the file.

A joint consensus on the file would do the same with a new protocol, and files could then not go out in any order.

**Cost.** While half of the witnesses or more are unheard, every fetch is `out_of_reach`, with its bytes, and a moved worker cannot save. With five witnesses any two machines may be down. A fleet with one witness now needs it.

A cloned witness counts on both sides, and [needs a rule of its own](../bugs/clone-and-new-file-split-fleet.md).

**Limit.** [Two changes of witness behind one cut](../bugs/living-witnesses-given-up.md) still split the fleet. `fleet check --after` refuses such a file, but cannot see whether every machine got the last.
