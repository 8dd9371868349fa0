# What saved state still cannot do

Each of these was checked by a second model with the fixes of 0.4.0. "Proof" gives two histories that some machines cannot tell apart. "Choice" means that another design would do better here, and worse elsewhere.

| Known bug | Case | Verdict |
|---|---|---|
| 10 | A running clone counts as a lost disk | Proof. To the fleet, an original that is cut off and one that is destroyed are the same, and a replacement must be able to catch up. Its copies are then out of the count |
| 10 | A clone's original, cut off with two others, saves versions that the clone's higher numbers bury | Proof. Those three see the same as with no clone, and the clone the same as if they were dead. Promise 8 holds, since the clone's version is a later one by its stamp. Only a majority for each save would end it, and three machines that are cut off could then not save |
| 10 | A clone and a change of machines behind a cut | Missed before, and [fixed](bugs/fixed/clone-and-new-file-split-fleet.md) |
| 10 | A fleet of three that retires one machine has two disks. One that is written off is a lost disk | Arithmetic, and promise 8 says both |
| 10 | `--safe-to-stop` reserves nothing | Choice, not tried. Two operators who stop two machines at once make two losses, which promise 8 covers. A lease from the witnesses could order them, but a question would then change the fleet |
| 12 | After three machines lose power together and one stays away, fetches are `out_of_reach` | Proof. The two cannot tell their disks from backups that lack a version which only the third has, and promise 8 covers two such disks. Only hardware that shows a rollback would end it |
| 12 | A machine that boots saves nothing until most others know of it | [Proof](bugs/never-started-machines-block-saving.md) |
| 12 | Two machines that are added at once, while a third is down, count as three that may have lost something | Choice, not tried. An empty disk cannot show that it is the machine's first. Add them one at a time |
| 13 | Fetches failed on 500 machines, while a fifth or a third had lost power | Neither shown nor refuted, for want of the machines. With a third down, one version in 27 has no copy in reach, and `out_of_reach` is then the only true answer |
| 22 | Numbers fall with a lost disk, a clock set back and a witness's lost disk together | Proof. All that answers the new boot is as if the last had never been. To wait for every witness would end it, and one dead witness would then stop all boots |
| 22 | Two copies with no common witness draw the same number by chance, and a clone of memory repeats numbers | Proof. Neither hears of the other, so only their random draws differ, and in a clone of memory those are made already |
| 22 | Two changes of witness behind one cut split the fleet | [Fixed](bugs/fixed/minority-of-witnesses-splits-fleet.md) for saved state, unless [a majority is given up](bugs/fixed/living-witnesses-given-up.md). Promise 8 says that |

## The words of promises 3 and 8

Since 0.3.0, promise 3 has one more limit: a moved worker's old machine that knows of no move. That is [proved](rules/moves-is-a-fence.md): it sees the same as with no move, where it must restart the worker, and the new home the same as if it were dead.
Promise 8 has two. The need for most witnesses is [a fix's cost](rules/witnesses-join-files.md), and [cannot be had for less](bugs/fixed/grown-fleet-unsure-with-two-down.md). The other is the last row above.

## The simulator

It had allowed one copy for any version that was saved near a fault or a change of file. It now demands as many as the smallest fleet that the agent had between the publish and the receipt.
It also had no read errors, changed one machine at a time, gave out every file within 8 s through any cut, excused any lower start on another machine, and never demanded that saving goes on. The planted bugs `unread_is_blank`, `old_home_goes_on` and `never_passed_over` show that it now finds those.
It still cannot tear the read of a mailbox, so a test with two threads covers that.

**Swaps.** For a while it changed only one witness in a file. It swaps two again, as `replace_witness`, with no excuse. That found nothing in 1,250 seeds. A swap alone is safe, since majorities of the machines still meet, and the simulator ends each change of machines before the next.

**The rest of known bug 24.**

- The last snapshot could be short of any number of copies, of any worker, if any agent had just found damage. Now it may lack only copies whose blocks the simulator really harmed. It never excused a lost version.
- The last snapshot waits for write-offs only if a retired machine went before that was safe, or every disk that knew better is lost. Promise 8 allows `out_of_reach` there, and the manual asks for the write-off. A snapshot before that wait must now give each saved version or say so.
- The chaos checker lets go of a retired worker's state. Those are the promise's words: "short of retiring the worker".

## Leads

| Lead | Finding |
|---|---|
| `owes` lets off a stand-in | Fixed earlier: `AStandInIsOwedWhatTheReturningKeeperStillLacks` |
| A survey compares files only in an answer's last part | It now does so in each. Read, not staged |
| A busy publisher's other keepers never forward | The hold-down now runs from the oldest version that is lacking. Read, not staged |
| A clone's original saves under a lower era | In the table above |
| A retry on a file system with no journal | Reproduced, and [fixed](bugs/fixed/retry-without-journal-loses-state.md) |
| A keeper with a full disk stalls pledges | Refuted on seven machines with two down, for each keeper in turn: `AKeeperWithAFullDiskHoldsUpNobodysPledge` |
