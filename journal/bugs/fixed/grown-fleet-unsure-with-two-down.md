# In a fleet that grew from three machines to seven, two machines down make every fetch out of reach

- Rank: 3
- State: fixed
- Found by: an independent tester (a model), fixes to saved state
- Promises: S9
- Test: `test_growing_a_fleet_names_each_witness_that_it_needs` in tests/cli/test_files.py; `LookalikesOfThree.OnceGrownToSevenAnyTwoMayBeDown`
- Cost: none

## How it showed

A fleet grew from three machines to seven. With two of the first three down, every fetch was out of reach.

## Cause

It still had three witnesses. Two of them that are cut off can start added machines and save there, as in [grown-side-saves-unseen](grown-side-saves-unseen.md), and the rest cannot tell that from their deaths.

## Fix

The fleet record now seats five witnesses by itself, and [named sets](../../named-sets.md) go by those. The script held, and is gone. What follows is from before that.

It was not fixed for a fleet that keeps three witnesses. Each edit of its machines, and `fleet check`, now says how many it lacks and gives the next command, and the manual has that step. A fleet that follows it saves and is sure with each of the 21 pairs down.

**The attempt.** Readers also took five answers, all with one file and no word of other machines, in place of [most witnesses](../../rules/witnesses-join-files.md). Writers called nothing saved while five machines, in order of id, were out of reach before the third that was in reach. Ids only grow, so that covers every earlier file with no memory of it. Both halves were built and run on tests/sim/lookalikes_test.cpp.

| Built | Any two of seven down | Two witnesses give up the other five |
|---|---|---|
| Neither | Out of reach | They save, and the five deny nothing |
| Readers | Sure | They save, and **the five give the old version as sure** |
| Both | Sure | **They never save again** |

No rule does better than one of those rows. The five see the same whether the two are off or cut off, and the two see the same whether the five are dead or cut off. So if the five are sure, the two must not save, even after a write-off, which F16 promises.

The last row also has a way to a false answer. One witness never got the larger file. It is cut off, another dies, and the operator replaces that one and the third. Those three have a file of three machines, and no reason to wait. `WitnessesThatMissedAGrowthAreNotDeniedByTheOtherFive` shows it. Readers would have to know that every witness once had their file.

So the fix would trade a wait, which ends when one machine is back or two witnesses are added, for a stop that nothing ends. It was taken out. The tests of both histories stay.

To have `fleet add machine` add witnesses was weighed too. It cannot know whether the last file has gone out, so four additions would change two witnesses at once.

**A second model's attempt.** Agents now [check changes of witness themselves](../../rules/witnesses-join-files.md), which might have made that safe. It was tried on the rig, with a file as such additions would write it. m0 and m1 of three were cut off, m2 got a new disk, and four machines were added, two as witnesses. They saved, and m1 gave the old version as sure. No disk on that side knew the earlier witnesses. As it is, none of those five can boot.

Agents could also count five witnesses where the file marks three. That was weighed and not built. It is the second row of the table, and would choose it for an operator who marked three on purpose.
