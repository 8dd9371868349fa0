# Two histories share only the record

## The problem

Stamps rank by moves. If most witnesses' disks are rolled back, the record branches, and each branch can use one count of moves for a stay of its own. A copy from the one then [passes for newer than a save on the other](../bugs/fixed/stay-made-twice-buries-saves.md). Two recoveries from one backup are such branches too. Agents noticed some of them, logged that, and went on answering each other's fetches.

## The rule

An independent reviewer (a model) proposed it, with a trial. A history can branch only at a **seam**, and the record keeps the number and mark of the last 32. Records that share a seam share all before it. So two are rivals if the last seams by the lesser of their entries differ.

1. A copy outside its set counts for nothing. That is the store's part.
2. Rivals exchange only the record, as foundings do. The greeting has the seams, so nothing passes before that is known.
3. After a recovery, a disk of another branch asks. It exits with 8 if a worker has moved or retired on its branch, has had a set in the recovered one, and has not saved since the recovery. So does a disk with a copy ahead of its own record, or with no record, if a seam came after that. `keep-copies` brings its history back.

It asks and never frees, since every blackout gives sets a writer, so a writer proves no save.

## What is a seam

| Option | Why not |
|---|---|
| Each entry that admits a witness's life, as in the trial | Seven rounds of reboots fill the list. A machine that was away so long would look like a prefix, or have to ask |
| **An entry whose promises came from no majority of named witnesses** | Chosen. Only the leader knows that, so it adds a change that says so |

Named lives forget nothing, so a majority of them meets any earlier quorum in one that remembers. What is left are blackouts, and boots in a fleet of one or two. A recovery is a seam too, which tells two from one backup apart, and so is the raise to level 9, which stands for those that went unmarked.

A leader that finds an accepted value must propose it unchanged. That entry may differ with no seam, and the next one has it. So rule 3 counts every change since the last common seam, unless both records have the same stay.

**A wrong guess.** We took it that one end's judgement is enough, and left the branch out of a greeting with no seam. The other end then opened the link, closed it on being estranged, and never learnt of its rival: a lone founder on a backup stayed sure. `test_a_lone_founder_that_meets_another_history_is_no_longer_sure` failed 6 of 6. Now the greeting's entry stands for a branch with no seam, unless the record has regressed.

## What it costs

- `record` has format 4, and a greeting or position up to 450 bytes more.
- No message passes between branches until a recovery.
- After a rollback and a recovery, an operator must choose. Scattered sets wait for the disk that asks.

## What it leaves

- Below level 9 there are no seams.
- After 32 later seams a branch looks like a prefix, and gives way. After a recovery, too old to tell is a reason to ask. Without one it is not, or a machine that was off for 32 blackouts would need an operator.
- A machine on the common prefix can relay between both until it has pulled an entry.
- The simulator has no fault that rolls back all disks but one, and `sets.cpp` has one branch. The cases are staged by hand.
